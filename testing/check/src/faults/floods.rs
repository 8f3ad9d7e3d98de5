//! Faults amid so many cold reads that stores answer in batches, or so many writes that ledgers count as loaded.
//!
//! Both depend on the machine's speed, so each fault says how far it got. A store needs two cores for batches. A ledger needs
//! 4,000 writes a second, which takes `-- --ledgers 2` or fewer.

use std::time::Duration;

use anyhow::Result;

use super::Nemesis;
use super::cluster::Role::Executor;
use crate::history::Service;
use crate::promises::LONGEST_STALL;
use crate::record::floods::{Flood, Workload};

const READS: Workload =
    Workload { clients: 4, arrays: 12, size: 1500, period: Duration::from_millis(100), writes_a_read: 1 };
const WRITES: Workload =
    Workload { clients: 500, arrays: 1, size: 4, period: Duration::from_millis(40), writes_a_read: 50 };

type Inflict = fn(&mut Nemesis) -> Result<()>;

/// Two caches are emptied first, so that the reads reach the stores.
pub fn flood_stores(nemesis: &mut Nemesis, inflict: Inflict) -> Result<()> {
    let mut keys = 0;
    amid(nemesis, READS, |nemesis| {
        nemesis.pause(4.0..6.0);
        let before = nemesis.cluster.keys_read_in_batches()?;
        let caches = nemesis.any(2, Executor);
        nemesis.kill(&caches);
        nemesis.cluster.start_the_dead()?;
        inflict(nemesis).and(nemesis.heal())?;
        for (store, after) in nemesis.cluster.keys_read_in_batches()? {
            keys += after.saturating_sub(before.get(&store).copied().unwrap_or(0));
        }
        Ok(())
    })?;
    nemesis.name_victim(format!("({keys} keys in batches)"));
    Ok(())
}

/// The flood goes on for long enough after each healing for leaders to move apart.
pub fn load_ledgers(nemesis: &mut Nemesis, inflict: Inflict) -> Result<()> {
    let ledgers = nemesis.cluster.ledgers()?.len();
    let rate = amid(nemesis, WRITES, |nemesis| {
        (0..2).try_for_each(|_| {
            nemesis.pause(1.5..2.5);
            inflict(nemesis).and(nemesis.heal())?;
            nemesis.pause(2.0..3.0);
            Ok(())
        })
    })?;
    nemesis.name_victim(format!("({} writes a second a ledger)", rate / ledgers));
    Ok(())
}

fn amid(
    nemesis: &mut Nemesis,
    workload: Workload,
    inflict: impl FnOnce(&mut Nemesis) -> Result<()>,
) -> Result<usize> {
    let patience = Duration::from_micros(LONGEST_STALL) * if nemesis.service == Service::All { 1 } else { 4 };
    let flood = Flood::start(nemesis.cluster.target()?, nemesis.new_id(), workload, patience);
    let inflicted = inflict(nemesis);
    let rate = flood.finish()?;
    inflicted.map(|()| rate)
}
