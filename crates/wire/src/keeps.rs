//! How much each feed has been told to keep, in a form that outlasts a restore of the registry (rule 77).
//!
//! A restore brings back the code of its time, and every append of that code would cut a feed down to the old `keep`. So
//! ledger nodes remember these on their disks, and controllers put back what the map has forgotten.
//!
//! A map's version cannot say which is newer, as a restored one is raised again. But a feed keeps less only by an
//! operator's consent, and those are counted. So the pair of that count and the `keep` never falls, unless by a restore.
//!
//! Mutations' guards are remembered in the same way (rule 313), since a retry under another guard is applied again.

use std::collections::BTreeMap;

use hence_lattice::{Family, Kind, Text};
use serde::{Deserialize, Serialize};

use crate::map::{App, Declaration, LastGuard, Map, RetiredMutation};

/// It only grows, by joins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keeps {
    feeds: FeedKeeps,
    /// By app and mutation.
    guards: BTreeMap<Text, BTreeMap<Text, LastGuard>>,
}

/// By app and family. Earlier builds saved this alone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedKeeps(BTreeMap<Text, BTreeMap<Text, Keep>>);

impl From<FeedKeeps> for Keeps {
    fn from(feeds: FeedKeeps) -> Keeps {
        Keeps { feeds, ..Keeps::default() }
    }
}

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
            if !app.retired.guards.is_empty() {
                keeps.guards.insert(name.clone(), app.retired.guards.clone());
            }
        }
        keeps
    }

    pub fn is_empty(&self) -> bool {
        self.feeds.0.is_empty() && self.guards.is_empty()
    }

    pub fn has_feeds_of(&self, other: &Keeps) -> bool {
        self.feeds == other.feeds
    }

    /// How many entries each feed keeps.
    pub fn feeds(&self) -> impl Iterator<Item = (Family, u64)> {
        self.iter().map(|(app, family, keep)| (Family::new(app, family, Kind::Feed), keep.entries))
    }

    /// Takes in whatever is later in `other`. Returns whether anything was.
    pub fn join(&mut self, other: &Keeps) -> bool {
        let mut rose =
            other.iter().fold(false, |rose, (app, family, keep)| self.raise(app, family, keep) | rose);
        for (app, name, last) in other.guards() {
            let known = self.guards.entry(app.clone()).or_default().entry(name.clone()).or_default();
            if last > known {
                (*known, rose) = (last.clone(), true);
            }
        }
        rose
    }

    /// Whether the map has forgotten something of an app that it has.
    pub fn is_ahead_of(&self, map: &Map) -> bool {
        self.iter()
            .any(|(app, family, keep)| map.apps.get(app).is_some_and(|app| keep > Keep::of(app, family)))
            || self.guards().any(|(app, name, last)| {
                map.apps.get(app).is_some_and(|app| Some(last) > app.retired.guards.get(name))
            })
    }

    /// Whether the map has something later.
    pub fn is_behind(&self, map: &Map) -> bool {
        self.clone().join(&Keeps::of(map))
    }

    /// Puts back what the map has forgotten. An app whose code keeps less, or has an earlier guard, is then [held](App::is_held).
    pub fn mend(&self, map: &mut Map) {
        for (app, name, last) in self.guards() {
            // Rule 390: of two first deploys, the map's is the one that was made after a restore.
            let yields = |known: &LastGuard| known < last || (known.changes == 0 && known != last);
            let Some(app) =
                map.apps.get_mut(app).filter(|app| app.retired.guards.get(name).is_none_or(yields))
            else {
                continue;
            };
            app.retired.guards.insert(name.clone(), last.clone());
            // It is as if the later mutation had been dropped just now.
            if app.manifest.functions.get(name).is_none_or(|live| !live.mutation || live.guard != last.guard)
            {
                let retired = RetiredMutation { guard: last.guard.clone(), version: map.version };
                app.retired.mutations.insert(name.clone(), retired);
            } else {
                app.retired.mutations.remove(name);
            }
        }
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
        let known = self.feeds.0.get(app).and_then(|families| families.get(family));
        let is_later = keep > known.copied().unwrap_or_default();
        if is_later {
            self.feeds.0.entry(app.clone()).or_default().insert(family.clone(), keep);
        }
        is_later
    }

    fn guards(&self) -> impl Iterator<Item = (&Text, &Text, &LastGuard)> {
        self.guards.iter().flat_map(|(app, names)| names.iter().map(move |(name, last)| (app, name, last)))
    }

    fn iter(&self) -> impl Iterator<Item = (&Text, &Text, Keep)> {
        self.feeds
            .0
            .iter()
            .flat_map(|(app, families)| families.iter().map(move |(family, &keep)| (app, family, keep)))
    }
}
