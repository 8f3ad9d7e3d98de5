//! What the function API promises of un-awaited work, ids, late removes and reads that are too large.

use serde_json::json;

use crate::harness::Cluster;

#[test]
fn work_that_is_not_awaited_counts_whole_or_not_at_all() {
    let (_cluster, mut client) = Cluster::serving();
    let add = |id: &str| json!(["detach", ["register.get", id], ["counter.add", id, 1]]);
    let call = |step, affinity: &str| json!(["detach", ["call", "write", {"steps": [step]}, affinity]]);
    client.write(json!([add("a"), call(add("b"), ""), call(add("c"), "far")]));

    let throw = json!(["detach", ["register.get", "cold"], ["throw", "late"]]);
    let failed = client.call("write", json!({"steps": [add("a"), call(throw, "far")]}));
    assert!(failed.thrown().contains("late"));
    assert_eq!(client.read(json!([["counter.getMany", ["a", "b", "c"]]])), json!([[1, 1, 1]]));
}

/// A hash of a counter looks random, but XXH3's last steps can be undone, which shows the counter.
#[test]
fn an_id_does_not_give_away_the_next() {
    let (_cluster, mut client) = Cluster::serving();
    let unmix = |mut bits: u64| {
        const MULTIPLIER: u64 = 0x9fb2_1c65_1e98_df25;
        let inverse = (0..6).fold(1u64, |x, _| x.wrapping_mul(2u64.wrapping_sub(MULTIPLIER.wrapping_mul(x))));
        bits = (bits ^ bits >> 28 ^ bits >> 56).wrapping_mul(inverse);
        (bits ^ ((bits >> 35) + 8)).wrapping_mul(inverse)
    };
    let ids = client.read(json!(vec![["uuid"]; 21]));
    let states = Vec::from_iter(ids.as_array().unwrap().iter().map(|id| {
        let bits = u64::from_str_radix(&id.as_str().unwrap()[19..].replace('-', ""), 16).unwrap();
        [0, 1, 2, 3].map(|hidden| unmix(bits >> 48 << 50 | hidden << 48 | bits & 0xffff_ffff_ffff))
    }));
    let is_near = |a: &[u64], b: &[u64]| a.iter().any(|a| b.iter().any(|b| (a ^ b).count_ones() <= 12));
    assert!(states.windows(2).filter(|pair| is_near(&pair[0], &pair[1])).count() < 2);
}

#[test]
fn only_seen_spares_what_the_client_had_not_seen() {
    let (_cluster, mut phone) = Cluster::serving();
    phone.write(json!([["set.add", "hidden", "old"], ["versions.put", "draft", "old"]]));
    let mut laptop = phone.stranger();
    laptop.join(&phone);
    // As this is a barrier, the phone's next request runs on a snapshot that holds it.
    let steps = json!([["set.add", "hidden", "new"], ["versions.put", "draft", "laptop"]]);
    laptop.call("barrier", json!({"steps": steps})).ok();

    let only_seen = json!({"onlySeen": true});
    let reads = [json!(["set.members", "hidden"]), json!(["versions.get", "draft"])];
    let steps = json!([
        ["set.remove", "hidden", "old", only_seen],
        ["call", "write", {"steps": [["set.remove", "hidden", "new", only_seen]]}, "far"],
        ["versions.put", "draft", "phone", only_seen],
        reads[0],
        reads[1]
    ]);
    assert_eq!(phone.write(steps.clone()), json!([[], ["new"], ["laptop", "phone"]]));
    assert_eq!(phone.read(json!(reads)), json!([["new"], ["laptop", "phone"]]));
    assert_eq!(phone.write(steps), json!([[], [], ["phone"]]), "by now it has seen them");

    let misspelt = phone.call("write", json!({"steps": [["set.remove", "a", "b", {"onlyseen": true}]]}));
    assert!(misspelt.thrown().contains("no option"));
}

const LARGE: &str = r#"
import { feed, mutation, query } from "hence";
const feeds = [0, 1, 2, 3].map((number) => feed(`feed${number}`));

export const append = mutation((ctx, { to }) => feeds[to].append(ctx, "a", "x".repeat(6e6)));
export const readAll = query(async (ctx) => (await Promise.all(feeds.map((each) => each.newest(ctx, "a")))).length);
"#;

/// The four feeds are on the same three stores, and a store's answer has room for one of them. Together they are more
/// than one fetch may hold, which is no limit of the function's. One that is over 32 MiB is too large, though it was cached.
#[test]
fn reads_that_can_never_fit_are_not_retryable() {
    let (cluster, _) = Cluster::serving();
    let mut client = cluster.deploy(&cluster.write_app("large", LARGE));
    for number in 0..12 {
        client.call("append", json!({"to": number % 4})).ok();
    }
    cluster.wait_until_whole();
    assert_eq!(client.call("readAll", json!({})).ok(), 4);
    for _ in 0..3 {
        client.call("append", json!({"to": 0})).ok();
    }
    cluster.wait_until_whole();
    assert!(client.call("readAll", json!({})).thrown().contains("too large"));
}
