//! Reads that nobody waits for any more.

use std::time::Duration;

use hence_lattice::{Key, Kind, Selector};
use hence_wire::message::read::{Query, Read, Want};
use hence_wire::{Message, Peer};

use super::cluster::Cluster;
use super::model::family;
use crate::Store;

#[test]
fn reads_that_are_past_their_deadlines_hold_up_no_others() {
    assert_ten_reads_hold_up_no_other(100, 0);
}

#[test]
fn nor_do_reads_that_are_cancelled() {
    assert_ten_reads_hold_up_no_other(3000, 10);
}

fn assert_ten_reads_hold_up_no_other(time_left: u64, cancelled: u64) {
    let (mut cluster, millis) = (Cluster::new(1, 3, 3), Duration::from_millis);
    let ((host, disk), meter) = (cluster.stores[0].clone(), cluster.world.meter());
    let store = Store::simulated(cluster.identity(0), disk).charging(move |_| meter.spend(millis(1)));
    cluster.world.kill(host);
    cluster.world.start(host, host.address(1), store);
    cluster.run(millis(2000));

    // The first ten have two seconds of work between them.
    let (probe, snapshot) = (cluster.world.add_probe("relay"), cluster.ledger().closed);
    let want =
        Want { key: Key { family: family(Kind::Counter), id: "id".into() }, selector: Selector::Whole };
    for (id, (keys, time_left)) in (0..).zip([(200, time_left); 10].into_iter().chain([(1, 3000)])) {
        let query = Query::new(snapshot, vec![want.clone(); keys]);
        let get = Read::Get { id, query, time_left: millis(time_left) };
        cluster.world.send(probe, Peer::At(host.address(1)), get);
    }
    (0..cancelled).for_each(|id| cluster.world.send(probe, Peer::At(host.address(1)), Read::Cancel(id)));
    cluster.world.run_for(millis(300));
    let is_last = |(_, it): &(Peer, Message)| matches!(it, Message::Read(Read::Got { id: 10, results, .. }) if results[0].is_ok());
    assert!(cluster.world.received(probe).iter().any(is_last));
}
