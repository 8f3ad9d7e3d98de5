//! A backup in each format so far can be restored, and no harm to any of its files goes unnoticed.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::sync::Arc;

use hence_backup::Backup;
use hence_backup::storage::Memory;
use serde_json::json;

use super::{FACTS, Receipt, archive, unpack};
use crate::harness::{Client, succeeds};
use crate::restores::{files_in, write_every_kind};

const FIRST_FORMAT: &str = "backup-1";

#[test]
fn a_backup_in_the_first_format_is_restored_whole() {
    let (cluster, facts) = unpack(FIRST_FORMAT);
    succeeds(&mut cluster.restore_command(&cluster, "--storage 3"));
    facts.assert_all(&cluster);
    cluster.wait_until_whole();
}

#[test]
fn any_file_of_a_backup_that_is_missing_changed_cut_short_or_misplaced_is_named() {
    let (cluster, _) = unpack(FIRST_FORMAT);
    let (folder, files) = (cluster.backup_folder(), Memory::default());
    let read = |path: std::path::PathBuf| {
        (path.strip_prefix(&folder).unwrap().display().to_string(), fs::read(&path).unwrap())
    };
    let sound = Vec::from_iter(files_in(&folder).into_iter().map(read));
    files.objects().extend(sound.clone());
    let audit = || Backup::open(Arc::new(files.clone())).and_then(|backup| backup.audit());
    audit().unwrap();
    assert_eq!(BTreeSet::from_iter(sound.iter().map(|(name, _)| name.split('/').next())).len(), 10);

    for ((name, bytes), (_, another)) in sound.iter().zip(sound.iter().cycle().skip(1)) {
        let flipped = [0, 13, 20, 40, 96, bytes.len() / 2, bytes.len() - 1].map(|place| {
            let mut changed = bytes.clone();
            changed[place] ^= 1;
            changed
        });
        let others =
            [Vec::new(), bytes[..bytes.len() - 1].to_vec(), [bytes, &b"\n"[..]].concat(), another.clone()];
        for harmed in flipped.into_iter().chain(others) {
            files.objects().insert(name.clone(), harmed);
            let refusal = audit().unwrap_err().to_string();
            assert!(refusal.contains(&format!("{name} is damaged")), "{name}: {refusal}");
        }
        files.objects().remove(name);
        let refusal = audit().unwrap_err().to_string();
        let named = if name.starts_with("head/") { "head/*" } else { name };
        assert!(refusal.contains(&format!("{named} is missing")), "{name}: {refusal}");
        files.objects().insert(name.clone(), bytes.clone());
    }
}

/// Its images have all that an old cluster held, and its log has every kind of write.
#[test]
#[ignore = "it writes an archive, which is done once for each format"]
fn record_a_backup() {
    assert!(!archive(FIRST_FORMAT).exists(), "an archive is never changed");
    let (cluster, mut facts) = unpack("282b1eab-busy");
    cluster.up("");
    cluster.wait_until_whole();
    cluster.back_up();
    let mut client = Client::new(cluster.status().gateways, "contract", facts.app_key.clone());
    (1..4).for_each(|round| write_every_kind(&mut client, round));
    for read in ["register.get", "versions.get", "counter.get", "max.get", "set.members", "map.entries"] {
        let step = json!([read, "id-1"]);
        facts.reads.push((step.clone(), client.read(json!([step]))[0].take()));
    }
    facts.reads.push((
        json!(["feed.newest", "id-1", 5]),
        client.read(json!([["feed.newest", "id-1", 5]]))[0].take(),
    ));
    for (key, steps) in [("logged", json!([["uuid"]])), ("logged and thrown", json!([["throw", "no"]]))] {
        let arguments = json!({ "steps": steps, "lock": key });
        let answer = client.send("guarded", key, arguments.clone());
        let (function, key) = ("guarded".into(), key.into());
        facts.receipts.push(Receipt { function, key, arguments, status: answer.status, body: answer.body });
    }
    cluster.wait_until_backed_up();
    cluster.run("down");
    facts.tokens.clear();
    fs::write(cluster.scratch.path().join(FACTS), serde_json::to_vec(&facts).unwrap()).unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "--numeric-owner", "-czf"]).arg(archive(FIRST_FORMAT));
    succeeds(tar.args(["backup", FACTS]).current_dir(&cluster.scratch));
}
