//! `hence import`, into an app that goes on running.

use std::io::Write;
use std::process::{Child, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};

use crate::full_disks::BRISK;
use crate::harness::{Client, Cluster, eventually, fails};
use crate::identity::copy;
use crate::registry::start_every_node;

/// The lines of [`numbered`] make four batches.
const KEYS: usize = 12_000;

fn line(family: &str, id: &str, value: Value) -> String {
    json!({"family": family, "id": id, "value": value}).to_string() + "\n"
}

fn write_file(cluster: &Cluster, name: &str, text: &str) {
    std::fs::write(cluster.scratch.path().join(name), text).unwrap();
}

/// Gives many counters one value. The padding makes the input long.
fn numbered(value: u32) -> String {
    let key = |id: usize| {
        line("counter", &id.to_string(), value.into())
            + &line("register", &id.to_string(), "x".repeat(1000).into())
    };
    (0..KEYS).map(key).collect()
}

/// The one value that counters from all over the input have, in one snapshot.
#[track_caller]
fn common_value(client: &mut Client) -> u64 {
    let ids = Vec::from_iter((0..KEYS).step_by(199).map(|id| id.to_string()));
    let values: Vec<u64> =
        serde_json::from_value(client.read(json!([["counter.getMany", ids]]))[0].take()).unwrap();
    assert!(values.iter().all(|value| *value == values[0]), "a part of an import shows: {values:?}");
    values[0]
}

fn staged_bytes(cluster: &Cluster) -> Vec<f64> {
    let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter_map(|node| node["gauges"]["store.staged_bytes"].as_f64()).collect()
}

/// Starts an import from a pipe, gives it most of `text`, and waits until stores have some of that.
fn begin(cluster: &Cluster, text: &str) -> Child {
    let mut child = cluster.command("import contract -").stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&text.as_bytes()[..text.len() * 3 / 4]).unwrap();
    eventually("something is staged", || {
        staged_bytes(cluster).iter().any(|bytes| *bytes > 0.0).then_some(())
    });
    child
}

/// A command that ends with its test, even if that fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn end(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn every_kind_is_replaced_and_goes_on_working() {
    let (cluster, mut client) = Cluster::serving();
    let many = |prefix: &str| Vec::from_iter((0..600).map(|number| format!("{prefix}{number:03}")));
    let mut steps = vec![
        json!(["register.put", "a", "old"]),
        json!(["register.put", "other", "kept"]),
        json!(["versions.put", "a", "old"]),
        json!(["counter.add", "a", 100]),
        json!(["counter.add", "zero", 100]),
        json!(["max.raise", "a", 100]),
        json!(["map.put", "a", "old", 1]),
        json!(["feed.append", "a", "old"]),
        json!(["set.add", "emptied", "old"]),
    ];
    steps.extend(many("old").into_iter().map(|member| json!(["set.add", "a", member])));
    client.write(steps.into());
    let everything = json!([
        ["register.getMany", ["a", "other"]],
        ["versions.get", "a"],
        ["counter.getMany", ["a", "zero"]],
        ["max.get", "a"],
        ["set.size", "a"],
        ["set.has", "a", "old007"],
        ["set.members", "a", {"after": "new598"}],
        ["set.size", "emptied"],
        ["map.entries", "a"],
        ["feed.newest", "a", 9],
    ]);
    // Every executor caches the old values.
    (0..20).for_each(|_| drop(client.read(everything.clone())));
    let mut before = client.clone();

    let text = [
        line("register", "a", "overruled".into()),
        r#"{ "value": {"b": [1, null], "é": "\"x\""}, "id": "a", "family": "register" }"#.to_owned()
            + "\r\n\n",
        line("versions", "a", json!(["one", "two"])),
        line("counter", "a", json!(-2.5)),
        line("counter", "zero", json!(0)),
        line("max", "a", json!(7)),
        line("set", "a", json!(many("new")[..400])),
        line("map", "a", json!({"f": 1, "g": "x".repeat(20_000)})),
        line("feed", "a", json!([1, 2, 3])),
        line("set", "emptied", json!([])),
    ];
    write_file(&cluster, "one", &text.concat());
    let more = [
        line("set", "a", json!(many("new")[200..])),
        line("map", "a", json!({"g": null, "": 3})),
        line("feed", "a", json!([4, 5, 6])),
    ];
    write_file(&cluster, "two", more.concat().trim_end());
    let expected = json!([
        [{"b": [1, null], "é": "\"x\""}, "kept"],
        ["one", "two"],
        [-2.5, 0],
        7,
        600,
        false,
        ["new599"],
        0,
        [["", 3], ["f", 1], ["g", null]],
        [6, 5, 4, 3, 2],
    ]);
    for _ in 0..2 {
        assert!(cluster.run("import contract one two --again").starts_with("Imported 14 lines"));
        (0..10).for_each(|_| assert_eq!(client.stranger().read(everything.clone()), expected));
    }

    // A client that has not seen the import does not undo it.
    let only_seen = json!({"onlySeen": true});
    before.write(json!([["set.remove", "a", "new000", only_seen], ["versions.put", "a", "late", only_seen]]));
    assert_eq!(
        before.read(json!([["set.has", "a", "new000"], ["versions.get", "a"]])),
        json!([true, ["one", "two", "late"]])
    );
    before.write(json!([
        ["set.remove", "a", "new000"],
        ["versions.put", "a", "all"],
        ["counter.add", "a", 3]
    ]));
    cluster.run("down");
    cluster.up("");
    let steps = json!([["set.size", "a"], ["versions.get", "a"], ["counter.get", "a"]]);
    assert_eq!(before.read(steps), json!([599, ["all"], 0.5]));
    cluster.wait_until_whole();
}

#[test]
fn a_bad_line_is_named_and_the_import_goes_on_once_it_is_mended() {
    let (cluster, mut client) = Cluster::serving();
    for (bad, why) in [
        (r#"{"family": "counter", "id": "a", "value": "1"}"#, "must be a number"),
        (r#"{"family": "nothing", "id": "a", "value": 1}"#, "no family named"),
        (r#"{"family": "set", "id": "a"}"#, "missing field `value`"),
        (r#"{"family": "register", "id": "a", "value": {"b": 1, "b": 2}}"#, "twice"),
        ("counter,a,1", "must be a JSON object"),
    ] {
        write_file(&cluster, "short", &(line("counter", "0", 1.into()) + "\n" + bad));
        let complaint = cluster.refuses("import contract short");
        assert!(complaint.contains("short, line 3: ") && complaint.contains(why), "{complaint}");
    }

    write_file(&cluster, "long", &(numbered(1) + "{\n"));
    assert!(cluster.refuses("import contract long").contains(&format!("line {}: ", 2 * KEYS + 1)));
    assert_eq!(common_value(&mut client), 0);
    write_file(&cluster, "long", &numbered(1));
    cluster.run("import contract long");
    assert_eq!(common_value(&mut client.stranger()), 1);
}

#[test]
fn an_import_goes_by_the_families_that_are_deployed() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    let app = |keep: u32, more: &str| {
        let source = format!(
            "import {{ counter, feed, query, register }} from 'hence';
            counter('counter'); register('register'); {more}
            const entries = feed('feed', {{ keep: {keep} }});
            export const size = query((ctx) => entries.size(ctx, 'a'));"
        );
        cluster.write_app("contract", &source)
    };
    let text = numbered(1) + &line("feed", "a", (0..50).collect()) + &line("added", "a", 1.into());
    write_file(&cluster, "lines", &text);

    let running = Running(begin(&cluster, &text));
    let complaint = fails(cluster.command("deploy").arg(app(100, "")));
    assert!(complaint.contains("family feed") && complaint.contains("--abort"), "{complaint}");
    drop(running);
    cluster.run("import contract --abort");
    cluster.deploy(&app(100, ""));

    assert!(
        cluster
            .refuses("import contract lines")
            .contains("no family named \"added\"; nothing is visible yet")
    );
    let mut client = cluster.deploy(&app(100, "register('added');"));
    cluster.run("import contract lines");
    assert_eq!(client.call("size", json!({})).ok(), 50);
}

#[test]
fn an_import_whose_lines_end_while_every_controller_is_down_waits_for_them() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    let text = numbered(1);
    let mut import = Running(begin(&cluster, &text));
    let controllers = cluster.nodes("controller");
    controllers.iter().for_each(|node| node.kill());
    import.0.stdin.take().unwrap().write_all(&text.as_bytes()[text.len() * 3 / 4..]).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    controllers.iter().for_each(|node| drop(cluster.run(&format!("node start {}", node.id))));
    assert!(import.0.wait().unwrap().success());
    assert_eq!(common_value(&mut client), 1);
}

#[test]
fn a_registry_that_is_restored_to_the_middle_of_an_import_learns_that_it_is_over() {
    for last in [1, 2] {
        let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
        let (registry, snapshot) = (cluster.dir().join("registry"), cluster.scratch.path().join("snapshot"));
        end(begin(&cluster, &numbered(1)));
        cluster.run("down");
        copy(&registry, &snapshot);
        cluster.up("");
        for value in 1..=last {
            write_file(&cluster, "lines", &numbered(value));
            cluster.run("import contract lines");
        }
        cluster.run("down");
        std::fs::remove_dir_all(&registry).unwrap();
        std::fs::rename(&snapshot, &registry).unwrap();
        start_every_node(&cluster);
        assert!(cluster.refuses("import contract --abort").contains("no import into contract is under way"));
        eventually("no import is under way", || (!cluster.run("status").contains("an import")).then_some(()));
        assert_eq!(common_value(&mut client), u64::from(last));
        write_file(&cluster, "lines", &numbered(3));
        cluster.run("import contract lines");
        assert_eq!(common_value(&mut client), 3);
    }
}

/// Does `what`, and then restores the registry to how it was before.
fn forget(cluster: &Cluster, what: impl FnOnce()) {
    let (registry, snapshot) = (cluster.dir().join("registry"), cluster.scratch.path().join("snapshot"));
    cluster.run("down");
    copy(&registry, &snapshot);
    cluster.up("");
    what();
    cluster.run("down");
    std::fs::remove_dir_all(&registry).unwrap();
    std::fs::rename(&snapshot, &registry).unwrap();
    start_every_node(cluster);
}

#[test]
fn an_unfinished_import_outlasts_a_restore_of_the_registry_and_can_be_aborted() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    forget(&cluster, || end(begin(&cluster, &numbered(1))));
    eventually("status warns", || cluster.run("status").contains("an import into").then_some(()));
    assert_eq!(common_value(&mut client), 0);
    cluster.run("import contract --abort");
    eventually("nothing is staged", || (staged_bytes(&cluster) == [0.0; 3]).then_some(()));
    eventually("no import is named", || (!cluster.run("status").contains("an import")).then_some(()));
    assert_eq!(common_value(&mut client), 0);
}

#[test]
fn an_imports_name_outlasts_a_restore_of_the_registry() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    write_file(&cluster, "lines", &line("counter", "a", 1.into()));
    let import = || cluster.run("import contract lines --name once");
    forget(&cluster, || drop(import()));
    assert!(import().contains("done already"), "it is imported again");
}

#[test]
fn an_import_takes_exactly_the_names_that_functions_can_use() {
    let (cluster, mut client) = Cluster::serving();
    let lines = |name: &str| {
        [line("counter", name, 1.into()), line("set", "a", json!([name])), line("map", "a", json!({name: 1}))]
    };
    let longest = "é".repeat(512);
    let too_long = format!("{longest}x");
    client.call("write", json!({"steps": [["set.remove", "a", too_long]]})).thrown();
    for text in lines(&too_long) {
        write_file(&cluster, "lines", &text);
        assert!(cluster.refuses("import contract lines").contains("1024 bytes"));
    }
    write_file(&cluster, "lines", &lines(&longest).concat());
    cluster.run("import contract lines");
    client.write(json!([["counter.add", longest, 1], ["set.remove", "a", longest]]));
    let steps = json!([["counter.get", longest], ["set.size", "a"], ["map.get", "a", longest]]);
    assert_eq!(client.read(steps), json!([2, 0, 1]));
}

#[test]
fn imported_entries_equal_written_ones_however_they_were_spelt() {
    let (cluster, mut client) = Cluster::serving();
    let entries = r#"[{"cr\u00e9\u00e9": 2.0, "10": "\/\ud83d\ude00\u000A", "9": [1E21, 1e-7, -0, 12345678901234567000.0]},
        {"créé": 1e1}]"#
        .replace('\n', "");
    write_file(&cluster, "lines", &format!(r#"{{"family": "feed", "id": "imported", "value": {entries}}}"#));
    cluster.run("import contract lines");
    let read = client.read(json!([["feed.newest", "imported", 9]]))[0].take();
    client.write(json!([["feed.append", "written", read[1]], ["feed.append", "written", read[0]]]));
    for ids in [json!(["imported"]), json!(["imported", "written"])] {
        assert_eq!(client.read(json!([["feed.mergeNewest", ids, 9, {"by": "créé"}]]))[0], read);
    }
}

/// The engine and the standard differ on how some of these are written.
#[test]
fn imported_powers_of_two_equal_written_ones() {
    let (cluster, mut client) = Cluster::serving();
    let powers =
        json!(Vec::from_iter(std::iter::successors(Some(f64::from_bits(1)), |it| Some(it * 2.0)).take(2098)));
    write_file(&cluster, "lines", &line("feed", "imported", json!([powers])));
    cluster.run("import contract lines");
    client.write(json!([["feed.append", "written", powers]]));
    let merged = client.read(json!([["feed.mergeNewest", ["imported", "written"], 9]]));
    assert_eq!(merged[0].as_array().unwrap().len(), 1);
}

#[test]
fn an_import_that_has_filled_the_disks_ends_once_stores_are_added() {
    // Large values lie in files of their own, which must shrink too.
    for length in [2000, 20_000] {
        let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --store-disk-mb 24 {BRISK}"));
        let (count, value) = (21_000_000 / length, "x".repeat(length));
        let lines = (0..count).map(|id| line("register", &id.to_string(), value.as_str().into()));
        write_file(&cluster, "lines", &String::from_iter(lines));
        let mut command = Running(cluster.command("import contract lines").spawn().unwrap());
        eventually("storage is full", || cluster.run("status").contains("storage is full").then_some(()));

        cluster.run("storage add 3");
        assert!(eventually("the import ends", || command.0.try_wait().unwrap()).success());
        eventually("there is room", || (!cluster.run("status").contains("storage is full")).then_some(()));
        client.write(json!([["counter.add", "a", 1]]));
        cluster.wait_until_whole();
        assert!(cluster.run("verify").contains(&format!("of {} keys", count + 1)));
    }
}

#[test]
fn an_import_can_be_aborted_while_the_ledgers_are_down() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    end(begin(&cluster, &numbered(1)));
    cluster.nodes("store").iter().for_each(|node| node.kill());
    eventually("the stores are down", || cluster.nodes("store").is_empty().then_some(()));
    cluster.run("import contract --abort");
    assert!(!cluster.run("status").contains("import into contract"));
}

#[test]
fn an_import_that_has_filled_the_disks_can_be_aborted() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --store-disk-mb 24 {BRISK}"));
    let value = "x".repeat(2000);
    let lines = (0..15_000).map(|id| line("register", &id.to_string(), value.as_str().into()));
    write_file(&cluster, "lines", &String::from_iter(lines));
    let command = Running(cluster.command("import contract lines").spawn().unwrap());
    eventually("storage is full", || cluster.run("status").contains("storage is full").then_some(()));
    drop(command);
    cluster.run("import contract --abort");
    eventually("there is room", || (!cluster.run("status").contains("storage is full")).then_some(()));
    client.write(json!([["counter.add", "a", 1]]));
}

#[test]
fn an_import_is_not_mixed_with_another_and_can_be_aborted() {
    let (cluster, mut client) = Cluster::serving();
    end(begin(&cluster, &numbered(1)));
    write_file(&cluster, "other", &numbered(2));
    assert!(cluster.refuses("import contract other").contains("other lines"));
    assert!(cluster.refuses("import contract other --name second").contains("is under way"));
    assert!(cluster.run("status").contains("import into contract"));

    cluster.run("import contract --abort");
    eventually("nothing is staged", || (staged_bytes(&cluster) == [0.0; 3]).then_some(()));
    assert_eq!(common_value(&mut client), 0);

    write_file(&cluster, "empty", "");
    let mut first = cluster.command("import contract other --name second --part 0/2").spawn().unwrap();
    cluster.run("import contract empty --name second --part 1/2");
    assert!(first.wait().unwrap().success());
    client.write(json!([["counter.add", "1", 5]]));
    assert!(cluster.run("import contract other --name second --part 0/2").contains("done already"));
    assert_eq!(client.read(json!([["counter.getMany", ["0", "1"]]])), json!([[2, 7]]));
}

#[test]
fn readers_see_all_or_none_through_crashes_and_a_lost_disk() {
    let (cluster, client) = Cluster::serving_with("--storage 6 --repair-after-s 2");
    write_file(&cluster, "lines", &numbered(1));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let mut reader = client.clone();
        let reading = scope.spawn({
            let is_over = &is_over;
            move || {
                let mut last = 0;
                while !is_over.load(Relaxed) {
                    let value = common_value(&mut reader);
                    assert!(value >= std::mem::replace(&mut last, value), "a session went back");
                }
            }
        });
        let faults = scope.spawn(|| {
            let command = begin(&cluster, &numbered(1));
            let (stores, controller) = (cluster.nodes("store"), cluster.nodes("controller").remove(0));
            [&stores[0], &stores[1], &controller].iter().for_each(|node| node.kill());
            end(command);
            eventually("both stores are down", || (cluster.nodes("store").len() == 4).then_some(()));
            std::fs::remove_dir_all(stores[1].dir.as_ref().unwrap()).unwrap();

            // The first store stays down, so its ranges move while the import goes on.
            let mut resumed = cluster.command("import contract lines").spawn().unwrap();
            cluster.run(&format!("node start {}", stores[1].id));
            assert!(resumed.wait().unwrap().success());
            assert_eq!(common_value(&mut client.stranger()), 1);

            // It comes back with a part of the import, and must not count that as all.
            cluster.run(&format!("node start {}", stores[0].id));
            cluster.run(&format!("node start {}", controller.id));
            cluster.wait_until_whole();
        });
        let outcome = faults.join();
        is_over.store(true, Relaxed);
        outcome.and(reading.join()).unwrap();
    });
    assert!(cluster.run("verify").contains(&format!("of {} keys", 2 * KEYS)));
    let quick = cluster.run("verify --quick 10");
    let compared: usize =
        quick.split("identical: ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    assert!((KEYS / 10..3 * KEYS / 10).contains(&compared) && quick.contains("Not compared"), "{quick}");
}

#[test]
fn a_file_that_windows_saved_is_imported_or_its_encoding_is_named() {
    let (cluster, _) = Cluster::serving_with("--storage 3");
    let source = "import { query, register } from 'hence';
        const notes = register('notes');
        export const get = query((ctx) => notes.get(ctx, 'n'));";
    let mut client = cluster.deploy(&cluster.write_app("notes", source));
    let (text, path) = (
        "\u{feff}{\"family\":\"notes\",\"id\":\"n\",\"value\":\"é\"}\r\n",
        cluster.dir().join("notes.jsonl"),
    );
    std::fs::write(&path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    assert!(crate::harness::fails(cluster.command("import notes").arg(&path)).contains("UTF-16"));
    std::fs::write(&path, text).unwrap();
    crate::harness::succeeds(cluster.command("import notes").arg(&path));
    assert_eq!(client.call("get", json!({})).ok(), "é");
}
