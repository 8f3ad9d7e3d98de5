//! What had yet to happen in a folder, a backup or an export happens once: jobs, timers, expiries and sends.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use super::recording::SECRET;
use super::{Facts, assert_opens_whole, expiring, unpack};
use crate::harness::{Client, Cluster, eventually, has_namespace, succeeds};
use crate::sends::{Mock, response};

pub const APP: &str = include_str!("../../apps/waiting/index.ts");
/// The stored send names it, so each test has a network of its own.
pub const RECEIVER: &str = "127.0.0.1:8099";

/// Deploys the app, with what its send needs.
pub fn deploy(cluster: &Cluster) -> Client {
    let client = cluster.deploy(&cluster.write_app("waiting", APP));
    cluster.run(&format!("allow waiting http://{RECEIVER}"));
    let file = cluster.scratch.path().join("secret");
    fs::write(&file, SECRET).unwrap();
    succeeds(cluster.command("secret waiting TOKEN").stdin(fs::File::open(file).unwrap()));
    client
}

/// There is none outside the test's own network.
fn receiver_for(test: &str) -> Option<Mock> {
    has_namespace("--net", &format!("stored::waiting::{test}")).then(|| {
        succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
        Mock::serve_at(RECEIVER, |_, _| response(201, ""))
    })
}

/// Waits until only the job of the next century is left.
#[track_caller]
fn assert_all_happens_once(cluster: &Cluster, client: &mut Client, receiver: &Mock) {
    eventually("all that is due has run", || {
        let jobs: Value = serde_json::from_str(&cluster.run_until_it_succeeds("jobs waiting --json")).ok()?;
        (json!([jobs["due"], jobs["later"], jobs["failed"]]) == json!([0, 1, 0])).then_some(())
    });
    let ticks = client.call("ticks", json!({})).ok().as_f64().unwrap();
    eventually("the timer runs", || {
        (client.call("ticks", json!({})).ok().as_f64()? > ticks + 1.0).then_some(())
    });
    let state = client.call("state", json!({})).ok();
    assert_eq!(state, json!({"counts": [1, 1, 0, 1, 201, 1], "codes": [null, "lasting"]}));
    let requests = receiver.requests.lock().unwrap();
    let sent = requests.iter().map(|it| (it.headers()["authorization"].to_str().unwrap(), &it.body()[..]));
    assert_eq!(Vec::from_iter(sent), [(SECRET, "é")]);
}

#[track_caller]
fn retry_and_resume(cluster: &Cluster, facts: &Facts) -> Client {
    let mut client = facts.client_of("waiting", cluster);
    facts.other_receipts["waiting"].iter().for_each(|receipt| receipt.assert_is_kept(&mut client));
    cluster.run("jobs waiting --resume");
    client
}

/// The apps with expiries of every form, if the archive has them.
fn expiring_apps(facts: &Facts) -> impl Iterator<Item = &'static str> {
    expiring::APPS.into_iter().filter(|app| facts.other_app_keys.contains_key(*app))
}

#[track_caller]
fn assert_dates_are_kept(cluster: &Cluster, facts: &Facts) {
    for app in expiring_apps(facts) {
        expiring::assert_dates_are_kept(app, &mut facts.client_of(app, cluster));
    }
}

fn open(archive: &str, test: &str) {
    let Some(receiver) = receiver_for(test) else { return };
    let (cluster, facts, _) = assert_opens_whole(archive);
    assert_dates_are_kept(&cluster, &facts);
    assert_all_happens_once(&cluster, &mut retry_and_resume(&cluster, &facts), &receiver);
    let key = receiver.requests.lock().unwrap()[0].headers()["idempotency-key"].clone();
    assert_eq!(key.to_str().unwrap(), facts.other_receipts["waiting"][0].body);
    cluster.wait_until_whole();
}

fn restore(archive: &str, test: &str) {
    let Some(receiver) = receiver_for(test) else { return };
    let ((old, mut facts), new) = (unpack(archive), Cluster::unstarted());
    succeeds(&mut new.restore_command(&old, "--storage 3"));
    facts.tokens.clear();
    facts.assert_all(&new);
    assert_dates_are_kept(&new, &facts);
    assert_all_happens_once(&new, &mut retry_and_resume(&new, &facts), &receiver);
    new.wait_until_whole();
}

fn import(archive: &str, test: &str) {
    let Some(receiver) = receiver_for(test) else { return };
    let ((old, facts), (new, mut contract)) = (unpack(archive), Cluster::serving_with("--storage 3"));
    let import = |app: &str| {
        let files = fs::read_dir(old.scratch.path().join(format!("{app}-export"))).unwrap();
        let files = files.map(|entry| entry.unwrap().path());
        let lines = files.filter(|path| path.extension().is_some_and(|it| it == "jsonl"));
        succeeds(new.command(&format!("import {app}")).args(lines));
    };
    let import_with_jobs = |app: &str| {
        new.run(&format!("scale {app} --max 0"));
        import(app);
        new.run(&format!("scale {app} --max 1"));
    };
    import("contract");
    facts.assert_values(&mut contract);

    for app in expiring_apps(&facts) {
        let mut client = expiring::deploy(&new, app);
        import_with_jobs(app);
        expiring::assert_dates_are_kept(app, &mut client);
    }
    let mut client = deploy(&new);
    import_with_jobs("waiting");
    assert_all_happens_once(&new, &mut client, &receiver);
}

#[test]
fn a_cluster_of_929ce747_opens_whole() {
    open("929ce747-waiting", "a_cluster_of_929ce747_opens_whole");
}

#[test]
fn a_backup_of_929ce747_is_restored_whole() {
    restore("929ce747-waiting", "a_backup_of_929ce747_is_restored_whole");
}

#[test]
fn exports_of_929ce747_are_imported_whole() {
    import("929ce747-waiting", "exports_of_929ce747_are_imported_whole");
}

#[test]
fn a_cluster_of_6e8331e6_opens_whole() {
    open("6e8331e6-waiting", "a_cluster_of_6e8331e6_opens_whole");
}

/// Only the first receipt leads to the outcome now. Its key and its arguments happen to choose one ledger, so this does not show rule 673.
#[test]
fn a_call_to_6e8331e6_is_applied_once_though_its_guards_value_has_changed() {
    let (cluster, facts) = unpack("6e8331e6-waiting");
    cluster.up("");
    let source = APP.replace("handle.toLowerCase()", "handle.toUpperCase()");
    assert_ne!(source, APP);
    let mut client = cluster.deploy(&cluster.write_app("waiting", &source));
    for count in [3, 5] {
        cluster.run(&format!("ledger grow {count}"));
        facts.other_receipts["waiting"].iter().for_each(|receipt| receipt.assert_is_kept(&mut client));
    }
    client.send("claim", "another", json!("Ada")).ok();
    assert_eq!(client.call("state", json!({})).ok()["counts"][5], 2);
}

#[test]
fn a_backup_of_6e8331e6_is_restored_whole() {
    restore("6e8331e6-waiting", "a_backup_of_6e8331e6_is_restored_whole");
}

#[test]
fn exports_of_6e8331e6_are_imported_whole() {
    import("6e8331e6-waiting", "exports_of_6e8331e6_are_imported_whole");
}

/// The first controller would have stopped the app's executors, and converted its expiries.
#[test]
fn an_app_that_is_started_amid_an_import_sees_no_key_past_its_date() {
    let ((old, _), (new, _)) = (unpack("6e8331e6-waiting"), Cluster::serving_with("--storage 3"));
    let mut client = expiring::deploy(&new, "expiring");
    new.run("scale expiring --max 0");
    let mut import = new.command("import expiring -").stdin(Stdio::piped()).spawn().unwrap();
    let mut lines = import.stdin.take().unwrap();
    for file in fs::read_dir(old.scratch.path().join("expiring-export")).unwrap() {
        let path = file.unwrap().path();
        if path.extension().is_some_and(|it| it == "jsonl") {
            lines.write_all(&fs::read(path).unwrap()).unwrap();
        }
    }
    // More than a pipe holds, so the import has begun once this is written.
    lines.write_all(format!("{}\n", " ".repeat(1 << 20)).as_bytes()).unwrap();
    new.run("scale expiring --min 1");
    let empty = client.call("read", json!("folded, undated")).ok();
    new.nodes("controller")[0].freeze();
    drop(lines);
    eventually("the import shows", || {
        let has_shown = client.call("read", json!("folded, undated")).ok() != empty;
        assert_eq!(client.call("read", json!("folded, past")).ok(), empty);
        has_shown.then_some(())
    });
    assert!(import.wait().unwrap().success());
    expiring::assert_dates_are_kept("expiring", &mut client);
}

/// The first controller would have converted the expiries before the second import.
#[test]
fn a_key_that_a_second_import_replaces_gets_no_date_from_the_first() {
    let ((old, _), (new, _)) = (unpack("6e8331e6-waiting"), Cluster::serving_with("--storage 3"));
    let mut client = expiring::deploy(&new, "expiring");
    let line = json!({"family": "register", "id": "folded, past", "value": 7});
    fs::write(new.scratch.path().join("mended.jsonl"), line.to_string()).unwrap();
    let files =
        fs::read_dir(old.scratch.path().join("expiring-export")).unwrap().map(|it| it.unwrap().path());
    new.run("scale expiring --max 0");
    let converter = new.nodes("controller")[0].thread("old-expiries").expect("each controller has one");
    if !converter.freeze() {
        return;
    }
    succeeds(
        new.command("import expiring")
            .args(files.filter(|it| it.extension().is_some_and(|it| it == "jsonl"))),
    );
    let mut second = new.command("import expiring mended.jsonl").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    converter.thaw();
    assert!(second.wait().unwrap().success());
    new.run("scale expiring --max 1");
    assert_eq!(client.call("read", json!("folded, past")).ok(), json!([7, [], 0, null, [], [], []]));
}

/// The reserve is more than any disk has, so the cluster takes only deletes.
#[test]
fn the_expiries_of_6e8331e6_are_converted_in_a_full_cluster() {
    let (cluster, facts) = unpack("6e8331e6-waiting");
    cluster.up("--disk-reserve-mb 1000000000");
    let mut client = facts.client_of("expiring", &cluster);
    assert_eq!(client.call("read", json!("folded, past")).ok(), json!([null, [], 0, null, [], [], []]));
    assert_eq!(client.post("step", None, br#"{"id": "since", "n": 1}"#).unwrap().status, 507);
}

#[test]
fn a_cluster_of_6e8331e6_is_not_taken_over_on_a_disk_with_no_room_for_its_expiries() {
    let test =
        "stored::waiting::a_cluster_of_6e8331e6_is_not_taken_over_on_a_disk_with_no_room_for_its_expiries";
    if !has_namespace("--mount", test) {
        return;
    }
    let (cluster, facts) = unpack("6e8331e6-waiting");
    let folder = cluster.dir().join("nodes/storage-1");
    let script = r#"mv "$0" "$0.old"; mkdir "$0"; mount -t tmpfs -o size=512m none "$0"; cp -a "$0.old/." "$0"
                    cat /dev/zero > "$0/filler" || true"#;
    succeeds(Command::new("sh").args(["-ec", script]).arg(&folder));
    for command in ["upgrade", &format!("up --detach --port {}", cluster.ports.first)] {
        assert!(cluster.refuses(command).contains("go on with the earlier version"));
    }
    fs::remove_file(folder.join("filler")).unwrap();
    cluster.up("");
    assert_dates_are_kept(&cluster, &facts);
    cluster.run("down");
    succeeds(Command::new("umount").arg("-l").arg(folder));
}
