//! After healing, every replica of every key, asked directly, holds the same value: the right one.
//! So does every row that a cache was seen to hold, or a relay to push.

use hence_causal::View;

use super::model::Sight;
use super::{Model, Verdict};
use crate::history::Inspection;

pub fn check(model: &Model) -> Verdict {
    let inspections = model.history.inspections.iter().filter(|it| model.is_judged(it.snapshot));
    for Inspection { holder, snapshot, family, id, value } in inspections {
        let sight = Sight { seen: &model.in_view(&View::at(*snapshot)), now: *snapshot };
        let expected = model.stored(*family, id, sight);
        if *value != expected {
            return Err(format!("at {snapshot:?} {holder} has {family:?} {id} as {value}, not {expected}"));
        }
    }
    Ok(())
}
