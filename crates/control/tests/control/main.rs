//! Controllers and agents in a simulated world, with stand-ins for every other role.

mod admissions;
mod cluster;
mod commands;
mod copies;
mod dates;
mod deploys;
mod fleet;
mod imports;
mod leases;
mod machines;
mod names;
mod patches;
mod pulses;
mod restores;
mod revocations;
mod stand_ins;
mod starts;
