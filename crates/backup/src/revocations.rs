//! A key that has been revoked stays so, whichever date is restored.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::map::{AppKey, Map};
use serde::{Deserialize, Serialize};

use crate::format::{Commit, Object, SavedMap};
use crate::{Backup, Result};

/// The part of a [`SavedMap`] that tells which keys work. **No level may change it,** as an operator who goes back from a
/// release restores with a program that cannot read that release's maps.
#[derive(Serialize, Deserialize)]
struct SavedKeys {
    map: KeysByApp,
}

#[derive(Serialize, Deserialize)]
struct KeysByApp {
    apps: BTreeMap<Text, AppsKeys>,
}

#[derive(Serialize, Deserialize)]
struct AppsKeys {
    keys: Vec<AppKey>,
    manifest: Namespace,
}

#[derive(Serialize, Deserialize)]
struct Namespace {
    namespace: Option<Text>,
}

impl Object for SavedKeys {
    const FOLDER: &str = SavedMap::FOLDER;
}

impl Backup {
    /// Leaves each app in the `map` of a `cut` only those of its keys that it has in the last map that has the app.
    /// An app is left none if an error hides that map.
    pub fn revoke_keys(&self, map: &mut Map, cut: Time) -> Result<()> {
        let mut unsettled = BTreeSet::from_iter(map.apps.keys().cloned());
        let outcome = self.settle_keys(map, cut, &mut unsettled);
        if outcome.is_err() {
            map.apps
                .iter_mut()
                .filter(|(name, _)| unsettled.contains(*name))
                .for_each(|(_, app)| app.keys.clear());
        }
        outcome
    }

    /// Goes back through the maps since the cut, until it has met every app.
    fn settle_keys(&self, map: &mut Map, cut: Time, unsettled: &mut BTreeSet<Text>) -> Result<()> {
        let mut commit = Commit::clone(&self.last);
        loop {
            for (from, link) in commit.maps.iter().rev() {
                if *from <= cut || unsettled.is_empty() {
                    return Ok(());
                }
                let SavedKeys { map: later } = self.objects.get(link)?;
                for (name, app) in &later.apps {
                    if app.manifest.namespace.as_ref().unwrap_or(name) == map.namespace(name)
                        && unsettled.remove(name)
                    {
                        let keys = &mut map.apps.get_mut(name).expect("it was unsettled").keys;
                        keys.retain(|key| app.keys.iter().any(|kept| kept.hash == key.hash));
                    }
                }
            }
            let Some(&(from, _)) = commit.maps.first() else { return Ok(()) };
            // The commit that brought that map has the one before it too.
            let bringer = self.first_commit(|it| it.end.time >= from)?.number;
            let Some(previous) = commit.number.checked_sub(1) else { return Ok(()) };
            commit = self.stored(bringer.min(previous))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use hence_wire::level::Level;
    use hence_wire::map::{App, CodeId, Deploy, Manifest, Scale};

    use super::*;
    use crate::format::BackupId;

    #[test]
    fn the_keys_are_read_from_a_map_of_the_next_level() {
        let deploy = Deploy { code: CodeId(1), code_bytes: 0, manifest: Manifest::default() };
        let keys = vec![AppKey { label: "k".into(), hash: [1; 32], made: Time::ZERO }];
        let app = App {
            keys: keys.clone(),
            ..App::new(deploy, Scale { min: 0, max: 1, idle: Default::default() })
        };
        let (level, apps) = (Level(Level::NEWEST.0 + 1), [("shop".into(), app)].into());
        let map = Map { level, apps, ..Map::new([0; 32], Default::default()) };
        let sealed = SavedMap { map, code: BTreeMap::new(), heard_ms: 0 }.seal(BackupId(1), Time::ZERO, 0);
        assert!(SavedMap::unseal(&sealed.bytes, None, &sealed.link.name).is_err());
        let (saved, _) = SavedKeys::unseal(&sealed.bytes, None, &sealed.link.name).unwrap();
        assert_eq!(saved.map.apps["shop"].keys, keys);
    }
}
