//! Members of etcd restart, some on old images of their disks. A frozen process stands for one that is cut off.

use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use crate::harness::eventually;
use crate::identity::copy;
use crate::machines::{EVERYTHING, Fleet, Foreground, host};

const READ: &str = "get key --print-value-only";

/// Five members, with `old` under `key`.
struct Registry {
    members: Vec<Option<Foreground>>,
    fleet: Fleet,
}

impl Registry {
    fn new() -> Registry {
        let (fleet, members) = Fleet::five_members();
        Registry { members, fleet }
    }

    fn path(&self, name: String) -> PathBuf {
        self.fleet.cluster.scratch.path().join(name)
    }

    fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.members[machine] = None);
    }

    fn start(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.members[machine] = Some(self.fleet.start("etcd", machine)));
    }

    fn signal(&self, machines: &[usize], signal: i32) {
        machines.iter().for_each(|&machine| self.members[machine].as_ref().unwrap().signal(signal));
    }

    /// The member then runs on, and acknowledges more.
    fn make_image(&mut self, machine: usize) {
        self.kill(&[machine]);
        copy(&self.path(format!("etcd-{machine}")), &self.path(format!("image-{machine}")));
        self.start(&[machine]);
        self.fleet.ask_etcd(machine, "put other value");
    }

    fn go_back_to_image(&mut self, machine: usize) {
        self.kill(&[machine]);
        self.fleet.wipe(&format!("etcd-{machine}"));
        copy(&self.path(format!("image-{machine}")), &self.path(format!("etcd-{machine}")));
    }

    /// Returns once `hence status` says that the member waits for just these. It must answer no read until then.
    fn assert_waits(&self, machine: usize, absent: &[usize]) {
        let name = |&machine: &usize| format!("{}:{}", host(machine), self.fleet.etcd_port);
        let absent = Vec::from_iter(absent.iter().map(name)).join(", ");
        let line = format!("etcd at {} has restarted, and waits for {absent}, which", name(&machine));
        eventually(&line, || {
            let status = self.fleet.cluster.command("status").output().unwrap();
            let read = self.fleet.etcdctl(machine, READ).arg("--command-timeout=2s").output().unwrap();
            assert!(!read.status.success(), "it answered {}", String::from_utf8_lossy(&read.stdout));
            String::from_utf8_lossy(&status.stdout).contains(&line).then_some(())
        });
    }

    fn assert_have_new_value(&self, machines: &[usize]) {
        for &machine in machines {
            assert_eq!(self.fleet.ask_etcd(machine, READ), "new", "machine {machine}");
        }
    }
}

#[test]
fn an_old_image_makes_no_majority_with_two_running_members_that_are_behind() {
    let mut registry = Registry::new();
    registry.make_image(0);
    registry.kill(&[3, 4]);
    registry.fleet.ask_etcd(0, "put key new");
    registry.go_back_to_image(0);
    registry.signal(&[1, 2], libc::SIGSTOP);
    // Once released, the two are like members that were cut off and never stopped.
    registry.start(&[3, 4]);
    [3, 4].into_iter().for_each(|machine| registry.assert_waits(machine, &[0, 1, 2]));
    let mut recover = registry.fleet.cluster.command("ledger recover");
    let operator = Foreground::start(&mut recover, &registry.path("recover.log".into()));
    let is_released = |machine| registry.fleet.log(&format!("etcd-{machine}")).contains("is released");
    eventually("the two run", || [3, 4].into_iter().all(is_released).then_some(()));
    drop(operator);

    registry.start(&[0]);
    registry.assert_waits(0, &[1, 2]);
    registry.signal(&[1, 2], libc::SIGCONT);
    registry.assert_have_new_value(&[0, 1, 2, 3, 4]);
}

#[test]
fn after_a_restart_of_all_the_only_disk_with_a_write_prevails() {
    let mut registry = Registry::new();
    registry.make_image(1);
    registry.make_image(2);
    registry.kill(&[3, 4]);
    registry.fleet.ask_etcd(0, "put key new");
    registry.kill(&[0]);
    registry.go_back_to_image(1);
    registry.go_back_to_image(2);
    registry.start(&[1, 2, 3, 4]);
    registry.assert_waits(4, &[0]);
    registry.start(&[0]);
    registry.assert_have_new_value(&[4, 3, 2, 1, 0]);
}

#[test]
fn an_old_image_is_admitted_by_a_majority_while_another_member_is_away() {
    let mut registry = Registry::new();
    registry.make_image(0);
    registry.signal(&[4], libc::SIGSTOP);
    registry.fleet.ask_etcd(0, "put key new");
    registry.go_back_to_image(0);
    registry.start(&[0]);
    registry.assert_have_new_value(&[0]);
    // It votes: there is no majority without it.
    registry.kill(&[1]);
    registry.fleet.ask_etcd(2, "put key newer");
}

#[test]
fn an_old_image_ignores_heartbeats_that_its_old_leader_had_queued() {
    let mut registry = Registry::new();
    [0, 1].into_iter().for_each(|machine| registry.make_image(machine));
    let leads = |&machine: &usize| registry.fleet.ask_etcd(machine, "endpoint status").contains("true");
    let leader = eventually("etcd has a leader", || (0..5).find(leads));
    let member = usize::from(leader == 0);
    let others = Vec::from_iter((0..5).filter(|it| ![leader, member].contains(it)));
    registry.fleet.ask_etcd(member, "put key new");
    registry.go_back_to_image(member);
    let peer_port = (host(member), registry.fleet.etcd_port + 1);
    let deaf = TcpListener::bind(&peer_port).unwrap();
    sleep(Duration::from_secs(1));
    registry.signal(&[leader], libc::SIGSTOP);
    drop(deaf);

    // The member is held between its admission and etcd's start, so that it hears the old leader first.
    let (gate, folder) = (registry.path("etcd".into()), registry.path(String::new()));
    let script = r#"[ "$1" = --version ] || until [ -e go ]; do touch held; sleep 0.1; done; PATH=${PATH#*:}; exec etcd "$@""#;
    std::fs::write(&gate, format!("#!/bin/sh\n{script}")).unwrap();
    std::fs::set_permissions(gate, PermissionsExt::from_mode(0o700)).unwrap();
    let mut start =
        registry.fleet.cluster.command(&format!("etcd --address {} --data etcd-{member}", host(member)));
    start.env("PATH", format!("{}:{}", folder.display(), std::env::var("PATH").unwrap()));
    registry.members[member] = Some(Foreground::start(&mut start, &folder.join("held.log")));
    eventually("it is admitted", || folder.join("held").exists().then_some(()));
    registry.signal(&others, libc::SIGSTOP);
    std::fs::write(folder.join("go"), "").unwrap();
    eventually("etcd listens", || TcpStream::connect(&peer_port).ok());
    registry.signal(&[leader], libc::SIGCONT);
    sleep(Duration::from_secs(2));
    assert!(!registry.fleet.log("held").contains("panic"), "{}", registry.fleet.log("held"));
    registry.signal(&others, libc::SIGCONT);
    registry.assert_have_new_value(&[member]);
}

#[test]
fn an_empty_disk_is_admitted_by_a_majority_while_another_member_is_away() {
    for signal in [libc::SIGKILL, libc::SIGSTOP] {
        let mut registry = Registry::new();
        registry.signal(&[4], signal);
        registry.fleet.ask_etcd(0, "put key new");
        registry.kill(&[0]);
        registry.fleet.wipe("etcd-0");
        registry.start(&[0]);
        registry.assert_have_new_value(&[0]);
        registry.kill(&[1]);
        registry.fleet.ask_etcd(2, "put key newer");
    }
}

#[test]
fn an_image_from_before_its_member_was_replaced_enters_as_a_new_member() {
    let mut registry = Registry::new();
    registry.make_image(0);
    registry.kill(&[0]);
    registry.fleet.wipe("etcd-0");
    registry.start(&[0]);
    registry.fleet.ask_etcd(0, "put key new");
    registry.go_back_to_image(0);
    registry.start(&[0]);
    registry.assert_have_new_value(&[0]);
    assert_eq!(registry.fleet.etcd_members(0).len(), 5);
}

#[test]
fn an_operator_releases_members_that_wait_and_the_newest_of_their_logs_prevails() {
    let mut registry = Registry::new();
    registry.make_image(1);
    registry.kill(&[3, 4]);
    registry.fleet.ask_etcd(0, "put key new");
    registry.kill(&[0, 2]);
    registry.go_back_to_image(1);
    registry.start(&[0, 1, 3, 4]);
    registry.assert_waits(4, &[2]);
    let mut recover = registry.fleet.cluster.command("ledger recover");
    let _operator = Foreground::start(&mut recover, &registry.path("recover.log".into()));
    registry.assert_have_new_value(&[4, 3, 1, 0]);
    registry.start(&[2]);
    registry.assert_have_new_value(&[2]);
}

#[test]
fn verify_does_not_pass_while_most_members_wait() {
    let mut registry = Registry::new();
    let _nodes = Vec::from_iter((0..3).map(|machine| registry.fleet.join(machine, EVERYTHING)));
    registry.fleet.wait_until_serving(3);
    registry.fleet.cluster.wait_until_whole();
    registry.kill(&[0, 1, 2]);
    registry.start(&[0, 1]);
    registry.assert_waits(0, &[2]);
    let complaint = registry.fleet.cluster.refuses("verify");
    assert!(complaint.contains("not yet admitted"), "{complaint}");
}

#[test]
fn with_the_setting_members_go_on_by_themselves_after_a_restart_of_everything() {
    let mut registry = Registry::new();
    let start_nodes = |fleet: &Fleet| Vec::from_iter((0..3).map(|machine| fleet.join(machine, "controller")));
    let nodes = start_nodes(&registry.fleet);
    registry.fleet.cluster.run_until_it_succeeds("settings --recover-after-s 2");
    eventually("all have joined", || (registry.fleet.cluster.nodes("controller").len() == 3).then_some(()));
    registry.fleet.ask_etcd(0, "put key new");
    drop(nodes);
    registry.kill(&[0, 1, 2, 3, 4]);
    registry.start(&[0, 1, 2]);
    registry.assert_waits(0, &[3, 4]);
    let _nodes = start_nodes(&registry.fleet);
    // The two that are away may have gone on with one of these three, if that is an old image.
    std::thread::sleep(std::time::Duration::from_secs(8));
    registry.assert_waits(0, &[3, 4]);
    registry.start(&[3]);
    registry.assert_have_new_value(&[0, 1, 2, 3]);
}
