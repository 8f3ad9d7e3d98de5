//! An executor runs one app's functions, each request on one view.
//!
//! A request's life, through which [`lifecycle`] takes it:
//!
//! 1. [`admission`] picks its view: the cache's frontier, or the session's floor if that is higher,
//!    and the session's own records above that ([`references`]).
//! 2. [`steps`] runs its calls, in turns that [`run_queue`] shares fairly. They read the machine's cache in place through [`host`], with their own writes laid
//!    over it ([`overlay`]). What they miss goes to the cache server in one message ([`misses`]), and a call
//!    with an affinity goes to another executor, view and all ([`remote`]), if that one is answering ([`callees`]).
//!    Guarded callees take [`turns`], and guarded requests wait in [`guard_queues`].
//! 3. [`commit`] hands a mutation's outcome to the ledger that its key picks ([`claim`]).
//!
//! Until step 3 nothing has happened that anyone else can see, and the ledger takes only one
//! attempt. So any of this may be dropped and begun again, here or elsewhere, at any moment.

mod admission;
mod background;
mod batches;
mod cache_link;
mod call_count;
mod callees;
mod canonical;
mod claim;
mod commit;
mod crowding;
mod cut_off;
mod decoded;
mod ending;
mod executor;
mod fence;
mod folded;
mod forecast;
mod guard_queues;
mod guards;
mod host;
mod job;
mod lag;
mod ledger_queues;
mod lifecycle;
mod memory;
mod memos;
mod misses;
mod old_tokens;
mod overlay;
pub mod owner;
mod programs;
mod references;
mod remote;
mod reruns;
mod restarts;
mod run_queue;
mod secrets;
mod shared_runs;
mod slow_callees;
mod slow_lane;
mod step_clock;
mod steps;
mod submission;
mod sweeps;
mod trace;
mod turns;
mod write_log;

pub use claim::guard;
pub use executor::{Config, Executor, Log, SlowLane};
