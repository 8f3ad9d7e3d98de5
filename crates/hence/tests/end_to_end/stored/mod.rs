//! Folders that earlier releases wrote open whole: every kind of family, imports, keys, tokens and receipts.
//!
//! Each archive in `tests/stored` has a stopped local cluster, and the [`Facts`] that its clients had been told.
//! An archive is never changed. A release that changes a format adds its own, with `recording`.

mod apps;
mod backup;
mod blog;
mod expiring;
mod recording;
mod waiting;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::{Client, Cluster, succeeds};

const FACTS: &str = "facts.json";

/// What the release that wrote a folder told its clients.
#[derive(Default, Serialize, Deserialize)]
pub struct Facts {
    app_key: String,
    /// Those of any apps beside the contract, by name.
    #[serde(default)]
    other_app_keys: BTreeMap<String, String>,
    /// The oldest first.
    tokens: Vec<String>,
    /// Steps for the contract app's `read`, and what each gave at the end.
    reads: Vec<(Value, Value)>,
    receipts: Vec<Receipt>,
    /// Those of the other apps, by name.
    #[serde(default)]
    other_receipts: BTreeMap<String, Vec<Receipt>>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    function: String,
    key: String,
    arguments: Value,
    status: u16,
    body: Value,
}

impl Receipt {
    fn of(client: &mut Client, function: &str, key: String, arguments: Value) -> Receipt {
        let answer = client.send(function, &key, arguments.clone());
        Receipt { function: function.into(), key, arguments, status: answer.status, body: answer.body }
    }

    #[track_caller]
    fn assert_is_kept(&self, client: &mut Client) {
        let Receipt { function, key, arguments, status, body } = self;
        let answer = client.send(function, key, arguments.clone());
        assert_eq!(answer.status, *status, "the retry of {key}: {}", answer.body);
        // A 410 is no saved outcome, and tells the present time.
        assert!(*status == 410 || answer.body == *body, "the retry of {key}: {}", answer.body);
    }
}

impl Facts {
    fn client_of(&self, app: &str, cluster: &Cluster) -> Client {
        Client::new(cluster.status().gateways, app, self.other_app_keys[app].clone())
    }

    /// Asserts that every key reads as it did.
    #[track_caller]
    pub fn assert_values(&self, client: &mut Client) {
        let found = client.read(self.reads.iter().map(|(step, _)| step.clone()).collect());
        for (index, (step, value)) in self.reads.iter().enumerate() {
            assert!(found[index] == *value, "{step} gives {:.300}", found[index].to_string());
        }
    }

    fn assert_all(&self, cluster: &Cluster) -> Client {
        let mut client = Client::new(cluster.status().gateways, "contract", self.app_key.clone());
        for token in &self.tokens {
            client.token.clone_from(token);
            client.call("nothing", json!({})).ok();
        }
        self.receipts.iter().for_each(|receipt| receipt.assert_is_kept(&mut client));
        self.assert_values(&mut client);
        client
    }
}

fn archive(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stored/{name}.tar.gz"))
}

/// The cluster in an archive, not yet started.
pub fn unpack(name: &str) -> (Cluster, Facts) {
    let cluster = Cluster::unstarted();
    succeeds(Command::new("tar").arg("-xzf").arg(archive(name)).current_dir(&cluster.scratch));
    let facts = std::fs::read(cluster.scratch.path().join(FACTS)).unwrap();
    (cluster, serde_json::from_slice(&facts).unwrap())
}

/// Opens it twice, as the first start may have converted it.
fn assert_opens_whole(name: &str) -> (Cluster, Facts, Client) {
    let (cluster, facts) = unpack(name);
    cluster.up("");
    let mut writer = facts.assert_all(&cluster);
    writer.write(json!([["counter.add", "since the upgrade", 1]]));
    cluster.wait_until_whole();

    cluster.run("down");
    cluster.up("");
    let mut client = facts.assert_all(&cluster);
    client.join(&writer);
    assert_eq!(client.read(json!([["counter.get", "since the upgrade"]])), json!([1]));
    cluster.wait_until_whole();
    (cluster, facts, client)
}

#[test]
fn a_busy_cluster_of_282b1eab_opens_whole() {
    let (cluster, facts, mut client) = assert_opens_whole("282b1eab-busy");

    let Receipt { function, key, .. } = &facts.receipts[0];
    assert_eq!(client.send(function, key, json!({"id": "another"})).status, 409);

    // A named import that is done is not made again, over the writes since.
    assert!(cluster.refuses(recording::IMPORT).contains("nothing was imported"));
    cluster.run("rollback contract");
    facts.assert_values(&mut client);
    cluster.deploy_contract();
    facts.assert_values(&mut client);

    assert_eq!(client.call("ticket", json!({"lock": "tickets"})).ok(), 3);

    // An old token still says exactly what its session had seen.
    let mut early = Client { token: facts.tokens[0].clone(), ..client.stranger() };
    let remove = |member| json!(["set.remove", "both", member, {"onlySeen": true}]);
    early.write(json!([remove("of round 0"), remove("of round 1")]));
    assert_eq!(early.read(json!([["set.members", "both"]])), json!([["of round 1"]]));
}

#[test]
fn a_cluster_that_282b1eab_took_through_both_recoveries_opens_whole() {
    assert_opens_whole("282b1eab-recovered");
}

#[test]
fn a_cluster_whose_ledger_282b1eab_recovered_within_a_receipts_life_opens_whole() {
    assert_opens_whole("282b1eab-just-recovered");
}

#[test]
fn a_cluster_whose_salvage_282b1eab_has_not_finished_is_refused_with_its_data_unchanged() {
    assert_is_refused_unchanged("282b1eab-salvaging", "has not finished a recovery", &[]);
}

#[test]
fn so_is_one_whose_stores_have_not_passed_what_its_ledger_gave_up() {
    assert_is_refused_unchanged("282b1eab-recovering", UNFINISHED, &[]);
}

#[test]
fn so_is_one_whose_registry_alone_knows_what_was_given_up() {
    assert_is_refused_unchanged("282b1eab-recovering", UNFINISHED, &["*/ledger/0.epoch"]);
}

#[test]
fn so_is_one_whose_stores_had_yet_to_fold_anything() {
    assert_is_refused_unchanged("282b1eab-recovering", UNFINISHED, &["*/store/rows-1/*"]);
}

/// A link to itself fails every attempt to open it.
#[test]
fn so_is_one_whose_stores_cannot_be_read_just_then() {
    for path in ["store/rows-1", "store/rows-1/manifest"] {
        assert_is_refused_unchanged_after("282b1eab-recovering", "may not have finished", |dir| {
            let found = succeeds(Command::new("find").arg(dir).args(["-path", &format!("*/{path}")]));
            for path in found.lines().map(Path::new) {
                succeeds(Command::new("rm").arg("-r").arg(path));
                std::os::unix::fs::symlink(path.file_name().unwrap(), path).unwrap();
            }
        });
    }
}

const UNFINISHED: &str = "has not finished the `hence ledger recover`";

/// The files that match any pattern of `without` are removed first.
#[track_caller]
fn assert_is_refused_unchanged(name: &str, reason: &str, without: &[&str]) {
    assert_is_refused_unchanged_after(name, reason, |dir| {
        for pattern in without {
            succeeds(Command::new("find").arg(dir).args(["-path", pattern, "-delete"]));
        }
    });
}

#[track_caller]
fn assert_is_refused_unchanged_after(name: &str, reason: &str, harm: impl Fn(&Path)) {
    let ((cluster, _), (copy, _)) = (unpack(name), unpack(name));
    [cluster.dir(), copy.dir()].iter().for_each(|dir| harm(dir));
    let refusal = cluster.refuses(&format!("up --detach --port {}", cluster.ports.first));
    assert!(refusal.contains(reason), "{refusal}");
    succeeds(Command::new("diff").args(["-r", "--no-dereference"]).args([cluster.dir(), copy.dir()]));
}

#[test]
fn an_earlier_releases_import_is_not_taken_for_intact() {
    let (cluster, facts) = unpack("282b1eab-busy");
    cluster.up("");
    assert!(cluster.refuses("import contract lines.jsonl").contains("an earlier release may have deleted"));
    facts.assert_all(&cluster);
    cluster.run("import contract lines.jsonl --again");
    assert!(cluster.run("import contract lines.jsonl").contains("Nothing is left to do"));
}

#[test]
fn a_named_import_that_an_earlier_release_lost_is_not_said_to_be_done() {
    let (cluster, _) = unpack("929ce747-lost-import");
    cluster.up("");
    let is_refused = !cluster.command(recording::SEED).output().unwrap().status.success();
    assert!(is_refused || cluster.run("state seeded paid all") == "100", "it is said to be done");
}
