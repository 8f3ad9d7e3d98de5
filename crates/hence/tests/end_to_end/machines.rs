//! A cluster made as on many machines, with etcd and TLS. Each "machine" is a loopback address.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use hence_wire::message::admin::{self, Admin};
use serde_json::json;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::full_disks::{BRISK, assert_readable, puts};
use crate::harness::{Client, Cluster, eventually, has_namespace, hence, succeeds};

/// A process that is killed when this is dropped.
pub struct Foreground(Child);

impl Foreground {
    pub fn start(command: &mut Command, log: &Path) -> Foreground {
        let log = File::options().create(true).append(true).open(log).unwrap();
        Foreground(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    pub fn signal(&self, signal: i32) {
        // SAFETY: `kill` takes no pointers.
        unsafe { libc::kill(self.0.id() as i32, signal) };
    }

    pub fn interrupt(&mut self) {
        self.signal(libc::SIGINT);
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Fleet {
    /// It waits for the storage nodes, founds the ledgers once, and exits.
    _founder: Foreground,
    pub cluster: Cluster,
    pub etcd_port: u16,
}

pub fn start_founder(cluster: &Cluster) -> Foreground {
    Foreground::start(&mut cluster.command("found --wait-s 300"), &cluster.scratch.path().join("found.log"))
}

pub fn host(machine: usize) -> String {
    format!("127.0.2.{}", machine + 1)
}

impl Fleet {
    pub fn init(scheme: &str, members: usize) -> Fleet {
        Fleet::init_with(scheme, members, "--ledgers 2")
    }

    pub fn init_with(scheme: &str, members: usize, options: &str) -> Fleet {
        hence_net::tls::install_provider();
        let cluster = Cluster::unstarted();
        let etcd_port = cluster.ports.first + 90;
        let members: Vec<_> = (0..members).map(|machine| format!("{}:{etcd_port}", host(machine))).collect();
        cluster.run(&format!("init {options} --registry {scheme}://{}", members.join(",")));
        Fleet { _founder: start_founder(&cluster), cluster, etcd_port }
    }

    pub fn start(&self, words: &str, machine: usize) -> Foreground {
        let program = words.split(' ').next().unwrap();
        let words = format!("{words} --address {} --data {program}-{machine}", host(machine));
        Foreground::start(
            &mut self.cluster.command(&words),
            &self.cluster.scratch.path().join(format!("{program}-{machine}.log")),
        )
    }

    pub fn join(&self, machine: usize, roles: &str) -> Foreground {
        let port = self.cluster.ports.first;
        self.start(&format!("join --https --zone z{} --port {port} --roles {roles}", machine % 3), machine)
    }

    pub fn wait_until_serving(&self, nodes: usize) {
        eventually("the cluster serves", || {
            let output = self.cluster.command("status --json").output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
            let up =
                status["nodes"].as_array()?.iter().filter(|node| node["up"] == true && node["app"].is_null());
            (status["serving"] == true && up.count() == nodes).then_some(())
        });
    }

    pub fn client(&self) -> Client {
        let authority = std::fs::read(self.cluster.dir().join("credentials/authority.pem")).unwrap();
        let roots = RootCerts::new_with_certs(&[Certificate::from_pem(&authority).unwrap()]);
        let http = Client::http().tls_config(TlsConfig::builder().root_certs(roots).build()).build().into();
        Client { http, ..self.cluster.deploy_contract() }
    }
}

pub const EVERYTHING: &str = "controller,storage,gateway,executor";

#[test]
fn machines_join_in_any_order_and_outlive_the_loss_of_two() {
    let fleet = Fleet::init("etcds", 5);
    let mut nodes: Vec<_> = (0..5).map(|machine| fleet.join(machine, EVERYTHING)).collect();
    let mut etcd: Vec<_> = (0..5).map(|machine| fleet.start("etcd", machine)).collect();
    fleet.wait_until_serving(5);
    let mut client = fleet.client();
    assert!(client.gateways.iter().all(|url| url.starts_with("https://")));
    let barrier = json!({"steps": [["counter.add", "a", 1], ["counter.get", "a"]]});
    assert_eq!(client.call("barrier", barrier.clone()).ok(), json!([1]));
    let through = format!("--gateway {} --authority cluster/credentials/authority.pem", client.gateways[0]);
    assert_eq!(fleet.cluster.run(&format!("call contract echo 1 {through}")), "1");
    fleet.cluster.wait_until_whole();

    nodes.drain(..2);
    etcd.drain(..2);
    assert_eq!(client.call("barrier", barrier.clone()).ok(), json!([2]));
    fleet.cluster.wait_until_whole();

    // Requests and status need no registry, nor does a node that starts again.
    etcd.clear();
    assert_eq!(client.call("barrier", barrier.clone()).ok(), json!([3]));
    assert_eq!(fleet.cluster.run(r#"call contract read {"steps":[["counter.get","a"]]}"#), "[3]");
    nodes.push(fleet.join(0, EVERYTHING));
    eventually("it is back", || (fleet.cluster.nodes("gateway").len() == 4).then_some(()));
}

#[test]
fn machines_may_have_ipv6_addresses() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("it is left out: there is no IPv6 here");
    }
    let cluster = Cluster::unstarted();
    let port = cluster.ports.first;
    cluster.run(&format!("init --registry etcds://[::1]:{}", port + 90));
    let join = format!("join --zone a --port {port} --roles controller,gateway --data node");
    let _running = [("etcd --data etcd", "etcd.log"), (&join, "join.log")].map(|(words, log)| {
        Foreground::start(
            cluster.command(words).args(["--address", "::1"]),
            &cluster.scratch.path().join(log),
        )
    });
    cluster.run_until_it_succeeds("status");
    assert_eq!(cluster.status().gateways, [format!("http://[::1]:{port}")]);
}

#[test]
fn a_gateway_serves_plain_http_beyond_loopback_only_if_told_to() {
    let cluster = Cluster::unstarted();
    let port = cluster.ports.first;
    cluster.run(&format!("init --registry etcds://127.0.0.1:{}", port + 90));
    for address in ["0.0.0.0", "127.0.0.1 --listen-everywhere"] {
        let join = format!("join --zone a --port {port} --roles gateway --data node --address {address}");
        assert!(cluster.refuses(&join).contains("--plain-http"), "{address}");
    }
}

/// etcd can take seconds over a SIGTERM, and until it has gone the next one cannot have its port.
#[test]
fn a_machines_script_ends_only_after_its_processes() {
    let folder = tempfile::tempdir().unwrap();
    let slow = r#"#!/bin/sh
trap '' TERM; echo $$ >"$1.pid"; exec sleep 100"#;
    succeeds(
        Command::new("sh").args(["-c", r#"echo "$0" >hence; chmod +x hence"#, slow]).current_dir(&folder),
    );
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/machine"));
    script.args(["cluster", "data", "z", "host", "etcd,storage"]).current_dir(&folder);
    script.env("PATH", format!("{}:{}", folder.path().display(), std::env::var("PATH").unwrap()));
    let mut machine = Foreground::start(&mut script, &folder.path().join("log"));
    let pids = ["etcd.pid", "join.pid"].map(|file| {
        eventually("it starts", || {
            std::fs::read_to_string(folder.path().join(file)).ok()?.trim().parse::<u32>().ok()
        })
    });
    succeeds(Command::new("sh").args(["-c", &format!("kill {}", machine.0.id())]));
    machine.0.wait().unwrap();
    assert!(pids.iter().all(|pid| !Path::new(&format!("/proc/{pid}")).exists()));
}

#[test]
fn roles_that_share_threads_serve_as_on_a_small_machine() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let roles = format!("{EVERYTHING} --thread-per-role false --coalesce-us 200");
    let nodes: Vec<_> = (0..3).map(|machine| fleet.join(machine, &roles)).collect();
    fleet.wait_until_serving(nodes.len());
    assert_eq!(fleet.client().write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([1]));
}

#[test]
fn each_role_runs_alone_and_strangers_are_kept_out() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let roles = [
        "controller",
        "gateway",
        "executor",
        "relay",
        "ledger",
        "ledger",
        "ledger",
        "store",
        "store",
        "store",
    ];
    let _nodes: Vec<_> = roles.iter().enumerate().map(|(machine, role)| fleet.join(machine, role)).collect();
    fleet.wait_until_serving(roles.len());
    assert_eq!(fleet.client().write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([1]));

    // Neither with no certificate, nor with another cluster's, does any port say a word.
    let strange = hence_net::tls::Authority::generate().unwrap().issue("stranger", &[]).unwrap();
    let status: serde_json::Value = serde_json::from_str(&fleet.cluster.run("status --json")).unwrap();
    for address in
        status["nodes"].as_array().unwrap().iter().flat_map(|node| node["addresses"].as_array().unwrap())
    {
        for tls in [None, Some(hence_net::Tls::new(&strange).unwrap())] {
            let mut stranger =
                hence_net::Client::new(address.as_str().unwrap().parse().unwrap(), tls).unwrap();
            stranger.send(Admin::Ask { id: 1, command: Box::new(admin::Command::Status) });
            let error = stranger.receive(Duration::from_secs(30)).unwrap_err();
            assert_ne!(error.kind(), std::io::ErrorKind::TimedOut, "{address} kept the connection");
        }
    }

    // Nor does etcd, to one who knows the cluster's name and trusts its authority.
    let other = fleet.cluster.scratch.path().join("other");
    succeeds(
        hence()
            .args(["init", "--registry", &format!("etcds://{}:{}", host(0), fleet.etcd_port), "--dir"])
            .arg(&other),
    );
    for file in ["cluster.json", "credentials/authority.pem"] {
        std::fs::copy(fleet.cluster.dir().join(file), other.join(file)).unwrap();
    }
    let mut join = hence();
    join.args(["join", "--roles", "controller", "--zone", "z", "--address", &host(50), "--port"]);
    join.arg(fleet.cluster.ports.first.to_string())
        .arg("--data")
        .arg(other.join("data"))
        .arg("--dir")
        .arg(&other);
    let _stranger = Foreground::start(&mut join, &other.join("log"));
    eventually("it is refused", || {
        std::fs::read_to_string(other.join("log")).unwrap().contains("etcd does not answer").then_some(())
    });
    assert_eq!(fleet.cluster.nodes("controller").len(), 1);
}

#[test]
fn a_local_cluster_can_use_etcd_and_tls() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let (cluster, mut client) = Cluster::serving_with(&format!(
        "--storage 3 --tls --registry etcd://{}:{}",
        host(0),
        fleet.etcd_port
    ));
    client.write(json!([["counter.add", "a", 1]]));
    cluster.run("down");
    cluster.run("up --detach");
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
    assert!(!cluster.dir().join("registry").exists());
}

#[test]
fn a_copy_that_cannot_see_the_original_does_not_share_its_etcd() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let (original, copy) = (Cluster::unstarted(), Cluster::unstarted());
    original.up(&format!("--storage 3 --serving 1 --registry etcd://{}:{}", host(0), fleet.etcd_port));
    original.run("down");
    succeeds(Command::new("cp").arg("-aT").arg(original.dir()).arg(copy.dir()));
    std::fs::rename(original.dir(), original.dir().with_extension("unseen")).unwrap();
    let refusal = copy.refuses(&format!("up --detach --port {}", copy.ports.first));
    assert!(refusal.contains("is a copy") && refusal.contains("folder.json"), "{refusal}");

    std::fs::remove_file(copy.dir().join("folder.json")).unwrap();
    copy.up("");
}

#[test]
fn spares_come_and_go_with_disk_use() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let roles = |machine| if machine < 3 { EVERYTHING } else { "storage --spare" };
    let _nodes: Vec<_> = (0..6).map(|machine| fleet.join(machine, roles(machine))).collect();
    fleet.wait_until_serving(6);
    fleet.cluster.run(&format!("settings --store-disk-mb 32 {BRISK}"));
    let mut client = fleet.client();
    let spares_in_use = || {
        let status: serde_json::Value = serde_json::from_str(&fleet.cluster.run("status --json")).unwrap();
        let nodes = status["nodes"].as_array().unwrap();
        assert!(nodes.iter().all(|node| node["draining"] == false));
        assert!(!fleet.cluster.run("status").contains("draining"));
        nodes.iter().filter(|node| node["spare"] == true && node["ranges"] != 0).count()
    };

    (0..20).for_each(|batch| drop(client.write(puts(batch))));
    assert_eq!(spares_in_use(), 0, "a third of each disk is in use");
    // Without the spares this would take each disk past three quarters, and be refused.
    (20..56).for_each(|batch| drop(client.write(puts(batch))));
    eventually("the spares are in use", || (spares_in_use() == 3).then_some(()));
    assert_readable(&mut client, 0..56);

    fleet.cluster.run("settings --store-disk-mb 256");
    eventually("the spares are let go", || (spares_in_use() == 0).then_some(()));
    assert_readable(&mut client, 0..56);
    fleet.cluster.wait_until_whole();
}

impl Fleet {
    /// Starts the controller `n`, with its log under `label`.
    pub fn spawn_n(&self, folder: &str, machine: usize, label: &str) -> Foreground {
        let (port, address) = (self.cluster.ports.first, host(machine));
        let words = format!(
            "join --name n --zone z --port {port} --roles controller --address {address} --data {folder}"
        );
        let log = self.cluster.scratch.path().join(format!("{label}.log"));
        Foreground::start(&mut self.cluster.command(&words), &log)
    }

    /// The same, and says whether it was let in.
    pub fn start_n(&self, folder: &str, machine: usize, label: &str) -> (Foreground, bool) {
        let node = self.spawn_n(folder, machine, label);
        eventually("it joins or is refused", || {
            ["is node", "has taken the place of n"]
                .iter()
                .any(|it| self.log(label).contains(it))
                .then_some(())
        });
        (node, self.log(label).contains("is node"))
    }
}

/// Leaves etcd and `n` down, and the folder of `n` at `old`. Returns another controller.
fn lose_etcd_and_a_folder(fleet: &Fleet) -> Foreground {
    let etcd = fleet.start("etcd", 0);
    let (old, other) = (fleet.start_n("n", 0, "first"), fleet.join(2, "controller"));
    eventually("the other has the map", || {
        fleet.cluster.nodes("controller").iter().any(|node| node.id != "n" && node.up).then_some(())
    });
    drop(old);
    eventually("the other answers", || {
        fleet.cluster.command("status").output().ok().filter(|it| it.status.success())
    });
    drop(etcd);
    succeeds(Command::new("mv").args(["n", "old"]).current_dir(&fleet.cluster.scratch));
    other
}

/// The map has the folder's path, so this one waits for etcd. It has noted its addresses by then.
#[test]
fn a_folder_that_was_replaced_by_one_at_another_path_while_etcd_was_down_is_refused() {
    let fleet = Fleet::init("etcd", 1);
    let _other = lose_etcd_and_a_folder(&fleet);
    let _new = fleet.spawn_n("new", 0, "replacement");
    eventually("it has tried", || fleet.log("replacement").contains("waiting to join").then_some(()));
    let _etcd = fleet.start("etcd", 0);
    eventually("etcd is told", || {
        fleet.log("replacement").contains("is node").then_some(())?;
        let tenure = std::fs::read(fleet.cluster.scratch.path().join("new/tenure.json")).ok()?;
        serde_json::from_slice::<serde_json::Value>(&tenure).unwrap()["inode"].as_u64()
    });
    assert!(!fleet.start_n("old", 1, "elsewhere").1, "it took the name back");
}

#[test]
fn a_folder_that_was_replaced_while_etcd_was_down_is_refused_once_etcd_has_been_told() {
    for restarts in [false, true] {
        let fleet = Fleet::init("etcd", 1);
        let _other = lose_etcd_and_a_folder(&fleet);
        let mut new = fleet.start_n("n", 0, "replacement").0;
        if restarts {
            drop(new);
            new = fleet.start_n("n", 0, "again").0;
        }
        let _etcd = fleet.start("etcd", 0);
        let label = if restarts { "again" } else { "replacement" };
        eventually("etcd is told", || fleet.log(label).contains("has this folder's tenure").then_some(()));
        assert!(!fleet.start_n("old", 1, "elsewhere").1, "it took the name back");
        fleet.cluster.run("settings --cache-mb 9");
        assert!(new.0.try_wait().unwrap().is_none(), "it took its own tenure for another's");
        drop(new);
        assert!(fleet.start_n("n", 3, "moved").1);
    }
}

#[test]
#[should_panic(expected = "it took the name back")]
fn known_issue_a_folder_that_was_replaced_while_etcd_was_down_takes_its_name_back_if_etcd_is_not_told() {
    let fleet = Fleet::init("etcd", 1);
    let _other = lose_etcd_and_a_folder(&fleet);
    drop(fleet.start_n("n", 0, "replacement"));
    let _etcd = fleet.start("etcd", 0);
    assert!(!fleet.start_n("old", 1, "elsewhere").1, "it took the name back");
}

#[test]
fn a_folder_that_was_replaced_at_its_own_address_does_not_take_the_name_back_from_another() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let start = |folder, machine, label| fleet.start_n(folder, machine, label);
    assert!(start("old", 0, "first").1);
    assert!(start("new", 0, "replacement").1);
    assert!(!start("old", 1, "elsewhere").1);
    assert!(start("old", 0, "put back").1);
    assert!(!start("new", 1, "replaced in turn").1);
    assert!(start("old", 1, "moved").1);
}

#[test]
fn a_copy_of_a_replaced_folder_is_refused_though_it_first_found_nobody_to_ask() {
    let fleet = Fleet::init("etcd", 1);
    let (etcd, path) = (fleet.start("etcd", 0), |name| fleet.cluster.scratch.path().join(name));
    assert!(fleet.start_n("old", 0, "first").1);
    assert!(fleet.start_n("new", 0, "replacement").1);
    crate::identity::copy(&path("old"), &path("restored"));
    drop(etcd);
    let alone = fleet.spawn_n("restored", 1, "alone");
    eventually("it has tried", || fleet.log("alone").contains("waiting to join").then_some(()));
    drop(alone);
    let _etcd = fleet.start("etcd", 0);
    assert!(!fleet.start_n("restored", 1, "again").1, "it took the name back");
}

#[test]
fn a_controller_moves_with_a_copy_of_its_files() {
    let fleet = Fleet::init("etcd", 1);
    let (_etcd, path) = (fleet.start("etcd", 0), |name| fleet.cluster.scratch.path().join(name));
    let original = fleet.start_n("old", 3, "first");
    let _others = [0, 1, 2].map(|machine| fleet.join(machine, "controller,storage,gateway,executor"));
    fleet.wait_until_serving(4);
    fleet.client();
    drop(original);
    crate::identity::copy(&path("old"), &path("copy"));
    let (_copy, has_joined) = fleet.start_n("copy", 4, "moved");
    assert!(has_joined, "{}", fleet.log("moved"));
    eventually("it is a controller again", || (fleet.cluster.nodes("controller").len() == 4).then_some(()));
}

#[test]
fn a_controller_that_has_lost_its_disk_starts_while_etcd_is_down() {
    let fleet = Fleet::init("etcd", 1);
    let etcd = fleet.start("etcd", 0);
    let [_other, lost] = [0, 1].map(|machine| {
        let node = fleet.join(machine, "controller");
        eventually("it joins", || fleet.log(&format!("join-{machine}")).contains("is node").then_some(()));
        node
    });
    eventually("both answer", || (fleet.cluster.nodes("controller").len() == 2).then_some(()));
    drop((etcd, lost));
    fleet.wipe("join-1");
    std::fs::remove_file(fleet.cluster.scratch.path().join("join-1.log")).unwrap();

    let _replacement = fleet.join(1, "controller");
    eventually("it starts", || fleet.log("join-1").contains("is node").then_some(()));
}

#[test]
fn running_nodes_find_their_controllers_when_all_of_those_have_moved() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let first = fleet.start_n("n", 3, "first");
    let _others = [0, 1, 2].map(|machine| fleet.join(machine, "storage,gateway,executor"));
    fleet.wait_until_serving(4);
    let mut client = fleet.client();
    client.write(json!([["counter.add", "a", 1]]));

    drop(first);
    let _moved = fleet.start_n("n", 4, "moved");
    fleet.wait_until_serving(4);
    assert_eq!(client.write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([2]));
}

#[test]
fn a_name_follows_its_folder_to_any_address_but_never_back_to_a_replaced_one() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let join = |name: usize, folder: &str, machine: usize, more: &str| {
        let (port, address) = (fleet.cluster.ports.first, host(machine));
        fleet.cluster.command(&format!(
            "join --https --name n{name} --zone z{name} --port {port} --roles {EVERYTHING} --address {address} \
             --data {folder} {more}"
        ))
    };
    let log = fleet.cluster.scratch.path().join("nodes.log");
    let start = |name, folder, machine, more| Foreground::start(&mut join(name, folder, machine, more), &log);
    let mut nodes = vec![start(0, "a", 0, ""), start(1, "b", 1, ""), start(2, "c", 2, "")];
    fleet.wait_until_serving(3);
    let mut client = fleet.client();
    client.write(json!([["counter.add", "a", 1]]));

    nodes.clear();
    nodes.extend([start(0, "a", 1, ""), start(1, "b", 0, ""), start(2, "c", 2, "")]);
    fleet.wait_until_serving(3);
    fleet.cluster.wait_until_whole();

    let replacement = start(2, "d", 3, "");
    eventually("the old process stops", || nodes[2].0.try_wait().unwrap());
    assert!(crate::harness::fails(&mut join(2, "c", 2, "")).contains("has taken the place of n2"));
    fleet.wait_until_serving(3);
    fleet.cluster.wait_until_whole();

    drop(replacement);
    nodes[2] = start(2, "c", 2, "--take-over");
    assert_eq!(client.write(json!([["counter.add", "a", 1], ["counter.get", "a"]])), json!([2]));

    // With the controllers silent, a copy of a folder does not show that its process has gone.
    nodes.clear();
    succeeds(Command::new("cp").args(["-a", "b", "copy"]).current_dir(&fleet.cluster.scratch));
    let log = fleet.cluster.scratch.path().join("copy.log");
    let _copy = Foreground::start(&mut join(1, "copy", 4, ""), &log);
    eventually("it waits", || {
        std::fs::read_to_string(&log).unwrap().contains("waiting to join").then_some(())
    });
    assert!(!std::fs::read_to_string(&log).unwrap().contains("is node"));
}

#[test]
fn nodes_at_different_addresses_of_one_machine_hold_one_copy_between_them() {
    if !has_namespace(
        "--net",
        "machines::nodes_at_different_addresses_of_one_machine_hold_one_copy_between_them",
    ) {
        return;
    }
    let script = "ip link set lo up && ip link add one type veth peer name two && ip link set one up && ip link set two up \
                  && ip address add 10.0.0.1/24 dev one && ip address add 10.0.0.2/24 dev one \
                  && ip address add 10.0.1.3/24 dev two";
    if !Command::new("sh").args(["-c", script]).status().unwrap().success() {
        return eprintln!("this test is left out: it needs `ip` and virtual links");
    }
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    let _shared = [("10.0.0.1", 0), ("10.0.0.2", 1), ("10.0.1.3", 2)].map(|(address, zone)| {
        let port = fleet.cluster.ports.first;
        let words =
            format!("join --zone z{zone} --port {port} --roles storage --address {address} --data {address}");
        Foreground::start(
            &mut fleet.cluster.command(&words),
            &fleet.cluster.scratch.path().join("shared.log"),
        )
    });
    let _others = [0, 1].map(|machine| fleet.join(machine, EVERYTHING));
    fleet.wait_until_serving(5);
    fleet.cluster.wait_until_whole();

    let status: serde_json::Value = serde_json::from_str(&fleet.cluster.run("status --json")).unwrap();
    let held_at = |address: &str| {
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes.filter(|node| node["id"].as_str().unwrap().starts_with(address)).fold((0, 0), |sum, node| {
            (sum.0 + node["ranges"].as_u64().unwrap(), sum.1 + node["ledgers"].as_array().unwrap().len())
        })
    };
    assert_eq!([held_at(&host(0)), held_at(&host(1))], [held_at("10.0."); 2], "{status}");
}

#[test]
fn status_warns_of_a_member_of_etcd_that_no_controller_has_missed() {
    let fleet = Fleet::init("etcds", 5);
    let mut members = Vec::from_iter((0..5).map(|machine| fleet.start("etcd", machine)));
    let _nodes = Vec::from_iter((0..3).map(|machine| fleet.join(machine, EVERYTHING)));
    fleet.wait_until_serving(3);
    drop(members.pop());
    let warning = format!("etcd does not answer at {}:", host(4));
    eventually(&warning, || fleet.cluster.run("status").contains(&warning).then_some(()));
}

#[test]
fn storage_nodes_may_all_move_during_a_full_restart() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let start = |first_host: usize| {
        let controllers = (0..3).map(|machine| fleet.join(machine, "controller,gateway,executor"));
        Vec::from_iter(controllers.chain((0..3).map(|index| {
            let (address, port) = (host(first_host + index), fleet.cluster.ports.first);
            let words = format!("join --roles storage --name s{index} --data s{index} --zone z{index}");
            let mut command = fleet.cluster.command(&format!("{words} --address {address} --port {port}"));
            Foreground::start(&mut command, &fleet.cluster.scratch.path().join(format!("s{index}.log")))
        })))
    };
    let nodes = start(3);
    fleet.wait_until_serving(6);
    drop(nodes);
    let _nodes = start(6);
    let comes_to_serve = (0..20).any(|_| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        let status = fleet.cluster.command("status --json").output().unwrap().stdout;
        serde_json::from_slice(&status).is_ok_and(|status: serde_json::Value| status["serving"] == true)
    });
    assert!(comes_to_serve, "they wait for each other");
}

#[test]
fn a_new_folder_keeps_the_tenure_that_only_etcd_knows_of() {
    let fleet = Fleet::init("etcd", 1);
    let (etcd, controller) = (fleet.start("etcd", 0), fleet.join(0, "controller"));
    let start = |times| {
        let node = fleet.join(1, "storage");
        eventually("it joins", || (fleet.log("join-1").matches("is node").count() == times).then_some(()));
        node
    };
    let tenure = || std::fs::read_to_string(fleet.cluster.scratch.path().join("join-1/tenure.json")).unwrap();
    drop(start(1));
    controller.signal(libc::SIGSTOP);
    fleet.wipe("join-1");
    drop((start(2), etcd));
    let held = tenure();
    controller.signal(libc::SIGCONT);
    let _node = start(3);
    assert_eq!(tenure(), held);
}

#[test]
fn commands_call_and_build_indexes_through_a_gateway_that_has_its_own_certificate() {
    let fleet = Fleet::init("etcds", 1);
    let site = rcgen::generate_simple_self_signed(["shop.example.com".to_owned()]).unwrap();
    let write =
        |name: &str, text: &str| std::fs::write(fleet.cluster.scratch.path().join(name), text).unwrap();
    write("site.pem", &(site.cert.pem() + &site.signing_key.serialize_pem()));
    write("line", r#"{"family": "posts", "id": "p", "value": 1}"#);
    let mut running = vec![fleet.start("etcd", 0)];
    running.extend((0..3).map(|machine| fleet.join(machine, "controller,storage")));
    let port = fleet.cluster.ports.first;
    running.push(fleet.start(
        &format!("join --https-certificate site.pem --zone z0 --port {port} --roles gateway,executor"),
        3,
    ));
    fleet.wait_until_serving(4);
    let source = "import { index, query, register } from 'hence';
        const all = index('all', register('posts'), () => [{ in: '' }]);
        export const listed = query(async (ctx) => (await all.page(ctx, '')).items.length);";
    fleet.cluster.deploy(&fleet.cluster.write_app("blog", source));
    fleet.cluster.run("import blog line");
    assert_eq!(fleet.cluster.run("call blog listed"), "1");
}

#[test]
fn a_member_of_etcd_waits_for_its_name_to_be_published() {
    if !has_namespace("--mount", "machines::a_member_of_etcd_waits_for_its_name_to_be_published") {
        return;
    }
    let cluster = Cluster::unstarted();
    let path = |name: &str| cluster.scratch.path().join(name);
    // Names come only from the test's own file.
    for (name, text) in [("hosts", ""), ("nsswitch.conf", "hosts: files\n")] {
        std::fs::write(path(name), text).unwrap();
        succeeds(Command::new("mount").arg("--bind").arg(path(name)).arg(Path::new("/etc").join(name)));
    }
    cluster.run(&format!("init --registry etcds://member.test:{}", cluster.ports.first));
    let mut etcd =
        Foreground::start(&mut cluster.command("etcd --address member.test --data etcd"), &path("etcd.log"));
    eventually("it waits", || {
        assert!(etcd.is_running(), "it has exited");
        std::fs::read_to_string(path("etcd.log")).unwrap().contains("Waiting for member.test").then_some(())
    });
    std::fs::write(path("hosts"), format!("{} member.test\n", host(0))).unwrap();
    eventually("etcd listens", || std::net::TcpStream::connect((host(0), cluster.ports.first)).ok());
}
