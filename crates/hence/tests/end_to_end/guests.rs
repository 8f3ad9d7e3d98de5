//! Serving machines that come and go.

use std::time::Duration;

use hence_wire::Message;
use hence_wire::map::{Map, Node, Role};
use hence_wire::message::admin::{Admin, Command, Edit, Reply};
use serde_json::{Value, json};

use crate::harness::{Client, eventually};
use crate::machines::{Fleet, Foreground, host};

/// A cluster with three controllers and storage nodes, and none that serves.
fn core(options: &str) -> (Fleet, Vec<Foreground>) {
    let fleet = Fleet::init_with("etcds", 1, &format!("--ledgers 2 {options}"));
    let mut running = vec![fleet.start("etcd", 0)];
    running.extend((0..3).map(|machine| fleet.join(machine, "controller,storage")));
    (fleet, running)
}

/// `None` if the first controller does not answer with a map.
fn ask(fleet: &Fleet, command: Command) -> Option<Map> {
    let address = format!("{}:{}", host(0), fleet.cluster.ports.first + 1 + Role::Controller as u16);
    let tls = crate::builds::tls_of(&fleet.cluster);
    let description = std::fs::read(fleet.cluster.dir().join("cluster.json")).unwrap();
    let name = serde_json::from_slice::<Value>(&description).unwrap()["name"].take();
    let membership = hence_net::Membership::named(name.as_str().unwrap(), Some(tls));
    let mut controller = hence_net::Client::new(address.parse().unwrap(), membership).ok()?;
    controller.send(Admin::Ask { id: 1, command: Box::new(command) });
    match controller.receive(Duration::from_secs(10)).ok()? {
        Message::Admin(Admin::Answer {
            reply: Ok(Reply::Done(map) | Reply::Map { newer: Some(map), .. }),
            ..
        }) => Some(Map::clone(&map)),
        _ => None,
    }
}

fn log_of(fleet: &Fleet, machine: usize) -> String {
    std::fs::read_to_string(fleet.cluster.scratch.path().join(format!("join-{machine}.log"))).unwrap()
}

#[test]
fn a_fleet_grows_and_shrinks_and_no_gateway_misses_a_barrier() {
    grow_and_shrink("");
}

#[test]
fn so_it_does_with_leases_through_relays() {
    grow_and_shrink("--leasing brokered");
}

fn grow_and_shrink(options: &str) {
    let (fleet, _core) = core(options);
    let serve = |machine| fleet.join(machine, "gateway,executor --cores 1 --notice-s 0");
    let _first = serve(3);
    fleet.wait_until_serving(4);
    let (mut writer, mut count) = (fleet.client(), 0);
    let mut check_barrier_at = |machine| {
        count += 1;
        writer.call("barrier", json!({"steps": [["counter.add", "a", 1]]})).ok();
        let gateways = vec![format!("https://{}:{}", host(machine), fleet.cluster.ports.first)];
        let mut reader = Client { gateways, ..writer.stranger() };
        assert_eq!(reader.read(json!([["counter.get", "a"]])), json!([count]));
    };

    let mut evening = Vec::from_iter((4..12).map(serve));
    fleet.wait_until_serving(12);
    (3..12).for_each(&mut check_barrier_at);

    evening.pop();
    let _heir = fleet.join(11, "gateway,executor --cores 1");
    check_barrier_at(11);

    for node in &evening {
        node.signal(libc::SIGTERM);
        check_barrier_at(11);
    }
    eventually("they have left", || evening.iter_mut().all(|node| !node.is_running()).then_some(()));
    let status = fleet.cluster.run("status --json");
    assert!(
        !status.contains(&format!("{}:", host(10))),
        "a node that left in order is still listed: {status}"
    );
    fleet.wait_until_serving(5);
    check_barrier_at(3);
}

/// Earlier releases joined every node with [`Edit::Join`].
#[test]
fn serving_nodes_that_an_earlier_release_listed_come_back_as_guests_or_are_dropped() {
    let (fleet, _core) = core("");
    let port = fleet.cluster.ports.first;
    for machine in [3, 4, 5] {
        let at = |role| (role, format!("{}:{}", host(machine), port + 1 + role as u16).parse().unwrap());
        let roles = [Role::Gateway, Role::Agent, Role::Cache].map(at).into();
        let node =
            Node { name: format!("{}:{port}", host(machine)), zone: "z0".into(), roles, ..Node::default() };
        eventually("it is listed", || ask(&fleet, Command::Edit(Edit::Join(node.clone()))));
    }
    let _same = fleet.join(3, "gateway,executor --cores 1");
    let _renamed = fleet.join(4, "gateway,executor --cores 1 --name other");
    eventually("the map lists no serving node", || {
        let map = ask(&fleet, Command::Map { newer_than: 0 })?;
        (!map.nodes.values().any(Node::only_serves)).then_some(())
    });
    fleet.wait_until_serving(5);
    assert_eq!(fleet.client().call("barrier", json!({"steps": [["counter.add", "a", 1]]})).status, 200);
}

#[test]
fn of_two_guests_with_one_name_the_older_exits_and_says_why() {
    let (fleet, _core) = core("");
    let mut older = fleet.join(3, "gateway,executor --cores 1 --name twin");
    fleet.wait_until_serving(4);
    let mut younger = fleet.join(4, "gateway,executor --cores 1 --name twin");
    eventually("the older has exited", || (!older.is_running()).then_some(()));
    assert!(log_of(&fleet, 3).contains("another process has joined as twin"), "{}", log_of(&fleet, 3));
    fleet.wait_until_serving(4);
    assert!(younger.is_running());
    assert!(fleet.cluster.refuses("storage drain twin").contains("SIGTERM"));

    let name = format!("{}:{}", host(0), fleet.cluster.ports.first);
    let mut usurper = fleet.join(5, &format!("gateway,executor --cores 1 --name {name}"));
    eventually("it is refused", || (!usurper.is_running()).then_some(()));
    assert!(log_of(&fleet, 5).contains("give this one another --name"), "{}", log_of(&fleet, 5));
}

#[test]
fn a_guest_beside_a_controller_is_refused_its_name() {
    let (fleet, _core) = core("");
    let _controller = fleet.join(3, "controller");
    eventually("it has joined", || {
        fleet.cluster.run_until_it_succeeds("status");
        (fleet.cluster.nodes("controller").len() == 4).then_some(())
    });
    let (address, port) = (host(3), fleet.cluster.ports.first);
    let place =
        format!("--address {address} --port {} --name {address}:{port} --zone z0 --data beside", port + 20);
    let mut command =
        fleet.cluster.command(&format!("join --https --cores 1 --roles gateway,executor {place}"));
    let log = fleet.cluster.scratch.path().join("beside.log");
    let mut guest = Foreground::start(&mut command, &log);
    eventually("it is refused", || (!guest.is_running()).then_some(()));
    assert!(std::fs::read_to_string(log).unwrap().contains("give this one another --name"));
}

#[test]
fn nodes_at_one_address_stand_for_the_machines_that_they_are_told() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let join = |number: u16, roles: &str| {
        let (port, zone, address) = (fleet.cluster.ports.first + 10 * number, number % 3, host(0));
        let place =
            format!("--address {address} --port {port} --zone z{zone} --machine m{number} --data n{number}");
        let mut command =
            fleet.cluster.command(&format!("join --https --cores 1 --executors 2 --roles {roles} {place}"));
        Foreground::start(&mut command, &fleet.cluster.scratch.path().join(format!("n{number}.log")))
    };
    let _nodes = Vec::from_iter(
        (0..6)
            .map(|number| join(number, ["controller,storage", "gateway,executor"][usize::from(number / 3)])),
    );
    // Three copies need three machines.
    fleet.wait_until_serving(6);

    let client = fleet.client();
    for gateway in &client.gateways {
        let mut client = Client { gateways: vec![gateway.clone()], ..client.stranger() };
        let executors_port = gateway.rsplit(':').next().unwrap().parse::<u16>().unwrap() + 100;
        eventually("each gateway has an executor on its own machine", || {
            client.write(json!([["counter.add", "a", 1]]));
            let status: Value = serde_json::from_str(&fleet.cluster.run("status --json")).unwrap();
            let is_its_own = |node: &Value| node["addresses"][0] == format!("{}:{executors_port}", host(0));
            status["nodes"].as_array()?.iter().any(is_its_own).then_some(())
        });
    }
}

#[test]
fn a_roll_waits_until_each_serving_machine_is_back_or_replaced_in_its_zone() {
    let (fleet, _core) = core("");
    let serve = |machine| fleet.join(machine, "gateway,executor --cores 1 --notice-s 0");
    let mut serving = Vec::from_iter((3..7).map(serve));
    fleet.wait_until_serving(7);
    fleet.cluster.run("upgrade wait --settle-s 0");
    let is_held_up = |options: &str, reason: &str| {
        eventually(reason, || {
            let output = fleet
                .cluster
                .command(&format!("upgrade wait --settle-s 0 --timeout-s 1 {options}"))
                .output()
                .unwrap();
            assert!(!output.status.success(), "it has not waited");
            String::from_utf8_lossy(&output.stderr).contains(reason).then_some(())
        })
    };
    serving[3].signal(libc::SIGTERM);
    eventually("it has left", || (!serving[3].is_running()).then_some(()));
    let _elsewhere = serve(7);
    fleet.wait_until_serving(7);
    is_held_up("", "1 of the serving machines");
    is_held_up("--serving 5", "only 4 of 5");
    fleet.cluster.run("upgrade wait --settle-s 0 --serving 4");
    let _heir = serve(9);
    fleet.cluster.run("upgrade wait --settle-s 0");
}
