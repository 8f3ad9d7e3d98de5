//! Values, and the snapshots that they hold for.
//!
//! A [`Cache`] has one frontier, and each entry one time, `since`: the entry is its key's value in
//! every snapshot from `since` to the frontier. That stays true because the owner hands over every
//! change to a cached key before it moves the frontier, so no entry is ever checked or refreshed.
//!
//! The delicate moment is a fill, which races with that stream of changes. The owner calls
//! [`Cache::expect`] when it asks, the cache keeps the key's changes until the answer comes, and
//! [`Cache::fill`] takes the answer only if the store's word and those changes leave no gap.
//!
//! Nothing is pinned. A request that cannot use an entry reads from a store instead.

mod cache;
mod entry;
mod retired;
mod shards;

pub use cache::{Cache, Limits};
pub use entry::Memo;
pub use shards::Shards;
