//! Reads keys from the stores, at a snapshot.
//!
//! Cache servers fetch their executors' misses with this, and relays the rows that they push. [`Reads`] splits
//! a read by store, joins equal misses, and hedges or retries at other replicas. `stores` is what it has
//! learnt of each store, and `outbox` gathers the gets for each.

#![forbid(unsafe_code)]

mod outbox;
mod reads;
mod stores;

pub use reads::{MAX_ANSWER_BYTES, Pending, Reads, Site};
