//! A cache leaves a relay that is slower than the others, and only such a one.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Fate, GENESIS, Host};
use hence_wire::map::Role;
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Message};

use crate::cluster::Cluster;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A cluster, and the relays that its cache subscribes to from now on.
fn cluster(shards: u8) -> (Cluster, Rc<RefCell<Vec<Address>>>) {
    let (mut cluster, moves) = (Cluster::found(shards, &[]), Rc::<RefCell<Vec<_>>>::default());
    let seen = moves.clone();
    cluster.world.set_filter(move |envelope| {
        if let Message::Watch(Watch::Subscribe { .. }) = envelope.message {
            seen.borrow_mut().push(envelope.to);
        }
        Fate::Deliver
    });
    (cluster, moves)
}

fn hosts(cluster: &Cluster, role: Role) -> Vec<Host> {
    cluster.map.with_role(role).map(|(_, at)| cluster.world.host_of(at)).collect()
}

fn delay(cluster: &mut Cluster, from: Role, to: &[Host], millis: u32) {
    for (from, &to) in hosts(cluster, from).into_iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
        cluster.world.set_delay(from, to, millis * MILLISECOND..(millis + 1) * MILLISECOND);
    }
}

/// Stops a host for 80 ms in every 100.
fn stutter(cluster: &mut Cluster, host: Host, seconds: u32) {
    for _ in 0..10 * seconds {
        cluster.world.pause(host);
        cluster.world.run_for(80 * MILLISECOND);
        cluster.world.resume(host);
        cluster.world.run_for(20 * MILLISECOND);
    }
}

#[test]
fn a_relay_behind_a_slow_link_is_left_within_two_seconds_and_gone_back_to_only_once_that_heals() {
    for (shards, from) in [(1, Role::Ledger), (1, Role::Cache), (2, Role::Ledger)] {
        let (mut cluster, moves) = cluster(shards);
        let relay = cluster.world.host_of(cluster.relay);
        delay(&mut cluster, from, &[relay], 70);
        for seconds in [2, 60] {
            cluster.world.run_for(Duration::from_secs(seconds));
            assert_eq!(moves.borrow().len(), 1, "after {seconds} s of a slow link from each {from:?}");
        }
        delay(&mut cluster, from, &[relay], 0);
        cluster.world.run_for(Duration::from_secs(40));
        assert_eq!(moves.borrow()[1..], [cluster.relay]);
    }
}

#[test]
fn a_relay_that_is_stopped_most_of_the_time_is_left() {
    let (mut cluster, moves) = cluster(1);
    let relay = cluster.world.host_of(cluster.relay);
    for seconds in [3, 25] {
        stutter(&mut cluster, relay, seconds);
        assert_eq!(moves.borrow().len(), 1, "after {seconds} s");
    }
}

#[test]
fn no_relay_is_left_when_all_are_late_or_the_cache_is() {
    let (mut cluster, moves) = cluster(1);
    let (relays, cache) = (hosts(&cluster, Role::Relay), hosts(&cluster, Role::Cache)[0]);
    stutter(&mut cluster, cache, 20);
    delay(&mut cluster, Role::Ledger, &relays, 70);
    cluster.world.run_for(Duration::from_secs(20));
    assert_eq!(moves.take(), []);
}

#[test]
fn a_busy_cache_of_a_fleet_leaves_a_slow_relay_and_no_other() {
    let (mut cluster, moves) = cluster(2);
    let cache = cluster.map.with_role(Role::Cache).next().unwrap().1;
    for longest in [100, 30, 5] {
        cluster.world.set_load(cache, Duration::ZERO..longest * MILLISECOND);
        cluster.world.run_for(Duration::from_secs(20));
        assert_eq!(moves.take(), [], "with turns of up to {longest} ms");
    }
    let relay = cluster.world.host_of(cluster.relay);
    stutter(&mut cluster, relay, 5);
    assert_eq!(moves.take().len(), 1);
}

#[test]
fn a_relay_that_lags_for_its_load_is_not_left_for_an_idle_one() {
    let (mut cluster, moves) = cluster(1);
    let turns = 50 * MILLISECOND..70 * MILLISECOND;
    cluster.world.set_load(cluster.relay, turns.clone());
    cluster.world.run_for(Duration::from_secs(20));
    assert_eq!(moves.take(), []);

    cluster.world.set_load(cluster.relay, Default::default());
    cluster.world.set_turn_time(cluster.relay, turns);
    cluster.world.run_for(Duration::from_secs(3));
    assert_eq!(moves.take().len(), 1);
}

/// Its frontier never stands still, and it is busy, as one is that follows all that its zone has missed.
#[test]
fn a_relay_that_is_far_behind_is_left_at_once_unless_all_are() {
    for (shards, are_all_behind) in [(1, false), (2, false), (2, true)] {
        let (mut cluster, moves) = cluster(shards);
        cluster.world.set_load(cluster.relay, MILLISECOND..2 * MILLISECOND);
        let relay = [cluster.world.host_of(cluster.relay)];
        let behind = if are_all_behind { hosts(&cluster, Role::Relay) } else { relay.into() };
        for millis in (0..5000).step_by(10) {
            delay(&mut cluster, Role::Ledger, &behind, millis);
            cluster.world.run_for(10 * MILLISECOND);
        }
        assert_eq!(moves.borrow().len(), usize::from(!are_all_behind));
        let lag = (GENESIS + cluster.world.now()).since(cluster.reader.frontier());
        assert!(are_all_behind || lag < 100 * MILLISECOND, "{lag:?}");
    }
}
