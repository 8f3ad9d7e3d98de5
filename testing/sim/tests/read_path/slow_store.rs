//! A cache's misses should leave a slow store for the quick replicas of its range.

use std::time::Duration;

use hence_lattice::{Kind, Place, Selector};
use hence_wire::map::{NodeId, Range, Role};

use crate::cluster::{Cluster, key};

const SLOW: Duration = Duration::from_millis(700);

/// Every replica is slow for the first few misses. After those, only the one in the cache's zone is.
fn misses_leave_the_slow_store(misses_with_all_slow: usize) {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let map = cluster.map.clone();
    let (cache, server) = map.with_role(Role::Cache).next().unwrap();
    let delay = |cluster: &mut Cluster, is_slow: &dyn Fn(NodeId) -> bool| {
        for (store, at) in map.with_role(Role::Store) {
            let (world, least) = (&mut cluster.world, if is_slow(store) { SLOW } else { Duration::ZERO });
            world.set_delay(
                world.host_of(at),
                world.host_of(server),
                least..least + Duration::from_millis(1),
            );
        }
    };
    let replicas = |id: &str| &Range::containing(Place::of(id), &map.ranges).unwrap().replicas;
    let mut ids = (0u32..).map(|id| id.to_string()).filter(|id| replicas(id) == replicas("0"));
    let mut miss = |cluster: &mut Cluster| {
        let (post, begun) = (key("posts", Kind::Register, &ids.next().unwrap()), cluster.world.now());
        cluster.read(&[(&post, Selector::Whole)]).unwrap();
        cluster.world.now() - begun
    };

    delay(&mut cluster, &|_| true);
    (0..misses_with_all_slow).for_each(|_| _ = miss(&mut cluster));
    delay(&mut cluster, &|store| map.nodes[&store].zone == map.nodes[&cache].zone);
    let times = Vec::from_iter((0..20).map(|_| miss(&mut cluster)));
    assert!(times[15..].iter().all(|&time| time < SLOW), "misses still wait for the slow store: {times:?}");
}

#[test]
fn a_slow_store_loses_its_reads() {
    misses_leave_the_slow_store(0);
}

#[test]
#[should_panic(expected = "misses still wait for the slow store")]
fn known_issue_a_slow_store_that_has_answered_first_keeps_its_reads() {
    misses_leave_the_slow_store(3);
}
