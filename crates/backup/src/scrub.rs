//! Reads a running backup back at a gentle pace, so that damage is found while the cluster still has the data.

#![expect(clippy::disallowed_methods, reason = "it has a thread of its own, which no simulation starts")]

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hence_wire::backup::Target;

use crate::storage::Storage;
use crate::{Backup, Error, Flaw, OpenStorage};

/// It rests this long after each read, and for as long as the bytes take at this rate.
const REST_A_READ: Duration = Duration::from_millis(50);
const BYTES_A_SECOND: f64 = 4e6;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What a writer and the thread that scrubs for it tell each other. Clones share it.
#[derive(Clone, Default)]
pub struct Scrub(Arc<Mutex<State>>);

#[derive(Default)]
pub(crate) struct State {
    /// The id of the cluster's target.
    pub running: Option<u64>,
    /// That target if this node is to scrub it, and the rest between passes.
    pub wanted: Option<(Target, Duration)>,
    /// The id of a target, and what the last pass over it found.
    pub damage: Option<(u64, String)>,
}

impl Scrub {
    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Scrubs while its writer is the one at work, and once it has found damage, until that is mended.
    /// It returns once its writer is gone.
    pub fn run(&self, open: &OpenStorage) {
        let mut rested = Duration::ZERO;
        while Arc::strong_count(&self.0) > 1 {
            std::thread::sleep(LOOK_EVERY);
            rested += LOOK_EVERY;
            let Some((target, _)) = self.lock().wanted.clone().filter(|(_, rest)| rested >= *rest) else {
                continue;
            };
            if let Some(found) = open(&target).ok().and_then(|storage| self.pass(storage, target.id)) {
                self.lock().damage = found.err().map(|error| (target.id, error.to_string()));
            }
            rested = Duration::ZERO;
        }
    }

    /// `None` if the storage failed or was away, which says nothing of what it holds.
    fn pass(&self, storage: Arc<dyn Storage>, target: u64) -> Option<crate::Result<u64>> {
        let paced = Paced { storage: storage.clone(), scrub: self.clone(), target };
        let found = Backup::open(Arc::new(paced)).ok()?.audit();
        let is_lost = |name| {
            let is_missing =
                storage.begin_find(name).wait().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
            is_missing && Backup::open(storage.clone()).is_ok()
        };
        match &found {
            Err(Error::Object { flaw: Flaw::Unreadable(_), .. }) => None,
            Err(Error::Object { flaw: Flaw::Missing, name }) if !is_lost(name) => None,
            _ => Some(found),
        }
    }
}

/// Storage that is read slowly, and only for as long as the cluster has this target.
struct Paced {
    storage: Arc<dyn Storage>,
    scrub: Scrub,
    target: u64,
}

impl Storage for Paced {
    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        if self.scrub.lock().running != Some(self.target) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let bytes = self.storage.read(name)?;
        std::thread::sleep(REST_A_READ + Duration::from_secs_f64(bytes.len() as f64 / BYTES_A_SECOND));
        Ok(bytes)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.storage.list(folder)
    }

    fn create(&self, _: &str, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
