//! The registry's members lose their disks, and the registry its data.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, succeeds};
use crate::identity::copy;
use crate::machines::{EVERYTHING, Fleet, Foreground, host};

impl Fleet {
    pub fn etcdctl(&self, machine: usize, words: &str) -> Command {
        let mut command = Command::new("etcdctl");
        command.current_dir(&self.cluster.scratch).env("ETCDCTL_API", "3");
        command.args(["--cacert", "cluster/credentials/authority.pem"]);
        command.args(["--cert", "cluster/credentials/member.pem", "--key", "cluster/credentials/member.key"]);
        command.arg(format!("--endpoints=https://{}:{}", host(machine), self.etcd_port));
        command.args(words.split_whitespace());
        command
    }

    /// What `etcdctl` prints, once the member carries the command out.
    pub fn ask_etcd(&self, machine: usize, words: &str) -> String {
        eventually(&format!("etcd on machine {machine} answers `{words}`"), || {
            let output = self.etcdctl(machine, words).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
        })
    }

    pub fn etcd_members(&self, machine: usize) -> Vec<Value> {
        let list: Value = serde_json::from_str(&self.ask_etcd(machine, "member list -w json")).unwrap();
        list["members"].as_array().unwrap().clone()
    }

    /// Founds a registry of five members, and returns once each has started.
    pub fn five_members() -> (Fleet, Vec<Option<Foreground>>) {
        let fleet = Fleet::init("etcds", 5);
        let members = (0..5).map(|machine| Some(fleet.start("etcd", machine))).collect();
        (0..5).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
        (fleet, members)
    }

    /// Starts a member that does, or does not, refuse to add another while any is down.
    fn start_member(&self, machine: usize, is_strict: bool) -> Foreground {
        let mut etcd =
            self.cluster.command(&format!("etcd --address {} --data etcd-{machine}", host(machine)));
        let log = self.cluster.scratch.path().join(format!("etcd-{machine}.log"));
        Foreground::start(etcd.env("ETCD_STRICT_RECONFIG_CHECK", is_strict.to_string()), &log)
    }

    pub fn wipe(&self, folder: &str) {
        std::fs::remove_dir_all(self.cluster.scratch.path().join(folder)).unwrap();
    }

    pub fn log(&self, name: &str) -> String {
        std::fs::read_to_string(self.cluster.scratch.path().join(format!("{name}.log"))).unwrap_or_default()
    }
}

/// No node has run, so the cluster's folder is as `hence init` made it.
#[test]
fn two_empty_disks_and_a_stale_one_are_no_majority() {
    let (fleet, mut members) = Fleet::five_members();
    members[0] = None;
    fleet.ask_etcd(4, "put key new");
    members.fill_with(|| None);
    for machine in [1, 2] {
        fleet.wipe(&format!("etcd-{machine}"));
        std::fs::remove_file(fleet.cluster.scratch.path().join(format!("etcd-{machine}.log"))).unwrap();
        members[machine] = Some(fleet.start("etcd", machine));
    }
    for machine in [1, 2] {
        let has_begun = || fleet.cluster.scratch.path().join(format!("etcd-{machine}/member/wal")).exists();
        let waits = || fleet.log(&format!("etcd-{machine}")).contains("disk is empty");
        eventually("it waits, or starts", || (waits() || has_begun()).then_some(()));
    }
    members[0] = Some(fleet.start("etcd", 0));
    let early = fleet.etcdctl(0, "get key --print-value-only").output().unwrap();
    assert!(!early.status.success(), "it answered {}", String::from_utf8_lossy(&early.stdout));

    // Once those that know better are back, the two are replaced without an operator.
    for machine in [3, 4] {
        members[machine] = Some(fleet.start("etcd", machine));
    }
    for machine in 0..5 {
        assert_eq!(fleet.ask_etcd(machine, "get key --print-value-only"), "new");
    }
    assert_eq!(fleet.etcd_members(4).len(), 5);
}

#[test]
fn two_members_that_an_operator_has_removed_come_back_one_by_one() {
    let (fleet, mut members) = Fleet::five_members();
    let peer_url = |machine| format!("https://{}:{}", host(machine), fleet.etcd_port + 1);
    let listed =
        |machine| fleet.etcd_members(0).into_iter().find(|it| it["peerURLs"][0] == json!(peer_url(machine)));
    // A command that timed out may have been carried out, so it is the list that counts.
    let change = |words: String, machine, is_listed| {
        eventually(&words, || {
            _ = fleet.etcdctl(0, &words).output();
            (listed(machine).is_some() == is_listed).then_some(())
        });
    };
    for machine in [3, 4] {
        members[machine] = None;
        fleet.wipe(&format!("etcd-{machine}"));
    }
    for machine in [3, 4] {
        change(
            format!("member remove {:x}", listed(machine).unwrap()["ID"].as_u64().unwrap()),
            machine,
            false,
        );
    }
    change(format!("member add by-hand --peer-urls {}", peer_url(3)), 3, true);
    for machine in [3, 4] {
        members[machine] = Some(fleet.start("etcd", machine));
        assert_eq!(fleet.ask_etcd(machine, "get key --print-value-only"), "old");
    }
    assert_eq!(fleet.etcd_members(4).len(), 5);
}

#[test]
fn of_two_members_that_were_added_at_once_the_second_lets_the_first_start() {
    let fleet = Fleet::init("etcds", 5);
    let start = |machine| fleet.start_member(machine, false);
    let mut members = Vec::from_iter((0..5).map(start));
    (0..5).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
    members.truncate(3);
    let first = format!("https://{}:{}", host(3), fleet.etcd_port + 1);
    let listed =
        |machine| fleet.etcd_members(machine).into_iter().find(|it| it["peerURLs"][0] == json!(first));
    eventually("the first is added, and has yet to start", || {
        let words = match listed(0) {
            Some(member) if member["name"].is_null() => return Some(()),
            Some(member) => format!("member remove {:x}", member["ID"].as_u64().unwrap()),
            None => format!("member add first --peer-urls {first}"),
        };
        _ = fleet.etcdctl(0, &words).output();
        None
    });

    fleet.wipe("etcd-4");
    let _second = start(4);
    let has_begun = || fleet.cluster.scratch.path().join("etcd-4/member").exists();
    let waits = || fleet.log("etcd-4").contains("is to start first");
    eventually("it waits, or starts", || (waits() || has_begun()).then_some(()));
    assert!(waits(), "it started beside the first");
}

/// A founder can miss the others as they start, and then find that they have a majority. If it had itself removed, the new
/// registry would be short of a member for the five seconds in which etcd adds none.
#[test]
fn a_founder_that_is_late_does_not_have_itself_removed() {
    let (fleet, mut running) = Fleet::five_members();
    let before = fleet.etcd_members(0);
    let peer_url = format!("https://{}:{}", host(4), fleet.etcd_port + 1);
    let name =
        before.iter().find(|member| member["peerURLs"][0] == json!(peer_url)).unwrap()["name"].as_str();
    running[4] = None;
    let [ca, certificate, key] = ["authority.pem", "member.pem", "member.key"]
        .map(|name| fleet.cluster.dir().join("credentials").join(name));
    let (endpoints, tls) =
        (vec![format!("{}:{}", host(0), fleet.etcd_port)], hence_registry::Tls { ca, certificate, key });
    let members = hence_registry::Members::new(&hence_registry::EtcdConfig {
        endpoints,
        cluster: String::new(),
        tls: Some(tls),
    });
    eventually("etcd answers", || members.as_ref().unwrap().replace(&peer_url, name.unwrap()).ok());
    let ids = |members: &[Value]| Vec::from_iter(members.iter().map(|member| member["ID"].as_u64()));
    assert_eq!(ids(&fleet.etcd_members(0)), ids(&before));
}

/// As after a power failure during the founding: the names in its log are those of processes that have gone.
#[test]
fn a_founder_that_was_stopped_before_any_election_does_not_block_the_founding() {
    let fleet = Fleet::init("etcds", 3);
    let url = |machine, offset| format!("http://{}:{}", host(machine), fleet.etcd_port + offset);
    let founders = Vec::from_iter((0..3).map(|machine| format!("gone-{machine}={}", url(machine, 1))));
    let mut etcd = Command::new("etcd");
    etcd.current_dir(&fleet.cluster.scratch).stderr(std::process::Stdio::null());
    etcd.args(["--name=gone-1", "--data-dir=etcd-1", &format!("--initial-cluster={}", founders.join(","))]);
    etcd.args(["--listen-client-urls", &url(1, 0), "--advertise-client-urls", &url(1, 0)]);
    etcd.args(["--listen-peer-urls", &url(1, 1), "--initial-advertise-peer-urls", &url(1, 1)]);
    let mut founder = etcd.spawn().unwrap();
    let log = fleet.cluster.scratch.path().join("etcd-1/member/wal");
    eventually("it has made its log", || log.exists().then_some(()));
    founder.kill().unwrap();
    founder.wait().unwrap();

    let _members = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key value")));
}

impl Fleet {
    /// Starts a member whose etcd runs the shell's `words` the first time, in place of starting.
    fn start_faulty_member(&self, machine: usize, words: &str) -> Foreground {
        let folder = self.cluster.scratch.path().join(format!("faulty-{machine}"));
        std::fs::create_dir(&folder).unwrap();
        let script = format!(
            "#!/bin/sh\n[ \"$1\" != --version ] && mkdir \"$0.tried\" 2>/dev/null && {words}\nPATH=${{PATH#*:}} exec etcd \"$@\""
        );
        // A file that this process wrote could still be open in a child that another test is starting, and would not run.
        succeeds(
            Command::new("sh")
                .args(["-c", r#"echo "$0" >etcd; chmod +x etcd"#, &script])
                .current_dir(&folder),
        );
        let mut etcd =
            self.cluster.command(&format!("etcd --address {} --data etcd-{machine}", host(machine)));
        etcd.env("PATH", format!("{}:{}", folder.display(), std::env::var("PATH").unwrap()));
        Foreground::start(&mut etcd, &self.cluster.scratch.path().join(format!("etcd-{machine}.log")))
    }
}

/// One founder is left running with a list of processes that have gone, and the others' disks are empty again.
#[test]
fn a_founding_that_most_members_drop_out_of_begins_again() {
    let fleet = Fleet::init("etcds", 3);
    let _members = [
        fleet.start("etcd", 0),
        fleet.start_faulty_member(1, "exit 1"),
        fleet.start_faulty_member(2, "exit 1"),
    ];
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key value")));
}

/// Leaves the disks as if the second and the third member had stopped before the first leader's first entry reached them.
fn empty_all_but_the_first(fleet: &Fleet, members: &mut Vec<Foreground>) {
    members.truncate(1);
    for machine in 1..3 {
        fleet.wipe(&format!("etcd-{machine}"));
        members.push(fleet.start("etcd", machine));
    }
}

fn first_members_log(fleet: &Fleet) -> Option<hence_registry::wal::Log> {
    let files = std::fs::read_dir(fleet.cluster.scratch.path().join("etcd-0/member/wal")).ok()?;
    let files = files.flatten().map(|it| it.path()).filter(|it| it.extension() == Some("wal".as_ref()));
    hence_registry::wal::Log::read(files.collect()).ok()?
}

/// The first member's etcd never answers its starter, as none does until a majority has a leader's entry.
#[test]
fn a_founding_begins_again_if_only_a_minority_has_heard_its_first_leader() {
    let fleet = Fleet::init("etcds", 3);
    let deaf = format!(r#"PATH=${{PATH#*:}} exec etcd "$@" --listen-client-urls=https://{}:0"#, host(0));
    let until_healed = format!(r#"rmdir "$0.tried" && [ ! -e "$0.healed" ] && {deaf}"#);
    let mut members = vec![fleet.start_faulty_member(0, &until_healed)];
    members.extend((1..3).map(|machine| fleet.start("etcd", machine)));
    (1..3).for_each(|machine| drop(fleet.ask_etcd(machine, "get key")));
    eventually("the first has a leader's entry", || first_members_log(&fleet).filter(|log| log.last.0 > 1));
    std::fs::write(fleet.cluster.scratch.path().join("faulty-0/etcd.healed"), "").unwrap();
    empty_all_but_the_first(&fleet, &mut members);
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key value")));
}

#[test]
fn a_restarted_member_beside_empty_disks_founds_again_only_if_it_has_no_keys() {
    let fleet = Fleet::init("etcds", 3);
    let mut members = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    let restart_beside_empty_disks = |members: &mut Vec<Foreground>| {
        empty_all_but_the_first(&fleet, members);
        drop(members.remove(0));
        members.insert(0, fleet.start("etcd", 0));
    };
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "get key")));
    restart_beside_empty_disks(&mut members);
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key kept")));

    restart_beside_empty_disks(&mut members);
    let name = format!("/proc/{}/comm", members[0].id());
    eventually("it has become etcd", || (std::fs::read_to_string(&name).unwrap() == "etcd\n").then_some(()));
    assert!(!first_members_log(&fleet).unwrap().has_no_keys, "it has given up its key");
}

/// A new member is restarted once, which would fail whatever a client had asked of it.
#[test]
fn a_new_member_takes_no_clients_before_its_restart() {
    let fleet = Fleet::init("etcds", 1);
    let _member = fleet.start_faulty_member(0, r#"echo "$@" >first-start && false"#);
    drop(fleet.ask_etcd(0, "put key value"));
    let usual = format!("--listen-client-urls=https://{}:{} ", host(0), fleet.etcd_port);
    let first = std::fs::read_to_string(fleet.cluster.scratch.path().join("first-start")).unwrap();
    assert!(!first.contains(&usual), "{first}");
}

#[test]
fn a_replacement_whose_etcd_hangs_is_made_again() {
    let fleet = Fleet::init("etcds", 3);
    let mut members = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
    members.pop();
    fleet.wipe("etcd-2");
    let _replacement = fleet.start_faulty_member(2, "exec sleep 600");
    assert_eq!(fleet.ask_etcd(2, "get key --print-value-only"), "old");
    assert_eq!(fleet.etcd_members(0).len(), 3);
}

#[test]
fn verify_warns_of_a_member_of_etcd_that_is_down_and_waits_for_one_that_is_being_replaced() {
    let fleet = Fleet::init("etcds", 5);
    let mut members = Vec::from_iter((0..5).map(|machine| Some(fleet.start_member(machine, true))));
    (0..5).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
    let _nodes = Vec::from_iter((0..3).map(|machine| fleet.join(machine, EVERYTHING)));
    fleet.wait_until_serving(3);
    // A strict etcd lets no member in while one that it lists is absent.
    eventually("an absent member is listed", || {
        _ = fleet.etcdctl(0, &format!("member add absent --peer-urls https://{}:1", host(5))).output();
        (fleet.etcd_members(0).len() == 6).then_some(())
    });
    members[4] = None;
    fleet.wipe("etcd-4");
    let endpoint = format!("{}:{}", host(4), fleet.etcd_port);
    let verdict = fleet.cluster.run_until_it_succeeds("verify");
    assert!(verdict.contains("etcd does not answer") && verdict.contains(&endpoint), "{verdict}");

    members[4] = Some(fleet.start("etcd", 4));
    eventually("verify waits", || {
        let mut verify = fleet.cluster.command("verify").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(verify.stdout.as_mut().unwrap()).lines().map_while(Result::ok);
        let waits = lines.any(|line| line.contains("Waiting for etcd's repair"));
        _ = verify.kill();
        (!verify.wait().unwrap().success() && waits).then_some(())
    });
}

fn orders(keep: u32) -> String {
    format!(
        r#"import {{ feed, mutation, query }} from "hence";
        const orders = feed("orders", {{ keep: {keep} }});
        export const add = mutation((ctx, count) => {{ while (count--) orders.append(ctx, "all", count); }});
        export const size = query((ctx) => orders.size(ctx, "all"));"#
    )
}

/// Starts a local cluster without `hence up`, which would mend the registry itself. It must serve with no other help.
pub fn start_every_node(cluster: &Cluster) {
    cluster.status().nodes.iter().for_each(|node| drop(cluster.run(&format!("node start {}", node.id))));
    eventually("it serves again", || cluster.run("status").contains("Serving at").then_some(()));
}

/// Returns once `hence status` says that the controllers wait for this. Nothing may be served meanwhile.
fn expect_to_wait_for(cluster: &Cluster, absent: &str) {
    eventually("the controllers wait", || {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        assert!(!status.contains("Serving at"), "{status}");
        status
            .lines()
            .any(|it| it.split_once("restarted, and waits for").is_some_and(|it| it.1.contains(absent)))
            .then_some(())
    });
}

/// Makes three members' folders anew from the file `snapshot`, as the guide says.
fn restore_snapshot(fleet: &Fleet) {
    let member = |machine| {
        let (host, port) = (host(machine), fleet.etcd_port);
        (format!("{host}-{port}"), format!("https://{host}:{}", port + 1))
    };
    let members = Vec::from_iter((0..3).map(member).map(|(name, url)| format!("{name}={url}"))).join(",");
    for machine in 0..3 {
        fleet.wipe(&format!("etcd-{machine}"));
        let (name, url) = member(machine);
        succeeds(&mut fleet.etcdctl(
            machine,
            &format!(
                "snapshot restore snapshot --data-dir etcd-{machine} --name {name} --initial-advertise-peer-urls {url} \
                 --initial-cluster {members} --initial-cluster-token restored"
            ),
        ));
    }
}

#[test]
fn a_member_that_was_away_during_a_restore_enters_again() {
    let fleet = Fleet::init("etcds", 3);
    let path = |name| fleet.cluster.scratch.path().join(name);
    let members = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    (0..3).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
    fleet.ask_etcd(0, "snapshot save snapshot");
    drop(members);
    crate::identity::copy(&path("etcd-2"), &path("away"));
    restore_snapshot(&fleet);
    fleet.wipe("etcd-2");
    std::fs::rename(path("away"), path("etcd-2")).unwrap();
    let _members = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    fleet.ask_etcd(0, "put key new");
    assert_eq!(fleet.ask_etcd(2, "get key --print-value-only"), "new");
}

#[test]
fn a_restored_snapshot_whose_members_have_all_left_loses_no_write() {
    let fleet = Fleet::init("etcds", 3);
    let cluster = &fleet.cluster;
    let start_first_machines = || {
        let nodes = (0..3).map(|machine| fleet.join(machine, EVERYTHING));
        Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)).chain(nodes))
    };
    let start_later_machines = || Vec::from_iter((3..6).map(|machine| fleet.join(machine, "storage")));
    let first = start_first_machines();
    fleet.wait_until_serving(3);
    let mut client = fleet.client();
    cluster.run("settings --request-limit-s 3 --history-s 4");
    fleet.ask_etcd(0, "snapshot save snapshot");

    let drained = cluster.nodes("ledger");
    let later = start_later_machines();
    fleet.wait_until_serving(6);
    cluster
        .run(&format!("storage drain --keep {}", Vec::from_iter(drained.iter().map(|it| &*it.id)).join(" ")));
    eventually("the first members drop their logs", || {
        let files =
            drained.iter().flat_map(|it| std::fs::read_dir(it.dir.as_ref().unwrap().join("ledger")).unwrap());
        files.flatten().all(|file| file.path().extension().is_none_or(|it| it != "log")).then_some(())
    });
    let add = json!({"steps": [["counter.add", "orders", 1]]});
    (0..20).for_each(|order| drop(client.send("write", &format!("order {order}"), add.clone()).ok()));

    drop((first, later));
    restore_snapshot(&fleet);
    // The only copies are on the machines that the snapshot does not know, and those are late.
    let _first = start_first_machines();
    expect_to_wait_for(cluster, &host(3));
    let _later = start_later_machines();
    fleet.wait_until_serving(6);

    client.send("write", "order 0", add).ok();
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([20]));
    cluster.wait_until_whole();
}

/// Replaces so many of three controllers' machines after a snapshot, and restores that.
fn restore_from_before_controllers_were_replaced(replaced: usize) {
    let fleet = Fleet::init("etcds", 3);
    let (cluster, roles) = (&fleet.cluster, "controller,storage");
    let start = |machines: std::ops::Range<usize>| {
        let nodes = machines.map(|machine| fleet.join(machine, roles));
        Vec::from_iter(nodes.chain([fleet.join(9, "gateway,executor")]))
    };
    let start_etcd = || Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    let name = |machine| format!("{}:{}", host(machine), cluster.ports.first);
    let first = (start_etcd(), start(0..3));
    fleet.wait_until_serving(4);
    let mut client = fleet.client();
    cluster.run("settings --request-limit-s 3 --history-s 4");
    client.write(json!([["counter.add", "orders", 1]]));
    fleet.ask_etcd(0, "snapshot save snapshot");

    let later = Vec::from_iter((3..3 + replaced).map(|machine| fleet.join(machine, roles)));
    fleet.wait_until_serving(4 + replaced);
    (0..replaced).for_each(|machine| drop(cluster.run(&format!("storage drain {}", name(machine)))));
    client.write(json!([["counter.add", "orders", 1]]));
    drop((first, later));
    restore_snapshot(&fleet);
    let _running = (start_etcd(), start(replaced..3 + replaced));
    fleet.wait_until_serving(4);
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([2]));
    cluster.wait_until_whole();
}

#[test]
fn a_restore_needs_no_operator_though_most_controllers_have_been_replaced_since() {
    restore_from_before_controllers_were_replaced(2);
}

#[test]
fn a_restore_needs_no_operator_though_all_controllers_have_been_replaced_since() {
    restore_from_before_controllers_were_replaced(3);
}

/// Its name had gone to an empty folder meanwhile, which neither its old folder nor the snapshot shows.
#[test]
fn a_controller_that_returns_with_the_snapshot_on_a_replaced_folder_joins_again() {
    let fleet = Fleet::init("etcds", 3);
    let path = |name| fleet.cluster.scratch.path().join(name);
    let start = || {
        let roles = |machine| if machine == 0 { "controller" } else { "storage,gateway,executor" };
        let nodes = (0..4).map(|machine| fleet.join(machine, roles(machine)));
        let running = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)).chain(nodes));
        fleet.wait_until_serving(4);
        running
    };
    let running = start();
    fleet.ask_etcd(0, "snapshot save snapshot");
    drop(running);
    std::fs::rename(path("join-0"), path("old")).unwrap();
    let running = start();
    let mut client = fleet.client();
    client.write(json!([["counter.add", "orders", 1]]));

    drop(running);
    fleet.wipe("join-0");
    std::fs::rename(path("old"), path("join-0")).unwrap();
    restore_snapshot(&fleet);
    let _running = start();
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([1]));
}

/// By the guide's steps. The controllers' machines lose their disks, as they are etcd's too.
#[test]
fn a_restored_snapshot_destroys_no_entry_of_a_feed() {
    let fleet = Fleet::init("etcds", 3);
    let cluster = &fleet.cluster;
    let start = || {
        let roles =
            |machine| if machine < 3 { "controller" } else { EVERYTHING.trim_start_matches("controller,") };
        let nodes = (0..6).map(|machine| fleet.join(machine, roles(machine)));
        Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)).chain(nodes))
    };
    let running = start();
    fleet.wait_until_serving(6);
    let http = fleet.client().http;
    let mut client = cluster.deploy(&cluster.write_app("shop", &orders(5)));
    client.http = http;
    fleet.ask_etcd(0, "snapshot save snapshot");
    cluster.deploy(&cluster.write_app("shop", &orders(1000)));
    client.call("add", json!(50)).ok();

    drop(running);
    (0..3).for_each(|machine| fleet.wipe(&format!("join-{machine}")));
    restore_snapshot(&fleet);
    let _running = start();
    fleet.wait_until_serving(6);

    cluster.write_app("shop", &orders(5));
    assert!(cluster.refuses("deploy shop").contains("from 1000 to 5"));
    client.send("add", "after the restore", json!(1)).ok();
    assert_eq!(client.call("size", json!({})).ok(), json!(51));
    cluster.wait_until_whole();
}

#[test]
fn a_cluster_in_which_an_earlier_release_was_holding_an_app_is_refused_and_unchanged() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    cluster.deploy(&cluster.write_app("shop", &orders(5)));
    cluster.run("down");
    let registry =
        hence_registry::open(&hence_registry::Location::File(cluster.dir().join("registry"))).unwrap();
    let mut map = registry.read().unwrap().unwrap();
    let undone = hence_wire::map::RetiredMutation {
        guard: Some("id".into()),
        version: map.version,
        access: Default::default(),
    };
    map.apps.get_mut("shop").unwrap().retired.mutations.insert("add".into(), undone);
    map.version += 1;
    assert!(registry.swap(&map).unwrap());
    for words in ["up --detach", "node start controller-1"] {
        assert!(cluster.refuses(words).contains("shop has been held"));
    }
    assert_eq!(registry.read().unwrap(), Some(map));
}

#[test]
fn a_feed_that_an_operator_has_lowered_is_not_held_by_a_node_that_was_away() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --serving 1");
    let mut client = cluster.deploy(&cluster.write_app("shop", &orders(5)));
    let (registry, snapshot) = (cluster.dir().join("registry"), cluster.scratch.path().join("snapshot"));
    cluster.run("down");
    copy(&registry, &snapshot);
    cluster.up("");
    cluster.deploy(&cluster.write_app("shop", &orders(1000)));
    client.call("add", json!(50)).ok();
    cluster.run("down");
    std::fs::remove_dir_all(&registry).unwrap();
    copy(&snapshot, &registry);
    start_every_node(&cluster);
    cluster.wait_until_whole();

    let away = &cluster.nodes("store")[0];
    away.kill();
    cluster.write_app("shop", &orders(5));
    cluster.run("deploy shop --allow-loss orders");
    cluster.run(&format!("node start {}", away.id));
    cluster.wait_until_whole();
    client.call("add", json!(1)).ok();
    assert_eq!(client.call("size", json!({})).ok(), json!(5));
}

/// The machines that hold the ledgers joined since the snapshot, and three new ones join before them.
#[test]
fn empty_nodes_do_not_found_the_ledgers_again_after_a_restore() {
    restore_from_before_the_founding(false);
}

#[test]
fn empty_nodes_do_not_found_the_ledgers_again_though_the_controllers_disks_are_empty_too() {
    restore_from_before_the_founding(true);
}

fn restore_from_before_the_founding(empties_controllers: bool) {
    let fleet = Fleet::init("etcds", 3);
    let cluster = &fleet.cluster;
    let start_controllers = || {
        let nodes = (0..3).map(|machine| fleet.join(machine, "controller,gateway,executor"));
        Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)).chain(nodes))
    };
    let start_storage =
        |first| Vec::from_iter((first..first + 3).map(|machine| fleet.join(machine, "storage")));
    let controllers = start_controllers();
    wait_until_joined(cluster, 3);
    fleet.ask_etcd(0, "snapshot save snapshot");
    let storage = start_storage(3);
    fleet.wait_until_serving(6);
    let add = json!({"steps": [["counter.add", "orders", 1]]});
    fleet.client().send("write", "order", add.clone()).ok();

    drop((controllers, storage));
    restore_snapshot(&fleet);
    (0..3).filter(|_| empties_controllers).for_each(|machine| fleet.wipe(&format!("join-{machine}")));
    let _running = (start_controllers(), start_storage(6));
    expect_to_wait_for(cluster, &if empties_controllers { "any storage node".into() } else { host(3) });

    let _storage = start_storage(3);
    fleet.wait_until_serving(9);
    let mut client = fleet.client();
    client.send("write", "order", add).ok();
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([1]));
}

/// The snapshot lists storage nodes, which all answer. But they have been emptied with their controllers.
#[test]
fn emptied_machines_with_every_role_do_not_found_the_ledgers_again_after_a_restore() {
    let fleet = Fleet::init("etcds", 3);
    let start_first = || {
        let nodes = (0..2).map(|machine| fleet.join(machine, EVERYTHING));
        Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)).chain(nodes))
    };
    let start_storage = || Vec::from_iter((3..6).map(|machine| fleet.join(machine, "storage")));
    let first = start_first();
    wait_until_joined(&fleet.cluster, 2);
    fleet.ask_etcd(0, "snapshot save snapshot");
    let storage = start_storage();
    fleet.wait_until_serving(5);
    let add = json!({"steps": [["counter.add", "orders", 1]]});
    fleet.client().send("write", "order", add.clone()).ok();

    drop((first, storage));
    restore_snapshot(&fleet);
    (0..2).for_each(|machine| fleet.wipe(&format!("join-{machine}")));
    let _running = (start_first(), fleet.join(2, EVERYTHING));
    expect_to_wait_for(&fleet.cluster, "any storage node");

    let _storage = start_storage();
    // Both emptied machines may have been members of one ledger.
    eventually("it serves", || {
        let status = String::from_utf8(fleet.cluster.command("status").output().unwrap().stdout).unwrap();
        if status.contains("has lost the latest disks") {
            fleet.cluster.run("ledger recover");
        }
        status.contains("Serving at").then_some(())
    });
    fleet.wait_until_serving(6);
    let mut client = fleet.client();
    client.send("write", "order", add).ok();
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([1]));
}

fn wait_until_joined(cluster: &Cluster, nodes: usize) {
    eventually("the first nodes have joined", || {
        let output = cluster.command("status --json").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        (status["nodes"].as_array()?.iter().filter(|node| node["up"] == true).count() == nodes).then_some(())
    });
}

#[test]
fn an_operator_founds_a_new_cluster_whose_controller_has_lost_its_disk() {
    found_after_the_first_disk_is_lost("controller", "storage,gateway,executor", 4, |cluster| {
        expect_to_wait_for(cluster, "any storage node");
        cluster.run("ledger recover");
    });
}

#[test]
fn an_operator_founds_a_new_cluster_whose_first_machine_has_lost_its_disk() {
    found_after_the_first_disk_is_lost(EVERYTHING, EVERYTHING, 3, |cluster| {
        eventually("it serves", || {
            _ = cluster.command("ledger recover").output();
            let status = cluster.command("status").output().unwrap().stdout;
            String::from_utf8(status).unwrap().contains("Serving at").then_some(())
        })
    });
}

fn found_after_the_first_disk_is_lost(
    its_roles: &str,
    other_roles: &str,
    machines: usize,
    operate: fn(&Cluster),
) {
    let fleet = Fleet::init("etcds", 3);
    let cluster = &fleet.cluster;
    let _etcd = Vec::from_iter((0..3).map(|machine| fleet.start("etcd", machine)));
    let first = fleet.join(0, its_roles);
    eventually("it has joined", || cluster.scratch.path().join("join-0/owner.json").exists().then_some(()));
    drop(first);
    fleet.wipe("join-0");
    let _first = fleet.join(0, its_roles);
    let _others = Vec::from_iter((1..machines).map(|machine| fleet.join(machine, other_roles)));
    operate(cluster);
    fleet.wait_until_serving(machines);
    let mut client = fleet.client();
    client.write(json!([["counter.add", "orders", 1]]));
    assert_eq!(client.read(json!([["counter.get", "orders"]])), json!([1]));
    eventually("it verifies", || cluster.command("verify").output().unwrap().status.success().then_some(()));
}

#[test]
fn up_brings_back_no_node_that_only_a_restored_registry_lists() {
    let cluster = Cluster::unstarted();
    let (registry, snapshot) = (cluster.dir().join("registry"), cluster.scratch.path().join("snapshot"));
    cluster.up("--storage 3 --serving 1 --gateways 2");
    cluster.run("down");
    copy(&registry, &snapshot);
    cluster.up("");
    cluster.run("node remove gateway-2");
    cluster.run("down");
    std::fs::remove_dir_all(&registry).unwrap();
    std::fs::rename(&snapshot, &registry).unwrap();
    cluster.up("");
    assert!(cluster.status().nodes.iter().all(|node| node.id != "gateway-2"));
}
