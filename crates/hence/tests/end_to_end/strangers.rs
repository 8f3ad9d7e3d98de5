//! What those without the cluster's credentials can do, on the network and as other users of the machine.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cluster, succeeds};

const SMALL: &str = "--storage 3 --serving 1";

fn addresses(cluster: &Cluster, node: &str) -> Vec<SocketAddr> {
    let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let node = status["nodes"].as_array().unwrap().iter().find(|it| it["id"] == node).unwrap();
    serde_json::from_value(node["addresses"].clone()).unwrap()
}

/// A port without TLS greets any caller.
#[track_caller]
fn assert_speaks_tls(cluster: &Cluster) {
    let (mut socket, mut answer) =
        (TcpStream::connect(addresses(cluster, "controller-1")[0]).unwrap(), Vec::new());
    socket.write_all(b"nonsense").unwrap();
    _ = socket.read_to_end(&mut answer);
    assert!(!answer.starts_with(b"hence"));
}

fn is_closed(path: &Path) -> bool {
    path.metadata().unwrap().permissions().mode() & 0o077 == 0
}

#[test]
fn a_local_cluster_is_closed_to_other_users_also_if_it_was_made_open() {
    let cluster = Cluster::unstarted();
    let assert_closed = || {
        assert_speaks_tls(&cluster);
        for entry in cluster.dir().read_dir().unwrap().flatten() {
            assert!(is_closed(&entry.path()) || entry.file_name() == "notes", "{entry:?} is open");
        }
        assert!(is_closed(&cluster.dir().join("nodes/storage-1")));
    };
    cluster.up(SMALL);
    assert!(is_closed(&cluster.dir()));
    assert_closed();
    let mut client = cluster.deploy_contract();
    client.write(json!([["counter.add", "a", 1]]));

    cluster.run("down");
    std::fs::remove_dir_all(cluster.dir().join("credentials")).unwrap();
    std::fs::write(cluster.dir().join("notes"), "").unwrap();
    succeeds(Command::new("chmod").args(["-R", "go+rX"]).arg(cluster.dir()));
    assert!(cluster.refuses("node start controller-1").contains("no credentials"));
    // The folder is not the cluster's alone, so it stays open, and anyone can lock it.
    let folder = std::fs::File::open(cluster.dir()).unwrap();
    folder.lock().unwrap();
    cluster.up("");
    assert!(!is_closed(&cluster.dir()));
    assert_closed();
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

#[test]
fn what_later_commands_make_in_a_clusters_folder_is_closed_too() {
    let (cluster, _) = Cluster::serving_with(SMALL);
    cluster.run("call contract nothing");
    for entry in cluster.dir().read_dir().unwrap().flatten() {
        assert!(is_closed(&entry.path()), "{entry:?} is open");
    }
}

#[test]
fn an_option_that_up_cannot_apply_is_an_error() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1 --gateways 2");
    let moved = format!("--port {}", cluster.ports.first + 1);
    for option in
        ["--storage 4", "--serving 2", "--gateways 1", "--ledgers 2", "--registry etcd://127.0.0.1:1", &moved]
    {
        cluster.refuses(&format!("up --detach {option}"));
    }
    cluster.up("--storage 3 --serving 1 --gateways 2 --ledgers 1 --tls");

    // As an earlier build could leave it.
    std::fs::remove_dir_all(cluster.dir().join("credentials")).unwrap();
    assert!(cluster.refuses("up --detach --tls").contains("without credentials"));
    cluster.run("down");
    cluster.up("--tls");
    assert_speaks_tls(&cluster);
}

#[test]
fn strangers_use_up_neither_a_nodes_files_nor_its_log() {
    const FILES: u64 = 256;
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&format!("up --detach --tls --port {} {SMALL}", cluster.ports.first));
    // SAFETY: `setrlimit` is safe between fork and exec, and its argument outlives the call.
    unsafe {
        up.pre_exec(|| {
            libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: FILES, rlim_max: FILES });
            Ok(())
        })
    };
    succeeds(&mut up);
    let (mut client, ports) = (cluster.deploy_contract(), addresses(&cluster, "storage-1"));

    let silent = Vec::from_iter((0..FILES + 50).map(|_| TcpStream::connect(ports[0]).unwrap()));
    // Callers are accepted in order, so once these have been answered the silent ones have all been seen.
    for _ in 0..200 {
        let mut socket = TcpStream::connect(ports[0]).unwrap();
        socket.write_all(b"nonsense").unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    }
    client.write(json!([["counter.add", "a", 1]]));
    cluster.wait_until_whole();
    drop(silent);
    let log = std::fs::read_to_string(cluster.dir().join("logs/storage-1.log")).unwrap();
    assert!(!log.contains("Too many open files") && log.matches("dropped").count() < 50, "{log}");
}

#[test]
fn callers_that_never_finish_do_not_keep_a_health_check_out() {
    let cluster = Cluster::unstarted();
    cluster.up(SMALL);
    let port = SocketAddr::from(([127, 0, 0, 1], cluster.ports.first + 1));
    let call = |request: &str| {
        let mut socket = TcpStream::connect(port).unwrap();
        _ = socket.write_all(request.as_bytes());
        socket
    };
    for start in ["", "GET /health"] {
        let _held = Vec::from_iter((0..100).map(|_| call(start)));
        let mut answer = String::new();
        _ = call("GET /health/live HTTP/1.1\r\n\r\n").read_to_string(&mut answer);
        assert!(answer.starts_with("HTTP/1.1 "), "after {start:?}, the answer is {answer:?}");
    }
}
