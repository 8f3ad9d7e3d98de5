//! Whether the map has one history, whatever the registry does.
//!
//! The operator adds keys that it never revokes, and revokes keys that it added before any fault. So each map shows a set
//! of those edits, and along one history that set only grows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_registry::Backend;
use hence_wire::ballot::Rank;
use hence_wire::map::Map;
use hence_wire::message::admin::Edit;
use hence_wire::message::patch::Patch;

use super::{Cluster, Operator};
use crate::workload::APP;

const REVOCABLE: usize = 12;
const ADDED: &str = "added";

/// Every map that a controller has sent out as the cluster's.
#[derive(Default)]
pub struct SentMaps(BTreeMap<Rank, Arc<Map>>);

impl SentMaps {
    /// Fails if it is not of the same history as the others.
    pub fn note(&mut self, map: &Arc<Map>) -> Result<(), String> {
        let rank = map.rank();
        if let Some(twin) = self.0.insert(rank, map.clone()) {
            let is_same = Arc::ptr_eq(&twin, map) || twin == *map;
            return if is_same { Ok(()) } else { Err(format!("two maps were sent as {rank:?}")) };
        }
        let (before, after) = (self.0.range(..rank).next_back(), self.0.range(rank..).nth(1));
        let pairs = before.map(|(_, it)| (it, map)).into_iter().chain(after.map(|(_, it)| (map, it)));
        for (earlier, later) in pairs {
            if earlier.ledgers.iter().zip(&later.ledgers).any(|(was, is)| was.number > is.number) {
                return Err(format!("{:?} lacks an epoch that {:?} had", later.rank(), earlier.rank()));
            }
            if let Some(key) = edited_keys(earlier).difference(&edited_keys(later)).next() {
                return Err(format!("{:?} undoes what {:?} did to key {key}", later.rank(), earlier.rank()));
            }
        }
        Ok(())
    }

    /// The same for the map that a patch gives. One that leads on from no map that was sent gives none to any node.
    pub fn note_patch(&mut self, patch: &Patch) -> Result<(), String> {
        let map = self.0.values().rev().find_map(|base| patch.apply(base));
        map.map_or(Ok(()), |map| self.note(&map))
    }

    pub fn newest(&self) -> Option<&Map> {
        self.0.values().next_back().map(Arc::as_ref)
    }
}

fn revocable() -> impl Iterator<Item = String> {
    (0..REVOCABLE).map(|number| format!("revocable-{number}"))
}

/// The labels of the keys that a map shows to have been added or revoked. The first to be added follows all that are revocable.
fn edited_keys(map: &Map) -> BTreeSet<String> {
    let keys = map.apps.get(APP).into_iter().flat_map(|app| &app.keys);
    let labels = BTreeSet::from_iter(keys.map(|key| key.label.to_string()));
    let mut edited = BTreeSet::from_iter(labels.iter().filter(|it| it.starts_with(ADDED)).cloned());
    if !edited.is_empty() {
        edited.extend(revocable().filter(|label| !labels.contains(label)));
    }
    edited
}

impl Cluster {
    /// For when every disk goes back: the maps from then on are of another history, and are compared only with these.
    pub fn exchange_sent_maps(&mut self, maps: SentMaps) -> SentMaps {
        std::mem::replace(&mut self.mailbox.borrow_mut().maps, maps)
    }

    pub fn add_revocable_keys(&mut self) {
        revocable().for_each(|label| self.add_key(&label, &label));
        self.add_key(ADDED, ADDED);
    }

    /// Revokes one, or adds one.
    pub fn edit_keys(&mut self) {
        self.key_edits += 1;
        match revocable().nth(self.key_edits / 2).filter(|_| self.key_edits % 2 == 1) {
            Some(label) => _ = self.edit(Edit::RevokeKey { app: APP.into(), label: label.into() }),
            None => {
                let label = format!("{ADDED}-{}", self.key_edits);
                self.add_key(&label, &label);
            }
        }
    }

    /// Fails unless the registry has the newest map, the code that its apps run, and every edit that was acknowledged.
    pub fn registry_is_current(&self) -> Result<(), String> {
        let stored = self.registry.read().ok().flatten().ok_or("the registry has no map")?;
        if stored != self.map() {
            return Err(format!("the registry has {:?}, and nodes {:?}", stored.rank(), self.map().rank()));
        }
        let code = self.registry.stored_code().unwrap_or_default();
        if stored.apps.values().any(|app| !code.contains(&app.code)) {
            return Err("the registry lacks an app's code".into());
        }
        let operator = self.world.inspect::<Operator>(self.operator).ok_or("the operator has stopped")?;
        let acknowledged = operator.last_result.as_deref().map(edited_keys).unwrap_or_default();
        let undone = &acknowledged - &edited_keys(&stored);
        if undone.is_empty() { Ok(()) } else { Err(format!("edits of keys {undone:?} were undone")) }
    }
}
