//! The results of memoized queries, and the snapshots that they hold for.
//!
//! A query that reads only the state is a function of its code, its argument and the values of the keys
//! that it read: its **read set**. So a result that was computed on one snapshot is also the result on
//! any other in which those keys have the same values.
//!
//! Nothing is invalidated. A result is checked each time that it is wanted, by asking the cache whether
//! each key of its read set is unchanged between the two snapshots, as the "verifying traces" of
//! [Build Systems à la Carte](https://doi.org/10.1145/3236774) are. So an executor needs no stream of
//! changes, a write costs it nothing, and there is no message whose loss could leave a result stale.
//! Mostly it is enough that the cache's index still leads to the rows that it led to the last time.
//! Whatever the cache cannot vouch for is computed again.
//!
//! What changes most often is counts, and a query mostly just copies those into its result. The runtime notes where: those
//! are the result's [holes](Hole). If only such numbers have changed, the new ones are written in, and nothing runs.
//!
//! The runtime gathers a run's [`Inputs`], and a machine's executors share what they keep through [`Memos`].
//! A result belongs to one version of the code. It is neither kept nor used if a write above the snapshot touches its read set.

#![deny(unsafe_code)]

mod entry;
mod inputs;
mod ring;
mod table;

pub use inputs::{Hole, Inputs, Memo};
pub use table::{Function, Memos, Offer, Visible};
