//! Whoever sees a record sees everything that its request saw.
//!
//! Every view is checked, those that made records too, so this carries through chains of any length.

use super::records::Records;
use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    // What the first so many records depend on, all together.
    let mut causes = vec![Records::default()];
    for (record, saved) in model.saved.iter().enumerate() {
        causes.push(causes[record].clone());
        causes[record + 1].add_all(&saved.saw);
    }
    for (id, run) in &model.history.runs {
        let mut needed = causes[model.below(&run.view)].clone();
        model.referenced(&run.view).for_each(|record| needed.add_all(&model.saved[record].saw));
        if let Some(cause) = model.in_view(&run.view).lacks(&needed) {
            return Err(format!(
                "{id:?} on {:?} saw an effect of {}, but not it",
                run.view,
                model.describe(cause)
            ));
        }
    }
    Ok(())
}
