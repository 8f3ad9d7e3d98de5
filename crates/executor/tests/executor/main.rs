//! Tests of one executor by itself.

mod cancelling;
mod refusals;
mod rig;
