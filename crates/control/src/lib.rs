//! What runs a cluster without being on any request's path.
//!
//! A [`Controller`] keeps the map, grants barrier leases and decides how many executors run where.
//! An [`Agent`] runs its machine's share of them. Controllers hold no election: they vote on each map, which the
//! registry stores, and everything else is rebuilt from what nodes keep saying about themselves. They and the storage
//! nodes each keep a [`MapCopy`], from which a registry that has lost something is brought up to date.

mod admission;
mod agent;
mod backups;
mod clocks;
mod code_cache;
mod collector;
mod controller;
mod controller_state;
mod council;
mod deletions;
mod deploys;
mod edit_queue;
mod edits;
mod fence;
mod fleet;
mod growth;
mod guests;
mod history_check;
mod holders;
mod imports;
mod indexes;
mod leases;
mod liveness;
mod map_copy;
mod map_keeper;
mod map_sender;
mod map_writer;
mod news;
mod placement;
mod rounds;
mod sizing;
mod slow_gateways;
mod starts;
mod tally;
mod timekeeper;
mod trail;
mod turnstile;
mod vacancies;
mod witness;

pub use admission::outlasts_an_old_disk;
pub use agent::{Agent, AgentConfig, Equip, Launch, Launched, Launcher, Processes, Processors};
pub use controller::Controller;
pub use deletions::{check_deploy as check_against_deletions, dropped_families};
pub use edit_queue::OVERTAKEN;
pub use edits::{NO_GROWTH_YET, SETTINGS_CHANGED, apply, change_folder, code_id, found, join};
pub use history_check::HistoryCheck;
pub use map_copy::{MapCopy, keeper_of};
pub use map_keeper::MapKeeper;
pub use witness::Witness;
