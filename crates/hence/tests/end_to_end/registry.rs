//! The registry's members lose their disks, and the registry its data.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::eventually;
use crate::machines::{Fleet, Foreground, host};

impl Fleet {
    fn etcdctl(&self, machine: usize, words: &str) -> Command {
        let mut command = Command::new("etcdctl");
        command.current_dir(&self.cluster.scratch).env("ETCDCTL_API", "3");
        command.args(["--cacert", "cluster/credentials/authority.pem"]);
        command.args(["--cert", "cluster/credentials/member.pem", "--key", "cluster/credentials/member.key"]);
        command.arg(format!("--endpoints=https://{}:{}", host(machine), self.etcd_port));
        command.args(words.split_whitespace());
        command
    }

    /// What `etcdctl` prints, once the member carries the command out.
    fn ask_etcd(&self, machine: usize, words: &str) -> String {
        eventually(&format!("etcd on machine {machine} answers `{words}`"), || {
            let output = self.etcdctl(machine, words).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
        })
    }

    fn etcd_members(&self, machine: usize) -> Vec<Value> {
        let list: Value = serde_json::from_str(&self.ask_etcd(machine, "member list -w json")).unwrap();
        list["members"].as_array().unwrap().clone()
    }

    /// Founds a registry of five members, and returns once each has started.
    fn five_members() -> (Fleet, Vec<Option<Foreground>>) {
        let fleet = Fleet::init("etcds", 5);
        let members = (0..5).map(|machine| Some(fleet.start("etcd", machine))).collect();
        (0..5).for_each(|machine| drop(fleet.ask_etcd(machine, "put key old")));
        (fleet, members)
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
