//! Reads keys from the stores, at a snapshot.
//!
//! Cache servers fetch their executors' misses with this, and relays the rows that they push. [`Reads`] splits
//! a read by store, joins equal misses, and hedges or retries at other replicas. `stores` is what it has
//! learnt of each store, `timeout` says when to hedge, and `outbox` gathers the gets for each store.

#![forbid(unsafe_code)]

mod cover;
mod outbox;
mod reads;
mod stores;
mod timeout;
mod waits;

pub use reads::{MAX_ANSWER_BYTES, Pending, Reads, Site};
