//! The store: one of three leaderless replicas of some ranges of keys.
//!
//! The ledgers are its write-ahead log. It follows them, keeps the recent records in memory
//! (`history`), and a few times a minute folds them into sorted rows on disk (`fold`, `layout`,
//! `engine`), in one atomic batch that also says how far the rows go. A read is the rows plus the
//! records up to its snapshot. After a crash it follows the ledgers again from where the rows end.
//!
//! Rows depend only on the records folded into them, not on when the folds fell. So replicas are
//! compared by hashing rows, and a missing range is repaired by copying them (`survey`).
//!
//! The serving thread never writes to the disk, and reads from it only while that is quick. All
//! else is a job for `workers`. Which store holds what is not decided here: see `control::placement`.

mod busy;
mod client;
mod engine;
mod fold;
#[doc(hidden)]
pub mod fuzz;
mod history;
mod layout;
mod leisure;
mod machine;
mod ration;
mod replica;
mod scrub;
mod serve;
mod space;
mod spans;
mod survey;
#[cfg(test)]
mod tests;
mod workers;

pub use client::{Findings, List, Lookup, Verify};
pub use engine::{DiskImage, MemoryDisk};
pub use machine::Store;

/// The version of everything in a store's folder. A node refuses a folder of any other, so raise
/// this with each change that an earlier or later build would misread.
pub const FOLDER_FORMAT: u32 = 1;
