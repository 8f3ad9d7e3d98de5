//! Rule 260: no append cuts a feed shorter than the leader's map says.
//!
//! Each append carries its code's `keep`. That code may have been replaced while its request was held up, or have come
//! back with a restore of the registry. A ledger node takes no map that has forgotten a `keep`, so its own is right.

use std::collections::BTreeMap;

use lattice::{Family, Op, Write};
use wire::Table;
use wire::keeps::Keeps;
use wire::map::Map;
use wire::message::append::Verdict;

#[derive(Default)]
pub struct Feeds {
    map_version: u64,
    keeps: Table<Family, u64>,
}

impl Feeds {
    /// What to tell an attempt, if its writes would cut some feed short.
    pub fn objection(&mut self, writes: &[Write], map: &Map) -> Option<Verdict> {
        let keeps = BTreeMap::from_iter(writes.iter().filter_map(|write| {
            let Op::Append { keep, .. } = write.op else { return None };
            Some((write.family, self.keep(write.family, map))).filter(|&(_, least)| keep < least)
        }));
        (!keeps.is_empty()).then_some(Verdict::KeepMore(keeps))
    }

    fn keep(&mut self, feed: Family, map: &Map) -> u64 {
        if self.map_version != map.version {
            *self = Feeds { map_version: map.version, keeps: Keeps::of(map).feeds().collect() };
        }
        self.keeps.get(&feed).copied().unwrap_or(0)
    }
}
