//! A wait lasts no longer than its credential, and shows a user no more than a call would.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;

use super::{TWO, bearing, club, signed_in, trust};
use crate::harness::{Waiting, eventually};

#[test]
fn a_wait_ends_with_its_credential_and_each_query_of_a_batch_has_its_own_access() {
    let (cluster, client) = club();
    let batch = json!(["user", "key", "anyone", "internal"].map(|function| json!({ "function": function })));
    let shown = |mut client: crate::harness::Client| {
        let items = client.watch("0", batch.clone()).ok();
        json!([0, 1, 2, 3].map(|at| items[at].get("result").unwrap_or(&items[at]["error"]["status"])))
    };
    assert_eq!(shown(signed_in(&client, "ada", json!({}))), json!(["ada", 403, "ada", 404]));
    assert_eq!(shown(bearing(&client, String::new())), json!([401, 401, null, 401]));

    let key = cluster.run("key club --new");
    let revoked = Waiting::begin(&bearing(&client, key.clone()), "key", json!({}));
    let mut ada = signed_in(&client, "ada", json!({}));
    let rotated = Waiting::begin(&ada, "user", json!({}));
    cluster.await_waits(2);

    let digest = ada.live("user", "0", "", json!({})).header("Hence-Digest").to_owned();
    let soon = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 2;
    let mut expiring = signed_in(&client, "ada", json!({ "exp": soon }));
    let headers = [("Hence-Wait", "300000"), ("Hence-Unless", &*digest)];
    let expired = eventually("an answer", || {
        Some(expiring.request("call/user", &headers, b"").expect("it ends in time"))
            .filter(|it| !it.is_fault_or_overload())
    });
    assert_eq!(expired.status, 401);

    cluster.run(&format!("key club --revoke {key}"));
    assert_eq!(revoked.answer().status, 401);
    trust(&cluster, &[TWO]);
    assert_eq!(rotated.answer().status, 401);
}
