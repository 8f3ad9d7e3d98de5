//! A whole machine returns from an old image during a partition, with an etcd that Hence does not run. Nothing holds that
//! back, so it splits in two, and the nodes alone must keep the cluster from following it.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, eventually, has_namespace, succeeds};
use crate::identity::copy;
use crate::machines::Foreground;

/// Machines 0 to 4 have etcd, a controller and storage. These two have a gateway and executors.
const GATEWAYS: [usize; 2] = [5, 6];
const ADD: &str = r#"call contract barrier {"steps":[["counter.add","n",1]]}"#;
const READ: &str = r#"call contract read {"steps":[["counter.get","n"]]}"#;

fn host(machine: usize) -> String {
    format!("10.0.0.{}", machine + 1)
}

fn shell(script: &str) {
    succeeds(Command::new("sh").args(["-ec", script]));
}

/// Each machine is a network namespace, plugged into the bridge `near`, where the test itself is, or `far`.
struct Network {
    processes: Vec<Vec<Foreground>>,
    /// The processes that keep the namespaces in being.
    holders: Vec<Foreground>,
    cluster: Cluster,
}

impl Network {
    fn new() -> Network {
        shell("ip link set lo up; for side in near far; do ip link add $side up type bridge; done");
        shell("ip address add 10.0.0.100/24 dev near; ip link set near address 02:00:00:00:01:00");
        let cluster = Cluster::unstarted();
        let members = Vec::from_iter((0..5).map(host)).join(",");
        cluster.run(&format!("init --ledgers 1 --registry etcd://{members}"));
        let mut network = Network { processes: Vec::new(), holders: Vec::new(), cluster };
        for machine in 0..7 {
            network.holders.push(network.plug_in(machine, "near"));
            network.processes.push(network.boot(machine));
        }
        network.cluster.run("found");
        network
    }

    fn path(&self, name: String) -> PathBuf {
        self.cluster.scratch.path().join(name)
    }

    fn plug_in(&self, machine: usize, side: &str) -> Foreground {
        let mut sleep = Command::new("unshare");
        let holder =
            Foreground::start(sleep.args(["--net", "sleep", "1000"]), &self.path("holders.log".into()));
        let (pid, namespace) =
            (holder.id(), |of: &str| std::fs::read_link(format!("/proc/{of}/ns/net")).unwrap());
        eventually("it has a namespace", || (namespace(&pid.to_string()) != namespace("self")).then_some(()));
        shell(&format!(
            "ip link add to{machine} up master {side} type veth peer name wire address 02:00:00:00:00:0{machine} netns {pid}
             nsenter -t {pid} -n sh -ec 'ip link set lo up; ip link set wire up; ip address add {}/24 dev wire'",
            host(machine)
        ));
        holder
    }

    fn on(&self, machine: usize, command: &Command) -> Command {
        let mut entered = Command::new("nsenter");
        entered
            .args(["-t", &self.holders[machine].id().to_string(), "-n"])
            .current_dir(&self.cluster.scratch);
        entered.arg(command.get_program()).args(command.get_args());
        entered
    }

    fn boot(&self, machine: usize) -> Vec<Foreground> {
        let (own, start) = (host(machine), |name: &str, command: &Command| {
            Foreground::start(&mut self.on(machine, command), &self.path(format!("{name}-{machine}.log")))
        });
        let roles = if GATEWAYS.contains(&machine) { "gateway,executor" } else { "controller,storage" };
        let join = format!(
            "join --plain-http --name m{machine} --zone z{machine} --roles {roles} --address {own} --port 7000"
        );
        let mut processes =
            vec![start("join", &self.cluster.command(&format!("{join} --data m{machine}/node")))];
        if !GATEWAYS.contains(&machine) {
            let peers = Vec::from_iter((0..5).map(|it| format!("m{it}=http://{}:2380", host(it)))).join(",");
            let words = format!(
                "--name m{machine} --data-dir m{machine}/etcd --initial-cluster {peers} \
                 --listen-client-urls http://{own}:2379 --advertise-client-urls http://{own}:2379 \
                 --listen-peer-urls http://{own}:2380 --initial-advertise-peer-urls http://{own}:2380"
            );
            processes.push(start("etcd", Command::new("etcd").args(words.split_whitespace())));
        }
        processes
    }

    /// The machines of the ledger's members, once the cluster is whole.
    fn members(&self) -> Vec<usize> {
        self.cluster.wait_until_whole();
        let status: Value = serde_json::from_str(&self.cluster.run("status --json")).unwrap();
        let members = status["nodes"].as_array().unwrap().iter().filter(|node| node["ledgers"][0] == 0);
        members.map(|node| node["id"].as_str().unwrap()[1..].parse().unwrap()).collect()
    }
}

fn through(call: &str, gateway: usize) -> String {
    format!("{call} --gateway http://{}:7000", host(gateway))
}

#[test]
fn one_old_image_forks_an_etcd_with_no_gate_but_not_the_cluster() {
    if !has_namespace("--net", "old_images::one_old_image_forks_an_etcd_with_no_gate_but_not_the_cluster") {
        return;
    }
    let mut network = Network::new();
    network.cluster.wait_until_whole();
    eventually("all have joined", || {
        (network.cluster.status().nodes.iter().filter(|node| node.up).count() == 7).then_some(())
    });
    succeeds(
        network.cluster.command("deploy").arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/apps/contract")),
    );
    network.cluster.run("key contract");
    let old = network.members()[0];
    network.processes[old].iter().for_each(|process| process.signal(libc::SIGSTOP));
    eventually("the image is made", || {
        let mut copy = Command::new("cp");
        copy.current_dir(&network.cluster.scratch).args(["-aT", &format!("m{old}"), "image"]);
        copy.status().unwrap().success().then_some(())
    });
    network.processes[old].iter().for_each(|process| process.signal(libc::SIGCONT));

    let stale = Vec::from_iter(network.members().into_iter().filter(|&it| it != old).take(2));
    stale
        .iter()
        .chain([&GATEWAYS[1]])
        .for_each(|machine| shell(&format!("ip link set to{machine} master far")));
    for write in 0..20 {
        network
            .cluster
            .run_until_it_succeeds(&through(&format!("{ADD} --idempotency-key {write}"), GATEWAYS[0]));
    }

    // A machine that crashes leaves no sockets behind, and an image keeps the inode of the node's folder.
    shell(&format!("ip link delete to{old}"));
    network.processes[old].clear();
    let folder = network.path(format!("m{old}"));
    succeeds(Command::new("find").arg(&folder).args(["-mindepth", "2", "-delete"]));
    copy(&network.path("image/.".into()), &folder);
    network.holders[old] = network.plug_in(old, "far");
    network.processes[old] = network.boot(old);

    let far = |command: &Command| network.on(stale[0], command).env("ETCDCTL_API", "3").output().unwrap();
    eventually("the far side has an etcd of its own", || {
        let endpoint = format!("--endpoints=http://{}:2379", host(old));
        far(Command::new("etcdctl").args([&endpoint, "put", "key", "value"])).status.success().then_some(())
    });
    let read = far(&network.cluster.command(&through(READ, GATEWAYS[1])));
    assert!(!read.status.success(), "the far side read {}", String::from_utf8_lossy(&read.stdout));
    let status = String::from_utf8(far(&network.cluster.command("status")).stdout).unwrap();
    assert!(status.contains(&format!("m{old}: its controller has restarted, and waits for")), "{status}");

    (0..7).for_each(|machine| shell(&format!("ip link set to{machine} master near")));
    for gateway in GATEWAYS {
        assert_eq!(network.cluster.run_until_it_succeeds(&through(READ, gateway)), "[20]");
    }
    // The halves of etcd cannot be joined, and some members stop. A new, empty one takes their place.
    for machine in 0..5 {
        network.processes[machine].clear();
        std::fs::remove_dir_all(network.path(format!("m{machine}/etcd"))).unwrap();
    }
    (0..5).for_each(|machine| network.processes[machine] = network.boot(machine));
    network.cluster.run_until_it_succeeds(&through(&format!("{ADD} --idempotency-key 0"), GATEWAYS[1]));
    assert_eq!(network.cluster.run_until_it_succeeds(&through(READ, GATEWAYS[1])), "[20]");
    network.cluster.wait_until_whole();
}
