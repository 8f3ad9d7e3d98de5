//! A node's own copy of the map, and of the code that it names. Controllers and storage nodes each keep one, so that
//! a registry which has been restored or emptied can be brought up to date.
//!
//! **A copy only moves to maps of higher rank.** It is written on another thread, and a failure stops nothing: the
//! registry and the other nodes have the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_registry::{Backend, Memory, Registry, Request, Response};
use hence_wire::Moment;
use hence_wire::ballot::{Ballot, Rank};
use hence_wire::map::{CodeId, Map, Node, NodeId, Role};
use hence_wire::message::invoke::Bundle;

const SAVE_AGAIN: Duration = Duration::from_secs(2);
/// A write that has taken this long counts as failed, until it ends. A disk that is only slow is waited for (rule 515).
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// The role in whose thread a storage node keeps its copy. A ledger's is the less able to spare time for large code.
pub fn keeper_of(node: &Node) -> Option<Role> {
    [Role::Store, Role::Ledger].into_iter().find(|role| node.roles.contains_key(role))
}

/// Every storage node, with that role.
pub fn keepers(map: &Map) -> impl Iterator<Item = (NodeId, Role)> {
    map.nodes.iter().filter_map(|(&id, node)| Some((id, keeper_of(node)?)))
}

/// A map without its ledgers and ranges. Those change in bursts, and no command waits for them to be saved.
fn essentials(map: &Map) -> Map {
    let ballot = Ballot { era: map.ballot.era, ..Ballot::default() };
    Map { version: 0, ballot, ledgers: Vec::new(), ranges: Vec::new(), ..map.clone() }
}

/// The copy on one disk, and what is on its way there.
pub struct MapCopy {
    disk: Box<dyn Registry>,
    latest: Option<Arc<Map>>,
    /// The first map that had the [`essentials`] of the latest.
    essentials_since: Rank,
    /// The first that had its ledgers' epochs.
    epochs_since: Rank,
    /// The last map whose write has ended, and the last whose write succeeded.
    tried: Rank,
    written: Rank,
    code_on_disk: BTreeSet<CodeId>,
    /// The rest of the code that the latest map names, with each bundle once that is at hand.
    code_to_write: BTreeMap<CodeId, Option<Arc<Bundle>>>,
    is_writing: bool,
    last_write: Moment,
    trouble: Option<String>,
}

impl MapCopy {
    /// The map that `backend` holds. One that is damaged is gone, but one that fails to read may not be.
    pub fn read(backend: &dyn Backend) -> std::io::Result<Option<Map>> {
        match backend.read() {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                tracing::warn!("cannot use a copy of the map: {error}");
                Ok(None)
            }
            read => read,
        }
    }

    /// Reads what `backend` holds, and then uses it only through what `connect` makes of it.
    pub fn open(
        backend: Box<dyn Backend>,
        connect: impl FnOnce(Box<dyn Backend>) -> Box<dyn Registry>,
    ) -> std::io::Result<MapCopy> {
        let latest = MapCopy::read(&*backend)?.map(Arc::new);
        let rank = latest.as_ref().map(|map| map.rank()).unwrap_or_default();
        let mut copy = MapCopy {
            latest,
            essentials_since: rank,
            epochs_since: rank,
            tried: rank,
            written: rank,
            code_on_disk: backend.stored_code().unwrap_or_default(),
            code_to_write: BTreeMap::new(),
            is_writing: false,
            last_write: Moment(0),
            trouble: None,
            disk: connect(backend),
        };
        copy.list_code_to_write();
        Ok(copy)
    }

    /// One for a simulation.
    pub fn in_memory(disk: &Memory) -> MapCopy {
        MapCopy::open(Box::new(disk.clone()), |_| disk.client()).expect("memory can be read")
    }

    pub fn latest(&self) -> Option<&Arc<Map>> {
        self.latest.as_ref()
    }

    pub(crate) fn rank(&self) -> Rank {
        self.latest().map(|map| map.rank()).unwrap_or_default()
    }

    /// Has a map written, with its code, unless it has a later one.
    pub(crate) fn keep(&mut self, map: &Arc<Map>) {
        if map.rank() <= self.rank() {
            return;
        }
        if self.latest().is_none_or(|latest| essentials(latest) != essentials(map)) {
            self.essentials_since = map.rank();
        }
        if self.latest().is_none_or(|latest| latest.ledgers != map.ledgers) {
            self.epochs_since = map.rank();
        }
        self.latest = Some(map.clone());
        self.list_code_to_write();
    }

    fn list_code_to_write(&mut self) {
        let named = self.latest().map(|map| map.named_code()).unwrap_or_default();
        let unwritten = named.difference(&self.code_on_disk);
        self.code_to_write = unwritten.map(|&id| (id, self.code_to_write.remove(&id).flatten())).collect();
    }

    /// The code that it needs to be given.
    pub(crate) fn missing_code(&self) -> Vec<CodeId> {
        self.code_to_write.iter().filter(|(_, bundle)| bundle.is_none()).map(|(&id, _)| id).collect()
    }

    pub(crate) fn add_code(&mut self, id: CodeId, bundle: Arc<Bundle>) {
        self.code_to_write.entry(id).and_modify(|wanted| *wanted = Some(bundle));
    }

    /// Has [`poll`](MapCopy::poll) return some code, if that is on the disk. Returns whether it is.
    pub(crate) fn read_code(&mut self, id: CodeId, now: Moment) -> bool {
        let has_it = self.code_on_disk.contains(&id);
        if has_it {
            self.disk.submit(Request::GetCode(id), now);
        }
        has_it
    }

    /// Whether it has written, or failed to write, the latest map.
    pub(crate) fn has_tried(&self) -> bool {
        self.tried >= self.rank()
    }

    /// The same of all but its ledgers and ranges.
    pub(crate) fn has_tried_essentials(&self) -> bool {
        self.tried >= self.essentials_since
    }

    /// Whether that is on the disk, with the code that its apps run.
    pub(crate) fn is_saved(&self) -> bool {
        let mut apps = self.latest.iter().flat_map(|map| map.apps.values());
        self.written >= self.essentials_since && apps.all(|app| self.code_on_disk.contains(&app.code))
    }

    /// Why the last write failed, if it did.
    pub(crate) fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }

    /// Takes the disk's answers. Returns the code that has been read.
    pub(crate) fn poll(&mut self, now: Moment) -> Vec<(CodeId, Arc<Bundle>)> {
        let mut read = Vec::new();
        while let Some(response) = self.disk.next(now) {
            match response {
                Response::GetCode(id, Ok(Some(bundle))) => read.push((id, Arc::new(bundle))),
                Response::GetCode(id, _) => drop(self.code_on_disk.remove(&id)),
                Response::Keep(rank, result) => self.write_ended(rank, result),
                other => unreachable!("a copy makes no such request: {other:?}"),
            }
            self.list_code_to_write();
        }
        read
    }

    fn write_ended(&mut self, rank: Rank, result: std::io::Result<BTreeSet<CodeId>>) {
        self.is_writing = false;
        self.tried = rank;
        match result {
            Ok(code) => {
                self.written = rank;
                self.code_on_disk = code;
                self.trouble = None;
            }
            Err(error) => self.note_trouble(error),
        }
    }

    fn note_trouble(&mut self, cause: impl std::fmt::Display) {
        let trouble = format!("it cannot save its copy of the map: {cause}");
        if self.trouble.is_none() {
            tracing::warn!("{trouble}");
        }
        self.trouble = Some(trouble);
    }

    /// While the disk hangs, every map fails to be written. Returns when it next needs a turn.
    fn watch_write(&mut self, now: Moment) -> Moment {
        let overdue = self.last_write + HUNG_AFTER;
        if now < overdue {
            return overdue;
        }
        self.note_trouble("its disk does not answer");
        let had_tried = self.has_tried();
        self.tried = self.rank();
        if had_tried { Moment::NEVER } else { now }
    }

    /// Starts a write if one is due. One of only ranges comes no sooner than `rest` after the last.
    /// Returns when it next needs a turn.
    pub(crate) fn write(&mut self, rest: Duration, now: Moment) -> Moment {
        if self.is_writing {
            return self.watch_write(now).min(self.disk.due());
        }
        let has_code = self.code_to_write.values().any(Option::is_some);
        let is_needed = self.written < self.rank() || has_code;
        let Some(map) = self.latest.clone().filter(|_| is_needed) else { return self.disk.due() };
        let due = match self.trouble {
            _ if !self.has_tried_essentials() || self.tried < self.epochs_since => now,
            _ if !self.has_tried() && !has_code => self.last_write + rest,
            Some(_) if self.has_tried() => self.last_write + SAVE_AGAIN,
            _ => now,
        };
        if now < due {
            return due.min(self.disk.due());
        }
        let code = self.code_to_write.iter().filter_map(|(&id, bundle)| Some((id, bundle.clone()?)));
        self.disk.submit(Request::Keep { map, code: code.collect() }, now);
        self.is_writing = true;
        self.last_write = now;
        self.watch_write(now).min(self.disk.due())
    }
}
