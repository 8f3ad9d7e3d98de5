//! Guards whose values a deploy changes while a call is running.

use std::thread::JoinHandle;

use serde_json::json;

use crate::harness::{Answer, Client, Cluster, eventually};

const APP: &str = include_str!("../apps/handles/index.ts");

/// Deploys a new version of `code` while one attempt at a slow claim is running.
fn deploy_during_a_claim(code: &str) -> (Cluster, Client, JoinHandle<Answer>) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut ada = cluster.deploy(&cluster.write_app("handles", APP));
    let claim = br#"{"handle": "a", "user": "ada"}"#;
    let slow = std::thread::spawn(move || ada.post("computed", Some("slow"), claim).unwrap());
    eventually("it has begun", || cluster.run("logs handles").contains("old code finds").then_some(()));
    let client = cluster.deploy(&cluster.write_app("handles", &code.replace("\"old\"", "\"new\"")));
    (cluster, client, slow)
}

#[test]
fn rule_671_a_guard_excludes_across_a_deploy_that_respells_it_and_no_call_is_refused() {
    let (_cluster, mut bob, slow) = deploy_during_a_claim(APP);
    let quick = bob.call("computed", json!({"handle": "a", "user": "bob"})).ok();
    assert_ne!(slow.join().unwrap().ok(), quick, "just one of them wins");
}

#[test]
fn a_call_is_not_run_again_by_code_that_would_not_let_it_in() {
    let (cluster, _, slow) =
        deploy_during_a_claim(&APP.replace("{ guard }", "{ guard, access: 'internal' }"));
    let status = slow.join().unwrap().status;
    assert!(matches!(status, 200 | 503) && !cluster.run("logs handles").contains("new code"), "{status}");
}
