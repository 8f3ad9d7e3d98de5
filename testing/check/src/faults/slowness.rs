//! Nodes that are slow, but never late enough to be taken for dead, and disks that all stall together.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;

use super::Nemesis;
use super::cluster::Role;
use super::machines::HUNG;

/// Long enough for caches to change relays, and ledgers members, while the clients go on.
const LASTS: Duration = Duration::from_secs(6);

/// Stops a node for about 80 ms in every 100.
pub fn throttle(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < LASTS {
        nemesis.signal(&[node], Signal::STOP);
        nemesis.pause(0.07..0.09);
        nemesis.signal(&[node], Signal::CONT);
        nemesis.pause(0.015..0.025);
    }
    Ok(())
}

pub fn stall_every_disk(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.tamper(&nemesis.all(|node| node.role == Role::Storage), HUNG)?;
    nemesis.hold();
    Ok(())
}
