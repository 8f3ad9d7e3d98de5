//! A continuous backup, for point-in-time recovery: images of the stores' rows, and the ledgers' log since then.
//!
//! A stamp is above all that its request saw, so the records up to any time are one causal snapshot of whole requests.
//! Such a time is a **cut**. A span's rows at a cut are any earlier image of it, and the log from there to the cut.
//!
//! [`format`] says what is stored, and [`storage`] where. [`Writer`] writes it with a [`Helper`] on each storage node, and [`Backup`] reads it.

mod audit;
mod copier;
mod dates;
mod error;
mod failure;
pub mod format;
mod plan;
mod reader;
mod revocations;
mod scrub;
pub mod storage;
mod uploads;
mod writer;

pub use copier::Helper;
pub use error::{Error, Flaw, Result};
pub use failure::DIVERGED;
pub use plan::Plan;
pub use reader::{Backup, last_commit};
pub use scrub::Scrub;
pub use storage::OpenStorage;
pub use writer::{Changes, Tuning, Watcher, Writer};
