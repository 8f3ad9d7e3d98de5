//! The two things that most roles follow: the cluster map ([`Uplink`]) and the ledgers
//! ([`Follower`]). Each is a part of a machine, which passes it the events that concern it.

mod backup_tasks;
mod date;
mod follower;
mod lineage;
mod patcher;
mod tail;
mod uplink;

pub use backup_tasks::BackupTasks;
pub use follower::{Advance, Follower};
pub use patcher::Patcher;
pub use tail::{Tail, Tailed};
pub use uplink::{Identity, JOINED_AN_OLD_MAP, SHARES_AN_ID, Uplink};
