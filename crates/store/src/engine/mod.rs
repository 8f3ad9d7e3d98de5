//! All that a store needs of a disk: sorted rows, changed in atomic batches and read from snapshots.

mod checksums;
mod memory;
mod tree;

use std::sync::Arc;

pub use lsm_tree::Slice as Bytes;
pub use memory::{DiskImage, MemoryDisk};
pub use tree::Folder;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// The rows are set aside, and copied afresh from other replicas.
    #[error("the store's data is damaged: {0}")]
    Damaged(String),
    /// Nothing was written. It is tried again later, and reads go on meanwhile.
    #[error("the store's disk is full: {0}")]
    Full(String),
    /// The node stops.
    #[error("the store cannot use its disk: {0}")]
    Failed(String),
}

pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// A key and a value.
pub type Row = (Bytes, Bytes);

/// Rows to write, or with `None` to delete, in strict order of key.
pub type Batch = Vec<(Bytes, Option<Bytes>)>;

pub trait Disk: Send {
    fn open(&self, cache_bytes: u64) -> Result<Arc<dyn Engine>>;

    /// Makes the next `open` find no rows. Engines that are still open cannot affect that one.
    fn set_aside(&self) -> Result<()>;
}

/// Any of these may wait for the disk.
pub trait Engine: Send + Sync {
    /// The rows as they are now. Later changes do not show in it.
    fn rows(&self) -> Arc<dyn Rows>;

    /// On return all of the batch is synced. After a crash, all of it is there or none.
    fn commit(&self, batch: Batch) -> Result<()>;

    /// Below this, the cost of a batch is mostly its syncs, however short memory is.
    fn least_batch_bytes(&self) -> usize;

    /// Frees what can be freed cheaply in `from..to`, which may then hold any rows that it ever did.
    fn shed(&self, from: &[u8], to: &[u8]) -> Result<()>;

    /// The size that its files could grow to: their size now, and all that is free on their disk.
    fn capacity(&self) -> Result<u64>;

    /// Begins a scrub. Unlike the other methods, it never waits for the disk.
    fn pass(&self) -> Box<dyn Pass>;
}

/// One reading of all that an engine has on its disk, in search of damage.
pub trait Pass: Send {
    /// Reads about a megabyte. Returns whether there is more.
    fn step(&mut self) -> Result<bool>;
}

pub trait Rows: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// The rows in `from..to`, in order.
    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_>;

    /// The space that they take.
    fn bytes(&self) -> u64;
}

/// For a history in which nothing is whole yet.
pub struct NoRows;

impl Rows for NoRows {
    fn get(&self, _key: &[u8]) -> Result<Option<Bytes>> {
        Ok(None)
    }

    fn scan(&self, _from: &[u8], _to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        Box::new(std::iter::empty())
    }

    fn bytes(&self) -> u64 {
        0
    }
}
