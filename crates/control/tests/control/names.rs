//! A name, an address and a process are not the same thing.

use hence_causal::Time;
use hence_control::Controller;
use hence_follow::Identity;
use hence_lattice::Kind;
use hence_registry::{Backend, Memory};
use hence_simnet::Host;
use hence_wire::deletion::DeletionEdit;
use hence_wire::import::ImportEdit;
use hence_wire::map::{Declaration, Manifest, Map, Node, NodeId, Role};
use hence_wire::message::admin::{Command, Declined, Edit};

use crate::cluster::{AGENT, CONTROLLER, Cluster, deploy, ms, node};
use crate::commands::ticket;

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

/// The far side is most of the three that it knows of. The near side is most of the four, if the clone counts.
#[test]
fn a_clone_counts_in_no_second_majority_just_after_the_council_has_grown() {
    let mut cluster = cluster_with_an_app();
    let (before, [c1, c2, c3]) = (cluster.registry.map(), cluster.controllers);
    let [c4, clone] = ["c4", "clone"].map(|name| cluster.world.add_host(name));
    for (index, id) in [(0, 1), (1, 2)] {
        cluster.world.kill(cluster.controllers[index]);
        let controller = Controller::new(cluster.identity(id), Memory::new(before.clone()).client());
        cluster.world.start(cluster.controllers[index], cluster.controller(index), controller);
        cluster.world.run_for(ms(2000));
    }
    cluster.world.partition(&[c1, c2], &[c3, c4, clone]);
    let fourth = node("c4", &[(Role::Controller, c4.address(CONTROLLER))]);
    assert!(cluster.edit(2, Edit::Join(fourth.clone())).is_err(), "a minority has let a controller in");
    let (mut map, id) = (cluster.registry.map(), 100);
    map.nodes.insert(id, fourth);
    let controller = Controller::new(cluster.identity(id), cluster.registry.client());
    cluster.world.start(c4, c4.address(CONTROLLER), controller);
    hence_control::join(&mut map, &first_controller_on(clone, 1)).unwrap();
    map.version += 1;
    assert!(cluster.registry.swap(&map).unwrap());
    let identity = Identity { tenure: map.nodes[&1].tenure, ..cluster.identity(1) };
    let controller = Controller::new(identity, cluster.registry.client());
    cluster.world.start(clone, clone.address(CONTROLLER), controller);
    cluster.world.run_for(ms(5000));
    let sides =
        (cluster.granting(before.council(), &[c1, c2]), cluster.granting(map.council(), &[c3, c4, clone]));
    assert_eq!(sides, (2, 0));

    cluster.world.heal();
    cluster.world.run_for(ms(5000));
    assert_eq!(cluster.granting(map.council(), &[clone, c2, c3, c4]), 4);
}

#[test]
fn a_clone_of_a_running_controller_at_another_address_counts_in_no_second_majority() {
    let mut cluster = cluster_with_an_app();
    let (before, [c1, c2, c3], clone) =
        (cluster.registry.map(), cluster.controllers, cluster.world.add_host("clone"));
    // The far side hears of no later map.
    for (index, id) in [(0, 1), (1, 2)] {
        cluster.world.kill(cluster.controllers[index]);
        let controller = Controller::new(cluster.identity(id), Memory::new(before.clone()).client());
        cluster.world.start(cluster.controllers[index], cluster.controller(index), controller);
        cluster.world.run_for(ms(2000));
    }
    cluster.world.partition(&[c1, c2], &[c3, clone]);
    let mut map = before.clone();
    hence_control::join(&mut map, &first_controller_on(clone, 1)).unwrap();
    map.version += 1;
    cluster.registry.swap(&map).unwrap();
    let identity = Identity { tenure: map.nodes[&1].tenure, ..cluster.identity(1) };
    let controller = Controller::new(identity, cluster.registry.client());
    cluster.world.start(clone, clone.address(CONTROLLER), controller);
    cluster.world.run_for(ms(3000));
    let sides =
        (cluster.granting(before.council(), &[c1, c2]), cluster.granting(map.council(), &[c3, clone]));
    assert_eq!(sides, (2, 0));
    assert!(cluster.edit(2, Edit::Remove { node: 2 }).is_err(), "the far side's member can be taken out");

    cluster.world.heal();
    cluster.world.run_for(ms(5000));
    assert_eq!(cluster.granting(map.council(), &[clone, c2, c3]), 3);
    assert!(!cluster.world.is_up(c1));
}

#[test]
fn controllers_that_all_move_at_once_grant_leases_again() {
    let mut cluster = cluster_with_an_app();
    let (mut map, hosts) =
        (cluster.registry.map(), ["c1", "c2", "c3"].map(|it| cluster.world.add_host(it.repeat(2))));
    cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
    for (id, host) in (1..).zip(hosts) {
        let moved = Node { name: format!("c{id}"), ..first_controller_on(host, id) };
        hence_control::join(&mut map, &moved).unwrap();
        map.version += 1;
        cluster.registry.swap(&map).unwrap();
    }
    for (id, host) in (1..).zip(hosts) {
        let identity = Identity { tenure: map.nodes[&id].tenure, ..cluster.identity(id) };
        cluster.world.start(
            host,
            host.address(CONTROLLER),
            Controller::new(identity, cluster.registry.client()),
        );
    }
    cluster.world.run_for(ms(3000));
    assert_eq!(cluster.granting(map.council(), &hosts), 3);
}

/// The world has one host for each address, so each side is a run of its own, from the same start.
#[test]
fn rule_511_a_clone_of_a_running_controller_at_its_address_counts_in_no_second_majority() {
    let (mut far, mut near) = (cluster_with_an_app(), cluster_with_an_app());
    let (council, [c1, c2, c3]) = (far.registry.map().council(), far.controllers);
    far.world.partition(&[c1, c2], &[c3]);
    near.world.partition(&[c2], &[c1, c3]);
    near.world.kill(c1);
    near.start_controller(0);
    far.world.run_for(ms(3000));
    near.world.run_for(ms(3000));
    let sides = (far.granting(council, &[c1, c2]), near.granting(council, &[c1, c3]));
    assert_eq!(sides, (2, 1));
}

/// The clone is admitted while the original is cut off from the other controllers, though not from some gateway.
#[test]
fn a_controller_whose_clone_has_been_admitted_grants_leases_in_another_term_than_the_rest() {
    let mut cluster = cluster_with_an_app();
    let ([c1, c2, c3], clone) = (cluster.controllers, cluster.world.add_host("clone"));
    cluster.world.partition(&[c1], &[c2, c3, clone]);
    let (council, mut map) = (cluster.registry.map().council(), cluster.registry.map());
    hence_control::join(&mut map, &first_controller_on(clone, 1)).unwrap();
    map.version += 1;
    assert!(cluster.registry.swap(&map).unwrap());
    let identity = Identity { tenure: map.nodes[&1].tenure, ..cluster.identity(1) };
    cluster.world.start(
        clone,
        clone.address(CONTROLLER),
        Controller::new(identity, cluster.registry.client()),
    );
    cluster.world.run_for(ms(3000));
    let terms = [clone, c2, c3].map(|host| cluster.term(map.council(), host).unwrap());
    assert_eq!(terms, [terms[0]; 3]);
    assert_ne!(cluster.term(council, c1).unwrap(), terms[0]);
}

#[test]
fn a_controller_that_skipped_versions_waits_before_it_changes_the_council() {
    let mut cluster = cluster_with_an_app();
    let before = cluster.registry.map();
    let mut smaller = Map { version: before.version + 1, ..before.clone() };
    smaller.nodes.remove(&3);
    for map in [smaller, Map { version: before.version + 2, ..before }] {
        assert!(cluster.registry.swap(&map).unwrap());
    }
    let changed = cluster.world.now();
    cluster.edit(0, Edit::Remove { node: 2 }).unwrap();
    assert!(cluster.world.now() - changed > ms(1000));
}

#[test]
fn one_of_two_controllers_does_not_change_the_council_by_itself() {
    let mut cluster = Cluster::start();
    cluster.edit(0, Edit::Remove { node: 3 }).unwrap();
    cluster.world.run_for(ms(2000));
    // The one that is left never hears of it.
    cluster.world.pause(cluster.controllers[1]);
    let before = cluster.registry.map();
    assert!(matches!(cluster.edit(0, Edit::Remove { node: 1 }), Err(Declined::NotNow(_))));
    let address = cluster.world.add_host("c4").address(CONTROLLER);
    let join = cluster.edit(0, Edit::Join(node("c4", &[(Role::Controller, address)])));
    assert!(matches!(join, Err(Declined::NotNow(_))));
    assert_eq!(cluster.registry.map(), before);
}

#[test]
fn a_join_that_comes_late_does_not_take_the_name_from_a_later_one() {
    let mut cluster = Cluster::start();
    let [first, second] = ["first", "second"].map(|name| cluster.world.add_host(name).address(AGENT));
    let join = |address| Edit::Join(node("a1", &[(Role::Agent, address)]));
    let late = ticket(&mut cluster, 0, 1);
    cluster.edit(1, join(second)).unwrap();
    assert!(cluster.command(cluster.controller(0), Command::EditOnce(join(first), late)).is_err());
    assert_eq!(cluster.registry.map().address(4, Role::Agent), Some(second));

    let again = ticket(&mut cluster, 0, 2);
    for _ in 0..2 {
        cluster.command(cluster.controller(0), Command::EditOnce(join(first), again)).unwrap();
    }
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
fn a_local_cluster_stays_one_while_a_node_has_lost_its_address_to_another() {
    let store = |name: &str, port| node(name, &[(Role::Store, ([127, 0, 0, 1], port).into())]);
    let stores = (1..=4).map(|port| store(&format!("s{port}"), port)).collect();
    let mut map = hence_control::found([0; 32], Default::default(), 1, stores);
    hence_control::join(&mut map, &store("s1", 4)).unwrap();
    assert_eq!(map.machines(&[1, 2, 3]), 3);
}

#[test]
fn the_last_agent_or_gateway_that_is_up_is_not_removed() {
    let mut cluster = Cluster::start();
    for host in [cluster.agents[0], cluster.agents[1], cluster.world.host_of(cluster.gateways[0])] {
        cluster.world.kill(host);
    }
    cluster.world.run_for(ms(2000));
    for node in [6, 9] {
        assert!(matches!(cluster.edit(0, Edit::Remove { node }), Err(Declined::Invalid(_))));
    }
    cluster.world.kill(cluster.agents[2]);
    cluster.world.run_for(ms(2000));
    for node in [4, 5, 6, 8] {
        cluster.edit(0, Edit::Remove { node }).unwrap();
    }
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

/// So many words that do not compress, of 16 bytes each.
fn noise(words: u64) -> impl Iterator<Item = String> {
    let mut random = words;
    (0..words).map(move |_| {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        format!("{random:016x}")
    })
}

#[test]
fn a_known_name_is_no_way_round_the_maps_bounds() {
    let mut cluster = cluster_with_an_app();
    let machine = node("m", &[(Role::Gateway, ([127, 0, 0, 9], 1).into())]);
    cluster.edit(0, Edit::Join(machine.clone())).unwrap();
    for (node, advice) in [
        (Node { zone: "z".repeat(256), ..machine.clone() }, "255 bytes"),
        (Node { dir: noise(60_000).collect(), ..machine }, "too little room"),
    ] {
        let refusal = cluster.edit(0, Edit::Join(node)).err();
        assert!(matches!(&refusal, Some(Declined::Invalid(why)) if why.contains(advice)), "{refusal:?}");
    }
}

#[test]
fn an_imports_copy_of_the_families_counts_towards_the_maps_bound() {
    let mut cluster = Cluster::start();
    let words = Vec::from_iter(noise(24_000));
    let family = |words: &[String]| (words.concat().into(), Declaration::of(Kind::Counter));
    let families = words.chunks(4).map(family).collect();
    cluster.edit(0, deploy("many", Manifest { families, ..Manifest::default() })).unwrap();
    let begin =
        ImportEdit::Begin { id: Time(5_000), app: "app".into(), name: "".into(), parts: 1, follows: None };
    let refusal = cluster.edit(0, Edit::Import(begin)).err();
    assert!(
        matches!(&refusal, Some(Declined::Invalid(why)) if why.contains("too little room")),
        "{refusal:?}"
    );
}

#[test]
fn deleted_apps_leave_little_in_the_map() {
    let mut cluster = Cluster::start();
    for (number, words) in Vec::from_iter(noise(40_000)).chunks(8000).enumerate() {
        let family = |words: &[String]| (words.concat().into(), Declaration::of(Kind::Counter));
        let (app, command) = (|| "app".into(), 1);
        let namespace = cluster.registry.map().deletions.namespace_for("app");
        let manifest =
            Manifest { families: words.chunks(4).map(family).collect(), namespace, ..Manifest::default() };
        cluster.edit(0, deploy(&number.to_string(), manifest)).unwrap();
        assert!(hence_registry::document::encode(&cluster.registry.map().deletions).len() < 1000);
        let (begin, cleared) = (DeletionEdit::Begin { app: app(), family: None, command }, Time(5));
        for edit in [begin, DeletionEdit::End { app: app(), command, cleared }] {
            cluster.edit(0, Edit::Deletion(edit)).unwrap();
        }
    }
}
