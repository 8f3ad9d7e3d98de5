//! Sweeps: what is deleted or has expired leaves an index, whatever its size, and the jobs for that stay few.

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, succeeds};
use crate::indexes::{serving, stored, write};

const APP: &str = r#"import { index, map, mutation, query, register } from "hence";
    const docs = register<any>("docs"), notes = map<any>("notes", { retirable: true });
    const spin = (ms = 0) => { for (let turn = 0; turn < 20_000 * ms; turn++); };
    const entries = ({ words, ms }: any) => (spin(ms), words.map((word: string) => ({ in: word })));
    const byWord = index("byWord", docs, entries);
    index("noted", notes, entries);
    const apply = (ctx: any, steps: any[]) => steps.forEach(([family, method, ...rest]) => ({ docs, notes } as any)[family][method](ctx, ...rest));
    export const write = mutation((ctx, { steps }: any) => apply(ctx, steps));
    export const note = mutation((ctx, user: string) => notes.put(ctx, user, ctx.orderedId(), { words: ["private"] }));
    export const endIn = mutation((ctx, { family, ids, ms }: any) => apply(ctx, ids.map((id: string, at: number) => [family, "clear", id, { at: ctx.now() + ms + at }])));
    export const listAndWrite = mutation(async (ctx, { steps }: any) => {
      const page = byWord.page(ctx, "all");
      apply(ctx, steps);
      return (await page).items.map((it) => it.id);
    });"#;

/// The app's counts of jobs, with those of every write so far.
pub fn jobs(cluster: &Cluster) -> Value {
    cluster.run("indexes app");
    serde_json::from_str(&cluster.run("jobs app --json")).unwrap()
}

fn await_no_entry(cluster: &Cluster, index: &str) {
    eventually("the sweeps", || (stored(cluster, index) == [json!([]), json!([])]).then_some(()));
}

fn words(count: usize) -> Value {
    json!({ "words": Vec::from_iter((0..count).map(|word| format!("w{word}"))) })
}

#[test]
fn a_put_that_a_retired_key_drops_leaves_no_entry() {
    let (cluster, mut client) = serving(APP);
    write(&mut client, json!([["notes", "retire", "ann"]]));
    eventually("its sweep", || (jobs(&cluster)["due"] == 0).then_some(()));
    // The key stays retired, whatever later code says of its family.
    succeeds(
        cluster.command("deploy").arg(cluster.write_app("app", &APP.replace(", { retirable: true }", ""))),
    );
    client.call("note", json!("ann")).ok();
    jobs(&cluster);
    await_no_entry(&cluster, "noted");
}

#[test]
fn a_sweep_that_breaks_a_limit_is_divided_until_it_does_not() {
    let wide = r#"const wide = (doc: any) => Array.from({ length: 60 }, (_, at) => ({ in: doc.words[0], by: `${at}`.padEnd(950) }));
        for (const name of ["a", "b", "c", "d"]) index(name, docs, wide);"#;
    let (cluster, mut client) = serving(&format!("{APP}{wide}"));
    let ids = Vec::from_iter((0..25).map(|id| id.to_string()));
    ids.iter().for_each(|id| write(&mut client, json!([["docs", "put", id, { "words": [id] }]])));
    eventually("their sweeps", || (jobs(&cluster)["due"] == 0).then_some(()));
    // One sweep has all these keys, and to remove their entries takes more than a request may write.
    write(&mut client, ids.iter().map(|id| json!(["docs", "delete", id])).collect());
    ["a", "d", "byWord"].iter().for_each(|index| await_no_entry(&cluster, index));
    assert!(!cluster.run("logs app").contains("$sweep: error"));
}

#[test]
fn a_key_has_few_waiting_sweeps_however_often_it_is_renewed() {
    let (cluster, mut client) = serving(APP);
    let many = Vec::from_iter((0..1100).map(|id| id.to_string()));
    for ms in 0..50 {
        client.call("endIn", json!({ "family": "docs", "ids": ["a", "b"], "ms": 86_400_000 + ms })).ok();
    }
    let waiting = jobs(&cluster)["later"].as_u64().unwrap();
    assert!((2..=4).contains(&waiting), "{waiting}");
    cluster.run("jobs app --pause");
    for ms in 0..3 {
        client.call("endIn", json!({ "family": "docs", "ids": many, "ms": 86_400_000 + ms })).ok();
    }
    assert_eq!(jobs(&cluster)["due"], 3 * 1100 / 25);
    cluster.run("jobs app --resume");
    let counts = eventually("the first sweeps", || Some(jobs(&cluster)).filter(|it| it["due"] == 0));
    assert!((1102..=2204).contains(&counts["later"].as_u64().unwrap()), "{counts}");
}

#[test]
fn a_map_that_begins_a_new_life_loses_the_entries_of_its_last() {
    let (cluster, mut client) = serving(APP);
    write(&mut client, json!([["notes", "put", "room", "old", { "words": ["old"] }]]));
    client.call("endIn", json!({ "family": "notes", "ids": ["room"], "ms": 0 })).ok();
    write(&mut client, json!([["notes", "put", "room", "new", { "words": ["new"] }]]));
    client.call("endIn", json!({ "family": "notes", "ids": ["room"], "ms": 86_400_000 })).ok();
    eventually("the sweep", || (stored(&cluster, "noted")[0] == json!(["new"])).then_some(()));
}

#[test]
fn a_busy_records_backlog_is_swept() {
    let (cluster, mut client) = serving(APP);
    cluster.run("jobs app --pause");
    for word in 0..200 {
        write(&mut client, json!([["docs", "put", "busy", { "words": [format!("w{word}")] }]]));
    }
    cluster.run("jobs app --resume");
    eventually("the sweeps", || (stored(&cluster, "byWord")[0] == json!(["w199"])).then_some(()));
}

#[test]
fn a_sweep_in_the_slow_lane_keeps_the_entries_of_a_key_that_can_still_be_renewed() {
    let (cluster, mut client) = serving(APP);
    let began = std::time::Instant::now();
    cluster.run("jobs app --pause");
    write(&mut client, json!([["docs", "put", "slow", { "words": ["first"], "ms": 100 }]]));
    write(
        &mut client,
        json!([["docs", "put", "other", { "words": ["other"], "ms": 100 }], ["docs", "delete", "slow"]]),
    );
    write(&mut client, json!([["docs", "put", "slow", { "words": ["second"], "ms": 100 }]]));
    client.call("endIn", json!({ "family": "docs", "ids": ["slow"], "ms": 0 })).ok();
    cluster.run("jobs app --resume");
    eventually("the sweeps", || (jobs(&cluster)["due"] == 0).then_some(()));
    let lists = stored(&cluster, "byWord")[0].to_string();
    assert!(!lists.contains("first"), "{lists}");
    assert!(lists.contains("second") || began.elapsed() > hence_lattice::MAX_LATENESS, "{lists}");
}

#[test]
fn a_page_does_not_see_the_writes_that_follow_its_start() {
    let (_cluster, mut client) = serving(APP);
    write(
        &mut client,
        json!([["docs", "put", "a", { "words": ["all"] }], ["docs", "put", "b", { "words": ["all"] }]]),
    );
    let steps = json!([["docs", "delete", "a"], ["docs", "put", "c", { "words": ["all"] }]]);
    assert_eq!(client.call("listAndWrite", json!({ "steps": steps })).ok(), json!(["a", "b"]));
}

#[test]
fn the_last_date_leaves_an_export_that_a_new_app_imports_with_its_jobs_after_a_restart() {
    let (cluster, mut client) = serving(APP);
    write(&mut client, json!([["docs", "put", "a", words(1)], ["docs", "clear", "a", { "at": 8.64e15 }]]));
    let out = cluster.scratch.path().join("out");
    succeeds(cluster.command("export app").arg(&out));
    cluster.run("down");
    cluster.up("");
    cluster.deploy(&cluster.write_app("copy", APP));
    cluster.run("scale copy --max 0");
    let files = out.read_dir().unwrap().map(|entry| entry.unwrap().path());
    succeeds(cluster.command("import copy").args(files));
    cluster.run("scale copy --max 1");
    assert_eq!(cluster.run("state copy $index/byWord/entries"), "w0");
}

#[test]
fn a_full_cluster_sweeps_its_indexes_and_streams_and_can_drop_an_index() {
    let cluster = Cluster::unstarted();
    cluster.up(&format!("--storage 3 --store-disk-mb 16 {}", crate::full_disks::BRISK));
    let source = format!("{}\nchanges('out', docs);", APP.replace("{ index,", "{ changes, index,"));
    let mut client = cluster.deploy(&cluster.write_app("app", &source));
    write(&mut client, json!([["docs", "put", "wide", words(200)]]));
    succeeds(cluster.command("changes app out --once").args(["--", "cat"]));
    let mut count = 0;
    eventually("it is full", || {
        count += 1;
        let note = json!({ "words": [], "text": Vec::from_iter((0..25).map(|at| crate::full_disks::value(count, at))) });
        let put = json!({ "steps": [["notes", "put", count.to_string(), "a", note]] }).to_string();
        (client.post("write", None, put.as_bytes()).ok()?.status == 507).then_some(())
    });

    write(&mut client, json!([["docs", "delete", "wide"]]));
    await_no_entry(&cluster, "byWord");
    eventually("the deletion", || cluster.run("changes app out").contains(r#""id":"wide"}"#).then_some(()));
    let without = source.replace(r#"index("noted", notes, entries);"#, "");
    succeeds(cluster.command("deploy").arg(cluster.write_app("app", &without)));
}
