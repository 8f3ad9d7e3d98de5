//! Faults for caches that hear from several relays, as a fleet's do.
//!
//! In most, clients read and add to new counters. So keys are being missed, lent, watched and changed at the
//! moment when a relay is late or is left.

use anyhow::Result;

use super::Nemesis;
use super::cluster::Role::Storage;
use super::hardware::Condition;
use super::harms::kill_relays_under_large_caches;
use crate::record::Phase;

/// Inflicts a fault with at least two shards.
pub fn with_shards(nemesis: &mut Nemesis, inflict: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    let shards = nemesis.cluster.shards()?;
    set_shards(nemesis, shards.max(2))?;
    nemesis.hold();
    inflict(nemesis)?;
    set_shards(nemesis, shards)
}

fn set_shards(nemesis: &Nemesis, shards: u64) -> Result<()> {
    nemesis.cluster.hence(&["settings", "--shards", &shards.to_string()]).map(drop)
}

fn tally_for_a_moment(nemesis: &mut Nemesis) {
    nemesis.clients.set_phase(Phase::Tallying);
    nemesis.pause(0.05..0.1);
    nemesis.clients.set_phase(Phase::Usual);
}

/// Each lists one shard's keys to its next relay, which holds its requests for ticks, and dies in its turn.
pub fn kill_shards_relays(nemesis: &mut Nemesis) -> Result<()> {
    with_shards(nemesis, kill_relays_under_large_caches)
}

/// A node's relay, store or cache server runs on, while the thread that has its sockets does not. Some stalls only make
/// caches lag, with values that no relay watches yet. The longer ones have them change relay.
pub fn stall_senders(nemesis: &mut Nemesis) -> Result<()> {
    with_shards(nemesis, |nemesis| {
        for round in 0..30 {
            let mut victims = nemesis.all(|node| (node.role == Storage) == (round % 2 == 0));
            victims.retain(|_| nemesis.rng.bool());
            tally_for_a_moment(nemesis);
            nemesis.tamper(&victims, Condition { stalls_senders: true, ..Condition::SOUND })?;
            tally_for_a_moment(nemesis);
            nemesis.pause(0.0..0.3);
            nemesis.tamper(&victims, Condition::SOUND)?;
            nemesis.pause(0.4..0.7);
        }
        Ok(())
    })
}

/// All caches then list their keys to new relays at once, with fetches under way.
pub fn change_shards(nemesis: &mut Nemesis) -> Result<()> {
    with_shards(nemesis, |nemesis| {
        for shards in [1, 2].repeat(8) {
            tally_for_a_moment(nemesis);
            set_shards(nemesis, shards)?;
            tally_for_a_moment(nemesis);
            nemesis.pause(0.3..1.0);
        }
        Ok(())
    })
}
