//! Rule 260: no append cuts a feed shorter than the leader's map says.
//!
//! Each append carries its code's `keep`. That code may have been replaced while its request was held up, or have come
//! back with a restore of the registry. A ledger node takes no map that has forgotten a `keep`, so its own is right.
//!
//! Rule 313: nor is a write saved for an app whose code has an earlier guard. Its gateway may have had the restored map.

use std::collections::{BTreeMap, BTreeSet};

use hence_lattice::{Family, Op, Write};
use hence_wire::Table;
use hence_wire::keeps::Keeps;
use hence_wire::map::Map;
use hence_wire::message::append::Verdict;

#[derive(Default)]
pub struct Feeds {
    map_version: u64,
    keeps: Table<Family, u64>,
    /// The families of the apps with outdated guards.
    held: BTreeSet<Family>,
}

impl Feeds {
    /// What to tell an attempt, if its writes would cut some feed short, or may have been applied under another guard.
    pub fn objection(&mut self, writes: &[Write], map: &Map) -> Option<Verdict> {
        self.follow(map);
        if !self.held.is_empty() && writes.iter().any(|write| self.held.contains(&write.family)) {
            return Some(Verdict::Held);
        }
        let keeps = BTreeMap::from_iter(writes.iter().filter_map(|write| {
            let Op::Append { keep, .. } = write.op else { return None };
            Some((write.family, *self.keeps.get(&write.family)?)).filter(|&(_, least)| keep < least)
        }));
        (!keeps.is_empty()).then_some(Verdict::KeepMore(keeps))
    }

    fn follow(&mut self, map: &Map) {
        if self.map_version != map.version {
            let apps = map.apps.iter().filter(|(_, app)| app.outdated_guards().next().is_some());
            let held = apps.flat_map(|(name, app)| {
                app.manifest.families.iter().map(move |(family, it)| Family::new(name, family, it.kind))
            });
            *self = Feeds {
                map_version: map.version,
                keeps: Keeps::of(map).feeds().collect(),
                held: held.collect(),
            };
        }
    }
}
