//! While a ledger stalls, so does every relay's frontier. That must cost a cache neither its relays nor its entries.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Fate, Host};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Watch;

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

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
