//! What the map says of apps and families that have been deleted.
//!
//! An app's families, guards and receipts are named within its **namespace**. That is its name, unless an earlier app has had
//! that name. It is a part of the app's code, so no request of a deleted app can reach its successor's keys, however late it is.

use std::collections::{BTreeMap, BTreeSet};

use hence_lattice::{Family, Kind, Text};
use serde::{Deserialize, Serialize};

/// See the module's header.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deletions {
    /// How many apps of each name have been deleted.
    pub apps: BTreeMap<Text, u32>,
    /// By app.
    pub unfinished: BTreeMap<Text, Deletion>,
}

impl Deletions {
    /// The [`Manifest::namespace`](crate::map::Manifest) of the app that has this name, or of the next to have it.
    pub fn namespace_for(&self, app: &str) -> Option<Text> {
        self.apps.get(app).map(|count| format!("{app}#{}", count + 1).into())
    }
}

/// Whether some app of this name may have had the namespace.
pub fn is_namespace_of(app: &str, namespace: &str) -> bool {
    namespace.rsplit_once('#').is_some_and(|(name, _)| name == app)
}

/// Some families whose keys have yet to be cleared. No code may declare them meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    /// `None` for the whole app.
    pub family: Option<Text>,
    pub namespace: Text,
    pub names: BTreeSet<Text>,
    /// The last command to have begun it, which alone may end it.
    pub command: u64,
}

impl Deletion {
    /// A name may have been of any kind before.
    pub fn families(&self) -> BTreeSet<Family> {
        self.names
            .iter()
            .flat_map(|name| Kind::ALL.map(|kind| Family::new(&self.namespace, name, kind)))
            .collect()
    }

    /// Tells an operator how to finish it.
    pub fn advice(&self, app: &str) -> String {
        let option = self.family.as_ref().map(|family| format!(" --family {family}")).unwrap_or_default();
        format!("`hence delete {app}{option} --yes` has not finished: run it again, unless it is running")
    }
}

/// What `hence delete` does to the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeletionEdit {
    /// Removes the app, unless it is only for a `family`. It takes over the same deletion, if that is unfinished.
    Begin { app: Text, family: Option<Text>, command: u64 },
    /// Says that all its keys have been cleared.
    End { app: Text, command: u64 },
}
