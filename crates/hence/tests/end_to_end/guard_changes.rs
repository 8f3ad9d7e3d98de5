//! Guards whose values a deploy changes, or that others take, while a call is running.

use std::thread::JoinHandle;

use serde_json::json;

use crate::harness::{Answer, Client, Cluster, eventually, succeeds};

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
    assert!(
        matches!(status, 200 | 404 | 503) && !cluster.run("logs handles").contains("new code"),
        "{status}"
    );
    if status == 404 {
        let claim = ["computed", r#"{"handle": "a", "user": "bob"}"#];
        let is_free = succeeds(cluster.command("call handles --internal").args(claim));
        assert_eq!(is_free, "true", "a 404 has applied nothing");
    }
}

#[test]
fn a_long_guarded_run_ends_only_once_beside_quick_ones() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let app = "import { counter, mutation } from 'hence';
        const counts = counter('counts');
        export const add = mutation({ guard: 'id' }, async (ctx, { id, lookups }) => {
          const count = await counts.get(ctx, id);
          for (let i = 0; i < lookups; i++) await counts.get(ctx, ctx.uuid());
          if (lookups) console.log(`a long run of ${id} ends`);
          return counts.add(ctx, id, 1), count;
        });";
    let mut client = cluster.deploy(&cluster.write_app("app", app));
    cluster.run("scale app --min 3");
    cluster.wait_for_executors(3);
    // Even at 0.1 ms for each, the run is well past the 0.6 s at which it first reserves.
    let lookups = 16_000;
    let mut quick = client.stranger();
    let slow = std::thread::spawn(move || client.call("add", json!({"id": "ada", "lookups": lookups})).ok());
    let mut counts = Vec::new();
    while !slow.is_finished() {
        counts.push(quick.call("add", json!({"id": "ada"})).ok().as_u64().unwrap());
    }
    counts.push(slow.join().unwrap().as_u64().unwrap());
    counts.sort();
    assert!(counts.iter().copied().eq(0..counts.len() as u64), "{counts:?}");
    let ends = || Some(cluster.run("logs app").matches("run of ada ends").count()).filter(|&ends| ends > 0);
    assert_eq!(eventually("it is logged", ends), 1);
}
