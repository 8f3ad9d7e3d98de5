//! What lies in the storage nodes' files: deleted data, and flipped bits.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::{Cluster, eventually};

/// Short, so that folds and trims come within seconds.
const BRISK: &str = "--storage 3 --request-limit-s 2 --history-s 3";

/// Each file under `folder` that holds `text`, and where.
fn find(folder: &Path, text: &str) -> Vec<(PathBuf, usize)> {
    let within = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => {
            let at = bytes.windows(text.len()).position(|window| window == text.as_bytes());
            Vec::from_iter(at.map(|at| (path, at)))
        }
        Err(_) => find(&path, text),
    };
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| !path.ends_with("ballast")).flat_map(within).collect()
}

fn store_folders(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes("store").iter().map(|node| node.dir.as_ref().unwrap().join("store")).collect()
}

#[test]
fn deleted_data_leaves_every_disk_of_an_idle_cluster() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --purge-after-s 20"));
    let large = format!("a secret{}", ".".repeat(42_000));
    client.write(json!([
        ["register.put", "small", "a secret"],
        ["register.put", "large", large],
        ["register.put", "kept", ".".repeat(42_000)],
    ]));
    let is_folded = |folder: &PathBuf| !find(folder, "a secret").is_empty();
    eventually("the stores have it", || store_folders(&cluster).iter().all(is_folded).then_some(()));

    client.write(json!([["register.delete", "small"], ["register.delete", "large"]]));
    eventually("no file has it", || find(&cluster.dir(), "a secret").is_empty().then_some(()));
    assert_eq!(client.stranger().read(json!([["register.get", "kept"]])), json!([".".repeat(42_000)]));
}

#[test]
fn a_flipped_bit_on_each_of_three_stores_is_repaired_where_it_is() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    let value = |id: usize| format!("the value of {id} {}", ".".repeat(1500));
    client.write((0..300).map(|id| json!(["register.put", id.to_string(), value(id)])).collect());
    let folders = store_folders(&cluster);
    let is_folded = |folder: &PathBuf| !find(folder, &value(0)).is_empty();
    eventually("the stores have them", || folders.iter().all(is_folded).then_some(()));
    cluster.wait_until_whole();

    cluster.run("down");
    let damaged = |id: usize| value(id).replacen('t', "u", 1);
    for (id, folder) in folders.iter().enumerate() {
        for (path, at) in find(folder, &value(id)) {
            let mut bytes = fs::read(&path).unwrap();
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        assert!(!find(folder, &damaged(id)).is_empty());
    }
    cluster.up("");
    let reads = (0..300).map(|id| json!(["register.get", id.to_string()])).collect();
    assert!(client.read(reads) == (0..300).map(value).collect::<serde_json::Value>());
    cluster.wait_until_whole();
    for (id, folder) in folders.iter().enumerate() {
        eventually("the damaged file is gone", || find(folder, &damaged(id)).is_empty().then_some(()));
        assert!(!folder.join("rows-2").exists());
    }
}
