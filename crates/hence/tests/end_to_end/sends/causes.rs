//! One cause has one `Idempotency-Key`, even if a restore has it run again.

use std::collections::BTreeMap;

use serde_json::json;

use super::{Mock, response, serving};
use crate::harness::{Cluster, eventually};

#[test]
fn a_job_that_runs_again_after_a_restore_sends_each_request_under_the_same_key() {
    sends_the_same_after_a_restore("notifyAllSoon", 24);
}

#[test]
fn a_request_that_several_callees_send_keeps_its_keys_though_their_arguments_or_order_change() {
    sends_the_same_after_a_restore("pingAllSoon", 28);
}

#[test]
fn equal_requests_whose_responses_go_to_different_calls_keep_their_own_keys() {
    sends_the_same_after_a_restore("takeTicketsSoon", 20);
}

#[test]
fn a_dated_job_that_several_callees_schedule_leaves_the_keys_of_their_requests() {
    sends_the_same_after_a_restore("billAllSoon", 6);
}

fn sends_the_same_after_a_restore(function: &str, count: usize) {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|_, _| response(200, ""));
    let backup = cluster.backup_folder();
    cluster.run(&format!("allow sends {}", mock.origin));
    cluster.run("scale sends --min 3");
    cluster.run(&format!("backup start {}", backup.display()));
    cluster.run("jobs sends --pause");
    for _ in 0..2 {
        client.call(function, json!(mock.origin)).ok();
    }
    cluster.run("backup stop");
    let run_jobs = |cluster: &Cluster| {
        cluster.run("jobs sends --resume");
        let sent = eventually("each of the requests has come, under a key of its own", || {
            let requests = mock.requests.lock().unwrap();
            let sent =
                requests.iter().map(|it| (it.headers()["idempotency-key"].clone(), it.uri().to_string()));
            Some(BTreeMap::from_iter(sent)).filter(|it| it.len() == count)
        });
        cluster.run("down");
        mock.requests.lock().unwrap().clear();
        sent
    };
    let first = run_jobs(&cluster);
    let (restored, _) = cluster.restore(&client, "--storage 3");
    assert_eq!(run_jobs(&restored), first);
}
