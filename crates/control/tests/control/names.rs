//! A name, an address and a process are not the same thing.

use follow::Identity;
use hence_control::Controller;
use wire::map::{Node, NodeId, Role};
use wire::message::admin::{Declined, Edit};
use world::Host;

use crate::cluster::{AGENT, CONTROLLER, Cluster, deploy, ms, node};

fn cluster_with_an_app() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("one", Default::default())).unwrap();
    cluster
}

/// The first controller's name on another host. Its folder is new if `tenure` is zero.
fn first_controller_on(host: Host, tenure: u64) -> Node {
    Node { tenure, ..node("c1", &[(Role::Controller, host.address(CONTROLLER))]) }
}

#[test]
fn a_controller_is_not_replaced_while_it_could_be_in_another_majority() {
    let mut cluster = cluster_with_an_app();
    let (before, [c1, c2, c3], new) =
        (cluster.registry.map(), cluster.controllers, cluster.world.add_host("new"));
    cluster.world.partition(&[c1, c2], &[c3, new]);
    cluster.world.run_for(ms(2000));
    let replacement = first_controller_on(new, 0);
    assert!(hence_control::join(&mut before.clone(), &replacement).is_err());
    assert!(matches!(cluster.edit(2, Edit::Join(replacement.clone())), Err(Declined::NotNow(_))));
    assert_eq!(cluster.registry.map(), before);

    // With only the old one away, it leaves the council, and the new one joins a lease later.
    cluster.world.heal();
    cluster.world.partition(&[c1], &[c2, c3, new]);
    cluster.world.run_for(ms(2000));
    assert_eq!(
        cluster.edit(2, Edit::Join(replacement.clone())).unwrap().with_role(Role::Controller).count(),
        2
    );
    let left = cluster.world.now();
    let map = cluster.edit(2, Edit::Join(replacement)).unwrap();
    assert!(cluster.world.now() - left > ms(1000));
    let identity = Identity { tenure: map.nodes[&1].tenure, ..cluster.identity(1) };
    cluster.world.start(new, new.address(CONTROLLER), Controller::new(identity, cluster.registry.client()));
    cluster.world.heal();
    cluster.world.run_for(ms(2000));
    assert_eq!(cluster.granting(map.council(), &[new, c2, c3]), 3);
    assert!(!cluster.world.is_up(c1));
}

#[test]
fn a_controller_that_brings_its_own_folder_moves_at_once() {
    let mut cluster = cluster_with_an_app();
    let (before, new) = (cluster.registry.map(), cluster.world.add_host("new"));
    let mut map = before.clone();
    hence_control::join(&mut map, &first_controller_on(new, 1)).unwrap();
    assert!(map.has_controllers_of(&before) && map.council() != before.council());
}

#[test]
fn a_replaced_process_stops_is_not_heard_and_does_not_get_its_name_back() {
    let mut cluster = Cluster::start();
    let (old, new) = (cluster.agents[0], cluster.world.add_host("new"));
    let agent_on =
        |host: Host, tenure| Edit::Join(Node { tenure, ..node("a1", &[(Role::Agent, host.address(AGENT))]) });
    cluster.world.pause(old);
    let tenure = cluster.edit(0, agent_on(new, 0)).unwrap().nodes[&4].tenure;
    cluster.world.resume(old);
    for _ in 0..200 {
        assert!(!cluster.status(0).roles.iter().any(|role| role.node == 4 && role.up));
        cluster.world.run_for(ms(5));
    }
    assert!(!cluster.world.is_up(old));
    assert!(matches!(cluster.edit(0, agent_on(old, 4)), Err(Declined::Invalid(_))));
    cluster.edit(0, agent_on(old, tenure)).expect("the replacement's own folder may move");
}

#[test]
fn nodes_swap_addresses_but_take_none_from_one_that_is_running() {
    let mut cluster = Cluster::start();
    let before = cluster.registry.map();
    let at = |id: NodeId, other| {
        Edit::Join(Node {
            roles: before.nodes[&other].roles.clone(),
            tenure: id.into(),
            ..before.nodes[&id].clone()
        })
    };
    assert!(matches!(cluster.edit(0, at(4, 5)), Err(Declined::NotNow(_))));
    [0, 1].into_iter().for_each(|index| cluster.world.kill(cluster.agents[index]));
    cluster.world.run_for(ms(2000));
    let map = cluster.edit(0, at(4, 5)).unwrap();
    assert_ne!(map.address(4, Role::Agent), map.address(5, Role::Agent));
    let map = cluster.edit(0, at(5, 4)).unwrap();
    assert_eq!(
        (&map.nodes[&4].roles, &map.nodes[&5].roles),
        (&before.nodes[&5].roles, &before.nodes[&4].roles)
    );
}

#[test]
fn no_removal_leaves_most_controllers_down() {
    let mut cluster = Cluster::start();
    cluster.world.kill(cluster.controllers[2]);
    cluster.world.run_for(ms(2000));
    for node in [1, 2] {
        assert!(matches!(cluster.edit(0, Edit::Remove { node }), Err(Declined::Invalid(_))));
    }
    cluster.edit(0, Edit::Remove { node: 3 }).unwrap();
}

#[test]
fn new_names_are_refused_before_the_map_outgrows_etcd_and_known_ones_never() {
    let mut cluster = cluster_with_an_app();
    let mut random = 1_u64;
    let mut machine = |number: u16| {
        let noise = (0..2500).map(|_| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            format!("{random:016x}")
        });
        Node {
            dir: noise.collect(),
            ..node(&format!("m{number}"), &[(Role::Gateway, ([127, 0, 0, 9], number).into())])
        }
    };
    let refusal = (1..40).find_map(|number| cluster.edit(0, Edit::Join(machine(number))).err());
    assert!(
        matches!(&refusal, Some(Declined::Invalid(why)) if why.contains("hence node remove")),
        "{refusal:?}"
    );
    assert!(hence_control::join(&mut cluster.registry.map(), &machine(50)).is_err());
    cluster.edit(0, Edit::Join(Node { name: "m1".into(), ..machine(51) })).unwrap();

    let long = node(&"n".repeat(256), &[(Role::Gateway, ([127, 0, 0, 9], 52).into())]);
    assert!(
        matches!(cluster.edit(0, Edit::Join(long)), Err(Declined::Invalid(why)) if why.contains("255 bytes"))
    );
}
