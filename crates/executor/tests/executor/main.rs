//! Tests of one executor by itself.

mod cancelling;
mod misses;
mod refusals;
mod rig;
