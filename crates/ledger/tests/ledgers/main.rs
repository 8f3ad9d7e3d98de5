//! Ledger nodes in a simulated world, with a controller that does no more than a registry would.

mod ageing;
mod audits;
mod chains;
mod client;
mod clocks;
mod cluster;
mod deletions;
mod detector;
mod expired_pieces;
mod failures;
mod fleet;
mod islands;
mod losses;
mod malformed;
mod moves;
mod reprieves;
mod restarts;
mod restores;
mod rot;
mod rules;
mod script;
mod seeded;
mod service;
mod slow_syncs;
mod streams;
mod unreadable;
