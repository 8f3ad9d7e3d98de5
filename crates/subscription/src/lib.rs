//! The near end of the conversation with relays, which a machine's cache server has.
//!
//! [`Subscriptions`] keeps a cache fed by one relay for each shard of the keys (`shards`), and moves to
//! another when one fails (`subscription`). The cache's `reads` go to the same relays, which thereby learn
//! what to send, unless they seem to have stopped. Any relay can answer a read, but only the answer of the
//! one that feeds may be cached.

mod forgets;
mod reads;
mod shards;
mod subscription;

pub use reads::Answer;
pub use shards::Subscriptions;
pub use subscription::Relays;
