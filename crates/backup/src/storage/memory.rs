//! A backup in memory, for tests and the simulation.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use itertools::Itertools;

use super::Storage;

/// Its clones share their objects.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<BTreeMap<String, Vec<u8>>>>);

impl Memory {
    /// Every object, to look at or to damage.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Vec<u8>>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Storage for Memory {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut objects = self.objects();
        let Entry::Vacant(entry) = objects.entry(name.into()) else {
            return Err(ErrorKind::AlreadyExists.into());
        };
        entry.insert(bytes.into());
        Ok(())
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.objects().get(name).cloned().ok_or(ErrorKind::NotFound.into())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let child =
            |name: &String| Some(format!("{prefix}{}", name.strip_prefix(&prefix)?.split('/').next()?));
        Ok(self.objects().range(prefix.clone()..).map_while(|(name, _)| child(name)).dedup().collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.objects().remove(name);
        Ok(())
    }
}
