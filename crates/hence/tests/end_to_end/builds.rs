//! Builds with different messages refuse each other, and say why.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use crate::harness::{Cluster, eventually, succeeds};

/// What a build with other messages opens a connection with.
const OTHER_GREETING: &[u8] = b"hence\x02\x01\x02\x03\x04\x05\x06\x07\x08";

fn controllers(cluster: &Cluster) -> Vec<SocketAddr> {
    let status: serde_json::Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let mut addresses = Vec::new();
    for node in status["nodes"].as_array().unwrap() {
        let place = node["roles"].as_array().unwrap().iter().position(|role| role == "controller");
        addresses.extend(
            place.map(|place| node["addresses"][place].as_str().unwrap().parse::<SocketAddr>().unwrap()),
        );
    }
    addresses
}

pub fn tls_of(cluster: &Cluster) -> hence_net::Tls {
    let read = |name| std::fs::read_to_string(cluster.dir().join("credentials").join(name)).unwrap();
    let [authority, certificate, key] = ["authority.pem", "member.pem", "member.key"].map(read);
    hence_net::Tls::new(&hence_net::tls::Credentials { authority, certificate, key }).unwrap()
}

fn greet_as_another_build(mut socket: TcpStream, tls: &hence_net::Tls, is_caller: bool) {
    let mut session = if is_caller { tls.dial() } else { tls.accept() };
    _ = session.writer().write_all(OTHER_GREETING);
    _ = session.complete_io(&mut socket);
    _ = session.write_tls(&mut socket);
    _ = socket.read_to_end(&mut Vec::new());
}

#[test]
fn status_blames_another_build_and_advises_nothing_that_loses_data() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let (controllers, nodes) = (controllers(&cluster), cluster.nodes("ledger"));
    nodes.iter().for_each(|node| node.kill());
    for node in &nodes[1..] {
        cluster.run(&format!("node start {}", node.id));
    }
    eventually("advice to recover", || cluster.run("status").contains("ledger recover").then_some(()));

    // The third member turns out to be alive, and to have been upgraded.
    let tls = tls_of(&cluster);
    let dial = || {
        controllers.iter().for_each(|it| greet_as_another_build(TcpStream::connect(it).unwrap(), &tls, true))
    };
    let status = eventually("word of another build", || {
        dial();
        Some(cluster.run("status")).filter(|status| status.contains("another build"))
    });
    assert!(!status.contains("ledger recover"), "{status}");
    dial();
    assert!(cluster.refuses("ledger recover").contains("another build"));
    assert!(cluster.run("logs --lines 100").contains("another build"));
}

#[test]
fn a_command_says_that_the_cluster_runs_another_build() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let controllers = controllers(&cluster);
    cluster.run("down");
    for address in controllers {
        let listener = eventually("a free port", || TcpListener::bind(address).ok());
        let tls = tls_of(&cluster);
        let greet = move |socket| greet_as_another_build(socket, &tls, false);
        std::thread::spawn(move || listener.incoming().flatten().take(2).for_each(greet));
    }
    assert!(cluster.run("status").contains("another build"));
    assert!(cluster.refuses("verify").contains("another build"));
}

#[test]
fn executors_are_started_though_the_program_has_been_replaced() {
    let cluster = Cluster::unstarted();
    let (program, up) =
        (cluster.scratch.path().join("hence"), cluster.command("up --detach --storage 3 --serving 1"));
    // A file that this process had open for writing could not be run while another test was forking.
    succeeds(Command::new("cp").arg(up.get_program()).arg(&program));
    succeeds(Command::new(&program).args(up.get_args()).args(["--port", &cluster.ports.first.to_string()]));
    std::fs::remove_file(&program).unwrap();
    std::fs::write(&program, "another build").unwrap();
    cluster.deploy_contract().call("nothing", serde_json::json!({})).ok();
    let name = std::fs::read_to_string(format!("/proc/{}/comm", cluster.nodes("executor")[0].pid.unwrap()));
    assert_eq!(name.unwrap(), "hence\n");
}
