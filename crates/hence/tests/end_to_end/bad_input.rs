//! Bad input gets the contract's error or a message, applies nothing and harms nobody else.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use serde_json::json;

use crate::harness::{Client, Cluster, fails, together};

const ADD: &[u8] = br#"{"steps": [["counter.add", "a", 1]]}"#;

#[test]
fn bad_requests_are_refused() {
    let (cluster, mut client) = Cluster::serving();
    let other = cluster.deploy(
        &cluster.write_app("other", r#"import { query } from "hence"; export const f = query(() => 1);"#),
    );
    let status = |mut client: Client, function, body| client.post(function, None, body).unwrap().status;
    client.read(json!([]));

    for body in [&b"{"[..], b"{} {}", b"{\"a\": \"\xff\"}", b"{'a': 1}"] {
        assert_eq!(status(client.clone(), "write", body), 400);
    }
    let mut forged = client.token.clone();
    forged.replace_range(5..6, if &forged[5..6] == "A" { "B" } else { "A" });
    for token in [forged, "nonsense".into(), format!("{},x", client.token)] {
        assert_eq!(status(Client { token, ..client.clone() }, "write", ADD), 400);
    }
    assert_eq!(status(Client { key: "wrong".into(), ..client.clone() }, "write", ADD), 401);
    assert_eq!(status(Client { key: other.key, ..client.clone() }, "write", ADD), 403);
    assert_eq!(status(client.clone(), "absent", ADD), 404);
    assert!(matches!(status(Client { app: "absent".into(), ..client.clone() }, "write", ADD), 403 | 404));

    let deep = ["[".repeat(100_000), "]".repeat(100_000)].concat();
    assert!(matches!(status(client.clone(), "echo", deep.as_bytes()), 400 | 422));
    let large = json!("x".repeat(3 << 20));
    assert!(client.call("echo", large.clone()).ok() == large);
    let huge = json!("x".repeat(5 << 20)).to_string();
    assert_eq!(status(client.clone(), "echo", huge.as_bytes()), 413);

    // Every port, the internal ones too, survives noise.
    for port in cluster.ports.first..cluster.ports.first + 110 {
        if let Ok(mut stream) = TcpStream::connect(("127.0.0.1", port)) {
            let _ = stream.write_all(&[b"\xff\xfe nonsense \r\n\r\n".repeat(20)].concat());
            let _ = stream.shutdown(std::net::Shutdown::Write);
            let _ = stream.read_to_end(&mut Vec::new());
        }
    }
    assert_eq!(client.write(json!([["counter.get", "a"]])), json!([0]));
    assert!(cluster.status().nodes.iter().all(|node| node.up));
}

#[test]
fn a_function_that_breaks_a_limit_harms_no_other() {
    let (cluster, mut client) = Cluster::serving();
    let executors =
        || cluster.nodes("executor").iter().map(|node| node.pid).collect::<std::collections::BTreeSet<_>>();
    let before = executors();
    for how in ["loop", "promiseLoop", "memory", "stack", "never", "result", "writes"] {
        let sessions = together(4, |role| {
            let mut client = client.stranger();
            if role == 0 {
                client.call("abuse", json!({ "how": how })).thrown();
            } else {
                (0..5).for_each(|_| drop(client.write(json!([["counter.add", how, 1]]))));
            }
            client
        });
        sessions.iter().for_each(|session| client.join(session));
        assert_eq!(
            client.read(json!([["counter.get", "abused"], ["counter.get", how]])),
            json!([0, 15]),
            "{how}"
        );
    }
    // An idle executor may be moved to the busy machine. Only one that is dismissed, and drains, exits with 0.
    let (after, logs) = (executors(), cluster.run("logs --lines 10000"));
    let mut ends = logs.lines().filter(|line| line.contains("has ended"));
    assert!(ends.all(|line| line.ends_with("exit status: 0")), "{logs}");
    for pid in before.difference(&after).flatten() {
        assert!(logs.contains(&format!("pid {pid} has ended")), "{pid} has gone: {logs}");
    }
}

#[test]
fn a_bad_deploy_leaves_the_last_one_serving() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = |guard: &str| {
        format!(
            "import {{ mutation }} from 'hence';\nexport const f = mutation({{ guard: '{guard}' }}, () => 1);"
        )
    };
    let mut client = cluster.deploy(&cluster.write_app("app", &source("a")));
    for (source, complaint) in [
        ("\nexport const = ;", "index.ts:2"),
        ("import { x } from './absent'; export const f = x;", "absent"),
        ("throw new Error('at the top');", "at the top"),
        (&source("b"), "guard"),
    ] {
        let refusal = fails(cluster.command("deploy").arg(cluster.write_app("app", source)));
        assert!(refusal.contains(complaint), "{refusal}");
    }
    assert!(cluster.refuses("deploy nowhere").contains("nowhere"));
    assert_eq!(client.call("f", json!({"a": "x"})).ok(), 1);
}

#[test]
fn mistaken_commands_say_what_to_do_in_one_line() {
    let cluster = Cluster::unstarted();
    let says = |words: &str, advice: &str| {
        let complaint = cluster.refuses(words);
        assert!(complaint.contains(advice) && complaint.lines().count() == 1, "{words}: {complaint}");
    };
    says("status", "hence up");
    says("up --storage 2", "--storage");

    let taken = TcpListener::bind(("127.0.0.1", cluster.ports.first)).unwrap();
    says(&format!("up --detach --port {}", cluster.ports.first), "--port");
    drop(taken);

    cluster.up("--storage 3");
    says("key absent", "hence deploy");
    says("node start absent", "hence status");
    cluster.deploy_contract();
    says("scale contract --min 3 --max 2", "--min");
    cluster.run("down");
    says("key contract", "hence up");
}

/// A link to itself fails every read, and even the question whether it exists.
#[test]
fn a_file_of_the_clusters_that_cannot_be_read_does_not_pass_for_absent() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    let (call, up) = ("call contract nothing {}", format!("up --detach --port {}", cluster.ports.first));
    cluster.run(call);
    for (name, words) in
        [("session", call), ("founding.json", call), ("cluster.json", &up), ("credentials", &up)]
    {
        let (path, moved) = (cluster.dir().join(name), cluster.scratch.path().join(name));
        // Only a cluster on many machines notes its founding.
        let was_there = std::fs::rename(&path, &moved).is_ok();
        std::os::unix::fs::symlink(name, &path).unwrap();
        let output = cluster.command(words).output().unwrap();
        let is_untouched = path.is_symlink();
        std::fs::remove_file(&path).unwrap();
        assert_eq!(std::fs::rename(&moved, &path).is_ok(), was_there);
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(is_untouched && complaint.contains("cannot read") && complaint.contains(name), "{complaint}");
    }
    cluster.run(call);
}
