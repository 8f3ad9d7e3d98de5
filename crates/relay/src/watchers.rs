use std::sync::Arc;

use cache::Shards;
use causal::Time;
use lattice::{Change, Tag};
use smallvec::SmallVec;
use wire::message::watch::Watch;
use wire::{Io, Peer, Table};

/// An executor with this much unread is frozen or cut off. It will subscribe again if it can.
const MAX_BACKLOG: usize = 32 << 20;
/// How many tags are cleared of departed executors each tick, for as long as there are any.
const SWEEP: usize = 2048;

/// Never used twice, so a departed executor's can be left in the table and swept up later.
type WatcherId = u32;

struct Watcher {
    peer: Peer,
    /// It has every change up to here.
    frontier: Time,
    outbox: Vec<Arc<Change>>,
}

/// Who caches what.
pub struct Watchers {
    ids: Table<Peer, WatcherId>,
    watchers: Table<WatcherId, Watcher>,
    next_id: WatcherId,
    /// Ascending.
    by_tag: Shards<SmallVec<[WatcherId; 4]>>,
    unswept: usize,
}

impl Watchers {
    pub fn new(seed: u64) -> Watchers {
        let by_tag = Shards::new(seed);
        Watchers { ids: Table::default(), watchers: Table::default(), next_id: 0, by_tag, unswept: 0 }
    }

    pub fn peers(&self) -> impl ExactSizeIterator<Item = Peer> {
        self.ids.keys().copied()
    }

    pub fn tags(&self) -> usize {
        self.by_tag.len()
    }

    pub fn add(&mut self, peer: Peer, frontier: Time) {
        self.remove(peer);
        self.next_id += 1;
        self.ids.insert(peer, self.next_id);
        self.watchers.insert(self.next_id, Watcher { peer, frontier, outbox: Vec::new() });
    }

    pub fn remove(&mut self, peer: Peer) {
        if let Some(id) = self.ids.remove(&peer) {
            self.watchers.remove(&id);
            self.unswept = self.by_tag.len();
        }
    }

    /// Returns the time after which the peer will get every change to these, if it is subscribed.
    pub fn watch(&mut self, peer: Peer, tags: &[Tag]) -> Option<Time> {
        let id = *self.ids.get(&peer)?;
        self.prefetch(&tags[..tags.len().min(64)]);
        for &tag in tags {
            let ids = self.by_tag.get_or_insert_with(tag, SmallVec::new);
            if let Err(at) = ids.binary_search(&id) {
                ids.insert(at, id);
            }
        }
        Some(self.watchers[&id].frontier)
    }

    pub fn forget(&mut self, peer: Peer, tags: &[Tag]) {
        let Some(&id) = self.ids.get(&peer) else { return };
        for &tag in tags {
            let Some(ids) = self.by_tag.get_mut(tag) else { continue };
            if let Ok(at) = ids.binary_search(&id) {
                ids.remove(at);
            }
            if ids.is_empty() {
                self.by_tag.remove(tag);
            }
        }
    }

    pub fn prefetch(&self, tags: &[Tag]) {
        self.by_tag.prefetch(tags);
    }

    pub fn any(&self, tag: Tag) -> bool {
        self.by_tag.get(tag).is_some()
    }

    pub fn watches(&self, peer: Peer, tag: Tag) -> bool {
        self.ids.get(&peer).zip(self.by_tag.get(tag)).is_some_and(|(id, ids)| ids.binary_search(id).is_ok())
    }

    /// Sends every executor the frontier, and those of the changes that it watches.
    pub fn publish(&mut self, frontier: Time, changes: &[Arc<Change>], io: &mut dyn Io) {
        for change in changes {
            for id in self.by_tag.get(change.key.tag()).into_iter().flatten() {
                if let Some(watcher) = self.watchers.get_mut(id) {
                    watcher.outbox.push(change.clone());
                }
            }
        }
        let mut stuck = Vec::new();
        for watcher in self.watchers.values_mut() {
            if io.backlog(watcher.peer) > MAX_BACKLOG {
                stuck.push(watcher.peer);
                continue;
            }
            watcher.frontier = watcher.frontier.max(frontier);
            let changes = std::mem::take(&mut watcher.outbox);
            io.send(watcher.peer, Watch::Changes { frontier, changes }.into());
        }
        for peer in stuck {
            io.close(peer);
            self.remove(peer);
        }
        self.sweep();
    }

    fn sweep(&mut self) {
        for _ in 0..self.unswept.min(SWEEP) {
            self.unswept -= 1;
            let Some((tag, ids)) = self.by_tag.sweep() else { continue };
            ids.retain(|id| self.watchers.contains_key(id));
            if ids.is_empty() {
                self.by_tag.remove(tag);
            }
        }
    }
}
