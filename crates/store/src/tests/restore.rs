//! The registry goes back to a map from before the ranges were split and moved to other stores.

use std::time::Duration;

use hence_wire::map::{Map, NodeId};

use super::cluster::Cluster;

const STORES: usize = 12;

/// Grows a cluster from three stores to twelve, less those that are `retired`. Returns it with its first map.
fn scattered(seed: u64, retired: &[usize]) -> (Cluster, Map) {
    let mut cluster = Cluster::new(seed, 3, STORES);
    let old = cluster.map();
    (3..STORES).for_each(|store| cluster.drain(store, false));
    cluster.run(Duration::from_secs(3));
    retired.iter().for_each(|&store| cluster.drain(store, true));
    cluster.run(Duration::from_secs(9));
    assert!(cluster.map().ranges.len() > 2 * old.ranges.len(), "the ranges have been split");
    assert!(cluster.ledger().closed.since(cluster.ledger().trimmed) < Duration::from_secs(3));
    (cluster, old)
}

/// Asserts that the cluster comes to answer every read, from three identical replicas, and trims again.
fn assert_recovers(cluster: &mut Cluster) {
    cluster.run(Duration::from_secs(15));
    assert_eq!((cluster.run(Duration::from_secs(1)), cluster.problems()), (0, Vec::new()));
    assert!(cluster.ledger().closed.since(cluster.ledger().trimmed) < Duration::from_secs(3));
}

/// In the old map the nine later stores are drained, so everything has to go back to the first three.
#[test]
fn a_range_that_was_split_and_scattered_is_gathered_again() {
    for (seed, retired) in [(1, &[][..]), (2, &[0, 1, 2])] {
        let (mut cluster, old) = scattered(seed, retired);
        cluster.restore_registry(old, STORES);
        assert_recovers(&mut cluster);
        assert!(cluster.stores[3..].iter().all(|(_, disk)| disk.bytes() < 100), "only manifests are left");
    }
}

#[test]
fn stores_that_run_through_a_restore_take_the_restored_map_and_drop_nothing() {
    for (seed, restarted, raised_by) in [(3, 0, 0), (4, 5, 0), (5, 0, 1000)] {
        let (mut cluster, mut old) = scattered(seed, &[0]);
        old.version += raised_by;
        cluster.restore_registry(old, restarted);
        assert_recovers(&mut cluster);
        assert!(cluster.stores[3..].iter().all(|(_, disk)| disk.bytes() < 100), "only manifests are left");
    }
}

/// The only stores that the old map names are gone for good. The others join one by one, under new numbers.
#[test]
fn stores_that_the_restored_map_never_knew_become_the_replicas_of_what_they_hold() {
    let (mut cluster, mut old) = scattered(6, &[0, 1, 2]);
    let later = cluster.map().nodes;
    old.nodes.retain(|&node, _| !(4..=STORES as NodeId).contains(&node));
    cluster.stores.clone().iter().for_each(|&(host, _)| cluster.world.kill(host));
    cluster.restore_registry(old, 0);
    cluster.run(Duration::from_secs(4));
    for store in 3..STORES {
        cluster.join(store, later[&(store as NodeId + 1)].clone());
        cluster.run(Duration::from_millis(300));
    }
    assert_recovers(&mut cluster);
}

/// The first three stores were down while their ranges moved, so their disks claim to have everything.
#[test]
fn replicas_that_the_ledgers_have_left_behind_do_not_pass_for_whole() {
    let mut cluster = Cluster::new(7, 3, STORES);
    let old = cluster.map();
    let images: Vec<_> = cluster.stores[..3].iter().map(|(_, disk)| disk.image()).collect();
    (3..STORES).for_each(|store| cluster.drain(store, false));
    (0..3).for_each(|store| cluster.drain(store, true));
    cluster.run(Duration::from_secs(12));
    for (store, image) in images.into_iter().enumerate() {
        cluster.world.kill(cluster.stores[store].0);
        cluster.stores[store].1.restore(image);
    }
    cluster.restore_registry(old, STORES);
    assert_recovers(&mut cluster);
}
