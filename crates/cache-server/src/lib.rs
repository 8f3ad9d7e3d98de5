//! The cache server: the one writer of a machine's cache, and the only party there that talks to stores and relays.
//!
//! Executors read the cache in place, and come here only with what they miss (`misses`). The server
//! fetches that from the stores, and has a relay send it the changes from then on. So a machine costs the network
//! one stream of ticks and changes however many executors it runs, a change is applied once for all of
//! them, and an executor that starts finds the cache as warm as its neighbours have left it.
//!
//! It also tells the gateway when something that a live query has read is written (`waits`).
//!
//! An executor may be running hostile code. It is served only the app whose region it was handed, and
//! only that app's families (`apps`).

#![forbid(unsafe_code)]

mod apps;
mod lateness;
mod memory;
mod misses;
mod nearest;
mod server;
mod waits;
mod wide_reads;
mod wide_turns;

pub use memory::Memory;
pub use server::CacheServer;
