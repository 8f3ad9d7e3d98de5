//! When a ledger closes a time, it has sent its follower every record up to there, and never makes
//! another. A lapse gives a wrong answer only if someone reads the key in time; this needs no luck.

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    for stretch in model.history.stretches.values() {
        let mut within = model.saved.iter().map(|saved| saved.stamp).filter(|stamp| {
            stamp.ledger() == stretch.ledger
                && stretch.after < stamp.time()
                && stamp.time() <= stretch.through
        });
        if let Some(stamp) = within.find(|stamp| stretch.stamps.binary_search(stamp).is_err()) {
            return Err(format!(
                "a follower was told that {:?} was closed, but not of {stamp:?}",
                stretch.through
            ));
        }
    }
    Ok(())
}
