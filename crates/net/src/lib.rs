//! Runs a [`wire::Machine`] on real connections: one thread, one `epoll` set and at most one port.
//!
//! A request's cost is mostly system calls and wake-ups, so a turn is built to need few of them: one
//! wait, one read for each socket that is ready, and one write for each peer that has something
//! queued. Nothing is handed to another thread.
//!
//! A connection is lost when it is closed or reset, when what it carries is not acknowledged for a
//! few seconds, or when it carries nonsense or comes from another build.
//! A *frozen* peer's kernel goes on acknowledging, so a
//! machine that waits for an answer needs a timeout of its own.

#![allow(clippy::disallowed_methods)]

mod client;
mod clock;
mod driver;
mod links;
mod listener;
mod other_builds;
mod pace;
mod poller;
mod stream;
pub mod tls;

pub use client::Client;
pub use clock::{now, wall};
pub use driver::{Driver, Ended, FIRST_HOST_TOKEN, Host, Waker};
pub use links::Counters;
pub use listener::{Listener, has_hung_up, raise_file_limit};
pub use other_builds::is_other_build;
pub use poller::{Event, Poller};
pub use socket2::Socket;
pub use stream::{Scratch, Stream};
pub use tls::Tls;
