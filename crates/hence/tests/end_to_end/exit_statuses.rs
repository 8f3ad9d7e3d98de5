//! A command exits with 0 only if it did what it said.

use std::fs::File;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::harness::{Cluster, fails, transcript};

#[test]
fn a_command_that_cannot_print_does_not_succeed() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    cluster.nodes("store")[0].kill();
    for words in ["verify", "key contract --new"] {
        // It stands for a closed pipe, whose other end a child that another test is starting could hold open.
        let (closed, _) = UnixStream::pair().unwrap();
        closed.shutdown(Shutdown::Write).unwrap();
        for output in [Stdio::from(OwnedFd::from(closed)), File::create("/dev/full").unwrap().into()] {
            let mut command = cluster.command(words);
            let output = command.stdout(output).output().unwrap();
            assert!(!output.status.success(), "{}", transcript(&command, &output));
        }
    }
}

#[test]
fn a_drain_that_is_refused_half_way_says_what_it_has_begun() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --serving 1");
    let complaint = cluster.refuses("storage drain storage-4 storage-1");
    assert!(complaint.contains("too few") && complaint.ends_with("storage-4"), "{complaint}");
}

#[test]
fn a_local_cluster_keeps_its_last_serving_node_even_if_that_is_down() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    let last = &cluster.nodes("agent")[0];
    last.kill();
    assert!(cluster.refuses(&format!("node remove {}", last.id)).contains("hence node start"));
}

#[test]
fn logs_that_lack_a_machines_lines_do_not_succeed() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 2");
    let down = &cluster.nodes("agent")[0];
    down.kill();
    let complaint = cluster.refuses("logs contract");
    assert!(complaint.contains(&down.id), "{complaint}");
}

/// The map cannot change until this is dropped.
fn lock_registry(cluster: &Cluster) -> File {
    let lock = File::create(cluster.dir().join("registry/lock")).unwrap();
    lock.lock().unwrap();
    lock
}

#[test]
fn storage_is_not_added_until_it_has_joined() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let lock = lock_registry(&cluster);
    let mut add = cluster.command("storage add 1").spawn().unwrap();
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(add.try_wait().unwrap(), None);
    drop(lock);
    assert!(add.wait().unwrap().success());
}

/// The deploy is nearly always first. If it is not, the rollback may rightly succeed.
#[test]
fn a_rollback_that_a_deploy_overtakes_does_not_claim_to_have_gone_back() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let write = |version| {
        let source =
            format!(r#"import {{ query }} from "hence"; export const get = query(() => {version});"#);
        cluster.write_app("shop", &source);
    };
    write(1);
    let first = cluster.run("deploy shop");
    write(2);
    cluster.run("deploy shop");
    write(3);
    let lock = lock_registry(&cluster);
    let [deploy, rollback] = ["deploy shop", "rollback shop"].map(|words| {
        let child = cluster.command(words).stdout(Stdio::piped()).spawn().unwrap();
        std::thread::sleep(Duration::from_secs(1));
        child
    });
    drop(lock);
    let [_, rollback] = [deploy, rollback].map(|child| child.wait_with_output().unwrap());
    let said = String::from_utf8(rollback.stdout).unwrap();
    let code = said.split_whitespace().last().unwrap_or_default();
    assert!(!rollback.status.success() || first.contains(code), "{first}, but {said}");
}

#[test]
fn down_fails_where_it_cannot_see_the_processes() {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--fork"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("this test is left out: it needs `unshare` and user namespaces");
    }
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let complaint = fails(unshare().args([env!("CARGO_BIN_EXE_hence"), "down", "--dir"]).arg(cluster.dir()));
    assert!(complaint.contains("cannot be seen from here"), "{complaint}");
}

#[test]
fn state_says_when_its_limit_leaves_some_out() {
    let (cluster, mut client) = Cluster::serving();
    client.write(serde_json::json!([["set.add", "a", "x"], ["set.add", "a", "y"], ["set.add", "b", "x"]]));
    crate::harness::eventually("it shows", || (!cluster.run("state contract set").is_empty()).then_some(()));
    for (words, has_more) in
        [("--limit 1", true), ("--limit 2", false), ("a --limit 1", true), ("a --limit 2", false)]
    {
        let output = cluster.command(&format!("state contract set {words}")).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("There are more"), has_more, "{words}");
    }
}
