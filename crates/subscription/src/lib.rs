//! The near end of a conversation with relays, which a machine's cache server has.
//!
//! A [`Subscription`] keeps a cache fed by one relay, and moves to another when that one fails. The
//! cache's [`Reads`] go to the same relay, which thereby learns what to send, unless it seems to have
//! stopped. Any relay can answer a read, but only the answer of the one that feeds may be cached.

mod forgets;
mod reads;
mod subscription;

pub use reads::{Answer, Reads};
pub use subscription::{Fed, Subscription};
