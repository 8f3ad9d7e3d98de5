//! `ctx.orderedId()`.

use serde_json::json;

use crate::harness::{Cluster, together};

const APP: &str = r#"import { AppError, map, mutation, query } from "hence";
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
    export const fail = mutation((ctx) => {
        for (const draft of "abc") chat.put(ctx, "drafts", draft, null);
        throw new AppError([ctx.orderedId(), ctx.orderedId()]);
    });
    export const failDeeper = mutation((ctx) => ctx.call(fail, {}));
    export const survive = mutation(async (ctx, affinity: string | null) => {
        const attempt = (fn: any) => ctx.call(fn, {}, { affinity }).catch((error: any) => error.data);
        const ids = [...await attempt(fail), ctx.orderedId(), ...await attempt(failDeeper), ctx.orderedId()];
        return [ids, await chat.entries(ctx, "drafts")];
    });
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
    for affinity in [json!(null)].into_iter().chain((0..6).map(|it| json!(it.to_string()))) {
        let (ids, drafts): (Vec<String>, Vec<()>) =
            serde_json::from_value(client.call("survive", affinity).ok()).unwrap();
        assert!(ids.len() == 6 && ids.is_sorted_by(|a, b| a < b) && drafts.is_empty(), "{ids:?}");
    }
    assert_eq!(client.call("make", json!({})).ok()[0].as_str().unwrap().len(), 40);
    assert!(client.call("inQuery", json!({})).thrown().contains("only a mutation"));
}
