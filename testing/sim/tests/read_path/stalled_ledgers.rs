//! While a ledger stalls, so does every relay's frontier. That must cost a cache neither its relays nor its entries.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Fate, Host};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::miss::Miss;
use hence_wire::message::publish::Publish;
use hence_wire::message::watch::Watch;

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Keeps the ledgers' streams from the relay in use and from the others, each for a span of ms, while a request waits for the
/// frontier. Returns how often the cache subscribed.
fn moves_with_stalls(own: Range<u64>, others: Range<u64>) -> usize {
    let (mut cluster, moves) = (Cluster::found(2, &[]), Rc::<Cell<_>>::default());
    let (relay, floor) = (cluster.relay, cluster.reader.frontier() + SECOND / 10);
    for millis in 0..own.end + 500 {
        let (seen, stalls) = (moves.clone(), [others.contains(&millis), own.contains(&millis)]);
        cluster.world.set_filter(move |envelope| match envelope.message {
            Message::Publish(Publish::Records { .. }) if stalls[usize::from(envelope.to == relay)] => {
                Fate::Hold
            }
            message => {
                seen.update(|count| {
                    count + usize::from(matches!(message, Message::Watch(Watch::Subscribe { .. })))
                });
                Fate::Deliver
            }
        });
        if millis == 100 {
            cluster.world.send(cluster.executor, cluster.server, Miss::Await(floor));
        }
        cluster.world.run_for(SECOND / 1000);
    }
    moves.get()
}

/// Cuts some relays off from the ledgers for 3 s, while a request waits for the frontier. Returns how often the cache subscribed.
fn moves(shards: u8, is_cut_off: fn(&Cluster, Host) -> bool) -> usize {
    let (mut cluster, moves) = (Cluster::found(shards, &[]), Rc::<Cell<_>>::default());
    let seen = moves.clone();
    cluster.world.set_filter(move |envelope| {
        let is_move = matches!(envelope.message, Message::Watch(Watch::Subscribe { .. }));
        seen.update(|count| count + usize::from(is_move));
        Fate::Deliver
    });
    let on = |role| Vec::from_iter(cluster.map.with_role(role).map(|(_, at)| cluster.world.host_of(at)));
    let (ledgers, mut relays) = (on(Role::Ledger), on(Role::Relay));
    relays.retain(|&relay| is_cut_off(&cluster, relay));
    cluster.world.cut_one_way(&ledgers, &relays);
    let floor = cluster.reader.frontier() + SECOND / 5;
    cluster.world.run_for(SECOND / 5);
    cluster.world.send(cluster.executor, cluster.server, Miss::Await(floor));
    cluster.world.run_for(3 * SECOND);
    moves.get()
}

#[test]
fn no_relay_is_left_for_one_that_is_no_further() {
    assert_eq!([1, 2].map(|shards| moves(shards, |_, _| true)), [0, 0]);
}

#[test]
fn a_relay_that_stands_still_alone_is_left() {
    let is_in_use = |cluster: &Cluster, relay| relay == cluster.world.host_of(cluster.relay);
    assert_eq!([1, 2].map(|shards| moves(shards, is_in_use)), [1, 1]);
}

#[test]
fn a_relay_that_missed_a_stalled_leaders_last_word_is_kept_for_as_long_as_requests_can_wait() {
    assert_eq!([2000, 6000].map(|end| moves_with_stalls(0..end, 20..end).min(1)), [0, 1]);
}

#[test]
fn a_relay_that_goes_on_a_little_after_the_others_is_kept_whenever_the_stall_ends() {
    // Each ends just before the cache decides. Only in some is a rival probed in between.
    for end in (490..4000).step_by(500) {
        assert_eq!(moves_with_stalls(0..end + 200, 0..end), 0, "after {end} ms");
    }
}
