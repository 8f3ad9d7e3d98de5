//! The little that a ledger node asks of a disk: one flat folder of files.
//!
//! Only a commit waits for the disk. Everything else is a [`Chore`], done behind the node's back
//! but strictly in order, so "write the receipts, then remove the records" needs no bookkeeping.

mod damage;
mod folder;
mod memory;
mod read_only;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use damage::Damage;
pub use folder::FolderDisk;
use hence_wire::Room;
pub use memory::{Counts, Image, MemoryDisk};
pub use read_only::ReadOnlyDisk;

/// Running out of space is not one of a disk's errors. It keeps a ballast to write into, and when
/// that is gone it waits for room, which to the other members is a node that has paused.
pub trait Disk: Send {
    fn list(&mut self) -> io::Result<Vec<String>>;

    /// Up to `length` bytes; fewer if the file ends first. Sectors that the disk has lost read as zeroes.
    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// The parts of its file for which the last `read` gave zeroes because it could not read them.
    fn unread(&self) -> Vec<Range<u64>>;

    /// Makes the file if need be, writes, and syncs. After an error any part may have been written.
    fn commit(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the file if need be, and writes at its start. A loss of power may undo or tear this.
    fn write_unsynced(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Each chore is synced before the next begins. A crash drops those that are left, and may
    /// leave a `Prepare` half done.
    fn queue(&mut self, chore: Chore);

    /// How many chores have been finished, or the error that stopped them.
    fn chores_done(&mut self) -> io::Result<u64>;

    /// How much more can be written. It does not wait for the disk.
    fn free_space(&mut self) -> FreeSpace;
}

/// What is left of a disk.
#[derive(Clone, Copy)]
pub struct FreeSpace {
    /// The bytes that are free on the file system.
    pub bytes: u64,
    /// The bytes of the ballast that are left, and its full size.
    pub ballast_held: u64,
    pub ballast_wanted: u64,
}

impl FreeSpace {
    /// Which mutations there is room for, if `reserve` bytes are to stay free. Deletes may use the
    /// reserve and half of the ballast. The other half is for the empty batches that keep time moving.
    pub fn room(self, reserve: u64) -> Room {
        if self.bytes > reserve {
            Room::Ample
        } else if self.bytes + self.ballast_held >= self.ballast_wanted / 2 {
            Room::ForDeletes
        } else {
            Room::Exhausted
        }
    }
}

pub enum Chore {
    /// Makes a file whole or not at all, so that any flaw in it is damage.
    Put {
        name: String,
        bytes: Arc<Vec<u8>>,
    },
    /// Makes a file whose blocks have all been written before, out of `reuse` if there is one.
    /// Syncing a write to such a file need not wait for the file system to record new blocks.
    Prepare {
        name: String,
        length: u64,
        reuse: Option<String>,
    },
    Remove {
        name: String,
    },
    Rename {
        name: String,
        to: String,
    },
    Inspect(Vec<Inspection>),
    /// Frees memory, and touches no file.
    Release(Box<dyn Send>),
}

/// Shows the start of a file to a judge. The bytes come from the disk itself, and from no cache.
pub struct Inspection {
    name: String,
    length: u64,
    judge: Judge,
}

type Judge = Box<dyn FnOnce(&[u8]) + Send>;

impl Inspection {
    pub fn new(name: impl ToString, length: u64, judge: impl FnOnce(&[u8]) + Send + 'static) -> Inspection {
        Inspection { name: name.to_string(), length, judge: Box::new(judge) }
    }

    fn show(self, bytes: &[u8]) {
        (self.judge)(&bytes[..self.length.min(bytes.len() as u64) as usize]);
    }
}
