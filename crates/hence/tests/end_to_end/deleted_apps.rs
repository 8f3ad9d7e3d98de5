//! `hence delete`, of an app and of a family that an app has dropped.

use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use hence_backup::Backup;
use hence_backup::storage::Folder;
use hence_lattice::Span;
use serde_json::{Value, json};

use crate::backups::{assert_says, await_output};
use crate::harness::{Client, Cluster, Tallies, eventually, fails};
use crate::online_export::export;
use crate::restores::destroy;

const BRISK: &str = "--storage 3 --request-limit-s 3 --history-s 4";
/// Compression leaves it as it is.
const SECRET: &str = "Hq4Zx8Vw2Jm6";

const NOTES: &str = "import { counter, memo, mutation, query, register } from 'hence';
    const [notes, counts] = [register('notes'), counter('counts')];
    const noted = memo((ctx, id) => notes.get(ctx, id));
    export const count = mutation((ctx) => counts.add(ctx, 'jobs', 1));
    export const tick = mutation({ every: 1000 }, (ctx) => counts.add(ctx, 'ticks', 1));
    export const put = mutation({ barrier: true, guard: 'id' }, (ctx, { id, text }) => {
      notes.put(ctx, id, text), ctx.schedule(count, {});
    });
    export const expire = mutation((ctx, { id }) => {
      for (const family of [notes, counts]) family.clear(ctx, id, { at: ctx.now() + 1 });
      counts.add(ctx, id, 1);
    });
    const ids = Array.from({ length: 500 }, (_, id) => `${id}`);
    export const expireAll = mutation((ctx, { at, counted, prefix = '' }) => ids.forEach((id) => {
      counts.add(ctx, id, 1), counted ? counts.clear(ctx, id, { at }) : notes.clear(ctx, prefix + id, { at });
    }));
    export const get = query((ctx, { id }) => noted.get(ctx, id));
    export const counted = query((ctx, { id }) => counts.get(ctx, id));";

const WITHOUT_NOTES: &str = "import { counter, query } from 'hence';
    const counts = counter('counts');
    export const counted = query((ctx, { id }) => counts.get(ctx, id));";

fn deploy(cluster: &Cluster) -> Client {
    cluster.deploy(&cluster.write_app("app", NOTES))
}

fn put(client: &mut Client, id: &str, text: &str) {
    client.send("put", &format!("the key for {id}"), json!({"id": id, "text": text})).ok();
}

fn get(client: &Client, id: &str) -> Value {
    client.stranger().call("get", json!({ "id": id })).ok()
}

#[track_caller]
fn await_count(client: &mut Client, id: &str, count: u64) {
    eventually(id, || {
        (client.call("counted", json!({ "id": id })).ok().as_u64() >= Some(count)).then_some(())
    });
}

/// Starts the command, and freezes it once the map has the deletion.
fn freeze_in(cluster: &Cluster, words: &str) -> Child {
    // It waits for as long as a request may take, which leaves time for this.
    cluster.run("settings --request-limit-s 15 --history-s 16");
    let child = cluster.command(words).stderr(Stdio::piped()).spawn().unwrap();
    await_output(cluster, "status", "has not finished");
    signal(&child, libc::SIGSTOP);
    cluster.run("settings --request-limit-s 3 --history-s 4");
    child
}

fn signal(child: &Child, signal: i32) {
    // SAFETY: `kill` takes no pointers.
    unsafe { libc::kill(child.id() as i32, signal) };
}

#[test]
fn an_apps_successor_starts_empty_and_its_bytes_leave_the_stores() {
    let (cluster, bystander) = Cluster::serving_with(&format!("{BRISK} --ledgers 2 --purge-after-s 10"));
    let is_stored = || {
        let stores = cluster.nodes("store").into_iter().map(|node| node.dir.unwrap().join("store"));
        Command::new("grep").args(["-rqs", SECRET]).args(stores).status().unwrap().success()
    };
    let line = json!({"family": "notes", "id": "imported", "value": 1});
    std::fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    let mut old = deploy(&cluster);
    cluster.run("import app lines --name first");
    put(&mut old, "a", SECRET);
    put(&mut old, SECRET, "");
    assert_eq!(get(&old, "a"), SECRET);
    await_count(&mut old, "ticks", 2);
    eventually("a store has it", || is_stored().then_some(()));

    assert_says(cluster.refuses("delete app"), "--yes");
    let tallies = Tallies::during(&bystander, || {
        cluster.run("delete app --yes");
        for gateway in cluster.status().gateways {
            let mut client = Client { gateways: vec![gateway], ..old.stranger() };
            assert_eq!(client.call("get", json!({"id": "a"})).status, 401);
        }
    });
    cluster.wait_for_executors(3);
    assert_says(cluster.refuses("delete app --yes"), "there is no app");

    let mut new = deploy(&cluster);
    assert_eq!([get(&new, "a"), get(&new, "imported")], [Value::Null, Value::Null]);
    assert_eq!(old.call("get", json!({"id": "a"})).status, 401);
    put(&mut new, "a", "under the same idempotency key");
    assert_eq!(get(&new, "a"), "under the same idempotency key");
    await_count(&mut new, "jobs", 1);
    await_count(&mut new, "ticks", 1);
    cluster.run("import app lines --name first");
    assert_eq!(get(&new, "imported"), 1);
    assert_eq!(cluster.run("state app notes"), "a\nimported");
    assert_eq!(export(&cluster, "app", "out")["counts/jobs"], 1);
    new.call("expire", json!({"id": "a"})).ok();
    eventually("it has expired", || get(&new, "a").is_null().then_some(()));

    eventually("the stores have purged it", || (!is_stored()).then_some(()));
    tallies.assert_none_is_lost(&bystander);
    cluster.wait_until_whole();
}

#[test]
fn a_dropped_family_is_named_and_deleted_and_a_command_that_wakes_late_clears_nothing() {
    let cluster = Cluster::unstarted();
    cluster.up(BRISK);
    let mut client = deploy(&cluster);
    put(&mut client, "a", "old");
    assert_eq!(get(&client, "a"), "old");
    await_count(&mut client, "jobs", 1);
    let delete = "delete app --family notes --yes";
    assert_says(cluster.refuses(delete), "declares the family notes");
    cluster.write_app("app", WITHOUT_NOTES);
    assert_says(cluster.run("deploy app"), "no longer declares notes");
    assert!(
        cluster.run("state app").lines().any(|line| line.starts_with("notes") && line.contains("dropped"))
    );

    let late = freeze_in(&cluster, delete);
    assert_says(cluster.refuses("rollback app"), "has not finished");
    assert_says(cluster.run(delete), "with 1 keys");
    assert!(!cluster.run("state app").contains("notes"));
    cluster.run("rollback app");
    assert_eq!(get(&client, "a"), Value::Null);
    assert_eq!(client.call("counted", json!({"id": "jobs"})).ok(), 1);
    put(&mut client, "b", "new");

    signal(&late, libc::SIGCONT);
    assert_says(String::from_utf8(late.wait_with_output().unwrap().stderr).unwrap(), "another command");
    put(&mut client, "c", "a barrier after it");
    assert_eq!(get(&client, "b"), "new");
    cluster.wait_until_whole();
}

#[test]
fn a_deletion_that_is_interrupted_outlasts_a_restore_and_goes_on_when_it_is_run_again() {
    let old = Cluster::unstarted();
    old.up(BRISK);
    let mut client = deploy(&old);
    put(&mut client, "a", "old");
    old.back_up();
    let mut command = freeze_in(&old, "delete app --yes");
    command.kill().unwrap();
    command.wait().unwrap();
    old.wait_until_backed_up();
    destroy(&old);

    let (new, _) = old.restore(&client, "--storage 3");
    assert_says(fails(new.command("deploy").arg(new.write_app("app", NOTES))), "has not finished");
    new.nodes("store")[0].kill();
    new.run_until_it_succeeds("node start storage-1");
    new.run("delete app --yes");
    assert_eq!(get(&deploy(&new), "a"), Value::Null);
}

#[test]
fn a_deleted_familys_expiries_clear_nothing_that_is_written_later() {
    let cluster = Cluster::unstarted();
    cluster.up(BRISK);
    let mut client = deploy(&cluster);
    cluster.run("jobs app --pause");
    client.call("expire", json!({"id": "a"})).ok();
    cluster.write_app("app", WITHOUT_NOTES);
    cluster.run("deploy app");
    cluster.run("delete app --family notes --yes");
    cluster.run("rollback app");
    put(&mut client, "a", "new");

    cluster.run("jobs app --resume");
    await_output(&cluster, "jobs app", "0 due, 0 later");
    put(&mut client, "b", "a barrier after them");
    assert_eq!(get(&client, "a"), "new");
    assert_eq!(client.call("counted", json!({"id": "a"})).ok(), 0);
}

#[test]
fn rule_881_a_restore_to_just_before_the_last_clear_has_the_deletion_unfinished() {
    let old = Cluster::unstarted();
    old.up(BRISK);
    let mut client = deploy(&old);
    put(&mut client, "a", "old");
    old.write_app("app", WITHOUT_NOTES);
    old.run("deploy app");
    old.back_up();
    let delete = "delete app --family notes --yes";
    let mut first = freeze_in(&old, delete);
    first.kill().unwrap();
    first.wait().unwrap();
    let before = old.wait_until_backed_up();
    old.wait_until_backed_up();
    // So no writer can tell how late the deletion ended.
    let writers = old.nodes("controller").into_iter().map(|node| node.thread("backup").unwrap());
    let frozen = Vec::from_iter(writers.filter(|writer| writer.freeze()));
    old.run(delete);
    frozen.into_iter().for_each(|writer| writer.thaw());
    let after = old.wait_until_backed_up();
    destroy(&old);

    let backup = Backup::open(Arc::new(Folder::new(old.backup_folder()))).unwrap();
    let plan = backup.plan(backup.cut_at(after).unwrap(), &Span::ALL.into()).unwrap();
    let mut records = plan.records(backup.cut_at(before).unwrap()).map(Result::unwrap);
    let clear = records.find(|it| it.writes[0].ids[0] == "a").unwrap().stamp().time();
    let date = (before..after).rfind(|&date| backup.cut_at(date).is_ok_and(|cut| cut < clear)).unwrap();
    let (new, client) = old.restore(&client, &format!("--storage 3 --at {date}"));
    assert_says(new.refuses("rollback app"), "has not finished");
    assert_says(new.run(delete), "with 1 keys");
    new.run("rollback app");
    assert_eq!(get(&client, "a"), Value::Null);
}

#[test]
fn an_unfinished_deletion_holds_up_no_other_familys_expiries() {
    let cluster = Cluster::unstarted();
    cluster.up(BRISK);
    let mut client = deploy(&cluster);
    cluster.run("jobs app --pause");
    for at in 1..=7 {
        client.call("expireAll", json!({"at": at, "counted": at == 7, "prefix": format!("{at}/")})).ok();
    }
    cluster.write_app("app", WITHOUT_NOTES);
    cluster.run("deploy app");
    let delete = "delete app --family notes --yes";
    let mut first = freeze_in(&cluster, delete);
    first.kill().unwrap();
    first.wait().unwrap();

    assert!(cluster.run("state app counts").lines().all(|id| id == "ticks"));
    cluster.run(delete);
    assert_says(cluster.run("jobs app"), "0 due, 0 later");
}

#[test]
fn a_successor_has_none_of_a_deleted_apps_log() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --request-limit-s 3");
    let log_after = |text: &str| {
        let source =
            "import { query } from 'hence'; export const say = query((ctx, text) => console.log(text));";
        cluster.deploy(&cluster.write_app("app", source)).call("say", json!(text)).ok();
        eventually("it is logged", || Some(cluster.run("logs app")).filter(|log| log.contains(text)))
    };
    log_after("private");
    cluster.run("delete app --yes");
    assert!(!log_after("hello").contains("private"));
}

#[test]
fn a_deletion_outlasts_a_receipts_life() {
    let (cluster, bystander) = Cluster::serving_with("--storage 3 --request-limit-s 20 --receipt-life-s 8");
    deploy(&cluster);
    Tallies::during(&bystander, || assert_says(cluster.run("delete app --yes"), "Deleted app"));
}
