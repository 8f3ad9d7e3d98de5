//! An import that a command calls done has a record, and no request that begins afterwards may miss it.
//!
//! To the other checkers it is one more record, so [`values`](super::values) shows that every run read all
//! of it or none, and nothing that it had replaced.

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    for (run, done) in history.imports.iter().filter_map(|import| Some((import.run, import.done?))) {
        let record = model.record_of.get(&run).ok_or_else(|| format!("the import {run:?} has no record"))?;
        for (request, token) in &history.placements {
            let began = history.sends[history.requests[*request].first_send].at;
            if began >= done && !token.contains(model.saved[*record].stamp) {
                return Err(format!("a gateway let request {request} start below the import {run:?}"));
            }
        }
    }
    Ok(())
}
