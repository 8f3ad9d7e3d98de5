//! **No request writes to a family that is being deleted, or on a view from before it was.**
//!
//! A request of the old code may be held up for any time, and its writes may carry what it read there.
//! A clear counts as a write too: the deletion may have ended unheard, and another
//! ledger may have saved new writes since.

use hence_causal::{Time, rules};
use hence_lattice::{Family, Write};
use hence_wire::Table;
use hence_wire::map::Map;
use hence_wire::message::append::Attempt;

#[derive(Default)]
pub struct DeletedFamilies {
    map_version: u64,
    /// When each was cleared, or [`Time::MAX`] until it has been.
    cleared: Table<Family, Time>,
}

impl DeletedFamilies {
    pub fn forbid(&mut self, attempt: &Attempt, map: &Map) -> bool {
        self.follow(map);
        let is_late = |write: &Write| {
            // Any family may be that of a forgotten deletion.
            let cleared = self.cleared.get(&write.family).copied().unwrap_or_default();
            attempt.view.snapshot() < cleared.max(map.deletions.forgotten)
        };
        attempt.writes().iter().any(is_late) && attempt.claim.is_a_request() && rules::holds(880)
    }

    fn follow(&mut self, map: &Map) {
        if self.map_version != map.version {
            let finished = map.deletions.finished.iter().map(|it| (&it.deletion, it.cleared));
            let all = finished.chain(map.deletions.unfinished.values().map(|it| (it, Time::MAX)));
            let cleared =
                all.flat_map(|(it, time)| it.families().into_iter().map(move |family| (family, time)));
            *self = DeletedFamilies { map_version: map.version, cleared: cleared.collect() };
        }
    }
}
