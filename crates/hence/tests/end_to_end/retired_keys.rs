//! `retire`, the delete that no write undoes.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

const APP: &str = r#"import { counter, feed, index, map, max, mutation, query, register, set, versions } from "hence";
    const on = { retirable: true } as const;
    const [r, v, c, x] = [register<string>("r", on), versions("v", on), counter("c", on), max("x", on)];
    const [s, m, f] = [set("s", on), map("m", on), feed("f", on)];
    const listed = index("listed", r, () => [{ in: "all" }]);
    export const read = query(async (ctx, { id }) => [
        await r.get(ctx, id) ?? null, await v.get(ctx, id), await c.get(ctx, id), await x.get(ctx, id) ?? null,
        await s.members(ctx, id), await m.entries(ctx, id), await f.newest(ctx, id),
    ]);
    export const edit = mutation((ctx, { id }) => {
        r.put(ctx, id, "text"), v.put(ctx, id, 1), c.add(ctx, id, 1), x.raise(ctx, id, 1);
        s.add(ctx, id, "a"), m.put(ctx, id, "a", 1), f.append(ctx, id, 1);
        r.clear(ctx, id, { at: ctx.now() + 3_600_000 });
        return ctx.call(read, { id });
    });
    export const retire = mutation((ctx, { id }) => {
        [r, v, c, x, s, m, f].forEach((family) => family.retire(ctx, id));
        return ctx.call(edit, { id });
    });
    export const clear = mutation((ctx, { id }) => r.clear(ctx, id));
    export const all = query(async (ctx) => (await listed.page(ctx, "all")).items.map(({ id }) => id));"#;

#[track_caller]
fn assert_only_one_key_takes_writes(client: &mut Client) {
    assert_eq!(client.call("edit", json!({ "id": "kept" })).ok()[0], "text");
    for id in 0..20 {
        for function in ["edit", "read"] {
            assert_eq!(
                client.call(function, json!({ "id": id.to_string() })).ok(),
                empty(),
                "{function} {id}"
            );
        }
    }
    assert_eq!(client.call("all", json!({})).ok(), json!(["kept"]));
}

fn empty() -> Value {
    json!([null, [], 0, null, [], [], []])
}

#[test]
fn a_retired_key_stays_empty_through_races_a_restart_and_an_export() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --ledgers 2");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    let sessions = together(4, |caller| {
        let mut client = client.stranger();
        for id in (0..20).map(|id| json!({ "id": id.to_string() })) {
            client.call("edit", id.clone()).ok();
            let result = client.call(if caller == 0 { "retire" } else { "edit" }, id).ok();
            assert!(caller > 0 || result == empty(), "{result}");
        }
        client
    });
    sessions.iter().for_each(|session| client.join(session));
    assert!(client.call("clear", json!({ "id": "0" })).thrown().contains("use retire"));
    assert_only_one_key_takes_writes(&mut client);

    cluster.run("down");
    cluster.up("");
    eventually("an executor", || (!client.call("all", json!({})).retryable()).then_some(()));
    assert_only_one_key_takes_writes(&mut client);

    let (export, input) = (cluster.dir().join("export"), cluster.dir().join("input.jsonl"));
    cluster.run(&format!("export app {}", export.display()));
    let files = std::fs::read_dir(&export).unwrap().map(|entry| entry.unwrap().path());
    let files = files.filter(|path| path.extension().is_some_and(|it| it == "jsonl"));
    let exported = String::from_iter(files.map(|path| std::fs::read_to_string(path).unwrap()));
    // The index's jobs are left behind.
    let data = exported.lines().filter(|line| !line.contains(r#""family":"$"#));
    let stale = [r#"{"family":"r","id":"0","value":"old"}"#, r#"{"family":"s","id":"0","value":["old"]}"#];
    std::fs::write(&input, Vec::from_iter(data.chain(stale)).join("\n")).unwrap();
    let mut copy = cluster.deploy(&cluster.write_app("copy", APP));
    cluster.run(&format!("import copy {}", input.display()));
    assert_only_one_key_takes_writes(&mut copy);
}
