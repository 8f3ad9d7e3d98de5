//! What lies in the storage nodes' files: deleted data, and flipped bits.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};

/// Short, so that folds and trims come within seconds.
const BRISK: &str = "--storage 3 --request-limit-s 2 --history-s 3";
/// Short, so that trimmed records soon leave the disk.
const PURGING: &str = "--purge-after-s 20";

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

pub fn store_folders(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes("store").iter().map(|node| node.dir.as_ref().unwrap().join("store")).collect()
}

/// Flips a bit at the start of `text` in a store's files, and returns how often it is there.
pub fn flip(folder: &Path, text: &str) -> usize {
    let flip = |(path, at): &(PathBuf, usize)| {
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        file.write_all_at(&[text.as_bytes()[0] ^ 1], *at as u64).unwrap();
    };
    find(folder, text).iter().inspect(|found| flip(found)).count()
}

/// Waits until every store has committed a file that holds `text`. The bytes show before that, and a restart would
/// then remove the file. A store runs one fold at a time, so the bytes of a later write prove the commit.
pub fn wait_until_committed(client: &mut Client, folders: &[PathBuf], text: &str) {
    let all_have = |text| folders.iter().all(|folder| !find(folder, text).is_empty()).then_some(());
    eventually("the stores have it", || all_have(text));
    client.write(json!([["register.put", "marker", "in the next fold"]]));
    eventually("the stores have committed it", || all_have("in the next fold"));
}

/// A cluster whose stores have the register `victim` in their files, in a block of its own.
fn with_victim() -> (Cluster, Client, Vec<PathBuf>) {
    with_victim_and("")
}

fn with_victim_and(options: &str) -> (Cluster, Client, Vec<PathBuf>) {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1 {options}"));
    let put = |id: &str| json!(["register.put", id, format!("value of {id}{}", ".".repeat(1500))]);
    client.write(json!([put("victim"), put("sound")]));
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, "value of victim");
    (cluster, client, folders)
}

/// Waits until no ledger's log has `text`, so that no store can replay it. That needs [`PURGING`].
pub fn wait_until_trimmed(folders: &[PathBuf], text: &str) {
    let is_in_a_log = |folder: &PathBuf| {
        let found = find(&folder.with_file_name("ledger"), text);
        found.iter().any(|(path, _)| path.extension().is_some_and(|it| it == "log"))
    };
    eventually("it is trimmed", || (!folders.iter().any(is_in_a_log)).then_some(()));
}

/// Like [`with_victim`], but only the stores have it.
fn with_trimmed_victim() -> (Cluster, Client, Vec<PathBuf>) {
    let (cluster, client, folders) = with_victim_and(PURGING);
    wait_until_trimmed(&folders, "value of victim");
    (cluster, client, folders)
}

#[test]
fn rows_that_no_store_could_read_for_a_while_come_back_with_the_writes_since() {
    let (cluster, mut client, folders) = with_victim();
    cluster.run("down");
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    cluster.up("");
    eventually("it is missed", || (cluster.run("storage lost victim sound") == "victim").then_some(()));
    client.write(json!([["counter.add", "victim", 7], ["register.put", "later", "a later value"]]));
    let is_folded = |folder: &PathBuf| !find(folder, "a later value").is_empty();
    eventually("the stores fold past that", || folders.iter().all(is_folded).then_some(()));

    assert!(flip(&folders[0], "walue of victim") > 0);
    cluster.wait_until_whole();
    let read = client.read(json!([["counter.get", "victim"], ["register.get", "victim"]]));
    assert!(read[0] == 7 && read[1].as_str().unwrap().starts_with("value of victim"));
}

#[test]
fn an_operator_sees_what_is_lost_gives_it_up_and_goes_on() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    assert!(cluster.run("storage recover").contains("nothing was given up"));
    let read = json!([["register.get", "victim"], ["register.get", "sound"]]);
    let before = client.read(read.clone());
    assert!(before[0] != "undefined" && before[1] != "undefined");
    (0..10).for_each(|_| assert!(client.read(read.clone()) == before));
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    eventually("it is missed", || (cluster.run("storage lost victim sound") == "victim").then_some(()));
    assert!(cluster.run("status").contains("have no good copy"));
    assert!(client.read(read.clone()) == before, "a cache still has it");

    let down = cluster.nodes("store").remove(0);
    down.kill();
    eventually("it is down", || cluster.run("status").contains("there may be one on").then_some(()));
    assert!(cluster.refuses("storage recover").contains(&down.id));
    cluster.run(&format!("node start {}", down.id));
    eventually("it is up", || (!cluster.run("status").contains("there may be one on")).then_some(()));

    let listed = cluster.run("storage lost");
    assert_eq!(cluster.run("storage recover"), listed);
    for _ in 0..10 {
        let values = client.stranger().read(read.clone());
        assert!(values[0] == "undefined" && values[1] == before[1], "{values}");
    }
    cluster.wait_until_whole();
    let line = json!({"family": "counter", "id": "victim", "value": 3});
    fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    cluster.run("import contract lines");
    assert_eq!(client.read(json!([["counter.get", "victim"]])), json!([3]));
}

#[test]
fn writes_since_the_damage_outlast_giving_up_their_id() {
    let (cluster, mut client, _) = with_victim();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    client.write(json!([["register.put", "victim", "new"], ["counter.add", "victim", 7]]));
    cluster.run("storage recover");
    assert_eq!(
        client.read(json!([["register.get", "victim"], ["counter.get", "victim"]])),
        json!(["new", 7])
    );
    cluster.wait_until_whole();
}

#[test]
fn what_only_a_down_store_can_read_is_given_up_if_asked_and_leaves_memos_and_that_store() {
    // A ledger needs three nodes to go on.
    let options = BRISK.replace("--storage 3", "--storage 4");
    let (cluster, _) = Cluster::serving_with(&format!("{options} --scrub-rest-s 1 {PURGING}"));
    let source = "import { memo, mutation, query, register } from 'hence';
        const notes = register<string>('notes');
        const length = memo<string, number>(async (ctx, id) => ((await notes.get(ctx, id)) ?? '').length);
        export const put = mutation(async (ctx, { id, text }: { id: string; text: string }) => notes.put(ctx, id, text));
        export const measure = query(async (ctx, { id }: { id: string }) => length.get(ctx, id));";
    let mut client = cluster.deploy(&cluster.write_app("notes", source));
    client.call("put", json!({"id": "note", "text": format!("a long note{}", ".".repeat(1489))})).ok();
    let mut replicas = eventually("the stores have it", || {
        let mut stores = Vec::from_iter(cluster.nodes("store").into_iter().zip(store_folders(&cluster)));
        stores.retain(|(_, folder)| !find(folder, "a long note").is_empty());
        (stores.len() == 3).then_some(stores)
    });
    wait_until_trimmed(&store_folders(&cluster), "a long note");
    let measure = || client.stranger().call("measure", json!({"id": "note"})).ok();
    (0..10).for_each(|_| assert_eq!(measure(), 1500));

    let (down, _) = replicas.remove(0);
    down.kill();
    replicas.iter().for_each(|(_, folder)| assert!(flip(folder, "a long note") > 0));
    eventually("it is missed", || (cluster.run("storage lost note") == "note").then_some(()));
    assert!(cluster.refuses("storage recover").contains("--without-down-stores"));
    cluster.run("storage recover --without-down-stores");
    (0..10).for_each(|_| assert_eq!(measure(), 0));

    cluster.run(&format!("node start {}", down.id));
    (0..10).for_each(|_| assert_eq!(measure(), 0));
    cluster.wait_until_whole();
    cluster.run("verify");
}

#[test]
fn the_spans_of_files_that_do_not_open_are_not_given_up_unasked() {
    let (cluster, mut client, folders) = with_victim();
    // A store that is running would write the rows afresh from the file that it has open.
    let stores = cluster.nodes("store");
    stores.iter().for_each(|node| node.kill());
    let tables = Vec::from_iter(folders.iter().flat_map(|it| find(it, "value of victim")).map(|it| it.0));
    tables.iter().for_each(|path| fs::rename(path, path.with_extension("gone")).unwrap());
    stores.iter().for_each(|node| _ = cluster.run(&format!("node start {}", node.id)));
    eventually("it is missed", || (cluster.run("storage lost victim") == "victim").then_some(()));
    let refusal = cluster.refuses("storage recover");
    assert!(refusal.contains(tables[0].file_name().unwrap().to_str().unwrap()), "{refusal}");

    let mut own = tables.iter().filter(|path| path.starts_with(&folders[0]));
    own.try_for_each(|path| fs::rename(path.with_extension("gone"), path)).unwrap();
    cluster.wait_until_whole();
    assert_ne!(client.read(json!([["register.get", "victim"]]))[0], "undefined");
}

/// Has `harm` done to each store's folder while it is stopped, and waits until the register `victim` is listed as lost.
pub fn lose_victim(cluster: &Cluster, harm: impl Fn(&Path)) {
    let (stores, folders) = (cluster.nodes("store"), store_folders(cluster));
    stores.iter().for_each(|node| node.kill());
    folders.iter().for_each(|folder| harm(folder));
    stores.iter().for_each(|node| _ = cluster.run(&format!("node start {}", node.id)));
    eventually("it is missed", || (cluster.run("storage lost victim") == "victim").then_some(()));
}

#[test]
fn the_span_of_a_lost_piece_of_index_is_given_up_only_if_asked() {
    let (cluster, mut client, _) = with_trimmed_victim();
    lose_victim(&cluster, |folder| {
        for (path, _) in find(folder, "value of victim") {
            // All but the second copy of the footer.
            let file = fs::OpenOptions::new().write(true).open(path).unwrap();
            file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize / 4096 * 4096], 0).unwrap();
        }
    });
    let refusal = cluster.refuses("storage recover");
    assert!(refusal.contains("--without-missing-files"), "{refusal}");
    cluster.run("storage recover --without-missing-files");
    assert_eq!(client.read(json!([["register.get", "victim"]]))[0], "undefined");
}

#[test]
fn the_sound_rows_of_a_lost_id_are_given_up_only_if_asked() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    // The large value lies apart from the block that has the counter.
    let large = format!("value of victim{}", ".".repeat(42_000));
    client.write(json!([["register.put", "victim", large], ["counter.add", "victim", 7]]));
    wait_until_committed(&mut client, &store_folders(&cluster), "value of victim");
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let refusal = cluster.refuses("storage recover");
    assert!(refusal.contains("--without-missing-files"), "{refusal}");
    cluster.run("storage recover --without-missing-files");
    assert_eq!(client.read(json!([["counter.get", "victim"]]))[0], 7);
    cluster.wait_until_whole();
}

#[test]
fn a_lost_id_keeps_keys_that_are_sound_on_different_stores() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    let [register, field] = ["register", "field"].map(|it| format!("value of {it}{}", ".".repeat(42_000)));
    client.write(json!([["register.put", "victim", register], ["map.put", "victim", "f", field]]));
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, "value of register");
    lose_victim(&cluster, |folder| {
        assert!(flip(folder, if folder == folders[0] { "value of register" } else { "value of field" }) > 0)
    });
    cluster.run("storage recover --without-missing-files");
    let kept = client.read(json!([["register.get", "victim"], ["map.get", "victim", "f"]]));
    assert!(kept == json!([register, field]), "a key that one store could read is gone");
    cluster.wait_until_whole();
}

#[test]
fn rows_whose_manifests_are_lost_are_not_given_up_unasked() {
    let (cluster, ..) = with_trimmed_victim();
    lose_victim(&cluster, |folder| fs::remove_file(folder.join("rows-1/manifest")).unwrap());
    let refusal = cluster.refuses("storage recover");
    assert!(refusal.contains("--without-missing-files"), "{refusal}");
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
    wait_until_committed(&mut client, &folders, &value(0));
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
