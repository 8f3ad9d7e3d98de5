//! How many entries each feed keeps. Every append carries the number that its own code declares, and that code may have
//! been replaced while its request was held up, so ledgers go by the map's.

use std::collections::BTreeMap;

use hence_lattice::{Family, Kind};
use serde::{Deserialize, Serialize};

use crate::map::Map;

/// The most that the current code, or code that is about to go live, declares for each feed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keeps(BTreeMap<Family, u64>);

impl Keeps {
    pub fn of(map: &Map) -> Keeps {
        let mut keeps = BTreeMap::new();
        for (name, app) in &map.apps {
            let declared = app.manifest.families.iter().chain(&app.retired.families);
            for (family, feed) in declared.filter(|(_, it)| it.kind == Kind::Feed) {
                let keep =
                    keeps.entry(Family::new(app.manifest.namespace(name), family, Kind::Feed)).or_default();
                *keep = feed.keep.max(*keep);
            }
        }
        Keeps(keeps)
    }

    pub fn feeds(&self) -> impl Iterator<Item = (Family, u64)> {
        self.0.iter().map(|(&family, &keep)| (family, keep))
    }

    /// Whether some feed keeps more in the map.
    pub fn is_behind(&self, map: &Map) -> bool {
        Keeps::of(map).feeds().any(|(family, keep)| self.0.get(&family) < Some(&keep))
    }
}
