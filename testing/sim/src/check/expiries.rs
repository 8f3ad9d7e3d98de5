//! A key is cleared once for each expiry that is taken away, and by nothing else.

use std::collections::{BTreeMap, BTreeSet};

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    let Some(jobs) = &model.history.jobs else { return Ok(()) };
    let (mut stored, mut taken) = (BTreeSet::new(), BTreeMap::new());
    for &(stamp, _, field, is_put) in jobs.fields.iter().filter(|(_, bucket, ..)| bucket.has_expiries()) {
        if is_put {
            stored.insert(field);
        } else if stored.remove(&field) {
            *taken.entry(stamp).or_default() += 1;
        } else {
            return Err(format!("{stamp:?} clears the key of {field}, which had expired already"));
        }
    }
    match taken.keys().chain(jobs.clears.keys()).find(|stamp| taken.get(stamp) != jobs.clears.get(stamp)) {
        Some(stamp) => Err(format!("{stamp:?} does not clear one key for each expiry that it takes")),
        None => Ok(()),
    }
}
