//! A request's `ctx.now()` is no earlier than that of any record which it saw. Otherwise its write could be taken for a
//! late one, of a life that the other had ended.

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    let times = Vec::from_iter(model.saved.iter().map(|saved| model.history.time_of(saved.run)));
    for (record, saved) in model.saved.iter().enumerate().filter(|&(record, _)| times[record].is_some()) {
        if let Some(cause) = (0..record).find(|&it| times[it] > times[record] && saved.saw.contains(it)) {
            return Err(format!(
                "{} is dated before {}, which it saw",
                model.describe(record),
                model.describe(cause)
            ));
        }
    }
    Ok(())
}
