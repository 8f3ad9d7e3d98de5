//! Ids that no store can read are refused, and then repaired from a backup, or else deleted by name.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, Tallies, eventually, succeeds};
use crate::store_files::{
    BRISK, PURGING, find, flip, lose_victim, store_folders, wait_until_committed, wait_until_trimmed,
    with_trimmed_victim, with_victim,
};

/// Runs `hence storage lost | hence storage delete --spans -`, by way of a file as Windows would save it.
pub fn delete_lost(cluster: &Cluster) {
    let path = cluster.scratch.path().join("lost");
    fs::write(&path, format!("\u{feff}{}\n", cluster.run("storage lost")).replace('\n', "\r\n")).unwrap();
    succeeds(
        cluster.command("storage delete --with-later-writes --spans -").stdin(fs::File::open(path).unwrap()),
    );
}

/// Checks that the id `victim` is refused, repairs it, and returns what `steps` then read.
fn read_after_a_repair(cluster: &Cluster, client: &mut Client, steps: Value) -> Value {
    let body = json!({"steps": [["max.get", "victim"]]}).to_string();
    assert!(client.post("read", None, body.as_bytes()).unwrap().status >= 500);
    cluster.repair();
    client.read(steps)
}

fn assert_both_are_repaired(cluster: &Cluster, client: &mut Client) {
    let read =
        read_after_a_repair(cluster, client, json!([["register.get", "victim"], ["register.get", "sound"]]));
    assert!(read == json!(["victim", "sound"].map(|id| format!("value of {id}{}", ".".repeat(1500)))));
}

#[test]
fn an_operator_sees_what_is_lost_deletes_it_and_goes_on() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    assert_eq!(cluster.run("storage recover"), "");
    assert!(cluster.refuses("storage delete victim").contains("nothing was deleted"));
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
    assert!(cluster.refuses("storage delete victim").contains(&down.id));
    cluster.run(&format!("node start {}", down.id));
    eventually("it is up", || (!cluster.run("status").contains("there may be one on")).then_some(()));

    assert!(cluster.refuses("storage recover").contains("no backup is running"));
    for names in ["victim sound", "--spans 0000000000000000-ffffffffffffffff"] {
        assert!(cluster.refuses(&format!("storage delete {names}")).contains("is not within"));
    }
    assert!(cluster.refuses("storage delete --spans victim").contains("is no span"));
    cluster.run("storage delete victim");
    for _ in 0..10 {
        let values = client.stranger().read(read.clone());
        assert!(values[0] == "undefined" && values[1] == before[1], "{values}");
    }
    // The index does not say exactly which places the block had.
    let tallies = Tallies::during(&client.clone(), || delete_lost(&cluster));
    tallies.assert_none_is_lost(&client);
    cluster.wait_until_whole();
    client.write(json!([["register.put", "victim", "a new value"]]));
    wait_until_trimmed(&folders, "a new value");
    assert!(folders.iter().all(|folder| !find(&folder.join("kept"), "walue of victim").is_empty()));
    let line = json!({"family": "counter", "id": "victim", "value": 3});
    fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    cluster.run("import contract lines");
    assert_eq!(client.read(json!([["counter.get", "victim"]])), json!([3]));
    cluster.run("storage add");
    cluster.run("storage drain storage-1");
    assert_eq!(client.read(read)[0], "a new value");
}

#[test]
fn writes_since_the_damage_outlast_the_repair_of_their_id() {
    let (cluster, mut client, _) = with_victim();
    cluster.back_up();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    client.write(json!([["register.put", "victim", "new"], ["counter.add", "victim", 7]]));
    assert_eq!(
        read_after_a_repair(
            &cluster,
            &mut client,
            json!([["register.get", "victim"], ["counter.get", "victim"]])
        ),
        json!(["new", 7])
    );
}

#[test]
fn what_only_a_down_store_can_read_is_deleted_only_once_that_has_lost_it_too_and_then_leaves_memos() {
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

    let (down, its_folder) = replicas.remove(0);
    down.kill();
    replicas.iter().for_each(|(_, folder)| assert!(flip(folder, "a long note") > 0));
    eventually("it is missed", || (cluster.run("storage lost note") == "note").then_some(()));
    assert!(cluster.refuses("storage delete note").contains(&down.id));
    assert!(flip(&its_folder, "a long note") > 0);
    cluster.run(&format!("node start {}", down.id));
    eventually("it has lost it too", || {
        let status = cluster.run("status");
        (status.contains("have no good copy") && !status.contains("there may be one on")).then_some(())
    });
    delete_lost(&cluster);
    (0..10).for_each(|_| assert_eq!(measure(), 0));
    cluster.wait_until_whole();
    cluster.run("verify");
}

#[test]
fn the_spans_of_files_that_do_not_open_come_back_with_one_stores_files() {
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

#[test]
fn the_span_of_a_lost_piece_of_index_is_repaired() {
    let (cluster, mut client, _) = with_trimmed_victim();
    cluster.back_up();
    lose_victim(&cluster, |folder| {
        for (path, _) in find(folder, "value of victim") {
            // All but the second copy of the footer.
            let file = fs::OpenOptions::new().write(true).open(path).unwrap();
            file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize / 4096 * 4096], 0).unwrap();
        }
    });
    assert_both_are_repaired(&cluster, &mut client);
}

#[test]
fn a_lost_id_gets_back_its_damaged_key_and_its_sound_one() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    // The large value lies apart from the block that has the counter.
    let large = format!("value of victim{}", ".".repeat(42_000));
    client.write(json!([["register.put", "victim", large], ["counter.add", "victim", 7]]));
    wait_until_committed(&mut client, &store_folders(&cluster), "value of victim");
    cluster.back_up();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let steps = json!([["register.get", "victim"], ["counter.get", "victim"]]);
    assert!(read_after_a_repair(&cluster, &mut client, steps) == json!([large, 7]));
}

#[test]
fn a_lost_id_keeps_keys_that_are_sound_on_different_stores() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    let [register, field] = ["register", "field"].map(|it| format!("value of {it}{}", ".".repeat(42_000)));
    client.write(json!([["register.put", "victim", register], ["map.put", "victim", "f", field]]));
    let folders = store_folders(&cluster);
    wait_until_committed(&mut client, &folders, "value of register");
    cluster.back_up();
    lose_victim(&cluster, |folder| {
        assert!(flip(folder, if folder == folders[0] { "value of register" } else { "value of field" }) > 0)
    });
    let kept = read_after_a_repair(
        &cluster,
        &mut client,
        json!([["register.get", "victim"], ["map.get", "victim", "f"]]),
    );
    assert!(kept == json!([register, field]), "a key that one store could read is gone");
}

#[test]
fn rows_whose_manifests_are_lost_are_repaired() {
    let (cluster, mut client, _) = with_trimmed_victim();
    cluster.back_up();
    lose_victim(&cluster, remove_manifest);
    assert_both_are_repaired(&cluster, &mut client);
}

fn remove_manifest(folder: &Path) {
    fs::remove_file(folder.join("rows-1/manifest")).unwrap();
}

#[test]
fn folders_whose_manifests_are_lost_are_kept_when_every_id_is_deleted() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    lose_victim(&cluster, remove_manifest);
    eventually("all are heard", || (!cluster.run("status").contains("there may be one on")).then_some(()));
    delete_lost(&cluster);
    assert_eq!(client.read(json!([["register.get", "victim"]]))[0], "undefined");
    client.write(json!([["register.put", "victim", "a new value"]]));
    wait_until_committed(&mut client, &folders, "a new value");
    wait_until_trimmed(&folders, "a new value");
    assert!(folders.iter().all(|folder| !find(&folder.join("kept"), "value of victim").is_empty()));
}

/// One that restarts with nothing whole follows the ledger only from then, and would never see the record.
#[test]
fn nothing_is_deleted_until_every_store_has_kept_its_files() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    lose_victim(&cluster, remove_manifest);
    eventually("all are heard", || (!cluster.run("status").contains("there may be one on")).then_some(()));
    // A file stands where the folder would be, so this store cannot keep anything, and would stop at the record.
    let kept = folders[2].join("kept");
    fs::write(&kept, "").unwrap();
    assert!(cluster.refuses("storage delete victim").contains("has not kept their files"));
    assert_eq!(cluster.run("storage lost victim"), "victim", "it was deleted all the same");
    assert!(!find(&folders[0].join("kept"), "value of victim").is_empty(), "it waits for the record");
    fs::remove_file(&kept).unwrap();
    delete_lost(&cluster);
    assert_eq!(client.read(json!([["register.get", "victim"]]))[0], "undefined");
    assert!(!find(&kept, "value of victim").is_empty());
}

/// Each store has lost another recent table, or its first two sectors, and perhaps the list of its ids too.
#[test]
fn tables_that_differ_from_store_to_store_cost_no_key() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    let folders = store_folders(&cluster);
    cluster.back_up();
    let zero = |path: &Path| {
        fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0; 8192], 0).unwrap()
    };
    let remove = |path: &Path| fs::remove_file(path).unwrap();
    let remove_with_list =
        |path: &Path| ["data", "ids"].iter().for_each(|it| _ = fs::remove_file(path.with_extension(it)));
    // The manifest lists the ids of small tables.
    let harms = [(zero as fn(&Path), 100), (remove, 300), (remove_with_list, 9000)];
    let mut written = Vec::new();
    for (harm, count) in harms {
        let names = [0, 1, 2].map(|store| format!("table {store} of {count}:"));
        for name in &names {
            let ids = Vec::from_iter((0..count).map(|id| format!("{name}{id}")));
            client.write(ids.iter().map(|id| json!(["register.put", id, id])).collect());
            eventually("it is folded", || folders.iter().all(|it| !find(it, name).is_empty()).then_some(()));
            written.extend(ids.into_iter().step_by(count as usize / 100));
        }
        cluster.run("down");
        for (folder, name) in folders.iter().zip(&names) {
            find(folder, name).iter().for_each(|(path, _)| harm(path));
        }
        // It may not come to serve until the repair.
        let mut up = cluster.command("up --detach").spawn().unwrap();
        eventually("all is whole", || {
            let succeeds = |words| cluster.command(words).output().unwrap().status.success();
            (succeeds("storage recover") && succeeds("verify")).then_some(())
        });
        up.wait().unwrap();
        assert!(
            client.read(written.iter().map(|id| json!(["register.get", id])).collect()) == json!(written)
        );
    }
}

/// The write to the lost id is in no store's rows, so only the ledger and the backup have it.
#[test]
fn a_lost_id_and_then_a_lost_ledger_are_refused_and_then_restored_with_every_write() {
    let (cluster, mut client, _) = with_victim();
    cluster.back_up();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    client.write(json!([["counter.add", "victim", 7], ["counter.add", "sound", 7]]));
    cluster.wait_until_backed_up();
    let nodes = cluster.nodes("ledger");
    nodes.iter().for_each(|node| node.kill());
    eventually("they are down", || cluster.nodes("ledger").is_empty().then_some(()));
    for node in nodes {
        fs::remove_dir_all(node.dir.unwrap().join("ledger")).unwrap();
        cluster.run(&format!("node start {}", node.id));
    }
    eventually("the ledger is lost", || cluster.run("status").contains("hence restore").then_some(()));
    assert!(cluster.refuses("ledger recover").contains("hence restore"));

    let (_restored, mut client) = cluster.restore(&client, "--storage 3");
    let read =
        client.read(json!([["counter.get", "victim"], ["counter.get", "sound"], ["register.get", "victim"]]));
    assert!(read == json!([7, 7, format!("value of victim{}", ".".repeat(1500))]));
}

#[test]
fn a_deletion_erases_later_writes_if_it_is_told_to() {
    let (cluster, mut client, _) = with_trimmed_victim();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    client.write(json!([["counter.add", "victim", 7]]));
    cluster.run("storage delete victim --with-later-writes");
    assert_eq!(client.read(json!([["counter.get", "victim"]])), json!([0]));
}

/// No ledger names an imported id, as none names one whose write has been trimmed.
#[test]
fn a_deletion_erases_no_later_write_that_only_the_stores_have() {
    let (cluster, _, _) = with_trimmed_victim();
    cluster.run("settings --purge-after-s 3600");
    let line = r#"{"family": "counter", "id": "victim", "value": 7}"#;
    fs::write(cluster.scratch.path().join("lines"), line).unwrap();
    cluster.run("import contract lines");
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let refusal = cluster.refuses("storage delete victim");
    assert!(refusal.contains(r#"newer than the lost ones, of ids such as {"victim"}"#), "{refusal}");
    cluster.run("storage delete victim --with-later-writes");
}

#[test]
fn a_late_remove_spares_what_was_imported_after_a_repair_too() {
    let source = "import { mutation, query, set } from 'hence';
        const blocked = set('blocked');
        export const unblock = mutation((ctx) => blocked.remove(ctx, 'victim', 'eve', { onlySeen: true }));
        export const isBlocked = query((ctx) => blocked.has(ctx, 'victim', 'eve'));";
    let (cluster, mut writer) = Cluster::serving_with(&format!("{BRISK} {PURGING}"));
    let mut late = cluster.deploy(&cluster.write_app("app", source));
    assert_eq!(late.call("isBlocked", json!({})).ok(), false);
    let line = json!({"family": "blocked", "id": "victim", "value": ["eve"]});
    fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    cluster.run("import app lines");
    cluster.back_up();
    writer.write(json!([["register.put", "a", "after the import"]]));
    wait_until_trimmed(&store_folders(&cluster), "after the import");
    lose_victim(&cluster, |folder| eventually("it is gone", || fs::remove_dir_all(folder).ok()));
    cluster.repair();
    late.call("unblock", json!({})).ok();
    cluster.run("down");
    cluster.up("");
    assert_eq!(late.call("isBlocked", json!({})).ok(), true);
}

#[test]
fn a_deletion_spares_later_writes() {
    let (cluster, mut client, _) = with_trimmed_victim();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    client.write(json!([["counter.add", "victim", 7]]));
    cluster.run("storage delete victim");
    assert_eq!(client.read(json!([["counter.get", "victim"]])), json!([7]));
}

#[test]
fn writes_in_the_moment_of_a_deletion_outlast_it_in_the_stores_and_in_the_backup() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1 {PURGING}"));
    cluster.back_up();
    client.write(json!([["register.put", "victim", format!("value of victim{}", ".".repeat(1500))]]));
    wait_until_committed(&mut client, &store_folders(&cluster), "value of victim");
    wait_until_trimmed(&store_folders(&cluster), "value of victim");
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let (mut deletion, mut added) = (cluster.command("storage delete victim").spawn().unwrap(), 0);
    while deletion.try_wait().unwrap().is_none() {
        client.write(json!([["counter.add", "victim", 1]]));
        added += 1;
    }
    assert!(deletion.wait().unwrap().success());
    for span in cluster.run("storage lost").lines() {
        cluster.run(&format!("storage delete --spans {span}"));
    }
    let read = json!([["counter.get", "victim"], ["register.get", "victim"]]);
    assert_eq!(client.read(read.clone()), json!([added, "undefined"]));
    cluster.wait_until_whole();
    cluster.wait_until_backed_up();
    let folder = std::sync::Arc::new(hence_backup::storage::Folder::new(cluster.backup_folder()));
    let last = hence_backup::last_commit(folder).unwrap().unwrap();
    assert_eq!(last.images_from, last.log_start, "the backup has a gap");
    let (_restored, mut client) = cluster.restore(&client, "--storage 3");
    assert_eq!(client.read(read), json!([added, "undefined"]));
}

#[test]
fn a_repair_does_not_end_while_no_store_has_opened_its_folder() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    cluster.back_up();
    let stores = cluster.nodes("store");
    stores.iter().for_each(|node| node.kill());
    eventually("they are down", || cluster.nodes("store").is_empty().then_some(()));
    folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    let mut repair = cluster.command("storage recover").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(repair.try_wait().unwrap(), None, "it finds nothing lost");
    stores.iter().for_each(|node| _ = cluster.run(&format!("node start {}", node.id)));
    assert!(repair.wait().unwrap().success());
    assert_ne!(client.read(json!([["register.get", "victim"]]))[0], "undefined");
}

#[test]
fn erased_data_leaves_the_files_that_a_deletion_has_kept() {
    let (cluster, mut client, folders) = with_trimmed_victim();
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    delete_lost(&cluster);
    client.write(json!([["register.delete", "sound"]]));
    for erased in ["value of sound", "walue of victim"] {
        eventually("it is purged", || {
            folders.iter().all(|folder| find(folder, erased).is_empty()).then_some(())
        });
    }
}

/// The ledgers hold their log for a backup that is away, and the import goes ahead without that.
#[test]
fn a_deletion_erases_no_logged_write_from_before_an_import() {
    let (cluster, mut client) = Cluster::serving_with(&format!("{BRISK} --scrub-rest-s 1"));
    cluster.back_up();
    fs::rename(cluster.backup_folder(), cluster.scratch.path().join("away")).unwrap();
    client.write(json!([["register.put", "victim", format!("value of victim{}", ".".repeat(1500))]]));
    let line = r#"{"family": "counter", "id": "other", "value": 7}"#;
    fs::write(cluster.scratch.path().join("lines"), line).unwrap();
    cluster.run("import contract lines");
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let refusal = cluster.refuses("storage delete victim");
    assert!(refusal.contains("sound writes from before an import"), "{refusal}");
    assert_eq!(cluster.run("storage lost victim"), "victim");
}
