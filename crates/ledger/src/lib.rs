//! Replicated ledgers: they stamp records, save them on three disks, and publish them.

mod disk;
mod node;
mod tuning;

pub use disk::{Chore, Disk, FolderDisk, Image, MemoryDisk};
pub use node::LedgerNode;
pub use tuning::Tuning;
