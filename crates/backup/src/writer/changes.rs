//! The maps that the backup has yet to take, and their code, which the registry deletes once the newest map does not name it.
//!
//! They outlast a session, so that a cut from while the storage was away gets the map of its own time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use hence_causal::Time;
use hence_wire::ballot::Rank;
use hence_wire::map::CodeId;
use hence_wire::message::invoke::Bundle;

use super::maps::{Change, restores_differently};

/// Once the maps take about this much, the newest gives way to the next, and the dates between the two are refused.
const MAX_BYTES_OF_MAPS: usize = 128 << 20;
/// No more code is asked for once this much is held.
const MAX_BYTES_OF_CODE: usize = 512 << 20;

/// What a node's [`Writer`](super::Writer) and its [`Watcher`](super::Watcher) have heard. Clones share it.
#[derive(Clone, Default)]
pub struct Changes(Arc<Mutex<Heard>>);

impl Changes {
    pub(super) fn lock(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[derive(Default)]
pub struct Heard {
    maps: VecDeque<Change>,
    /// No later map than these was in use by this time.
    pub confirmed: Time,
    code: BTreeMap<CodeId, Code>,
}

#[derive(Default)]
struct Code {
    /// The last map that has brought it.
    brought_by: Rank,
    /// A controller's answer, once there is one.
    answer: Option<Option<Arc<Bundle>>>,
    bytes: usize,
}

impl Heard {
    /// Keeps a change if it is news, and those before it that cuts from `needed_from` on need.
    pub fn note(&mut self, change: Change, needed_from: Time) {
        let (last, rank) = (self.maps.back().map(|it| &it.map), change.map.rank());
        if last.is_some_and(|last| last.rank() >= rank) {
            return;
        }
        let known = last.filter(|it| it.backup.is_some()).map(|it| it.named_code()).unwrap_or_default();
        for &id in change.map.named_code().difference(&known) {
            self.code.entry(id).or_default().brought_by = rank;
        }
        if change.map.backup.is_none() {
            self.code.clear();
        }
        let is_full =
            (self.maps.len() - self.outdated_at(needed_from)) * size(&change.map) > MAX_BYTES_OF_MAPS;
        match self.maps.back_mut() {
            // It may have missed a change and its reversal. Its map must outrank that, which another writer may have saved.
            Some(last) if !restores_differently(&last.map, &change.map) => last.map = change.map,
            Some(last) if is_full => *last = Change { from: last.from, ..change },
            _ => self.maps.push_back(change),
        }
        self.maps.drain(..self.outdated_at(needed_from));
        self.maps[0].from = Time::ZERO;
    }

    /// The maps that are known to have held from `time` on, oldest first, less those before the `saved` one.
    pub fn since(&self, time: Time, saved: Option<Rank>) -> Vec<Change> {
        // The newest is never left out: a cluster whose disks have all gone back has a lower rank than its backup.
        let newest = self.maps.back().map(|it| it.map.rank());
        let is_needed = |it: &&Change| Some(it.map.rank()) > saved || Some(it.map.rank()) == newest;
        self.maps.iter().skip(self.outdated_at(time)).filter(is_needed).cloned().collect()
    }

    /// How many of the maps had been replaced by `time`.
    fn outdated_at(&self, time: Time) -> usize {
        self.maps.iter().rposition(|it| it.from <= time).unwrap_or(0)
    }

    /// Lets go of the code that the backup has, as it has the maps up to the `saved` one.
    pub fn release_code(&mut self, saved: Rank) {
        self.code.retain(|_, code| code.brought_by > saved);
    }

    /// Some code to ask a controller for.
    pub fn lacking_code(&self) -> Option<CodeId> {
        let has_room = self.code.values().map(|code| code.bytes).sum::<usize>() < MAX_BYTES_OF_CODE;
        self.code.iter().find(|(_, code)| has_room && code.answer.is_none()).map(|(&id, _)| id)
    }

    /// Takes a controller's answer, and returns the code if that has it or it is held.
    pub fn hear_code(&mut self, id: CodeId, answer: Option<Arc<Bundle>>) -> Option<Arc<Bundle>> {
        let Some(code) = self.code.get_mut(&id) else { return answer };
        let bundle = code.answer.take().flatten().or(answer);
        code.bytes = size(&bundle);
        code.answer.insert(bundle).clone()
    }
}

/// Stands for the memory that something takes.
fn size(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("it has come in a message")
}

#[cfg(test)]
mod tests {
    use hence_wire::map::Map;

    use super::*;

    #[test]
    fn a_reversal_replaces_a_saved_change_that_the_standby_never_heard_of() {
        let map = |version, store_operations| {
            let mut map = Map { version, ..Map::new([0; 32], Default::default()) };
            map.settings.store_operations = store_operations;
            Arc::new(map)
        };
        let mut standby = Heard::default();
        for (from, map) in [(1, map(1, 100)), (10, map(3, 100)), (50, map(4, 300))] {
            standby.note(Change { from: Time(from), heard_ms: 0, map }, Time::ZERO);
        }
        let maps = standby.since(Time(20), Some(map(2, 200).rank()));
        assert_eq!(Vec::from_iter(maps.iter().map(|it| it.map.settings.store_operations)), [100, 300]);
    }
}
