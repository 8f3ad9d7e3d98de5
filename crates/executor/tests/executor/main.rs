//! Tests of executors without the other roles.

mod burdens;
mod callees;
mod calling;
mod cancelling;
mod chains;
mod crowds;
mod evictions;
mod guards;
mod late_writes;
mod misses;
mod names;
mod overlays;
mod receipts;
mod references;
mod refusals;
mod replays;
mod restarts;
mod results;
mod rig;
mod shared_runs;
mod sharing;
mod slow_callees;
