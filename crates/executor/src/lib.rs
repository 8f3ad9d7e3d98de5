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
//! 3. A mutation's outcome and writes become an attempt ([`attempts`]). [`commit`] sends that to the ledger that its key
//!    picks ([`claim`], [`route_claim`]), and [`verdicts`] says what follows from the answer.
//!    In a flood of [`replays`], a request asks for its receipt before step 2.
//!
//! Those parts share the state in [`work`]: each [`job`] has one [`run`] at a time, which has many a [`call`]. The state imports no part.
//!
//! Until step 3 nothing has happened that anyone else can see, and the ledger takes only one
//! attempt. So any of this may be dropped and begun again, here or elsewhere, at any moment.

mod admission;
mod ahead;
mod attempts;
mod background;
mod batches;
mod cache_link;
mod call;
mod call_count;
mod callees;
mod canonical;
mod claim;
mod commit;
mod crowding;
mod cut_off;
mod dating;
mod decoded;
mod ending;
mod executor;
mod fence;
mod fetches;
mod folded;
mod forecast;
mod guard_queues;
mod guard_state;
mod guards;
mod host;
mod job;
mod lag;
mod ledger_queues;
mod lifecycle;
mod lives;
mod memory;
mod memos;
mod misses;
mod old_tokens;
mod ops;
mod overlay;
pub mod owner;
mod programs;
mod references;
mod remote;
mod replays;
mod rerunning;
mod reruns;
mod restarts;
mod route_claim;
mod run;
mod run_queue;
mod secrets;
mod shared_runs;
mod slow_callees;
mod slow_lane;
mod step_clock;
mod steps;
mod submission;
mod sweeps;
mod tally;
mod trace;
mod turns;
mod verdicts;
mod work;
mod write_log;

pub use claim::guard;
pub use executor::{Config, Executor};
pub use remote::SlowLane;
pub use work::Log;
