//! What runs a cluster without being on any request's path.
//!
//! A [`Controller`] keeps the map, grants barrier leases and decides how many executors run where.
//! An [`Agent`] runs its machine's share of them. Controllers need no disk and hold no election:
//! whatever must be agreed goes through the registry's compare-and-swap, and everything else is
//! rebuilt from what nodes keep saying about themselves. They write only a note of the ledgers' epochs.

mod agent;
mod backups;
mod clocks;
mod code_cache;
mod collector;
mod controller;
mod controller_state;
mod deploys;
mod edit_queue;
mod edits;
mod fleet;
mod imports;
mod leases;
mod liveness;
mod losses;
mod map_writer;
mod milestones;
mod news;
mod placement;

pub use agent::{Agent, AgentConfig, Equip, Launch, Launched, Launcher, Processes, Processors};
pub use controller::Controller;
pub use edits::{SETTINGS_CHANGED, change_folder, code_id, found, join};
pub use milestones::{SaveClosed, SaveMilestones};
