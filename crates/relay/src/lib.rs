//! The relay stands between a few hundred executors and storage.
//!
//! It follows every ledger, and each tick sends each executor the new frontier with the changes to
//! just the keys that it caches. It learns those keys by being the path that misses take: a read is
//! also a subscription, on the same ordered connection as the changes. That leaves an executor with
//! one connection to storage instead of one a store, and lets the relay batch, hedge and share the
//! misses of all its executors.
//!
//! A relay holds nothing that matters. Its executors move to another, which replays the gap from its
//! own recent records, and they keep their caches.

mod reads;
mod recent;
mod relay;
mod source;
mod stores;
mod watchers;

pub use relay::Relay;
