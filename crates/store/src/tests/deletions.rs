//! A deletion of lost ids spares the writes that the ledger still has. Every read is checked against the model.

use std::time::Duration;

use hence_lattice::{Op, Place, Span, Write};

use super::cluster::Cluster;
use super::damage::{assert_whole, corrupt, delete_lost, family, has_value, put_extra, restart, seconds};
use super::room::resize;
use super::rows::open;
use crate::{Lost, SectorFault};

fn delete_sparing(cluster: &mut Cluster) {
    let (spans, through) = (Lost::of(&cluster.status()).told(), cluster.ledger().trimmed);
    let deletion = Write::delete_spans_through(spans.iter().collect(), through);
    cluster.with_ledger(|ledger| ledger.extra_writes = vec![deletion]);
}

#[test]
fn later_writes_are_spared_though_stores_restart_around_the_deletion() {
    for seed in super::faults::seeds(12) {
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, 3, 3);
        let mut random = cluster.world.random().fork();
        put_extra(&mut cluster, &["earlier"]);
        (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
        for store in 0..3 {
            restart(&mut cluster, store, |disk| {
                let sectors = disk.sectors().into_iter().filter(|it| it.file.ends_with(".data"));
                sectors.for_each(|it| disk.damage(&it, SectorFault::Zeroed));
            });
        }
        cluster.problems();
        put_extra(&mut cluster, &["later"]);
        assert_eq!(has_value(&mut cluster, "earlier"), None);
        // Stores that all miss the record need another.
        for restarts in [6, 0, 0] {
            delete_sparing(&mut cluster);
            for _ in 0..restarts {
                cluster.run(random.millis(0..60));
                restart(&mut cluster, random.below(3), |_| {});
            }
            cluster.run(seconds(5));
        }
        assert_whole(&mut cluster);
        assert_eq!(["earlier", "later"].map(|id| has_value(&mut cluster, id)), [Some(false), Some(true)]);
    }
}

/// A cluster in which no store can read the id `lost`.
fn with_a_lost_id() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    put_extra(&mut cluster, &["lost", "sound"]);
    (0..3).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    (0..3).for_each(|store| corrupt(&mut cluster, store, "lost"));
    cluster.run(seconds(5));
    assert!(Lost::of(&cluster.status()).contains("lost"));
    cluster
}

#[test]
#[should_panic(expected = "the log grows")]
fn known_issue_one_lost_id_keeps_every_ledger_from_trimming() {
    let mut cluster = with_a_lost_id();
    let closed = cluster.ledger().closed;
    cluster.run(seconds(20));
    assert!(cluster.ledger().trimmed > closed, "the log grows");
}

#[test]
fn ids_whose_later_writes_do_not_fit_are_listed_until_they_do_or_are_erased() {
    for gets_room in [false, true] {
        let mut cluster = with_a_lost_id();
        let op = Op::Assign(Some("1".repeat(150_000).as_str().into()));
        cluster.with_ledger(|ledger| {
            ledger.is_idle = true;
            ledger.extra_writes = vec![Write { family: family(), op, ids: ["lost".into()].into() }];
        });
        cluster.run(seconds(4));
        (0..3).for_each(|store| resize(&mut cluster, store, |bytes| bytes + 50_000));
        cluster.run(seconds(4));
        delete_sparing(&mut cluster);
        cluster.run(seconds(5));
        assert_eq!(has_value(&mut cluster, "lost"), None);
        (0..100).for_each(|_| assert!(Lost::of(&cluster.status()).contains("lost"), "it is not listed"));
        match gets_room {
            true => (0..3).for_each(|store| resize(&mut cluster, store, |_| 1 << 40)),
            false => delete_lost(&mut cluster),
        }
        cluster.run(seconds(5));
        assert_eq!(has_value(&mut cluster, "lost"), Some(gets_room));
        assert!(Lost::of(&cluster.status()).is_empty());
    }
}

/// The stores have written the deletion down, and then restart with a ledger that has yet to send its record again.
#[test]
fn a_deleted_id_is_not_absent_at_a_snapshot_before_its_deletion() {
    let mut cluster = with_a_lost_id();
    cluster.with_ledger(|ledger| ledger.stalled = true);
    let (place, through, before) = (Place::of("lost"), cluster.ledger().trimmed, cluster.ledger().closed);
    let (spans, time) = (Span { first: place, last: place }.into(), before + Duration::from_millis(10));
    for store in 0..3 {
        restart(&mut cluster, store, |disk| open(disk).delete(&spans, &spans, through, time).unwrap());
    }
    cluster.run(seconds(5));
    assert_eq!(has_value(&mut cluster, "lost"), None);
    assert_eq!(has_value(&mut cluster, "sound"), Some(true));
}
