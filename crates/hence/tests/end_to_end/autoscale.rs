//! `hence autoscale`, with the example program.

use std::path::Path;

use serde_json::{Value, json};

use crate::harness::eventually;
use crate::machines::{Fleet, Foreground};

/// Ends the nodes that the example program started.
struct Machines<'a>(&'a Path);

impl Machines<'_> {
    fn pids(&self) -> Vec<i32> {
        let entries =
            |folder: &Path| std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let files =
            entries(self.0).flat_map(|it| entries(&it)).filter(|it| it.extension() == Some("pid".as_ref()));
        files.filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok()).collect()
    }
}

impl Drop for Machines<'_> {
    fn drop(&mut self) {
        self.pids().into_iter().for_each(kill);
    }
}

fn kill(pid: i32) {
    // SAFETY: `kill` takes no pointers.
    unsafe { libc::kill(pid, libc::SIGKILL) };
}

#[test]
fn machines_are_started_replaced_and_given_up_and_a_storage_machine_is_drained_first() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let _core = Vec::from_iter((0..3).map(|machine| fleet.join(machine, "controller,storage")));
    let _own = fleet.join(3, "gateway,executor");
    fleet.wait_until_serving(4);
    let mut client = fleet.client();
    client.call("barrier", json!({"steps": [["counter.add", "a", 1]]})).ok();

    let (scratch, built) = (fleet.cluster.scratch.path(), Path::new(env!("CARGO_BIN_EXE_hence")));
    let (folder, program) =
        (scratch.join("machines"), concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/local-machines"));
    let machines = Machines(&folder);
    let path = format!("{}:{}", built.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let options = format!("--port {} --cores 1 --notice-s 0", fleet.cluster.ports.first);
    let env = [("PATH", &*path), ("MACHINES", folder.to_str().unwrap()), ("JOIN_OPTIONS", &options)];
    let autoscale = |options: &str| {
        let mut command = fleet.cluster.command(&format!("autoscale {program} --hold-s 5 {options}"));
        Foreground::start(command.envs(env), &scratch.join("autoscale.log"))
    };

    let growing = autoscale("--min 3 --max 3 --patience-s 10");
    fleet.wait_until_serving(6);
    let dead = machines.pids()[0];
    kill(dead);
    eventually("the dead one has been given up", || (!machines.pids().contains(&dead)).then_some(()));
    fleet.wait_until_serving(6);
    drop(growing);

    let mut by_hand = std::process::Command::new(program);
    by_hand.args(["get", "storage", "auto-storage-1", "z0"]).envs(env).env("HENCE_DIR", fleet.cluster.dir());
    assert!(by_hand.status().unwrap().success());
    let status = || serde_json::from_str::<Value>(&fleet.cluster.run("status --json")).unwrap();
    let has_ranges = |it: &Value| it["id"] == "auto-storage-1" && it["ranges"] != 0;
    eventually("it holds data", || status()["nodes"].as_array()?.iter().any(has_ranges).then_some(()));

    let _shrinking = autoscale("--min 1 --max 1 --max-storage 3");
    fleet.wait_until_serving(4);
    eventually("the numbers are known", || {
        (status()["machines_wanted"] == json!({"serving": 1, "storage": 3})).then_some(())
    });
    assert!(!status().to_string().contains("auto-storage-1"));
    fleet.cluster.wait_until_whole();
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}
