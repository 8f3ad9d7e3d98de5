//! A request has the `Idempotency-Key` that its app gives it, even if a restore has its job run again.

use std::collections::BTreeMap;

use serde_json::json;

use super::{Mock, response, serving};
use crate::harness::{Cluster, eventually};

#[test]
fn a_job_that_runs_again_after_a_restore_sends_each_request_under_the_same_key() {
    let (function, count) = ("notifyAllSoon", 24);
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|_, _| response(200, ""));
    let backup = cluster.backup_folder();
    cluster.run(&format!("allow sends {}", mock.origin));
    cluster.run("scale sends --min 3");
    cluster.run(&format!("backup start {}", backup.display()));
    cluster.run("jobs sends --pause");
    for order in 0..2 {
        client.call(function, json!(format!("{}/{order}", mock.origin))).ok();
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
