//! The relay stands between machines' caches and storage.
//!
//! It follows every ledger, and each tick sends each cache the new frontier with the changes to
//! just the keys that it holds. It learns those keys by being the path that misses take: a read is
//! also a subscription, on the same ordered connection as the changes. That leaves a cache with
//! one connection to storage instead of one a store, and lets the relay batch, hedge and share the
//! misses of all its caches.
//!
//! Most misses would be of rows that have only just been written. So when a record adds to a watched
//! collection, the small registers that it put are **pushed** to the same caches, with whatever is
//! usually read along with them (`companions`). The relay keeps those rows too (`hot`).
//!
//! A relay holds nothing that matters. Its caches move to another, which replays the gap from its
//! own recent records, and they keep their entries. It sends such a cache whole records until that has listed
//! its keys, a piece at a time, so a move takes no long step however many keys there are.

mod companions;
mod hot;
mod reads;
mod recent;
mod relay;
mod source;
mod stores;
mod unsent;
mod watchers;

pub use relay::Relay;
