//! Controllers and agents in a simulated world, with stand-ins for every other role.

mod cluster;
mod commands;
mod deploys;
mod fleet;
mod imports;
mod leases;
mod names;
mod pulses;
mod restores;
mod stand_ins;
