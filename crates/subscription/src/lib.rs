//! The near end of the conversation with relays, which a machine's cache server has.
//!
//! [`Subscriptions`] keeps a cache fed by one relay for each shard of the keys (`shards`), and moves to
//! another when one fails (`subscription`) by more than is usual (`stalls`) or is far behind (`distance`), and another would do better (`inquiry`). While a key
//! is fetched from a store, its relay is asked to watch it (`watches`). No request waits for that: it decides only whether the value may be cached.

mod distance;
mod errands;
mod forgets;
mod inquiry;
mod race;
mod shards;
mod stalls;
mod subscription;
mod watches;

pub use shards::{Subscriptions, Ticket};
pub use subscription::Relays;
