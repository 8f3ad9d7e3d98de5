//! Clients send many copies of each slow call to one gateway, while its executors freeze and die.

use std::time::SystemTime;

use serde_json::json;

use crate::harness::{Cluster, together, uuid_v7};

const COPIES: usize = 24;
const APP: &str = r#"
import { counter, mutation, query, set } from "hence";
const count = counter("count"), ids = set("ids");

export const slow = mutation(async (ctx) => {
  for (let step = 0; step < 2e6; step++);
  const id = ctx.uuid();
  count.add(ctx, "all", 1);
  ids.add(ctx, "all", id);
  return id;
});
export const seen = query(async (ctx, { id }) => [await count.get(ctx, "all"), await ids.has(ctx, "all", id)]);
"#;

#[test]
fn every_copy_gets_the_one_outcome_and_a_token_that_holds_it_whether_or_not_it_ran() {
    let (cluster, _) = Cluster::serving();
    let mut client = cluster.deploy(&cluster.write_app("copies", APP));
    client.gateways.truncate(1);
    cluster.run("scale copies --min 3");
    let mut never_ran = 0;
    for (round, signal) in (1..).zip([None, Some(libc::SIGKILL), Some(libc::SIGSTOP), None]) {
        let (key, executors) = (uuid_v7(SystemTime::now()), cluster.nodes("executor"));
        let answers = together(COPIES, |copy| {
            if let Some(signal) = signal.filter(|_| copy == COPIES / 2) {
                executors.iter().take(2).for_each(|executor| executor.signal(signal));
            }
            let mut client = client.stranger();
            let answer = client.send("slow", &key, json!({}));
            assert_eq!(client.call("seen", json!({ "id": answer.body })).ok(), json!([round, true]));
            answer
        });
        assert!(answers.iter().all(|answer| answer.status == 200 && answer.body == answers[0].body));
        never_ran += answers.iter().filter(|answer| answer.stat("calls") == 0).count();
    }
    assert!(never_ran > COPIES, "only {never_ran} copies waited for another's outcome");
}
