//! Serving machines that come and go.

use serde_json::json;

use crate::harness::{Client, eventually};
use crate::machines::{Fleet, host};

#[test]
fn a_fleet_grows_and_shrinks_and_no_gateway_misses_a_barrier() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let _core = Vec::from_iter((0..3).map(|machine| fleet.join(machine, "controller,storage")));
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
