//! The relay keeps machines' caches true.
//!
//! It follows every ledger, and each tick sends each cache the new frontier with the changes to
//! just the keys that it holds. A cache fetches its misses from the stores itself, and at the same time tells
//! the relay to watch them. The relay replays their last few changes (`recent`), so it does not matter which of
//! the two hears first.
//!
//! Most misses would be of rows that have only just been written. So when a record adds to a watched
//! collection, the small registers that it put are **pushed** to the same caches (`pushes`), with whatever
//! is usually read along with them (`companions`). The relay keeps those rows too (`hot`).
//!
//! A relay holds nothing that matters. Its caches move to another, which replays the gap from its
//! own recent records or else the ledgers' (`backfill`), and they keep their entries. Until such a cache has listed its keys, it is asked in each tick which
//! of the written ones it holds (`mover`), so a move takes no long step however many keys there are.
//!
//! A relay's node also runs a [`Broker`] of gateways' leases, on a thread of its own.

mod audience;
mod backfill;
mod broker;
mod companions;
mod hot;
mod mover;
mod principal;
mod pushes;
mod recent;
mod relay;
mod requests;
mod source;
mod tag_table;
mod wakes;
mod watchers;

pub use broker::Broker;
pub use relay::Relay;
