//! `hence storage recover` with a backup: rows that no store has come back on the running cluster, with every write.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::harness::{Client, Cluster, Tallies, eventually, fails};
use crate::identity::copy;
use crate::machines::Foreground;
use crate::restores::{read_every_kind, write_every_kind};
use crate::store_files::{flip, lose_victim, store_folders, wait_until_committed, wait_until_trimmed};

/// Folds, trims and scrubs come within seconds.
const BRISK: &str =
    "--storage 3 --ledgers 2 --request-limit-s 2 --history-s 3 --scrub-rest-s 1 --purge-after-s 20";

/// Gives the register `victim` a value that no ledger has any more, in a block of its own.
fn put_trimmed_victim(cluster: &Cluster, client: &mut Client) -> String {
    let (value, folders) = (format!("value of victim{}", ".".repeat(1500)), store_folders(cluster));
    client.write(json!([["register.put", "victim", value], ["counter.add", "victim", 1]]));
    wait_until_committed(client, &folders, "value of victim");
    wait_until_trimmed(&folders, "value of victim");
    value
}

fn is_repaired_under_load(harm: impl Fn(&Path)) {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    write_every_kind(&mut client, 1);
    client.write(json!([["counter.add", "victim", 1]]));
    cluster.back_up();
    write_every_kind(&mut client, 2);
    write_every_kind(&mut client, 3);
    let (expected, value) = (read_every_kind(&client), put_trimmed_victim(&cluster, &mut client));
    let tallies = Tallies::during(&client.clone(), || {
        lose_victim(&cluster, harm);
        client.write(json!([["counter.add", "victim", 1]]));
        cluster.repair();
    });
    assert_eq!(
        client.read(json!([["register.get", "victim"], ["counter.get", "victim"]])),
        json!([value, 3])
    );
    assert!(read_every_kind(&client) == expected);
    tallies.assert_none_is_lost(&client);
}

#[test]
fn a_block_that_is_damaged_on_every_store_is_repaired() {
    is_repaired_under_load(|folder| assert!(flip(folder, "value of victim") > 0));
}

#[test]
fn stores_that_have_all_been_emptied_are_repaired() {
    is_repaired_under_load(|folder| fs::remove_dir_all(folder).unwrap());
}

#[test]
fn a_backup_that_cannot_give_every_write_is_refused() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    cluster.back_up();
    cluster.run("backup stop");
    put_trimmed_victim(&cluster, &mut client);
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    let refusal =
        |of: &Cluster| fails(cluster.command("storage recover").arg("--from").arg(of.backup_folder()));
    assert!(refusal(&cluster).contains("no longer have the writes that came after the backup's end"));

    let (other, _) = cluster.restore(&client, "--storage 3");
    other.back_up();
    assert!(refusal(&other).contains("the backup of another cluster"));
    assert_eq!(cluster.run("storage lost victim"), "victim");
}

#[test]
fn a_backup_of_a_history_that_the_cluster_has_lost_is_refused() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    cluster.back_up();
    put_trimmed_victim(&cluster, &mut client);
    let (image, folders) = (cluster.scratch.path().join("image"), store_folders(&cluster));
    cluster.run("down");
    copy(&cluster.dir(), &image);
    cluster.up("");
    client.write(json!([["counter.add", "victim", 1]]));
    cluster.wait_until_backed_up();

    cluster.run("down");
    fs::remove_dir_all(cluster.dir()).unwrap();
    fs::rename(image, cluster.dir()).unwrap();
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    cluster.up("");
    eventually("it is missed", || (cluster.run("storage lost victim") == "victim").then_some(()));
    let refusal = cluster.refuses("storage recover");
    assert!(refusal.contains("does not go on from the backup's log"), "{refusal}");
}

#[test]
fn rows_that_are_lost_before_an_import_has_been_backed_up_are_refused_by_name() {
    let (cluster, mut client) = Cluster::serving_with(BRISK);
    client.write(json!([["register.put", "victim", "what the import replaces"]]));
    cluster.back_up();
    cluster.run("backup stop");
    let line = json!({"family": "register", "id": "victim", "value": format!("value of victim{}", ".".repeat(1500))});
    fs::write(cluster.scratch.path().join("lines"), line.to_string()).unwrap();
    cluster.run("import contract lines");
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    // It never has an image of everything again, so this does not return.
    let log = cluster.scratch.path().join("backup.log");
    let _resumed = Foreground::start(cluster.command("backup start").arg(cluster.backup_folder()), &log);

    let lost = cluster.run("storage lost");
    eventually("the refusal names the span", || {
        let refusal = fails(cluster.command("storage recover").arg("--from").arg(cluster.backup_folder()));
        (refusal.contains("nothing was repaired") && refusal.contains(&lost)).then_some(())
    });
}

#[test]
fn damage_that_no_store_has_noticed_is_repaired() {
    let (cluster, mut client) =
        Cluster::serving_with(&BRISK.replace("--scrub-rest-s 1", "--scrub-rest-s 3600"));
    cluster.back_up();
    let value = put_trimmed_victim(&cluster, &mut client);
    store_folders(&cluster).iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    assert_ne!(cluster.run("storage recover"), "");
    assert_eq!(client.read(json!([["register.get", "victim"]])), json!([value]));
}

#[test]
fn known_damage_hides_no_other_from_a_repair() {
    let (cluster, mut client) =
        Cluster::serving_with("--storage 3 --request-limit-s 2 --history-s 3 --scrub-rest-s 3600");
    let (ids, folders) = (["victim", "other"], store_folders(&cluster));
    cluster.back_up();
    client.write(json!(ids.map(|id| json!([
        "register.put",
        id,
        format!("value of {id}{}", ".".repeat(42_000))
    ]))));
    wait_until_committed(&mut client, &folders, "value of victim");
    folders.iter().for_each(|folder| assert!(flip(folder, "value of victim") > 0));
    cluster.refuses("verify");
    eventually("it is missed", || (cluster.run("storage lost victim") == "victim").then_some(()));
    folders.iter().for_each(|folder| assert!(flip(folder, "value of other") > 0));
    assert_eq!(cluster.run("storage recover").lines().count(), 2);
}
