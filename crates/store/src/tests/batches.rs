//! A flooded store reads in batches, while it folds, merges, crashes and gives up ranges.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hence_wire::message::read::{Query, Read};
use hence_wire::{Message, Peer};

use super::cluster::Cluster;
use crate::Store;

#[test]
fn rule_910_each_read_of_a_flood_is_answered_once_and_rightly() {
    for seed in 0..4 {
        let (mut cluster, millis) = (Cluster::new(seed, 4, 4), Duration::from_millis);
        let ((host, disk), probe) = (cluster.stores[0].clone(), cluster.world.add_probe("reader"));
        let (read_alone, mut filled) = (Rc::new(Cell::new(0)), 0);
        for round in 0..40 {
            if round % 20 == 0 {
                let count = read_alone.clone();
                let store = Store::simulated(cluster.identity(0), disk.clone()).batching_from(8);
                cluster.world.kill(host);
                cluster.world.start(
                    host,
                    host.address(1),
                    store.charging(move |_| count.update(|it| it + 1)),
                );
            }
            if round == 32 {
                cluster.drain(0, true);
            }
            cluster.with_ledger(|ledger| ledger.is_idle = round % 8 > 3);
            let mut asked = Vec::from_iter((0..300).map(|id| {
                let snapshot =
                    cluster.ledger().closed - millis(cluster.world.random().pick(&[0, 20, 20, 600]));
                let wants = (0..=id % 3).map(|_| cluster.with_ledger(|ledger| ledger.model.want()));
                let query = Query::new(snapshot, Vec::from_iter(wants));
                let get = Read::Get { id, query: query.clone(), time_left: millis(1000) };
                cluster.world.send(probe, Peer::At(host.address(1)), get);
                Some(query)
            }));
            cluster.world.run_for(millis(500));
            for (_, message) in cluster.world.received(probe) {
                let Message::Read(Read::Got { id, results, .. }) = message else { continue };
                let query = asked[id as usize].take().expect("it is answered once");
                assert_eq!(results.len(), query.wants.len());
                for (want, fill) in query.wants.iter().zip(results).filter_map(|it| Some((it.0, it.1.ok()?)))
                {
                    cluster.ledger().model.check(want, query.snapshot, &fill);
                    filled += 1;
                }
            }
            assert!(round % 20 == 0 || asked.iter().all(Option::is_none), "seed {seed}, round {round}");
        }
        // It was asked for 24,000 keys, and held about half.
        assert!(filled > 8000 && read_alone.get() < 21_000, "{filled}, {read_alone:?}");
    }
}
