//! One checker for each promise.
//!
//! [`values`] shows that each run read exactly the records in its view. The others can then speak
//! of sets of records instead of values: what a run saw, what a client knew, what a record depends on.

mod backups;
mod barriers;
mod causality;
mod closed_times;
mod convergence;
mod durability;
mod exactly_once;
mod guards;
mod imports;
mod jobs;
mod lives;
mod model;
mod old_tokens;
mod records;
mod sends;
mod sessions;
mod survivors;
mod times;
mod values;
mod watches;

use crate::Failure;
use crate::history::History;
pub use backups::check as backup;
use model::Model;
pub use watches::are_current as are_watches_current;

type Verdict = Result<(), String>;
type Checker = fn(&Model) -> Verdict;

/// Causes come before their symptoms, so that a failure is named for the promise that broke first.
const CHECKERS: &[(&str, Checker)] = &[
    ("exactly once", exactly_once::check),
    ("durability", durability::check),
    ("causality", causality::check),
    ("sessions", sessions::check),
    ("guards", guards::check),
    ("times", times::check),
    ("barriers", barriers::check),
    ("imports", imports::check),
    ("jobs", jobs::check),
    ("sends", sends::check),
    ("values", values::check),
    ("old tokens", old_tokens::check),
    ("lives", lives::check),
    ("watches", watches::check),
    ("convergence", convergence::check),
    ("closed times", closed_times::check),
];

/// The history must be of a cluster that has healed, and has published all that it saved.
pub fn all(history: &History) -> Result<(), Failure> {
    if let Some(complaint) = history.complaints.first() {
        return Err(Failure::new("contract", complaint));
    }
    let model = Model::new(history).map_err(|detail| Failure::new("values", detail))?;
    CHECKERS.iter().try_for_each(|(name, check)| check(&model).map_err(|detail| Failure::new(name, detail)))
}

#[cfg(test)]
pub fn values_alone(history: &History) -> Verdict {
    values::check(&Model::new(history)?)
}
