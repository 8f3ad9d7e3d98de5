//! The continuous backup: its folder, which can fail, and the operator's commands for it.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_backup::format::{BackupId, Label};
use hence_backup::storage::{Memory, Pending, Storage};
use hence_backup::{Changes, Helper, OpenStorage, Watcher, Writer};
use hence_simnet::Random;
use hence_wire::backup::Target;
use hence_wire::map::Role;
use hence_wire::message::admin::Edit;

use super::Cluster;

const WRITER_PORT: u16 = 8;
const HELPER_PORT: u16 = 9;
const WATCHER_PORT: u16 = 10;

/// How the backup's storage behaves.
#[derive(Default)]
pub enum Condition {
    #[default]
    Sound,
    /// It looks like an empty folder.
    Unmounted,
    Full,
    /// One call in so many fails, and may have taken effect all the same. To the backup, that is a crash at that point.
    Flaky(usize, Random),
}

/// The backup's folder, which all writers share.
#[derive(Default)]
pub struct BackupFolder {
    pub files: Memory,
    condition: Mutex<Condition>,
}

impl BackupFolder {
    pub fn set(&self, condition: Condition) {
        *self.condition.lock().expect("there is one thread") = condition;
    }

    fn call<T>(&self, needs_room: bool, call: impl FnOnce(&Memory) -> io::Result<T>) -> io::Result<T> {
        match &mut *self.condition.lock().expect("there is one thread") {
            Condition::Unmounted => {
                assert!(!needs_room, "the backup is written where its volume is not mounted");
                call(&Memory::default())
            }
            Condition::Full if needs_room => Err(ErrorKind::StorageFull.into()),
            Condition::Flaky(odds, random) => match random.below(2 * *odds) {
                0 => Err(ErrorKind::TimedOut.into()),
                1 => call(&self.files).and(Err(ErrorKind::TimedOut.into())),
                _ => call(&self.files),
            },
            _ => call(&self.files),
        }
    }
}

impl Storage for BackupFolder {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.call(true, |files| files.create(name, bytes))
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.call(false, |files| files.read(name))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call(false, |files| files.list(folder))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call(false, |files| files.remove(name))
    }
}

/// The same files, as if they were in a bucket. An upload takes effect as late as it can: when it is waited for.
struct Distant(Arc<BackupFolder>);

impl Storage for Distant {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.create(name, bytes)
    }

    fn begin_create(&self, name: &str, bytes: Vec<u8>) -> Pending<()> {
        let (folder, name) = (self.0.clone(), name.to_owned());
        let wait = Box::new(move || {
            let is_away =
                matches!(*folder.condition.lock().expect("there is one thread"), Condition::Unmounted);
            if is_away { Err(ErrorKind::TimedOut.into()) } else { folder.create(&name, &bytes) }
        });
        Pending::UnderWay { has_ended: Box::new(|| true), wait }
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.0.read(name)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

impl Cluster {
    /// Starts the writer beside a node's controller and the helper beside its storage, if the plan has a backup.
    pub(super) fn start_writer(&mut self, index: usize) -> Option<()> {
        let (node, folder, (_, tuning)) =
            (&self.nodes[index], self.backup_folder.clone(), self.plan.backup.as_ref()?);
        let storage: Arc<dyn Storage> =
            if index.is_multiple_of(2) { folder } else { Arc::new(Distant(folder)) };
        let opening = |storage: Arc<dyn Storage>| -> OpenStorage { Box::new(move |_| Ok(storage.clone())) };
        if let Some(&controller) = node.roles.get(&Role::Controller) {
            let changes = Changes::default();
            let watcher = Watcher::new(node.id?, controller, changes.clone());
            self.world.start(node.host, node.host.address(WATCHER_PORT), watcher);
            let writer = Writer::new(node.id?, controller, changes, opening(storage.clone()), *tuning);
            self.world.start(node.host, node.host.address(WRITER_PORT), writer);
        }
        let sources =
            [Role::Ledger, Role::Store].into_iter().filter_map(|role| node.roles.get(&role).copied());
        // Some nodes do not mount the backup.
        let storage = if index % 5 == 4 { Arc::new(Memory::default()) } else { storage };
        self.world.start(node.host, node.host.address(HELPER_PORT), Helper::new(sources, opening(storage)));
        Some(())
    }

    /// Makes each turn of a node's helper take up to so long.
    pub fn slow_helper(&mut self, node: usize, turn: Duration) {
        self.world.set_turn_time(self.nodes[node].host.address(HELPER_PORT), Duration::ZERO..turn);
    }

    pub fn mend_backup(&mut self) {
        self.backup_folder.set(Condition::Sound);
        (0..self.nodes.len()).for_each(|node| self.slow_helper(node, Duration::ZERO));
    }

    /// The node whose writer is at work.
    pub fn writing_node(&self) -> Option<usize> {
        self.nodes.iter().position(|node| {
            self.world.inspect(node.host.address(WRITER_PORT)).is_some_and(Writer::is_writing)
        })
    }

    /// Does what `hence backup start` does, but for the waiting.
    pub fn start_backup(&mut self) -> Option<()> {
        let (target, _) = self.plan.backup.clone()?;
        let label =
            Label { backup: BackupId(target.label), cluster: Label::cluster_of(&self.map()) }.sealed();
        self.backup_folder.files.objects().insert(label.link.name, label.bytes);
        let id = self.world.random().bits();
        self.edit(Edit::Backup(Some(Target { id, ..target })))
    }

    pub fn stop_backup(&mut self) -> Option<()> {
        self.edit(Edit::Backup(None))
    }
}
