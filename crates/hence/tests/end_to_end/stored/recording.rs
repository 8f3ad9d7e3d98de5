//! Makes the archives, by driving the program of the release that is to be kept:
//!
//! ```sh
//! HENCE_TEST_PROGRAM=/path/to/hence HENCE_TEST_RELEASE=NAME cargo test --test end_to_end stored::recording -- --ignored
//! ```

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use super::{FACTS, Facts, Receipt, archive, blog, expiring, waiting};
use crate::harness::{Client, Cluster, eventually, succeeds, uuid_v7};
use crate::store_files::{flip, lose_victim, store_folders, wait_until_committed, wait_until_trimmed};
use crate::users;

pub const SECRET: &str = "kept across an upgrade";
pub const IMPORT: &str = "import contract lines.jsonl --name first";
pub const SEED: &str = "import seeded lines.jsonl --name seed";

/// Folds and trims come within seconds.
const BRISK: &str = "--storage 3 --request-limit-s 2 --history-s 3";
/// A century, so that the receipts are there whenever the archive is opened.
const LASTING_RECEIPTS: &str = "--receipt-life-s 3153600000";
const KINDS: [&str; 7] = ["register", "versions", "counter", "max", "set", "map", "feed"];

struct Recording {
    cluster: Cluster,
    client: Client,
    facts: Facts,
}

impl Recording {
    fn start(options: &str) -> Recording {
        let (cluster, client) = Cluster::serving_with(&format!("{BRISK} {options}"));
        Recording { facts: Facts { app_key: client.key.clone(), ..Facts::default() }, cluster, client }
    }

    /// Writes every kind, small and large, to ids of this round alone and to ids that all rounds share.
    fn write_round(&mut self, round: u32) {
        let (own, name) = (format!("round {round}"), format!("of round {round}"));
        for id in [&own[..], "both", "imported", "ünï\u{0}cödé 🦀"] {
            self.client.write(json!([
                ["register.put", id, {"name": name, "nested": [1.5, null, "\"é\"\n"]}],
                ["counter.add", id, 10.25],
                ["counter.add", id, -3],
                ["max.raise", id, 7 - round],
                ["set.add", id, name],
                ["set.add", id, "removed"],
                ["map.put", id, name, {"round": round}],
                ["map.put", id, "deleted", 1],
                ["feed.append", id, name],
                ["feed.appendMany", [id, "fan-out"], [round, id]],
            ]));
            self.client.write(json!([["set.remove", id, "removed"], ["map.delete", id, "deleted"]]));
            // With no token it has seen no other version, so all are kept.
            let mut stranger = self.client.stranger();
            stranger.write(json!([["versions.put", id, name, {"onlySeen": true}]]));
            self.client.join(&stranger);
        }
        let blob = format!("large {name}{}", ".".repeat(42_000));
        let elements = (0..400).map(|index| format!("{index} {name}"));
        let elements =
            elements.flat_map(|it| [json!(["set.add", "large", it]), json!(["map.put", "large", it, it])]);
        self.client.write(elements.collect());
        self.client.write(json!([
            ["register.put", "large", blob],
            ["feed.append", "large", blob],
            ["register.put", "null", null],
            if round == 0 {
                json!(["register.put", "deleted", 1])
            } else {
                json!(["register.delete", "deleted"])
            },
        ]));
        self.facts.tokens.push(self.client.token.clone());
    }

    fn keep_receipt(&mut self, function: &str, key: String, arguments: Value) {
        self.facts.receipts.push(Receipt::of(&mut self.client, function, key, arguments));
    }

    fn keep_receipts(&mut self, round: u32) {
        let dated = || uuid_v7(SystemTime::now());
        self.keep_receipt("gamble", dated(), json!({"id": "gambles"}));
        self.keep_receipt(
            "gamble",
            format!("undated {round}"),
            json!({"id": "gambles", "odd": [1.0, 1e21, "é"]}),
        );
        self.keep_receipt("ticket", dated(), json!({"lock": "tickets"}));
        self.keep_receipt("barrier", dated(), json!({"steps": [["counter.add", "gambles", 100], ["uuid"]]}));
        self.keep_receipt(
            "write",
            dated(),
            json!({"steps": [["counter.add", "gambles", 1], ["throw", "no"]]}),
        );
    }

    fn import(&mut self) {
        let values = json!([{"a": 1}, ["one", "two"], 5, 100, ["x", "y"], {"f": [1]}, [1, 2, 3]]);
        let lines = ["imported", "only imported"].into_iter().flat_map(|id| {
            let kinds = KINDS.iter().zip(values.as_array().unwrap());
            kinds.map(move |(family, value)| {
                format!("{}\n", json!({"family": family, "id": id, "value": value}))
            })
        });
        fs::write(self.cluster.scratch.path().join("lines.jsonl"), String::from_iter(lines)).unwrap();
        self.cluster.run(IMPORT);
    }

    fn wait_until_folded(&mut self, text: &str) {
        wait_until_committed(&mut self.client, &store_folders(&self.cluster), text);
    }

    /// Deletes all three copies of the ledger, and has it go on without them.
    fn lose_ledger(&mut self) {
        self.delete_ledger();
        self.cluster.run("ledger recover");
        self.cluster.wait_until_whole();
    }

    fn delete_ledger(&mut self) {
        let nodes = self.cluster.nodes("ledger");
        nodes.iter().for_each(|node| node.kill());
        eventually("they are down", || self.cluster.nodes("ledger").is_empty().then_some(()));
        for node in nodes {
            fs::remove_dir_all(node.dir.unwrap().join("ledger")).unwrap();
            self.cluster.run(&format!("node start {}", node.id));
        }
        eventually("it asks", || self.cluster.run("status").contains("hence ledger recover").then_some(()));
    }

    fn pack(mut self, name: &str) {
        let ids = "round 0,round 1,both,imported,only imported,ünï\u{0}cödé 🦀,fan-out,large,null,deleted,gambles,victim";
        let methods = ["get", "get", "get", "get", "members", "entries", "newest"];
        for (kind, method) in KINDS.iter().zip(methods) {
            for id in ids.split(',') {
                let step = json!([format!("{kind}.{method}"), id]);
                let value = self.client.read(json!([step]))[0].take();
                self.facts.reads.push((step, value));
            }
        }
        self.facts.tokens.push(self.client.token.clone());
        self.cluster.run("settings --request-limit-s 30 --history-s 40");
        self.archive(name);
    }

    fn archive(self, name: &str) {
        self.cluster.run("down");

        let scratch = self.cluster.scratch.path();
        fs::write(scratch.join(FACTS), serde_json::to_vec(&self.facts).unwrap()).unwrap();
        let release = std::env::var("HENCE_TEST_RELEASE").expect("HENCE_TEST_RELEASE names the release");
        let mut tar = Command::new("tar");
        tar.current_dir(scratch).args(["--exclude=ballast", "--exclude=./cluster/logs/*", "--numeric-owner"]);
        succeeds(tar.arg("-czf").arg(archive(&format!("{release}-{name}"))).arg("."));
    }
}

/// The first round is in the stores' files and the tables of receipts, and the second in the ledgers' logs.
#[test]
#[ignore = "it writes an archive"]
fn busy() {
    let mut recording = Recording::start(&format!("--ledgers 2 --purge-after-s 20 {LASTING_RECEIPTS}"));
    let copy = recording.cluster.scratch.path().join("contract");
    succeeds(
        Command::new("cp")
            .args(["-r", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/apps/contract")])
            .arg(&copy),
    );
    let source = fs::read_to_string(copy.join("index.ts")).unwrap() + "export const second = query(() => 2);";
    succeeds(recording.cluster.command("deploy").arg(recording.cluster.write_app("contract", &source)));
    fs::remove_dir_all(copy).unwrap();

    recording.write_round(0);
    recording.keep_receipts(0);
    recording.import();
    recording.wait_until_folded("large of round 0");
    for text in ["of round 0", "gambles"] {
        wait_until_trimmed(&store_folders(&recording.cluster), text);
    }
    recording.cluster.run("settings --request-limit-s 30 --history-s 40 --purge-after-s 86400");
    recording.write_round(1);
    recording.keep_receipts(1);
    recording.pack("busy");
}

/// One app has a secret and an issuer's keys, another has jobs that are paused, and a backup has them all.
#[test]
#[ignore = "it writes an archive"]
fn apps() {
    let mut recording = Recording::start(&format!("--ledgers 2 {LASTING_RECEIPTS}"));
    recording.write_round(0);
    recording.keep_receipts(0);
    recording.import();
    let cluster = &recording.cluster;
    cluster.back_up();

    let club = cluster.deploy(&cluster.write_app("club", users::SOURCE));
    users::trust(cluster, &[users::ONE]);
    users::set_secret(cluster, "TOKEN", SECRET);

    let mut jobs = cluster.deploy(&cluster.write_app("jobs", crate::jobs::APP));
    cluster.run("jobs jobs --pause");
    jobs.call("addLater", json!({"first": 0, "count": 20, "spread": 0})).ok();
    jobs.call("reportLater", json!({"delay": 3_153_600_000_000_u64, "length": 1})).ok();
    recording.facts.other_app_keys = [("club".into(), club.key), ("jobs".into(), jobs.key)].into();

    recording.write_round(1);
    recording.keep_receipts(1);
    recording.cluster.wait_until_backed_up();
    recording.pack("apps");
}

/// Jobs, timers, expiries and a send wait in the folder, in a backup and in exports.
#[test]
#[ignore = "it writes an archive"]
fn waiting() {
    let mut recording = Recording::start(&format!("--ledgers 2 {LASTING_RECEIPTS}"));
    let mut dated = expiring::APPS.map(|app| (app, expiring::begin(&recording.cluster, app)));
    dated.iter_mut().for_each(|(_, client)| expiring::write_round(client, expiring::ROUNDS[0], 2000));
    recording.write_round(0);
    recording.keep_receipts(0);
    recording.import();
    recording.wait_until_folded("large of round 0");
    let cluster = &recording.cluster;
    cluster.run("settings --request-limit-s 30 --history-s 40");
    cluster.back_up();

    let mut client = waiting::deploy(cluster);
    eventually("the rare timer has run", || {
        (client.call("state", json!({})).ok()["counts"][3] == 1).then_some(())
    });
    cluster.run("jobs waiting --pause");
    let calls = [("begin", format!("http://{}/", waiting::RECEIVER)), ("claim", "Ada".into())];
    let receipts = calls.map(|(name, argument)| Receipt::of(&mut client, name, name.into(), json!(argument)));
    recording.facts.other_receipts = [("waiting".into(), receipts.into())].into();
    recording.facts.other_app_keys = [("waiting".into(), client.key)].into();

    recording.write_round(1);
    recording.keep_receipts(1);
    for (app, mut client) in dated {
        // These dates come only once the cluster is down.
        expiring::write_round(&mut client, expiring::ROUNDS[1], 30_000);
        expiring::deploy(&recording.cluster, app);
        recording.facts.other_app_keys.insert(app.into(), client.key);
    }
    for app in [["contract", "waiting"], expiring::APPS].concat() {
        recording.cluster.run(&format!("export {app} {app}-export"));
    }
    recording.cluster.wait_until_backed_up();
    recording.pack("waiting");
}

/// Dates, indexes, a stream, routes' receipts and waiting sweeps are in the folder, in a backup and in an export.
#[test]
#[ignore = "it writes an archive"]
fn blog() {
    let mut recording = Recording::start(&format!("--ledgers 2 {LASTING_RECEIPTS}"));
    recording.write_round(0);
    recording.keep_receipts(0);
    recording.wait_until_folded("large of round 0");
    recording.cluster.run("settings --request-limit-s 30 --history-s 40");
    recording.cluster.back_up();
    recording.write_round(1);
    blog::record(&recording.cluster, &mut recording.facts);
    recording.cluster.wait_until_backed_up();
    recording.pack("blog");
}

/// A ledger is lost and recovered, an id is discarded and then salvaged, and a receipt's life passes.
#[test]
#[ignore = "it writes an archive"]
fn recovered() {
    let mut recording = Recording::start("--receipt-life-s 20 --scrub-rest-s 1");
    recording.write_round(0);
    recording.import();
    recording.wait_until_folded("large of round 0");
    recording.lose_ledger();
    // The small value shares a block with the counter, and the large one lies apart from it.
    for (length, flag) in [(1500, ""), (42_000, "--without-missing-files")] {
        let text = format!("victim of {length}");
        let value = format!("{text}{}", ".".repeat(length));
        recording.client.write(json!([["register.put", "victim", value], ["counter.add", "victim", length]]));
        recording.wait_until_folded(&text);
        std::thread::sleep(Duration::from_secs(15));
        lose_victim(&recording.cluster, |folder| assert!(flip(folder, &text) > 0));
        recording.cluster.run(&format!("storage recover {flag}"));
        recording.cluster.wait_until_whole();
    }
    std::thread::sleep(Duration::from_secs(45));
    recording.write_round(1);
    recording.pack("recovered");
}

/// The stores have kept a write whose receipt the ledger has lost, so its retry gets 410.
#[test]
#[ignore = "it writes an archive"]
fn just_recovered() {
    let mut recording = Recording::start(LASTING_RECEIPTS);
    let (key, arguments) = (uuid_v7(SystemTime::now()), json!({"id": "gambles"}));
    recording.client.send("gamble", &key, arguments.clone()).ok();
    recording.write_round(0);
    recording.wait_until_folded("large of round 0");
    recording.lose_ledger();
    recording.keep_receipt("gamble", key, arguments);
    recording.write_round(1);
    recording.pack("just-recovered");
}

/// A salvage has been ordered, and the stores are killed before they have finished it.
#[test]
#[ignore = "it writes an archive"]
fn salvaging() {
    let mut recording = Recording::start("--scrub-rest-s 1");
    let value = format!("value of victim{}", ".".repeat(42_000));
    recording.client.write(json!([["register.put", "victim", value], ["counter.add", "victim", 1]]));
    recording.wait_until_folded("value of victim");
    let cluster = &recording.cluster;
    lose_victim(cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let folder = store_folders(cluster).remove(0);
    let mut command = cluster.command("storage recover --without-missing-files");
    let (stores, mut command) = (cluster.nodes("store"), command.stdout(Stdio::piped()).spawn().unwrap());
    // It prints the spans just before it saves its record.
    BufReader::new(command.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    while hence_store::check_folder(&folder).is_ok() {
        assert!(command.try_wait().unwrap().is_none(), "the salvage was too quick");
    }
    stores.iter().for_each(|store| store.kill());
    command.kill().and_then(|()| command.wait()).unwrap();
    recording.archive("salvaging");
}

/// The ledger has recorded its loss, and the stores are killed before they have gone past that.
#[test]
#[ignore = "it writes an archive"]
fn recovering() {
    let mut recording = Recording::start("");
    recording.write_round(0);
    recording.wait_until_folded("large of round 0");
    recording.delete_ledger();
    let stores = recording.cluster.nodes("store");
    let epoch = stores[0].dir.as_ref().unwrap().join("ledger/0.epoch");
    let mut command = recording.cluster.command("ledger recover").spawn().unwrap();
    while memchr::memmem::find(&fs::read(&epoch).unwrap(), br#""losses":[{"#).is_none() {
        assert!(command.try_wait().unwrap().is_none(), "the recovery has failed");
    }
    stores.iter().for_each(|store| store.kill());
    command.kill().and_then(|()| command.wait()).unwrap();
    recording.archive("recovering");
}

/// A deploy has given up the one key of a named import.
#[test]
#[ignore = "it writes an archive"]
fn lost_import() {
    let recording = Recording::start("");
    let cluster = &recording.cluster;
    let app = |kind| {
        let source = format!(
            "import {{ {kind}, query }} from 'hence';
            const paid = {kind}('paid');
            export const total = query((ctx) => paid.get(ctx, 'all'));"
        );
        cluster.write_app("seeded", &source)
    };
    cluster.deploy(&app("counter"));
    let line = json!({"family": "paid", "id": "all", "value": 100});
    fs::write(cluster.scratch.path().join("lines.jsonl"), line.to_string()).unwrap();
    cluster.run(SEED);
    app("register");
    cluster.run("deploy seeded --allow-loss paid");
    recording.archive("lost-import");
}
