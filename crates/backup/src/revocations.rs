//! A key that has been revoked stays so, whichever date is restored.

use std::collections::BTreeSet;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::map::Map;

use crate::format::{Commit, SavedMap};
use crate::{Backup, Result};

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
                let SavedMap { map: later, .. } = self.objects.get(link)?;
                for (name, app) in &later.apps {
                    if later.namespace(name) == map.namespace(name) && unsettled.remove(name) {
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
