//! Starts the jobs and timers that a store holds, when they are due.
//!
//! ```text
//! store ── changes ──► agenda ── what is due ──► read from that store ──► gateway ──► executor ──► ledger
//!   ▲                                                                                                 │
//!   └────────────────────────────────── the step's record removes the job ───────────────────────────┘
//! ```
//!
//! A dispatcher has no disk, no lease and no port, and controllers know nothing of it. All that it keeps is a hint of where
//! to read: what it sends is just what the store has answered, with the snapshot of that answer. So no mistake here, and no
//! second dispatcher, can make a job count twice. See `hence_jobs` for why.
//!
//! `agenda` knows how far each bucket has been read, and `standby` which of a range's three dispatchers is to act. `app`
//! reads and starts one app's jobs, as many at once as its `window` allows, through `gateways`.

#![forbid(unsafe_code)]

mod agenda;
mod app;
mod dispatcher;
mod gateways;
mod layout;
mod lost_states;
mod standby;
mod window;

pub use dispatcher::Dispatcher;
