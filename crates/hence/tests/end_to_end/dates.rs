//! Keys with dates, as they are read: of every kind, through memos and live queries, and after exports and restores.

use std::time::SystemTime;

use serde_json::{Value, json};

use crate::backups::now_ms;
use crate::clears::{clears, in_turn, never_written, only, reads, writes};
use crate::full_disks::{self, try_to_write};
use crate::harness::{Client, Cluster, Waiting, eventually, uuid_v7};
use crate::store_files::{BRISK, PURGING, find, store_folders, wait_until_committed};

const APP: &str = "import * as hence from 'hence';
    const kinds = ['register', 'versions', 'counter', 'max', 'set', 'map', 'feed'];
    const families = Object.fromEntries(kinds.map((kind) => [kind, hence[kind](kind)]));
    const take = (ctx, [verb, id, ...rest], [kind, method] = verb.split('.')) => families[kind][method](ctx, id, ...rest);
    const play = (ctx, { steps }) => Promise.all(steps.map(async (step) => (await take(ctx, step)) ?? 'undefined'));
    export const read = hence.query(play), write = hence.mutation(play);
    const remembered = hence.memo(play);
    export const byMemo = hence.query((ctx, args) => remembered.get(ctx, args));
    export const byCallee = hence.query((ctx, args) => ctx.call(read, args, { affinity: 'elsewhere' }));
    export const timed = hence.query(async (ctx, args) => [ctx.now(), await play(ctx, args), await remembered.get(ctx, args)]);";
const DAY_MS: u64 = 86_400_000;

fn serving(options: &str) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up(options);
    let client = cluster.deploy(&cluster.write_app("dated", APP));
    (cluster, client)
}

fn dates(id: &str, at: u64) -> Value {
    clears(id, json!({ "at": at }))
}

#[test]
fn a_key_of_any_kind_is_read_until_its_date_and_never_after() {
    let (cluster, mut client) = serving("--storage 3");
    cluster.run("jobs dated --pause");
    let undated = client.call("write", json!({"steps": clears("soon", json!({}))}));
    assert!(undated.thrown().contains("give no options"));
    client.write(in_turn([writes("tomorrow", "old"), dates("tomorrow", now_ms() + DAY_MS)]));
    let at = now_ms() + 2000;
    client.write(in_turn([writes("soon", "old"), dates("soon", at)]));
    (0..3).for_each(|_| drop(client.write(dates("soon", at))));
    loop {
        let found = client.call("timed", json!({"steps": reads("soon")})).ok();
        let is_over = found[0].as_u64().unwrap() >= at;
        let expected = if is_over { never_written() } else { only("old") };
        assert_eq!([&found[1], &found[2]], [&expected; 2], "at {}", found[0]);
        if is_over {
            break;
        }
    }
    // The date has gone with the old value, and to give it again empties the new one.
    assert_eq!(
        client.write(in_turn([writes("soon", "new"), reads("soon")])).as_array().unwrap()[7..],
        only("new").as_array().unwrap()[..]
    );
    assert_eq!(client.read(reads("soon")), only("new"));
    client.write(in_turn([writes("soon", "newer"), dates("soon", at)]));
    assert_eq!(
        client.read(in_turn([reads("soon"), reads("tomorrow")])),
        in_turn([never_written(), only("old")])
    );
    cluster.run("verify");
}

#[test]
fn a_live_query_is_answered_when_its_key_expires_however_it_read_that() {
    let (cluster, mut client) = serving("--storage 3");
    cluster.run("scale dated --min 3");
    cluster.wait_for_executors(3);
    client.write(writes("id", "old"));
    let waits = ["read", "byMemo", "byCallee"]
        .map(|name| Waiting::begin(&client, name, json!({"steps": reads("id")})));
    cluster.await_waits(3);
    let at = now_ms() + 1500;
    client.write(dates("id", at));
    assert_eq!(waits.map(|wait| wait.answer().ok()), [(); 3].map(|()| never_written()));
    assert!(client.call("timed", json!({"steps": []})).ok()[0].as_u64().unwrap() >= at);
}

/// The lines of an export that have dates, in order.
fn dated_lines(cluster: &Cluster, folder: &str) -> Vec<String> {
    cluster.run(&format!("export dated {folder}"));
    let files = std::fs::read_dir(cluster.scratch.path().join(folder)).unwrap();
    let text = String::from_iter(files.filter_map(|file| std::fs::read_to_string(file.unwrap().path()).ok()));
    assert!(!text.contains("gone"), "{text}");
    let mut lines =
        Vec::from_iter(text.lines().filter(|line| line.contains(r#""expires""#)).map(String::from));
    lines.sort();
    lines
}

#[test]
fn exports_imports_and_restores_keep_dates_and_leave_out_what_has_expired() {
    let (cluster, mut client) = serving("--storage 3");
    cluster.back_up();
    let tomorrow = now_ms() + DAY_MS;
    client.write(in_turn([writes("kept", "old"), dates("kept", tomorrow), dates("bare", tomorrow)]));
    client.write(in_turn([writes("gone", "old"), dates("gone", now_ms() - 1000)]));
    let lines = dated_lines(&cluster, "first");
    assert_eq!(lines.len(), 14, "{lines:?}");
    assert_eq!(
        cluster
            .run("state dated register")
            .lines()
            .filter(|line| ["kept", "bare", "gone"].iter().any(|id| line.contains(id)))
            .count(),
        1
    );
    cluster.wait_until_backed_up();
    cluster.run("backup verify backup");

    let (restored, mut client) = cluster.restore(&client, "--storage 3");
    assert_eq!(dated_lines(&restored, "second"), lines);
    client.write(in_turn([clears("kept", Value::Null), writes("bare", "replaced")]));
    // Of a key's lines, that with the latest date counts.
    let earlier = lines
        .iter()
        .filter(|line| line.contains("bare"))
        .map(|line| line.replace("bare", "kept").replace(&tomorrow.to_string(), "1"));
    let sets = Vec::from_iter(earlier.filter(|line| line.contains(r#""set""#)));
    std::fs::write(restored.scratch.path().join("lines.jsonl"), [lines.clone(), sets].concat().join("\n"))
        .unwrap();
    restored.run("import dated lines.jsonl");
    assert_eq!(client.read(in_turn([reads("kept"), reads("bare")])), in_turn([only("old"), never_written()]));
    assert_eq!(dated_lines(&restored, "third"), lines);
    // A request has seen an imported date, so it can bring that forward.
    client.write(dates("kept", now_ms() - 1000));
    assert_eq!(client.read(reads("kept")), never_written());
}

#[test]
fn an_expired_key_and_its_id_leave_every_disk() {
    let (cluster, mut client) = serving(&format!("{BRISK} {PURGING}"));
    client.write(writes("a secret id", "a secret"));
    wait_until_committed(&mut client, &store_folders(&cluster), "a secret id");
    // Stores keep a key for a minute after its date.
    client.write(dates("a secret id", now_ms() - 55_000));
    eventually("no file has it", || find(&cluster.dir(), "a secret").is_empty().then_some(()));
    assert_eq!(client.read(reads("a secret id")), never_written());
    cluster.run("verify");
}

#[test]
fn a_full_cluster_takes_a_date_and_has_room_after_it() {
    let (_cluster, mut client) = serving(&format!("--storage 3 --store-disk-mb 16 {}", full_disks::BRISK));
    let (mut filler, mut batches) = (client.stranger(), 0..);
    let mut await_answer = |status, id| {
        eventually(&format!("a write gets {status}"), || {
            let batch = batches.next()?;
            let put =
                |index| json!(["map.put", id, format!("{batch}/{index}"), full_disks::value(batch, index)]);
            try_to_write(&mut filler, &uuid_v7(SystemTime::now()), (0..25).map(put).collect())
                .filter(|it| it.0 == status)
        })
    };
    await_answer(507, "large");
    client.write(dates("large", now_ms() - 55_000));
    await_answer(200, "other");
}
