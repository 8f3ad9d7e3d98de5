//! Rule 260: no append cuts a feed shorter than the leader's map says.
//!
//! Each append carries its code's `keep`. That code may have been replaced while its request was held up, or have come
//! back with a restore of the registry. A ledger node takes no map that has forgotten a `keep`, so its own is right.

use lattice::{Family, Op, Write};
use wire::Table;
use wire::keeps::Keeps;
use wire::map::Map;

#[derive(Default)]
pub struct Feeds {
    map_version: u64,
    keeps: Table<Family, u64>,
}

impl Feeds {
    pub fn would_cut_short(&mut self, writes: &[Write], map: &Map) -> bool {
        writes
            .iter()
            .any(|write| matches!(write.op, Op::Append { keep, .. } if keep < self.keep(write.family, map)))
    }

    fn keep(&mut self, feed: Family, map: &Map) -> u64 {
        if self.map_version != map.version {
            *self = Feeds { map_version: map.version, keeps: Keeps::of(map).feeds().collect() };
        }
        self.keeps.get(&feed).copied().unwrap_or(0)
    }
}
