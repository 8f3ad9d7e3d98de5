//! `ctx.orderedId()`.

use serde_json::json;

use crate::harness::{Cluster, together};

const APP: &str = r#"import { map, mutation, query } from "hence";
    const chat = map<null>("chat");
    export const make = mutation((ctx) => [ctx.orderedId(), ctx.orderedId()]);
    const post = async (ctx: any, { room }: { room: string }) => {
        const seen = (await chat.entries(ctx, room, { limit: 1, reverse: true })).map(([id]) => id);
        const callee = () => room === "callees" ? ctx.call(make, {}, { affinity: `${Math.random()}` }) : [];
        const ids = [...seen, ctx.orderedId(), ...await callee(), ...await callee(), ctx.orderedId()];
        chat.put(ctx, room, ids.at(-1), null);
        return ids;
    };
    export const free = mutation(post);
    export const guarded = mutation({ guard: "room" }, post);
    export const inQuery = query((ctx: any) => ctx.orderedId());"#;

#[test]
fn an_ordered_id_sorts_after_those_of_earlier_requests_callees_and_turns_at_a_guard() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --ledgers 2");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    cluster.run("scale app --min 3 --max 3");
    cluster.wait_for_executors(3);
    for (function, room) in [("free", "open"), ("free", "callees"), ("guarded", "busy")] {
        together(16, |_| {
            let mut client = client.stranger();
            for _ in 0..30 {
                let ids: Vec<String> =
                    serde_json::from_value(client.call(function, json!({ "room": room })).ok()).unwrap();
                assert!(ids.len() >= 2 && ids.is_sorted_by(|a, b| a < b), "{room}: {ids:?}");
            }
        });
    }
    assert_eq!(client.call("make", json!({})).ok()[0].as_str().unwrap().len(), 40);
    assert!(client.call("inQuery", json!({})).thrown().contains("only a mutation"));
}
