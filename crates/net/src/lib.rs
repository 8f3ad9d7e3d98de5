//! Runs [`hence_wire::Machine`]s on real connections. A [`Driver`] is one thread, and each machine on it has an
//! [`Endpoint`] with at most one port.
//!
//! A machine knows only addresses, and the endpoint picks the cheapest way to each:
//!
//! | The peer is | Messages travel | See |
//! |---|---|---|
//! | in this process | as they are, in a queue | `channel` |
//! | on this machine | as frames, over a Unix socket | `local`, `stream` |
//! | anywhere else | as frames, over TCP and perhaps TLS | `stream`, [`tls`] |
//!
//! A request's cost is mostly system calls and wake-ups, so a turn is built to need few of them: one
//! wait, one read for each socket that is ready, and one write for each peer that has something
//! queued. A channel needs no system call unless the peer sleeps, and `coalescing` makes one
//! wake-up serve several requests. `pinning` keeps a thread that is woken from waiting for a core.
//! A machine that sends much to many may `offload` those links to a second thread.
//!
//! A connection is lost when it is closed or reset, when what it carries is not acknowledged for a
//! few seconds, or when it carries nonsense or comes from another build or cluster.
//! A *frozen* peer's kernel goes on acknowledging, so a
//! machine that waits for an answer needs a timeout of its own.

#![allow(clippy::disallowed_methods)]

mod channel;
mod client;
mod clock;
mod coalescing;
mod driver;
mod endpoint;
mod links;
mod listener;
mod local;
mod membership;
mod offload;
mod pinning;
mod poller;
mod refusals;
mod strangers;
mod stream;
pub mod tls;
mod utilization;
mod waker;

pub use client::Client;
pub use clock::{DateKeeper, keep_dates_with, now, wall};
pub use driver::{Driver, Ended, FIRST_HOST_TOKEN, Host, STARTS_AFRESH, Tenant};
pub use endpoint::Endpoint;
pub use links::Counters;
pub use listener::{Listener, has_hung_up, raise_file_limit, reserve_descriptors};
pub use membership::{Membership, Whereabouts};
pub use offload::prepare_senders_with;
pub use pinning::{Policy as PinningPolicy, pin_busy_threads, unpin, use_short_slices};
pub use poller::{Event, Poller};
pub use refusals::bad_greeting;
pub use socket2::Socket;
pub use stream::{Scratch, Stream, is_private};
pub use tls::Tls;
pub use waker::Waker;
