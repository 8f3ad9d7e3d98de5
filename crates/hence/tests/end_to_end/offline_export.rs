//! `hence export --offline`: from the folders of a stopped cluster, through `hence import`, into a new one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use hence_lattice::Place;
use hence_wire::map::End;
use serde_json::{Value, json};

use crate::formats::contents;
use crate::harness::{Client, Cluster, eventually, succeeds, together, uuid_v7};
use crate::store_files::{flip, store_folders, wait_until_committed, wait_until_trimmed};

const BRISK: &str = "--request-limit-s 2 --history-s 3";
/// Cluster time may be this far ahead of the wall clock.
const CLOCK_ERROR: Duration = Duration::from_secs(2);

struct Exported {
    printed: String,
    report: Value,
    files: Vec<PathBuf>,
}

impl Exported {
    /// Asserts that the export changes no file of the cluster.
    #[track_caller]
    fn of(cluster: &Cluster, name: &str) -> Exported {
        let (before, out) = (contents(&cluster.dir()), cluster.scratch.path().join(name));
        let printed = cluster.run(&format!("export contract {name} --offline"));
        assert!(contents(&cluster.dir()) == before, "the export has changed the cluster's files");
        let report = serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap();
        Exported { printed, report, files: files_of_lines(&out) }
    }

    fn into_new_cluster(self) -> (Cluster, Client) {
        let (cluster, client) = Cluster::serving_with("--storage 3");
        succeeds(cluster.command("import contract").args(&self.files));
        (cluster, client)
    }

    /// The value of each id in a family.
    fn values(&self, family: &str) -> BTreeMap<String, Value> {
        let text = String::from_iter(self.files.iter().map(|file| fs::read_to_string(file).unwrap()));
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let lines = lines.filter(|line| line["family"] == family);
        lines.map(|mut line| (line["id"].as_str().unwrap().into(), line["value"].take())).collect()
    }
}

pub fn files_of_lines(folder: &Path) -> Vec<PathBuf> {
    let files = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "jsonl")).collect()
}

/// Deletes a ledger's files on the first `nodes` storage nodes.
fn delete_ledger(cluster: &Cluster, ledger: u16, nodes: usize) {
    for node in 1..=nodes {
        for entry in cluster.dir().join(format!("nodes/storage-{node}/ledger")).read_dir().unwrap().flatten()
        {
            if entry.file_name().to_str().unwrap().starts_with(&ledger.to_string()) {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }
}

#[test]
fn every_kind_comes_whole_from_the_rows_and_one_copy_of_each_log() {
    let (old, facts) = crate::stored::unpack("282b1eab-busy");
    for node in ["storage-1", "storage-3"] {
        fs::remove_dir_all(old.dir().join("nodes").join(node)).unwrap();
    }
    let exported = Exported::of(&old, "out");
    assert!(
        exported.report["whole"] == true && exported.printed.contains("1 of 3 copies"),
        "{}",
        exported.printed
    );
    assert!(old.refuses("export contract out --offline").contains("exists already"));

    let (new, mut client) = exported.into_new_cluster();
    facts.assert_values(&mut client);

    assert!(new.refuses("export contract out --offline").contains("are running"));
    new.run("down");
    let foreign = old.dir().join("nodes/storage-2");
    let refusal = new.refuses(&format!("export contract out --offline --data {}", foreign.display()));
    assert!(refusal.contains("another cluster's") && !new.scratch.path().join("out").exists(), "{refusal}");
}

#[test]
fn large_keys_exact_sums_and_retired_families_are_kept() {
    let old = Cluster::unstarted();
    old.up("--storage 3");
    let source = "import { counter, feed, map, mutation, query, register } from 'hence';
        const [log, fields, sums, gone] = [feed('log'), map('fields'), counter('sums'), register('gone')];
        export const fill = mutation((ctx, { from }) => {
          for (let i = from; i < from + 3000; i++) {
            log.append(ctx, 'a', [i, '\\ud800'.padEnd(i % 2000)]);
            fields.put(ctx, 'a', String(i), ''.padEnd(500));
          }
          sums.add(ctx, 'a', 2 ** 63 - 1024), sums.add(ctx, 'a', 1e-9), gone.put(ctx, 'a', 'still here');
        });
        export const lessen = mutation((ctx) => [0, 1].forEach(() => sums.add(ctx, 'a', 1024 - 2 ** 63)));
        export const read = query(async (ctx) => {
          const entries = (await log.newest(ctx, 'a')).filter(([i, text]) => text === '\\ud800'.padEnd(i % 2000));
          return [entries.map(([i]) => i), await fields.entries(ctx, 'a'), await sums.get(ctx, 'a')];
        });";
    let mut client = old.deploy(&old.write_app("contract", source));
    [0, 3000].into_iter().for_each(|from| _ = client.call("fill", json!({ "from": from })).ok());
    let app = old.write_app("contract", &source.replace("register('gone')", "null"));
    old.deploy(&app);
    old.run("down");

    let exported = Exported::of(&old, "out");
    let new = Cluster::unstarted();
    new.up("--storage 3");
    let mut client = new.deploy(&app);
    succeeds(new.command("import contract").args(&exported.files));
    client.call("lessen", json!({})).ok();
    let read = client.call("read", json!({})).ok();
    assert!(read[0] == Value::from_iter((0..6000).rev()), "the feed is not as it was");
    assert_eq!((read[1].as_array().unwrap().len(), &read[2]), (6000, &json!(2e-9)));

    let retired = Exported { files: files_of_lines(&old.scratch.path().join("out/retired")), ..exported };
    assert_eq!(retired.values("gone")["a"], "still here");
}

#[test]
fn each_id_comes_from_a_store_that_can_read_it_and_one_that_none_can_is_named() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 {BRISK} --purge-after-s 20"));
    let value = |id: usize| {
        format!("the value of {id} {}", ".".repeat(if id.is_multiple_of(2) { 1500 } else { 9000 }))
    };
    client.write((0..100).map(|id| json!(["register.put", id.to_string(), value(id)])).collect());
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, &value(0));
    wait_until_trimmed(&folders, &value(0));
    cluster.run("down");
    // Each of the first three ids is sound on one store, and the fourth on none.
    for (sound, folder) in folders.iter().enumerate() {
        (0..4).filter(|&id| id != sound).for_each(|id| assert!(flip(folder, &value(id)) > 0));
    }

    let exported = Exported::of(&cluster, "out");
    let mut values = exported.values("register");
    values.remove("marker");
    let expected = (0..100).filter(|&id| id != 3).map(|id| (id.to_string(), value(id).into()));
    assert!(values == expected.collect(), "{:?}", values.keys());
    assert!(exported.report["whole"] == false && exported.printed.contains("no store can read"));
    assert_eq!(
        exported.report["parts"][0]["places"],
        json!([format!("{0:016x}-{0:016x}", Place::of("3").0)])
    );
}

/// Each request writes two keys, which lie anywhere.
#[test]
fn after_a_crash_under_load_only_a_lost_ledgers_last_requests_are_missing_and_the_report_says_so() {
    let (old, mut client) = Cluster::serving_with(&format!("--storage 5 --ledgers 2 {BRISK}"));
    client.call("nothing", json!({})).ok();
    let is_over = AtomicBool::new(false);
    let write = |writer: usize| {
        let (mut client, mut acknowledged) = (client.clone(), Vec::new());
        if writer == 0 {
            let has_files = |folder: &PathBuf| folder.join("rows-1").read_dir().unwrap().count() > 6;
            let (folders, nodes) = (store_folders(&old), old.nodes("store"));
            eventually("the stores have folded", || {
                (folders.iter().filter(|it| has_files(it)).count() >= 3).then_some(())
            });
            nodes.iter().for_each(|node| node.kill());
            is_over.store(true, Relaxed);
        }
        for id in (0..).map(|count| format!("{writer}/{count}")).take_while(|_| !is_over.load(Relaxed)) {
            let key = uuid_v7(SystemTime::now());
            let body = json!({"steps": [["counter.add", id, 1], ["counter.add", format!("{id}'"), 1]]});
            let answer = client.post("write", Some(&key), body.to_string().as_bytes());
            acknowledged.extend(
                answer.ok().filter(|it| it.status == 200).map(|_| (id, SystemTime::now(), key, body)),
            );
        }
        acknowledged
    };
    let acknowledged = together(4, write).concat();
    old.run("down");

    let whole = Exported::of(&old, "whole");
    let counts = whole.values("counter");
    assert!(whole.report["whole"] == true, "{}", whole.printed);
    assert!(acknowledged.iter().all(|(id, ..)| counts.contains_key(id)), "an acknowledged write is missing");
    let has_both =
        |counts: &BTreeMap<_, _>, id: &str| counts.contains_key(id) && counts.contains_key(&format!("{id}'"));
    assert!(counts.iter().all(|(id, count)| count == 1 && has_both(&counts, id.trim_end_matches('\''))));

    delete_ledger(&old, 1, 5);
    let partial = Exported::of(&old, "partial");
    let finding = partial.printed.split("Lost: requests that ledger 1 saved after ").nth(1);
    let lost_after = humantime::parse_rfc3339(&finding.expect(&partial.printed)[..24]).unwrap();
    assert!(partial.report["whole"] == false && !partial.printed.contains("ledger 0"), "{}", partial.printed);
    let kept = partial.values("counter");
    let lost = Vec::from_iter(acknowledged.iter().filter(|(id, ..)| !has_both(&kept, id)));
    assert!(lost.iter().all(|(_, answered, ..)| *answered + CLOCK_ERROR > lost_after), "an unreported loss");
    assert!(kept.values().all(|count| count == 1) && lost.len() < acknowledged.len() / 2);

    let (_new, mut newcomer) = partial.into_new_cluster();
    let (id, _, key, body) = &acknowledged[0];
    assert_eq!(newcomer.send("write", key, body.clone()).status, 410);
    assert_eq!(newcomer.write(json!([["counter.get", id]])), json!([1]));
    newcomer.token = client.token;
    assert_eq!(newcomer.call("nothing", json!({})).status, 400);
}

#[test]
fn what_a_family_held_before_its_kind_was_changed_is_kept() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = "import { counter, max, mutation } from 'hence';
        const likes = counter('likes');
        export const like = mutation((ctx) => likes.add(ctx, 'a', 7));";
    cluster.deploy(&cluster.write_app("contract", source)).call("like", json!({})).ok();
    let changed = cluster.write_app("contract", &source.replace("counter(", "max("));
    succeeds(cluster.command("deploy").arg(changed).args(["--allow-loss", "likes"]));
    cluster.run("down");

    let exported = Exported::of(&cluster, "out");
    assert_eq!(exported.report["keys"], 1);
    let retired = Exported { files: files_of_lines(&cluster.scratch.path().join("out/retired")), ..exported };
    assert_eq!(retired.values("likes-as-counter")["a"], 7);
}

#[test]
fn a_registry_that_has_gone_back_or_is_lost_hides_no_family() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    cluster.deploy(
        &cluster.write_app("contract", "import { query } from 'hence'; export const a = query(() => 1);"),
    );
    let map = cluster.dir().join("registry/map");
    let snapshot = fs::read(&map).unwrap();
    cluster.deploy_contract().write(json!([["counter.add", "newer", 7]]));
    cluster.run("down");

    fs::write(&map, snapshot).unwrap();
    assert_eq!(Exported::of(&cluster, "old").values("counter")["newer"], 7);
    fs::remove_file(&map).unwrap();
    assert_eq!(Exported::of(&cluster, "lost").values("counter")["newer"], 7);
}

#[test]
fn an_epoch_that_is_only_in_the_map_is_no_loss_unless_its_members_are_missing() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    client.write(json!([["counter.add", "n", 1]]));
    cluster.run("down");
    let registry =
        hence_registry::open(&hence_registry::Location::File(cluster.dir().join("registry"))).unwrap();
    let mut map = registry.read().unwrap().unwrap();
    map.ledgers[0].number += 1;
    map.ledgers[0].ends.insert(0, End::OPEN);
    for is_whole in [true, false] {
        map.version += 1;
        assert!(registry.swap(&map).unwrap());
        let exported = Exported::of(&cluster, &format!("out-{is_whole}"));
        assert_eq!(exported.report["whole"], is_whole, "{}", exported.printed);
        assert_eq!(exported.values("counter")["n"], 1);
        map.ledgers[0].members.iter_mut().for_each(|member| member.disk ^= 1);
    }
}
