//! What a backup consists of. Every later release must read this.
//!
//! ```text
//! label                 which backup this is, and of which cluster
//! fork/DATE             when the cluster last ran with another history, if it ever has
//! head/N-END  ──► catalog/../N ──► catalog/../N-1 ──► ...
//!                    ├──► log/..        each ledger's entries in the commit's interval
//!                    ├──► receipts/..   those that outlive an earlier commit's log
//!                    ├──► maps/..       apps, keys and settings ──► code/..
//!                    ├──► indexes/..    the newest image of each span ──► images/.. ──► rows/..
//!                    ├──► indexes/..    the rows of an import ──► images/.. ──► rows/..
//!                    └──► indexes/..    the receipts from before the log began ──► receipts/..
//! ```
//!
//! The catalog is a transaction log, as in table formats for object stores. Its invariants:
//!
//! - An object counts only once a [`Commit`] leads to it, and is durable before that is written. So a crash leaves at
//!   worst some objects that nothing names, and any that is named and absent is known to be missing.
//! - Commits are numbered, and made create-only. Of two writers only one can make the next, so there is one history.
//! - Each [`Link`] has its target's checksum, so no object can pass for another.
//! - The [`Head`] is written after its commit, so the loss of the catalog's end is noticed too.
//!
//! Whatever describes is JSON, and may gain fields that have defaults. Entries, receipts and rows are positional
//! (postcard, then LZ4), and their enums may gain only last variants. Any other change needs a new version in `object`.
//! No type here but a link is in messages between nodes. Records, maps, bundles and frames of rows are kept as the ledgers, the
//! registry and the stores keep them, whose stored forms every release reads anyway.

mod catalog;
mod clocks;
mod entries;
mod object;

pub use catalog::*;
pub use clocks::{Clocks, Jump, MAX_ERROR};
pub use entries::{Entries, Receipts};
pub use hence_wire::backup::Link;
pub use object::{BackupId, Encoding, FORMAT, Object, Sealed};
