//! Where a backup is kept. The interface is what any object store offers: there is no append, rename or overwrite.

mod bucket;
mod folder;
mod memory;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use bucket::{Bucket, SCHEME};
pub use folder::Folder;
use hence_wire::backup::{BucketAccess, Target};
pub use memory::Memory;

/// Far more than any object takes. No more of one is read.
const MAX_OBJECT_BYTES: u64 = 1 << 30;

/// The storage that a [`Target`] names. Nothing is touched yet. If a bucket's server is
/// silent or busy, a read is tried again for `patience`.
pub fn open(to: &str, access: Option<&BucketAccess>, patience: Duration) -> io::Result<Arc<dyn Storage>> {
    Ok(match access {
        Some(access) => Arc::new(Bucket::new(to, access, patience)?),
        None => Arc::new(Folder::new(to)),
    })
}

/// A call that has been begun. One that is dropped may or may not take effect.
#[must_use]
pub enum Pending<T> {
    Done(io::Result<T>),
    UnderWay { has_ended: Box<dyn Fn() -> bool + Send>, wait: Box<dyn FnOnce() -> io::Result<T> + Send> },
}

impl<T> Pending<T> {
    /// Whether [`Pending::wait`] would return at once.
    pub fn has_ended(&self) -> bool {
        match self {
            Pending::Done(_) => true,
            Pending::UnderWay { has_ended, .. } => has_ended(),
        }
    }

    /// Blocks until it has ended.
    pub fn wait(self) -> io::Result<T> {
        match self {
            Pending::Done(outcome) => outcome,
            Pending::UnderWay { wait, .. } => wait(),
        }
    }
}

/// Gives the storage that a target names.
pub type OpenStorage = Box<dyn Fn(&Target) -> io::Result<Arc<dyn Storage>>>;

/// Immutable objects, whose names are paths with `/` between their parts. Every call may block.
///
/// The calls that have defaults are for storage that is far away, where many must be under way at once.
pub trait Storage: Send + Sync {
    /// Makes an object, whole or not at all, and returns once it is durable. Fails with `AlreadyExists` only if the name is
    /// known to be another object's.
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Fails with `NotFound` if there is no such object.
    fn read(&self, name: &str) -> io::Result<Vec<u8>>;

    /// The full names of the objects and folders directly in `folder`, in order. The top one's name is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Removes an object or an empty folder, if it is there.
    fn remove(&self, name: &str) -> io::Result<()>;

    fn begin_create(&self, name: &str, bytes: Vec<u8>) -> Pending<()> {
        Pending::Done(self.create(name, &bytes))
    }

    fn begin_read(&self, name: &str) -> Pending<Vec<u8>> {
        Pending::Done(self.read(name))
    }

    fn begin_list(&self, folder: &str) -> Pending<Vec<String>> {
        Pending::Done(self.list(folder))
    }

    /// Fails with `NotFound` if there is no such object.
    fn begin_find(&self, name: &str) -> Pending<()> {
        Pending::Done(self.read(name).map(drop))
    }

    /// A folder comes after all that is in it.
    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.remove(name))
    }
}
