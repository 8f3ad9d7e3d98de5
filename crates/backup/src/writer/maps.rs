//! Saves each map that changes what a restore needs, with the code that it names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::ballot::Rank;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Address, Io, Moment, Peer};

use crate::failure::Failure;
use crate::format::{Link, SavedMap};
use crate::uploads::Uploads;

pub const ASK_AGAIN: Duration = Duration::from_millis(500);

/// A new map, and what is known of when it was made.
#[derive(Clone)]
pub struct Change {
    /// The first time at which it may have been used.
    pub from: Time,
    /// See [`SavedMap::heard_ms`].
    pub heard_ms: u64,
    pub map: Arc<Map>,
}

#[derive(Default)]
pub struct Maps {
    /// The last that is in a commit.
    pub saved: Option<Map>,
    /// Those since.
    unsaved: VecDeque<Change>,
    /// The last that it has been given, whether or not that had to be saved.
    pub adopted: Option<Rank>,
    /// What is stored of the code that any of them names.
    code: BTreeMap<CodeId, Link>,
    /// When it last got some.
    pub moved: Moment,
    due: Moment,
}

/// Whether two maps differ in what a restore takes from them.
pub fn restores_differently(one: &Map, other: &Map) -> bool {
    (&one.deletions, &one.growths) != (&other.deletions, &other.growths)
        || (&one.apps, &one.settings, &one.import) != (&other.apps, &other.settings, &other.import)
}

impl From<SavedMap> for Maps {
    fn from(SavedMap { map, code, .. }: SavedMap) -> Maps {
        Maps { adopted: Some(map.rank()), saved: Some(map), code, ..Maps::default() }
    }
}

impl Maps {
    pub fn adopt(&mut self, change: Change) {
        self.adopted = Some(change.map.rank());
        let newest = self.unsaved.back().map(|it| &*it.map).or(self.saved.as_ref());
        if newest.is_none_or(|old| restores_differently(old, &change.map)) {
            self.unsaved.push_back(change);
        }
    }

    /// No map up to this one has yet to be saved.
    pub fn saved_through(&self) -> Rank {
        if self.unsaved.is_empty() { self.adopted } else { self.saved.as_ref().map(Map::rank) }
            .unwrap_or_default()
    }

    /// The code that the first map with any missing lacks, and that map's place among the unsaved.
    fn missing_code(&self) -> Option<(usize, CodeId)> {
        let missing = |map: &Map| map.named_code().into_iter().find(|id| !self.code.contains_key(id));
        self.unsaved.iter().enumerate().find_map(|(place, it)| Some((place, missing(&it.map)?)))
    }

    /// Asks one of the `controllers` for missing code.
    pub fn poll(&mut self, controllers: impl FnOnce() -> Vec<Address>, io: &mut dyn Io) -> Moment {
        let Some((_, id)) = self.missing_code() else { return Moment::NEVER };
        if io.now() >= self.due {
            let controllers = controllers();
            let controller = controllers[io.random() as usize % controllers.len()];
            io.send(Peer::At(controller), Invoke::AskCode(id).into());
            self.due = io.now() + ASK_AGAIN;
        }
        self.due
    }

    pub fn receive(
        &mut self,
        id: CodeId,
        bundle: Option<&Bundle>,
        uploads: &mut Uploads,
        io: &mut dyn Io,
    ) -> Result<(), Failure> {
        let Some((place, _)) = self.missing_code().filter(|&(_, missing)| missing == id) else {
            return Ok(());
        };
        match bundle {
            Some(bundle) => _ = self.code.insert(id, uploads.put(bundle, io)?),
            // The registry has deleted it since. A later map will do for any cut.
            None if place + 1 < self.unsaved.len() => {
                self.unsaved[place + 1].from = self.unsaved[place].from;
                self.unsaved.remove(place);
            }
            None => return Ok(()),
        }
        self.moved = io.now();
        self.due = io.now();
        Ok(())
    }

    /// Whether it has all the code that cuts up to `time` need.
    pub fn is_ready(&self, time: Time) -> bool {
        self.missing_code().is_none_or(|(place, _)| self.unsaved[place].from > time)
    }

    /// Stores the maps that hold by `time`, for a commit that ends then.
    pub fn take(
        &mut self,
        time: Time,
        uploads: &mut Uploads,
        io: &mut dyn Io,
    ) -> Result<Vec<(Time, Link)>, Failure> {
        let mut links = Vec::new();
        while let Some(Change { from, heard_ms, map }) = self.unsaved.pop_front_if(|it| it.from <= time) {
            let map = Map { secret: [0; 32], backup: None, ..Map::clone(&map) };
            let code = map.named_code().into_iter().map(|id| (id, self.code[&id].clone())).collect();
            let saved = SavedMap { map, code, heard_ms };
            links.push((from, uploads.put(&saved, io)?));
            self.saved = Some(saved.map);
        }
        // Code that no map names any longer may expire, and must be put again if it comes back.
        let maps = self.saved.iter().chain(self.unsaved.iter().map(|it| &*it.map));
        let named = BTreeSet::from_iter(maps.flat_map(Map::named_code));
        self.code.retain(|id, _| named.contains(id));
        Ok(links)
    }
}
