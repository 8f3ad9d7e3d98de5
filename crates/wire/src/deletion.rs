//! What the map says of apps and families that have been deleted.
//!
//! An app's families, guards and receipts are named within its **namespace**. That is its name, unless an earlier app has had
//! that name. It is a part of the app's code, so no request of a deleted app can reach its successor's keys, however late it is.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Family, Kind, Text};
use serde::{Deserialize, Serialize};

/// About the most that finished deletions take in the map after a deploy.
const MAX_FINISHED_BYTES: usize = 64 << 10;
const MAX_UNUSED_NAMES: usize = 1024;

/// See the module's header.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deletions {
    /// How many apps of each name have been deleted.
    pub apps: BTreeMap<Text, u32>,
    /// Stands for that count, for every name that is not listed.
    #[serde(default)]
    pub of_unlisted_apps: u32,
    /// By app.
    pub unfinished: BTreeMap<Text, Deletion>,
    /// The last of each app's name, and of each family, in the order in which they ended.
    pub finished: Vec<Finished>,
    /// All that have been dropped from those had cleared their keys by this time.
    #[serde(default)]
    pub forgotten: Time,
    /// When `hence storage delete` last began to delete, if there had been any import.
    #[serde(default)]
    pub of_lost_ids: Time,
    /// Earlier releases noted no deletion of lost ids, nor when a family lost data. Their imports took effect by this time.
    /// It is `None` until this one has begun an import.
    #[serde(default)]
    pub untracked_imports: Option<Time>,
}

/// A deletion that has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    pub app: Text,
    pub deletion: Deletion,
    /// No snapshot from this time on has its keys, and no request that began after its end has an earlier one.
    pub cleared: Time,
}

impl Deletions {
    /// The finished ones in a namespace that cleared their keys after `time`, but for the [forgotten](Self::forgotten).
    pub fn since<'a>(&'a self, namespace: &'a str, time: Time) -> impl Iterator<Item = &'a Deletion> {
        let later = self.finished.iter().filter(move |it| it.cleared > time);
        later.map(|it| &it.deletion).filter(move |it| it.namespace == namespace)
    }

    /// Drops the oldest finished ones, if they take much room.
    pub fn trim(&mut self) {
        let mut bytes = 0;
        let kept = self.finished.iter().rev().take_while(|it| {
            bytes +=
                size_of::<Finished>() + it.deletion.names.iter().map(|name| name.len() + 3).sum::<usize>();
            bytes <= MAX_FINISHED_BYTES
        });
        let excess = self.finished.len() - kept.count();
        self.forgotten = self.finished.drain(..excess).map(|it| it.cleared).fold(self.forgotten, Time::max);
    }

    /// Makes those unfinished again that had not cleared their keys by `cut`. One that began after such a one's end had
    /// cleared nothing, and gives way to it, unless it has taken their app out of the map.
    pub fn rewind_to(&mut self, cut: Time) {
        let later = Vec::from_iter(self.finished.extract_if(.., |it| it.cleared > cut));
        for Finished { app, deletion, .. } in later.into_iter().rev() {
            match self.unfinished.get_mut(&app) {
                Some(whole) if whole.family.is_none() && whole.namespace == deletion.namespace => {
                    whole.names.extend(deletion.names)
                }
                _ => _ = self.unfinished.insert(app, deletion),
            }
        }
    }

    /// The [`Manifest::namespace`](crate::map::Manifest) of the app that has this name, or of the next to have it.
    pub fn namespace_for(&self, app: &str) -> Option<Text> {
        Some(self.count(app)).filter(|&count| count > 0).map(|count| format!("{app}#{}", count + 1).into())
    }

    /// No more apps of this name have been deleted. It changes for no name while that is in use.
    pub fn count(&self, app: &str) -> u32 {
        self.apps.get(app).copied().unwrap_or(self.of_unlisted_apps)
    }

    /// Lists only the names that are `in_use` or being deleted, if there are many others.
    pub fn forget_names<'a>(&mut self, in_use: impl Iterator<Item = &'a Text>) {
        let names = in_use.cloned().chain(self.unfinished.keys().cloned());
        let kept = BTreeMap::from_iter(names.map(|name| (name.clone(), self.count(&name))));
        if self.apps.len() > kept.len() + MAX_UNUSED_NAMES {
            self.of_unlisted_apps = self.apps.values().copied().fold(self.of_unlisted_apps, u32::max);
            self.apps = kept;
        }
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
        let command = crate::advice::delete(app, self.family.as_deref());
        format!("`{command} --yes` has not finished: run it again, unless it is running")
    }
}

/// What `hence delete` does to the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeletionEdit {
    /// Removes the app, unless it is only for a `family`. It takes over the same deletion, if that is unfinished.
    Begin { app: Text, family: Option<Text>, command: u64 },
    /// Says that all its keys have been cleared. See [`Finished::cleared`].
    End { app: Text, command: u64, cleared: Time },
    /// See [`Deletions::of_lost_ids`].
    LostIds(Time),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_are_forgotten_get_no_namespace_twice_and_those_in_use_keep_theirs() {
        let apps = (0..2 * MAX_UNUSED_NAMES as u32).map(|it| (it.to_string().into(), 1 + it % 3)).collect();
        let mut deletions = Deletions { apps, ..Deletions::default() };
        deletions.forget_names(["0".into(), "first".into()].iter());
        assert_eq!(deletions.apps.len(), 2);
        let namespaces = ["first", "0", "2"].map(|app| deletions.namespace_for(app));
        assert_eq!(namespaces, [None, Some("0#2".into()), Some("2#4".into())]);
    }

    #[test]
    fn a_deletion_is_unfinished_at_any_cut_before_its_keys_were_cleared() {
        let of = |family: Option<&str>, names: &[&str]| Deletion {
            family: family.map(Into::into),
            namespace: "app".into(),
            names: names.iter().map(|&it| it.into()).collect(),
            command: 1,
        };
        let notes = of(Some("notes"), &["notes"]);
        let at = |cut, next: Option<Deletion>| {
            let finished = vec![Finished { app: "app".into(), deletion: notes.clone(), cleared: Time(10) }];
            let unfinished = next.into_iter().map(|it| ("app".into(), it)).collect();
            let mut deletions = Deletions { finished, unfinished, ..Deletions::default() };
            deletions.rewind_to(Time(cut));
            deletions.unfinished.remove("app")
        };
        assert_eq!(at(10, None), None);
        assert_eq!(at(9, None), Some(notes.clone()));
        assert_eq!(at(9, Some(of(Some("carts"), &["carts"]))), Some(notes.clone()));
        assert_eq!(at(9, Some(of(None, &["carts"]))), Some(of(None, &["carts", "notes"])));
    }
}
