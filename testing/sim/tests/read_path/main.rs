//! Caches, relays and stores together, in cases that seeds seldom or never meet.

mod cluster;
mod costs;
mod crowded_relays;
mod large_cache;
mod many_caches;
mod pushes;
mod races;
mod ranges;
mod slow_relay;
mod slow_store;
mod stalled_ledgers;
mod stalls;
mod wide_fleet;
mod wide_reads;
