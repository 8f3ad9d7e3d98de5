//! A cache server hears from its relay that ranges have moved, and stays with a relay whose frontier moves.

use hence_lattice::{Kind, Op, Place, Selector, Value};
use hence_wire::map::{Range, Role};

use crate::cluster::{Cluster, key};

/// The three stores that hold a key are lost, each after the last has been replaced.
#[test]
fn a_cache_finds_a_range_that_has_moved_even_if_its_relay_cannot_hear_the_controllers() {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let post = key("posts", Kind::Register, "id");
    cluster.write(vec![(post.clone(), Op::Assign(Some("1".into())))]);
    let Cluster { world, map, relay, .. } = &mut cluster;
    let controllers = Vec::from_iter(map.with_role(Role::Controller).map(|(_, at)| world.host_of(at)));
    world.partition(&[world.host_of(*relay)], &controllers);
    for &node in &Range::containing(Place::of("id"), &map.ranges).unwrap().replicas {
        world.kill(world.host_of(map.address(node, Role::Store).unwrap()));
        world.run_for(2 * map.settings.repair_after);
    }
    let mut tries = std::iter::repeat_with(|| cluster.read(&[(&post, Selector::Whole)])).take(2);
    assert_eq!(tries.find_map(Result::ok), Some(vec![Some(Value::Register(Some("1".into())))]));
}
