//! An import undoes no later write, and an export's data arrives whole.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, together};

const APP: &str = "import { counter, mutation, query, register, versions } from 'hence';
    const balances = register('balances'), paid = counter('paid'), drafts = versions('drafts');
    export const deposit = mutation({ guard: 'id' }, async (ctx, { id }) => {
      balances.put(ctx, id, ((await balances.get(ctx, id)) ?? 0) + 1);
    });
    export const balance = query((ctx, { id }) => balances.get(ctx, id));
    export const pay = mutation({ barrier: true }, (ctx) => paid.add(ctx, 'all', 1));
    export const total = query((ctx) => paid.get(ctx, 'all'));
    export const save = mutation((ctx, n) => drafts.put(ctx, 'a', [n, 'x'.repeat(900_000)], { onlySeen: true }));
    export const saved = query(async (ctx) => (await drafts.get(ctx, 'a')).map(([n]) => n));";

fn serving() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("app", APP));
    (cluster, client)
}

fn write_total(cluster: &Cluster, file: &str, total: u32) {
    let line = json!({"family": "paid", "id": "all", "value": total});
    fs::write(cluster.scratch.path().join(file), line.to_string()).unwrap();
}

/// Exports the app, and joins the files that `out/*.jsonl` names as `lines`.
pub fn export(cluster: &Cluster) -> String {
    cluster.run("export app out");
    let files = cluster.scratch.path().join("out").read_dir().unwrap().map(|it| it.unwrap().path());
    let lines = String::from_iter(files.filter(|it| it.is_file()).map(|it| fs::read_to_string(it).unwrap()));
    fs::write(cluster.scratch.path().join("lines"), &lines).unwrap();
    lines
}

#[test]
fn rule_363_no_guarded_write_undoes_an_import() {
    let (cluster, client) = serving();
    let lines =
        (1..9).map(|id| format!("{}\n", json!({"family": "balances", "id": id.to_string(), "value": 1e6})));
    fs::write(cluster.scratch.path().join("lines"), String::from_iter(lines)).unwrap();
    client.stranger().call("deposit", json!({"id": "0"})).ok();
    let has_ended = AtomicBool::new(false);
    together(9, |index| {
        let (mut client, id) = (client.stranger(), json!({"id": index.to_string()}));
        if index == 0 {
            let output = cluster.command("import app lines").output();
            has_ended.store(true, SeqCst);
            return assert!(output.unwrap().status.success());
        }
        while !has_ended.load(SeqCst) {
            client.call("deposit", id.clone()).ok();
        }
        assert!(client.call("balance", id).ok().as_u64() >= Some(1_000_000));
    });
}

#[test]
fn lines_that_are_imported_again_undo_no_later_write() {
    let (cluster, mut client) = serving();
    let mut pay = || {
        client.call("pay", json!({})).ok();
        client.call("total", json!({})).ok()
    };
    write_total(&cluster, "first", 100);
    write_total(&cluster, "second", 200);
    cluster.run("import app first --name seed");
    assert_eq!(pay(), 101);
    cluster.run("import app first");
    assert_eq!(pay(), 102);
    cluster.run("import app second");
    assert_eq!(pay(), 201);
    assert!(cluster.run("import app second").contains("--again"));
    cluster.run("import app first --name seed");
    assert!(cluster.refuses("import app first").contains("--again"));
    assert!(cluster.refuses("import app first --name seed --part 0/2").contains("done already"));
    assert_eq!(pay(), 202);
    cluster.run("import app first --again");
    assert_eq!(pay(), 101);
    let mut other = cluster.deploy(&cluster.write_app("other", APP));
    cluster.run("import other first");
    assert_eq!(other.call("total", json!({})).ok(), 100);
}

#[test]
fn a_named_import_is_still_done_after_two_restores() {
    let (mut cluster, _) = serving();
    write_total(&cluster, "seed", 100);
    cluster.run("import app seed --name seed");
    for _ in 0..2 {
        let (backup, next) = (cluster.scratch.path().join("backup"), Cluster::unstarted());
        cluster.run(&format!("backup start {}", backup.display()));
        cluster.run("backup stop");
        cluster.run("down");
        next.run(&format!("restore {} --detach --storage 3 --port {}", backup.display(), next.ports.first));
        cluster = next;
    }
    write_total(&cluster, "seed", 100);
    assert!(cluster.run("import app seed --name seed").contains("done already"));
}

#[test]
fn all_versions_of_a_large_key_are_exported_and_imported() {
    let (cluster, client) = serving();
    (0..12).for_each(|number| _ = client.stranger().call("save", json!(number)).ok());
    export(&cluster);
    let mut copy = cluster.deploy(&cluster.write_app("copy", APP));
    cluster.run("import copy lines lines");
    let saved = copy.call("saved", json!({})).ok();
    assert_eq!(saved.as_array().unwrap().len(), 12);
    assert_eq!(saved, client.stranger().call("saved", json!({})).ok());
}

/// Exports one job that is due, from code that no longer schedules any. The app `copy` is ready to import it.
fn with_exported_job() -> (Cluster, Client, String) {
    let (cluster, _) = serving();
    let ordering = format!("{APP} export const order = mutation((ctx) => void ctx.schedule(pay, 7));");
    let mut client = cluster.deploy(&cluster.write_app("app", &ordering));
    cluster.run("jobs app --pause");
    client.call("order", json!({})).ok();
    cluster.deploy(&cluster.write_app("app", APP));
    let (lines, copy) = (export(&cluster), cluster.deploy(&cluster.write_app("copy", APP)));
    cluster.run("scale copy --max 0");
    (cluster, copy, lines)
}

#[test]
fn jobs_of_earlier_code_are_exported_and_run() {
    let (cluster, mut copy, lines) = with_exported_job();
    assert!(lines.contains("$jobs"));
    cluster.run("import copy lines");
    cluster.run("scale copy --max 1");
    eventually("it has run", || (copy.call("total", json!({})).ok() == 1).then_some(()));
}

#[test]
fn a_job_that_no_request_could_have_scheduled_is_a_bad_line() {
    let (cluster, _, lines) = with_exported_job();
    let deep = format!(r#""arguments":"{}{}""#, "[".repeat(5000), "]".repeat(5000));
    for (sound, bad, complaint) in [
        (r#"{"000"#, r#"{""#, "is no job's name"),
        (r#""id":"$"#, r#""id":"$0"#, "does not belong"),
        (r#""arguments":"7""#, r#""arguments":"{""#, "must be JSON"),
        (r#""arguments":"7""#, &deep, "must be JSON"),
        (r#""task""#, r#""tusk""#, "is no job"),
    ] {
        fs::write(cluster.scratch.path().join("lines"), lines.replace(sound, bad)).unwrap();
        assert!(cluster.refuses("import copy lines").contains(complaint));
    }
}

#[test]
fn lines_of_a_deleted_family_are_imported_again_but_undo_no_write_to_another() {
    let (cluster, mut client) = serving();
    cluster.run("settings --request-limit-s 3");
    write_total(&cluster, "total", 100);
    let line = json!({"family": "balances", "id": "a", "value": 5});
    fs::write(cluster.scratch.path().join("balance"), line.to_string()).unwrap();
    for words in ["total", "total balance", "balance total --name seed"] {
        cluster.run(&format!("import app {words}"));
    }
    client.call("deposit", json!({"id": "a"})).ok();
    cluster.deploy(&cluster.write_app("app", &APP.replace("'paid'", "'other'")));
    cluster.run("delete app --family paid --yes");
    cluster.run("rollback app");
    for words in ["balance total --name seed", "total balance", "balance total --name seed"] {
        assert!(cluster.refuses(&format!("import app {words}")).contains("paid has been deleted"));
    }
    cluster.run("import app total");
    assert_eq!(client.call("total", json!({})).ok(), 100);
    client.call("pay", json!({})).ok();
    cluster.run("import app total");
    assert_eq!(client.call("total", json!({})).ok(), 101);
    assert_eq!(client.call("balance", json!({"id": "a"})).ok(), 6);

    cluster.write_app("app", &APP.replace("counter('paid')", "register('paid')"));
    cluster.run("deploy app --allow-loss paid");
    assert!(cluster.refuses("import app total").contains("paid has been deleted or changed"));
    cluster.run("import app total --again");
    assert!(cluster.run("import app total").contains("Nothing is left to do"));
}

#[test]
fn a_repeat_is_known_after_the_map_has_forgotten_it() {
    let (cluster, mut client) = serving();
    write_total(&cluster, "first", 100);
    cluster.run("import app first --name seed");
    client.call("pay", json!({})).ok();
    cluster.deploy(&cluster.write_app("other", APP));
    for _ in 0..=hence_wire::import::MAX_EARLIER {
        cluster.run("import other first --again");
    }
    assert!(cluster.run("import app first").contains("--again"));
    assert!(cluster.refuses("import app first --name seed --part 0/2").contains("done already"));
    assert_eq!(client.call("total", json!({})).ok(), 101);
}

#[test]
fn a_renewed_expiry_is_exported_and_imported() {
    let (cluster, _) = serving();
    let app = format!(
        "{APP} export const end = mutation((ctx, ms) => paid.clear(ctx, 'all', {{ at: ctx.now() + ms }}));"
    );
    let mut client = cluster.deploy(&cluster.write_app("app", &app));
    client.call("pay", json!({})).ok();
    client.call("end", json!(3_600_000)).ok();
    client.call("end", json!(15_000)).ok();
    assert!(export(&cluster).contains(r#""id":"all","expires":"#));
    let mut copy = cluster.deploy(&cluster.write_app("copy", &app));
    cluster.run("scale copy --max 0");
    cluster.run("import copy lines");
    assert_eq!(cluster.run("state copy paid all"), "1");
    cluster.run("scale copy --max 1");
    eventually("it has expired", || (copy.call("total", json!({})).ok() == 0).then_some(()));
}

#[test]
fn an_import_with_jobs_that_is_run_again_has_nothing_left_to_do() {
    let (cluster, ..) = with_exported_job();
    write_total(&cluster, "first", 100);
    cluster.run("import copy first lines");
    for _ in 0..2 {
        assert!(cluster.run("import copy first lines").contains("Nothing is left to do"));
        cluster.run("scale copy --max 1");
    }
    assert!(cluster.refuses("import copy --abort").contains("no import"));
}

#[test]
fn an_import_with_jobs_that_is_piped_again_has_nothing_left_to_do() {
    let (cluster, ..) = with_exported_job();
    let path = cluster.scratch.path().join("lines");
    let padding = format!("{}\n", " ".repeat(1 << 20)).repeat(40);
    fs::write(&path, fs::read_to_string(&path).unwrap() + &padding).unwrap();
    let pipe = || {
        crate::harness::succeeds(
            cluster.command("import copy - --threads 1").stdin(fs::File::open(&path).unwrap()),
        )
    };
    pipe();
    assert!(pipe().contains("Nothing is left to do"));
}

#[test]
fn a_key_with_very_many_versions_is_imported_and_replaced_only_by_who_saw_it() {
    let (cluster, _) = serving();
    let source = "import { mutation, query, versions } from 'hence';
        const drafts = versions('drafts');
        export const put = mutation((ctx, value) => drafts.put(ctx, 'a', value, { onlySeen: true }));
        export const get = query((ctx) => drafts.get(ctx, 'a'));";
    let mut client = cluster.deploy(&cluster.write_app("many", source));
    assert_eq!(client.call("get", json!({})).ok(), json!([]));
    let line = json!({"family": "drafts", "id": "a", "value": Vec::from_iter(0..9000)});
    fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    cluster.run("import many lines");
    for (value, expected) in [(9000, 0..9001), (9001, 9001..9002)] {
        client.call("put", json!(value)).ok();
        assert!(client.call("get", json!({})).ok() == json!(Vec::from_iter(expected)));
        cluster.run("verify");
    }
}

#[test]
fn many_imports_do_not_make_a_token_too_old_for_a_put_under_a_new_id() {
    let source = "import { mutation, versions } from 'hence';
        const notes = versions<number>('notes');
        export const add = mutation((ctx) => notes.put(ctx, ctx.uuid(), 1, { onlySeen: true }));";
    let (cluster, _) = serving();
    let mut client = cluster.deploy(&cluster.write_app("notes", source));
    client.call("add", json!({})).ok();
    write_total(&cluster, "first", 100);
    for _ in 0..hence_wire::import::MAX_EARLIER + 2 {
        cluster.run("import app first --again");
    }
    client.call("add", json!({})).ok();
}
