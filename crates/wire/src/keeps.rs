//! How much each feed has been told to keep, in a form that outlasts a restore of the registry (rule 77).
//!
//! A restore brings back the code of its time, and every append of that code would cut a feed down to the old `keep`. So
//! ledger nodes remember these on their disks, and controllers put back what the map has forgotten.
//!
//! A map's version cannot say which is newer, as a restored one is raised again. But a feed keeps less only by an
//! operator's consent, and those are counted. So the pair of that count and the `keep` never falls, unless by a restore.

use std::collections::BTreeMap;

use lattice::{Family, Kind, Text};
use serde::{Deserialize, Serialize};

use crate::map::{App, Declaration, Map};

/// By app and family. It only grows, by joins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keeps(BTreeMap<Text, BTreeMap<Text, Keep>>);

/// The greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Keep {
    /// How many losses of the family an operator has allowed.
    losses: u64,
    /// Zero unless it is a feed.
    entries: u64,
}

impl Keep {
    fn of(app: &App, family: &str) -> Keep {
        let declared = [&app.manifest.families, &app.retired.families].map(|families| families.get(family));
        let feeds = declared.into_iter().flatten().filter(|declared| declared.kind == Kind::Feed);
        Keep {
            losses: app.retired.losses.get(family).copied().unwrap_or(0),
            entries: feeds.map(|feed| feed.keep).max().unwrap_or(0),
        }
    }
}

impl Keeps {
    pub fn of(map: &Map) -> Keeps {
        let mut keeps = Keeps::default();
        for (name, app) in &map.apps {
            for family in app.manifest.families.keys().chain(app.retired.families.keys()) {
                keeps.raise(name, family, Keep::of(app, family));
            }
        }
        keeps
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many entries each feed keeps.
    pub fn feeds(&self) -> impl Iterator<Item = (Family, u64)> {
        self.iter().map(|(app, family, keep)| (Family::new(app, family, Kind::Feed), keep.entries))
    }

    /// Takes in whatever is later in `other`. Returns whether anything was.
    pub fn join(&mut self, other: &Keeps) -> bool {
        other.iter().fold(false, |rose, (app, family, keep)| self.raise(app, family, keep) | rose)
    }

    /// Whether the map has forgotten something of an app that it has.
    pub fn is_ahead_of(&self, map: &Map) -> bool {
        self.iter()
            .any(|(app, family, keep)| map.apps.get(app).is_some_and(|app| keep > Keep::of(app, family)))
    }

    /// Whether the map has something later.
    pub fn is_behind(&self, map: &Map) -> bool {
        self.clone().join(&Keeps::of(map))
    }

    /// Puts back what the map has forgotten. An app whose code keeps less is then [held](App::outdated_feeds).
    pub fn mend(&self, map: &mut Map) {
        for (app, family, keep) in self.iter() {
            let Some(app) = map.apps.get_mut(app).filter(|app| keep > Keep::of(app, family)) else {
                continue;
            };
            if keep.losses > 0 {
                app.retired.losses.insert(family.clone(), keep.losses);
            }
            if keep.entries > Keep::of(app, family).entries {
                app.retired
                    .families
                    .insert(family.clone(), Declaration { kind: Kind::Feed, keep: keep.entries });
            }
        }
    }

    fn raise(&mut self, app: &Text, family: &Text, keep: Keep) -> bool {
        let known = self.0.get(app).and_then(|families| families.get(family));
        let is_later = keep > known.copied().unwrap_or_default();
        if is_later {
            self.0.entry(app.clone()).or_default().insert(family.clone(), keep);
        }
        is_later
    }

    fn iter(&self) -> impl Iterator<Item = (&Text, &Text, Keep)> {
        self.0
            .iter()
            .flat_map(|(app, families)| families.iter().map(move |(family, &keep)| (app, family, keep)))
    }
}
