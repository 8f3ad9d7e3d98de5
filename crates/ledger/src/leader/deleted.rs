//! **No request writes to a family that is being deleted, or on a view from before it was.**
//!
//! A request of the old code may be held up for any time, and its writes may carry what it read there.
//! To set an expiry counts as a write to its family. So does a clear: the deletion may have ended unheard, and another
//! ledger may have saved new writes since.

use hence_causal::{Time, rules};
use hence_jobs::{Hidden, expiry};
use hence_lattice::{Family, Text, Write};
use hence_wire::Table;
use hence_wire::map::Map;
use hence_wire::message::append::Attempt;

#[derive(Default)]
pub struct DeletedFamilies {
    map_version: u64,
    /// When each was cleared, or [`Time::MAX`] until it has been.
    cleared: Table<Family, Time>,
    /// Their namespaces, by the family that has the jobs of each.
    namespaces: Table<Family, Text>,
}

impl DeletedFamilies {
    pub fn forbid(&mut self, attempt: &Attempt, map: &Map) -> bool {
        self.follow(map);
        let is_late = |write: &Write| {
            // Any family may be that of a forgotten deletion.
            let cleared = self.cleared.get(&self.family_of(write)).copied().unwrap_or_default();
            attempt.view.snapshot() < cleared.max(map.deletions.forgotten)
        };
        attempt.writes.iter().any(is_late) && attempt.claim.is_a_request() && rules::holds(880)
    }

    fn family_of(&self, write: &Write) -> Family {
        let namespace = self.namespaces.get(&write.family);
        namespace.and_then(|it| expiry::family_set_by(write, it)).unwrap_or(write.family)
    }

    fn follow(&mut self, map: &Map) {
        if self.map_version != map.version {
            let finished = map.deletions.finished.iter().map(|it| (&it.deletion, it.cleared));
            let all = finished.chain(map.deletions.unfinished.values().map(|it| (it, Time::MAX)));
            let namespaces = all
                .clone()
                .map(|(it, _)| (Hidden::Jobs.family(&it.namespace), it.namespace.clone()))
                .collect();
            let cleared =
                all.flat_map(|(it, time)| it.families().into_iter().map(move |family| (family, time)));
            *self = DeletedFamilies { map_version: map.version, cleared: cleared.collect(), namespaces };
        }
    }
}
