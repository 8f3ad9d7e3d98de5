//! A key is cleared only for a date that it has been given since it was last cleared, and loses its last date in no other way.

use std::collections::{BTreeMap, BTreeSet};

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    let Some(jobs) = &model.history.jobs else { return Ok(()) };
    let mut records = BTreeMap::from_iter(jobs.clears.iter().map(|&clear| (clear, Vec::new())));
    for &(stamp, _, field, is_put) in jobs.fields.iter().filter(|(_, bucket, ..)| bucket.has_expiries()) {
        records.entry((stamp, field.job.as_u128())).or_default().push((field, is_put));
    }
    // For each key: the fields that it has been given since its last clear, and those of them that are left.
    let (mut keys, mut wiped) = (BTreeMap::<_, [BTreeSet<_>; 2]>::new(), BTreeSet::new());
    for ((stamp, key), changes) in records {
        let ([given, left], mut taken) = (keys.entry(key).or_default(), Vec::new());
        for (field, is_put) in changes {
            if is_put {
                given.insert(field);
                left.insert(field);
            } else if given.contains(&field) {
                left.remove(&field);
                taken.push(field);
            }
        }
        if jobs.clears.contains(&(stamp, key)) {
            if taken.is_empty() {
                return Err(format!("{stamp:?} clears the key {key:x}, which had expired already"));
            }
            given.clear();
            wiped.append(left);
            wiped.extend(taken);
        } else if left.is_empty() && taken.iter().any(|field| !wiped.contains(field)) {
            return Err(format!("{stamp:?} takes the last date of the key {key:x}, and does not clear it"));
        }
    }
    Ok(())
}
