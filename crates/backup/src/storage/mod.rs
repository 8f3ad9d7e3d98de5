//! Where a backup is kept. The interface is what any object store offers: there is no append, rename or overwrite.

mod folder;
mod memory;

use std::io;

pub use folder::Folder;
pub use memory::Memory;

/// Immutable objects, whose names are paths with `/` between their parts. Every call may block.
pub trait Storage: Send + Sync {
    /// Makes an object, whole or not at all, and returns once it is durable. Fails with `AlreadyExists` if the name is taken.
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Fails with `NotFound` if there is no such object.
    fn read(&self, name: &str) -> io::Result<Vec<u8>>;

    /// The full names of the objects and folders directly in `folder`, in order. The top one's name is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Removes an object or an empty folder, if it is there.
    fn remove(&self, name: &str) -> io::Result<()>;
}
