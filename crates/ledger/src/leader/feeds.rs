//! Rule 260: no append cuts a feed shorter than the leader's map says.
//!
//! Each append carries its code's `keep`. That code may have been replaced while its request was held up.

use std::collections::BTreeMap;

use hence_lattice::{Family, Write};
use hence_wire::Table;
use hence_wire::keeps::Keeps;
use hence_wire::map::Map;
use hence_wire::message::append::Verdict;

#[derive(Default)]
pub struct Feeds {
    map_version: u64,
    keeps: Table<Family, u64>,
}

impl Feeds {
    /// What to tell an attempt, if its writes would cut some feed short.
    pub fn objection(&mut self, writes: &[Write], map: &Map) -> Option<Verdict> {
        self.follow(map);
        let keeps = BTreeMap::from_iter(writes.iter().filter_map(|write| {
            let keep = write.op.as_append()?.keep;
            Some((write.family, *self.keeps.get(&write.family)?)).filter(|&(_, least)| keep < least)
        }));
        (!keeps.is_empty()).then_some(Verdict::KeepMore(keeps))
    }

    fn follow(&mut self, map: &Map) {
        if self.map_version != map.version {
            *self = Feeds { map_version: map.version, keeps: Keeps::of(map).feeds().collect() };
        }
    }
}
