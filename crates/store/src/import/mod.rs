//! Bulk imports, which go past the ledgers and are built into a sorted run on each store.
//!
//! ```text
//!   lines ─► batches ─► pieces ═══► staged runs ─► prepared run ─────► newest run
//!     json      batch     sender       stager,        prepare           replica, when the
//!   └──────── command ────────┘        staged                           import's record comes
//! ```
//!
//! It is an external merge sort, shared among the stores, and then a two-phase commit (`hence_control::imports`).
//! Nothing that is staged or prepared can be read. The import's record gives it a place in the order of all
//! records, so it appears in snapshots as any other write does: all at once, and on every replica alike.
//!
//! An import **replaces** each key that it names, so its rows can be made without reading the old ones. Staged
//! rows are named after the lines that they come from. So their runs merge in any order, and a store's
//! prepared rows depend on the input alone.

mod batch;
mod canonical;
mod command;
mod json;
mod parallel;
mod prepare;
mod progress;
mod reclaim;
mod sender;
mod sorter;
mod staged;
mod stager;

pub use batch::{BadLine, Batch};
pub(crate) use canonical::has_raw_value;
pub use command::{ImportError, ImportRequest, Imported, Importer, Input, Next};
pub use json::{MAX_LINE_BYTES, Schema};
pub use parallel::Parallelism;
pub(crate) use progress::Progress;
pub(crate) use stager::{Situation, Staged, Stager};
