//! Data that this build cannot read is kept and reported, and never taken for no data.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::{Cluster, eventually};

/// Returns every file under a folder, and what it holds.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(contents(&path));
        } else {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

fn file_in(folder: &Path, part_of_name: &str) -> PathBuf {
    let mut paths = contents(folder).into_keys();
    paths.find(|path| path.file_name().unwrap().to_str().unwrap().contains(part_of_name)).unwrap()
}

/// Makes a cluster and stops it. Returns it with the folder of a storage node.
fn stopped() -> (Cluster, PathBuf) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let node = cluster.nodes("ledger").remove(0).dir.unwrap();
    cluster.run("down");
    (cluster, node)
}

#[test]
fn a_folder_of_another_format_is_refused_unharmed() {
    let (cluster, node) = stopped();
    for folder in [node.join("ledger"), node.join("store"), cluster.dir().join("registry")] {
        let mark = file_in(&folder, "format-");
        // The first builds left no mark.
        for other in [folder.join("format-0"), cluster.scratch.path().join("mark")] {
            fs::rename(&mark, &other).unwrap();
            let before = contents(&cluster.dir());
            let complaint = cluster.refuses("up --detach");
            assert!(complaint.contains("another version of hence"), "{complaint}");
            assert!(complaint.contains(folder.to_str().unwrap()), "{complaint}");
            assert!(contents(&cluster.dir()) == before);
            fs::rename(&other, &mark).unwrap();
        }
    }
    cluster.run("up --detach");
}

#[test]
fn an_older_folder_that_is_refused_is_given_no_credentials() {
    let (cluster, node) = stopped();
    fs::remove_dir_all(cluster.dir().join("credentials")).unwrap();
    fs::rename(file_in(&node.join("ledger"), "format-"), node.join("ledger/format-0")).unwrap();
    let before = contents(&cluster.dir());
    assert!(cluster.refuses("up --detach").contains("another version of hence"));
    assert!(contents(&cluster.dir()) == before);
}

#[test]
fn a_damaged_registry_is_named_and_left_as_it_is() {
    let (cluster, _) = stopped();
    let map = cluster.dir().join("registry/map");
    fs::write(&map, "").unwrap();
    let complaint = cluster.refuses("up --detach");
    assert!(complaint.contains("registry/map: the registry is damaged"), "{complaint}");
    assert_eq!(fs::read(&map).unwrap(), b"");
}

#[test]
fn an_unreadable_log_is_kept_reported_and_copied_again() {
    let (cluster, node) = stopped();
    let log = file_in(&node.join("ledger"), ".log");
    fs::write(&log, "not a log").unwrap();
    cluster.run("up --detach");
    cluster.wait_until_whole();
    let kept = log.with_extension("log.damaged");
    assert_eq!(fs::read(&kept).unwrap(), b"not a log");
    for command in ["status", "verify", "logs --lines 100"] {
        let name = log.file_name().unwrap().to_str().unwrap();
        eventually(command, || cluster.run(command).contains(name).then_some(()));
    }
    assert!(cluster.run("status --json").contains(r#""ledger.kept_files":1"#));
}

/// If this fails, a type in the ledgers' files has changed. Say in `folder_format` whether the old ones still decode.
#[test]
fn a_ledger_takes_a_folder_of_the_format_that_its_own_extends() {
    for earlier in ["3-9443fc1165872ba3", "3-966c5c00e9a0df73", "3-3444ae7c60abf342", "3-fefc7d62855463c1"] {
        let folder = tempfile::tempdir().unwrap();
        hence_disk::Format::new(earlier).claim(folder.path()).unwrap();
        hence_ledger::folder_format().claim(folder.path()).unwrap();
        assert!(hence_disk::Format::new(earlier).check(folder.path()).is_err());
    }
}
