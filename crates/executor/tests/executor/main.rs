//! Tests of executors without the other roles.

mod callees;
mod cancelling;
mod chains;
mod misses;
mod refusals;
mod rig;
