//! `hence upgrade`. It is from this same build, unless `HENCE_TEST_OLD_PROGRAM` names an earlier one.

use std::fs;
use std::process::Command;

use hence_registry::Location;
use serde_json::{Value, json};

use crate::backups::assert_says;
use crate::harness::{Client, Cluster, Tallies, has_namespace, succeeds};
use crate::machines::{EVERYTHING, Fleet};
use crate::restores::{files_in, read_every_kind, write_every_kind};

/// Runs a command of the build that is upgraded from.
#[track_caller]
fn run_old(cluster: &Cluster, words: &str) -> String {
    let new = cluster.command(words);
    let program = std::env::var_os("HENCE_TEST_OLD_PROGRAM").unwrap_or(new.get_program().into());
    succeeds(Command::new(program).args(new.get_args()).current_dir(env!("CARGO_MANIFEST_DIR")))
}

fn old_cluster() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    run_old(&cluster, &format!("up --detach --storage 4 --ledgers 2 --port {}", cluster.ports.first));
    run_old(&cluster, "deploy tests/apps/contract");
    let gateway = format!("http://127.0.0.1:{}", cluster.ports.first);
    let client = Client::new(vec![gateway], "contract", run_old(&cluster, "key contract"));
    (cluster, client)
}

#[test]
fn under_load_no_client_that_retries_gets_a_failure() {
    let (cluster, mut client) = old_cluster();
    let mut values = Value::Null;
    let tallies = Tallies::during(&client.stranger(), || {
        (1..4).for_each(|round| write_every_kind(&mut client, round));
        values = read_every_kind(&client);
        assert_says(cluster.run("upgrade"), "Serving on this build");
        client.write(json!([["counter.add", "with the old token", 1]]));
        cluster.wait_until_whole();
    });
    tallies.assert_none_is_lost(&client);
    assert!(read_every_kind(&client) == values);
}

#[test]
fn every_machine_that_has_restarted_gets_executors_again() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    cluster.run("scale contract --min 3 --max 3");
    cluster.run("upgrade");
    let began = std::time::Instant::now();
    crate::harness::eventually("an executor in each zone", || {
        let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
        let executors = status["nodes"].as_array().unwrap().iter().filter(|it| it["app"] == "contract");
        let zones = std::collections::BTreeSet::from_iter(executors.map(|it| it["zone"].to_string()));
        (zones.len() == 3).then_some(())
    });
    assert!(began.elapsed().as_secs() < 15, "a node that has left in order is ignored for 20 s");
}

#[test]
fn a_folder_or_an_app_that_the_build_refuses_leaves_every_node_running() {
    let (cluster, mut client) = old_cluster();
    client.write(json!([["counter.add", "a", 1]]));
    let pids = || {
        let status: Value = serde_json::from_str(&run_old(&cluster, "status --json")).unwrap();
        let nodes =
            status["nodes"].as_array().unwrap().iter().filter(|it| it["roles"] != json!(["executor"]));
        Vec::from_iter(nodes.map(|node| node["pid"].clone()))
    };
    let before = pids();

    let store = cluster.dir().join("nodes/storage-4/store");
    let mut names = store.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let mark = store.join(names.find(|name| name.to_string_lossy().starts_with("format-")).unwrap());
    fs::rename(&mark, store.join("format-999")).unwrap();
    assert_says(cluster.refuses("upgrade"), "storage-4/store");
    fs::rename(store.join("format-999"), mark).unwrap();
    assert_says(cluster.run("upgrade --check"), "loads 1 apps");

    // As if an earlier build had let this through.
    let folder = cluster.dir().join("registry");
    let registry = hence_registry::open(&Location::File(folder.clone())).unwrap();
    let code = registry.read().unwrap().unwrap().apps["contract"].code;
    let mut bundle = registry.code(code).unwrap().unwrap();
    bundle.modules[0].code += "\n(10000).toLocaleString('en-US');";
    let name = format!("{:x}", code.0);
    fs::remove_file(files_in(&folder).iter().find(|it| it.to_string_lossy().contains(&name)).unwrap())
        .unwrap();
    registry.put_code(code, &bundle).unwrap();
    assert_says(cluster.refuses("upgrade"), "contract does not load");

    assert_eq!(pids(), before);
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

#[test]
fn the_check_tells_which_clusters_of_282b1eab_open() {
    assert_says(crate::stored::unpack("282b1eab-busy").0.run("upgrade --check"), "loads 1 apps");
    for name in ["282b1eab-salvaging", "282b1eab-recovering"] {
        assert_says(crate::stored::unpack(name).0.refuses("upgrade"), "has not finished");
    }
}

#[test]
fn on_many_machines_it_only_checks() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let _nodes = Vec::from_iter((0..3).map(|machine| fleet.join(machine, EVERYTHING)));
    fleet.wait_until_serving(3);
    let (cluster, _client) = (&fleet.cluster, fleet.client());
    let data = cluster.nodes("store").remove(0).dir.unwrap();
    assert_says(
        succeeds(cluster.command("upgrade --check").arg("--data").arg(data)),
        "1 nodes' folders, and loads 1 apps",
    );
    assert_says(cluster.refuses("upgrade --check --data mistyped"), "no node's data folder");
    assert_says(cluster.refuses("upgrade"), "on many machines");
}

#[test]
fn a_read_only_folder_leaves_the_cluster_serving() {
    if !has_namespace("--mount", "upgrades::a_read_only_folder_leaves_the_cluster_serving") {
        return;
    }
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    let node = cluster.nodes("controller").remove(1);
    node.kill();
    let folder = node.dir.unwrap();
    succeeds(Command::new("mount").args(["--bind", "--read-only"]).args([&folder, &folder]));
    let refusal = cluster.refuses("upgrade");
    succeeds(Command::new("umount").arg(&folder));
    assert_says(refusal, "which is as it was");
    client.write(json!([["counter.add", "a", 1]]));
}

#[test]
fn the_check_finds_code_in_a_storage_nodes_folder() {
    let (cluster, _client) = Cluster::serving_with("--storage 3 --serving 1");
    let registry = cluster.dir().join("registry");
    let map = hence_registry::open(&Location::File(registry.clone())).unwrap().read().unwrap().unwrap();
    let copy = hence_registry::open_copy(cluster.dir().join("nodes/storage-1/storage-map"));
    crate::harness::eventually("the node has the code", || copy.code(map.apps["contract"].code).unwrap());
    let controllers = cluster.nodes("controller");
    cluster.run("down");
    for folder in controllers.into_iter().flat_map(|node| node.dir).chain([registry]) {
        fs::remove_dir_all(folder).unwrap();
    }
    assert_says(cluster.run("upgrade --check"), "loads 1 apps");
}
