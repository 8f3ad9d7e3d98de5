//! A cold cache never causes a saved 422.

use std::time::SystemTime;

use serde_json::json;

use crate::harness::{Cluster, eventually, uuid_v7};

const APP: &str = r#"
import { counter, mutation, register } from "hence";
const values = register("values"), runs = counter("runs");

export const enough = mutation((ctx) => values.put(ctx, "enough", true));
export const readOn = mutation(async (ctx) => {
  runs.add(ctx, "all", 1);
  const held = [];
  while (!(await values.get(ctx, "enough"))) held.push(await values.get(ctx, ctx.uuid()), new Uint8Array(50 << 20));
  return runs.get(ctx, "all");
});
export const hoard = mutation(async (ctx) => {
  for (const held = [await values.get(ctx, "cold")]; ; ) held.push(new Uint8Array(50 << 20));
});
"#;

#[test]
fn a_limit_that_was_broken_only_while_missing_is_not_saved_under_the_key() {
    let (cluster, _) = Cluster::serving();
    let mut client = cluster.deploy(&cluster.write_app("cold", APP));
    let key = uuid_v7(SystemTime::now());
    let refused = eventually("it has had its runs", || {
        let answer = client.post("readOn", Some(&key), b"{}").unwrap();
        assert_eq!(answer.body["retryable"], true, "{}", answer.body);
        (answer.body["code"] == "too_many_misses").then_some(answer)
    });
    assert_eq!(refused.status, 503);
    eventually("it is logged", || cluster.run("logs cold").contains("128 MiB").then_some(()));

    client.call("enough", json!({})).ok();
    assert_eq!(client.send("readOn", &key, json!({})).ok(), 1);
    assert!(client.call("hoard", json!({})).thrown().contains("128 MiB"));
}
