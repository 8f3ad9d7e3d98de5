//! `hence backup`: its writer under faults, and what it refuses. `restores` has the faults of a restore.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hence_backup::format::{
    Commit, Contents, Head, ImageIndex, Label, Link, Object, ReceiptIndex, SavedMap, Sealed,
};
use hence_backup::storage::{Folder, Storage};
use serde_json::{Value, json};

use crate::full_disks::{BRISK, puts};
use crate::harness::{Cluster, Tallies, eventually, fails, has_namespace, succeeds};
use crate::machines::{EVERYTHING, Fleet};
use crate::restores::{destroy, files_in, read_every_kind, write_every_kind};

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

#[track_caller]
pub fn await_output(cluster: &Cluster, command: &str, words: &str) {
    eventually(&format!("`{command}` says {words:?}"), || cluster.run(command).contains(words).then_some(()));
}

#[track_caller]
pub fn assert_says(text: String, words: &str) {
    assert!(text.contains(words), "{words:?} is not in {text:?}");
}

#[track_caller]
pub fn assert_verified(cluster: &Cluster) {
    cluster.wait_until_whole();
    assert_says(cluster.run("backup verify backup"), "the same as the cluster's");
}

/// The files of its backup, but for the note that another history leaves there.
pub fn history_in(cluster: &Cluster) -> Vec<PathBuf> {
    let mut files = files_in(&cluster.backup_folder());
    files.retain(|path| !path.starts_with(cluster.backup_folder().join("fork")));
    files
}

#[test]
fn it_goes_on_under_load_through_deaths_pauses_moves_and_a_restart() {
    let (cluster, mut client) = Cluster::serving_with("--storage 4 --ledgers 2");
    write_every_kind(&mut client, 1);
    let tallies = Tallies::during(&client.stranger(), || {
        cluster.run("backup start backup --renew-s 3 --keep-s 2");
        // Each of the three is the writer in its turn, or stands by while another takes over.
        for node in cluster.nodes("controller") {
            node.freeze();
            cluster.wait_until_backed_up();
            node.signal(libc::SIGCONT);
            cluster.wait_until_backed_up();
        }
        let status: Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
        let leader = cluster.nodes("ledger").into_iter().filter(|node| status["leaders"][0] == node.id);
        for node in cluster.nodes("controller").into_iter().chain(leader) {
            node.kill();
            cluster.wait_until_backed_up();
            cluster.run(&format!("node start {}", node.id));
            cluster.wait_until_whole();
        }
        write_every_kind(&mut client, 2);
        cluster.run("storage add");
        cluster.run("down");
        cluster.up("");
        write_every_kind(&mut client, 3);
        assert_verified(&cluster);
    });
    assert_says(cluster.run("status"), "s behind");
    let expected = read_every_kind(&client);
    // All that was acknowledged before a stop is in the backup.
    assert!(!cluster.run("backup stop").contains("behind"));
    destroy(&cluster);
    assert_says(cluster.run("backup verify backup --offline"), "is whole");

    let (_new, client) = cluster.restore(&client, "--storage 3");
    tallies.assert_none_is_lost(&client);
    assert!(read_every_kind(&client) == expected);
}

#[test]
fn a_copy_of_a_cluster_leaves_the_originals_backup_alone() {
    let (original, mut client) = Cluster::serving_with("--storage 3");
    original.back_up();
    original.run("down");
    let files = || files_in(&original.backup_folder());
    let before = files();
    let copies = [Cluster::unstarted(), Cluster::unstarted()];
    for (copy, port) in copies.iter().zip([copies[0].ports.first, original.ports.first]) {
        succeeds(Command::new("cp").arg("-aT").arg(original.dir()).arg(copy.dir()));
        assert_says(fails(&mut copy.command("node start controller-1")), "is a copy");
        let up = copy.command(&format!("up --detach --port {port}")).output().unwrap();
        assert_says(String::from_utf8(up.stderr).unwrap(), "is a copy, and has no backup");
        copy.run("down");
        copy.up("");
        copy.welcome(&client).write(json!([["counter.add", "a", 1]]));
        assert_says(copy.run("backup stop"), "No backup is running");
        assert_says(
            fails(copy.command("backup start").arg(original.backup_folder())),
            "the original's backup",
        );
        copy.back_up();
        copy.run("backup stop");
        copy.back_up();
        copy.run("down");
        assert!(files() == before, "the copy has taken the backup");
    }
    original.up("");
    write_every_kind(&mut client, 1);
    original.wait_until_backed_up();
    assert_verified(&original);
}

#[test]
fn a_copy_that_cannot_see_the_original_leaves_its_backup_alone() {
    let (original, _) = Cluster::serving_with("--storage 3");
    original.back_up();
    original.run("down");
    let (copy, moved) = (Cluster::unstarted(), Cluster::unstarted());
    succeeds(Command::new("cp").arg("-aT").arg(original.dir()).arg(copy.dir()));
    fs::rename(original.dir(), moved.dir()).unwrap();
    copy.up("");
    assert!(copy.run("backup stop").contains("No backup is running"), "the copy has taken the backup");
}

#[test]
fn a_moved_cluster_goes_on_backing_up() {
    let (old, client) = Cluster::serving_with("--storage 3");
    old.back_up();
    old.run("down");
    let places = [Cluster::unstarted(), Cluster::unstarted()];
    for (from, to, is_replaced) in [(&old, &places[0], false), (&places[0], &places[1], true)] {
        fs::rename(from.dir(), to.dir()).unwrap();
        if is_replaced {
            from.up("--storage 3");
            from.run("down");
        }
        to.up("");
        to.welcome(&client).write(json!([["counter.add", "a", 1]]));
        old.wait_until_backed_up();
        to.wait_until_whole();
        assert_says(
            succeeds(to.command("backup verify").arg(old.backup_folder())),
            "the same as the cluster's",
        );
        to.run("down");
    }
}

#[test]
fn it_goes_on_when_a_machine_is_lost() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let join = |machine: usize| fleet.join(machine, if machine < 3 { EVERYTHING } else { "storage" });
    let mut nodes = Vec::from_iter((0..4).map(join));
    fleet.wait_until_serving(4);
    let (cluster, mut client) = (&fleet.cluster, fleet.client());
    cluster.back_up();
    for machine in 0..3 {
        drop(nodes.remove(0));
        write_every_kind(&mut client, machine as u32);
        cluster.wait_until_backed_up();
        nodes.push(join(machine));
        cluster.wait_until_whole();
    }
    assert_verified(cluster);
}

#[test]
fn storage_that_is_away_or_hangs_stops_nothing_and_leaves_no_gap() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 {BRISK}"));
    cluster.back_up();
    let (folder, away) = (cluster.backup_folder(), cluster.scratch.path().join("away"));
    let mut meanwhile = 0;
    let tallies = Tallies::during(&client.stranger(), || {
        fs::rename(&folder, &away).unwrap();
        client.write(json!([["register.put", "when", "meanwhile"]]));
        std::thread::sleep(Duration::from_secs(3));
        meanwhile = now_ms();
        await_output(&cluster, "status", "the folder is not there");
        assert!(!folder.exists(), "a second backup has begun where the volume is not mounted");
        let window: Value = serde_json::from_str(&cluster.run("backup status --json")).unwrap();
        assert!(window["latest_ms"].as_u64().unwrap() < meanwhile);

        // Whoever reads a pipe waits for as long as it is open.
        fs::create_dir(&folder).unwrap();
        succeeds(Command::new("mkfifo").arg(folder.join("label")));
        let pipe = File::options().read(true).write(true).open(folder.join("label")).unwrap();
        std::thread::sleep(Duration::from_secs(3));
        client.call("barrier", json!({"steps": [["register.put", "when", "later"]]})).ok();
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(&away, &folder).unwrap();
        drop(pipe);
    });
    cluster.wait_until_backed_up();
    assert_verified(&cluster);
    destroy(&cluster);

    let (_new, mut client) = cluster.restore(&client, &format!("--storage 3 --at {meanwhile}"));
    assert_eq!(client.read(json!([["register.get", "when"]])), json!(["meanwhile"]));
    tallies.assert_a_prefix_and_retry(&client);
}

#[test]
fn past_the_bound_the_ledgers_trim_and_a_backup_that_was_full_takes_new_images() {
    if !has_namespace(
        "--mount",
        "backups::past_the_bound_the_ledgers_trim_and_a_backup_that_was_full_takes_new_images",
    ) {
        return;
    }
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --ledgers 1 {BRISK}"));
    let mount = |options| {
        succeeds(
            Command::new("mount").args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(cluster.backup_folder()),
        )
    };
    fs::create_dir(cluster.backup_folder()).unwrap();
    mount("size=1m");
    cluster.run("backup start backup --hold-mb 1");
    let mut meanwhile = 0;
    let tallies = Tallies::during(&client.stranger(), || {
        (0..4).for_each(|batch| drop(client.write(puts(batch))));
        await_output(&cluster, "status", "No space left");
        meanwhile = now_ms();
        client.write(json!([["register.put", "victim", "not backed up"]]));
        // Of these 80 MB, a ledger that trims keeps a few files of 8 MB.
        (0..160).for_each(|batch| drop(client.write(puts(batch % 4))));
        eventually("the ledgers have trimmed", || {
            let logs = files_in(&cluster.nodes("ledger")[0].dir.as_ref()?.join("ledger")).into_iter();
            let logs = logs.filter(|file| file.extension().is_some_and(|it| it == "log"));
            (logs.flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() < 60 << 20).then_some(())
        });
        await_output(&cluster, "status", "No space left");
        mount("remount,size=1g");
    });
    cluster.wait_until_backed_up();
    assert_says(cluster.run("logs --lines 1000"), "the backup takes new images");
    assert_verified(&cluster);
    destroy(&cluster);

    let in_the_gap = Cluster::unstarted();
    assert_says(
        fails(&mut in_the_gap.restore_command(&cluster, &format!("--at {meanwhile}"))),
        "taking new images",
    );
    let (_new, client) = cluster.restore(&client, "--storage 3");
    tallies.assert_none_is_lost(&client);
    assert_eq!(client.stranger().read(json!([["register.get", "victim"]])), json!(["not backed up"]));
    succeeds(Command::new("umount").arg(cluster.backup_folder()));
}

#[test]
fn each_date_has_the_code_that_was_live_then() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let deploy = |keep: u32| {
        let source = format!(
            r#"import {{ feed, mutation }} from "hence";
            const posts = feed("posts", {{ keep: {keep} }});
            export const post = mutation({{ barrier: true }}, async (ctx) => {{
              posts.append(ctx, "all", 0);
              return (await posts.newest(ctx, "all", 100)).length;
            }});"#
        );
        cluster.deploy(&cluster.write_app("feeds", &source))
    };
    let mut client = deploy(2);
    cluster.back_up();
    (0..3).for_each(|_| drop(client.call("post", json!({})).ok()));
    let before = cluster.wait_until_backed_up();
    // The writer hears of this deploy only once the one after has pruned it.
    cluster.run("backup stop");
    deploy(4);
    (0..2).for_each(|_| drop(client.call("post", json!({})).ok()));
    deploy(6);
    cluster.run("prune feeds");
    cluster.back_up();
    destroy(&cluster);
    for (at, kept) in [(format!("--at {before}"), 2), (String::new(), 5)] {
        let (_new, mut client) = cluster.restore(&client, &format!("--storage 3 {at}"));
        assert_eq!(client.call("post", json!({})).ok(), kept);
    }
}

#[test]
fn it_is_for_its_owner_alone_and_takes_no_folder_that_holds_anything_else() {
    let [cluster, other] = [Cluster::unstarted(), Cluster::unstarted()];
    other.up("--storage 3");
    other.back_up();
    other.run("down");
    let files = files_in(&other.backup_folder());
    for path in
        files.iter().flat_map(|file| file.ancestors()).filter(|it| it.starts_with(other.backup_folder()))
    {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }

    cluster.up("--storage 3");
    assert_says(cluster.refuses("backup status"), "no backup is running");
    assert_says(fails(cluster.command("backup start").arg(other.backup_folder())), "another cluster");
    assert_says(fails(cluster.command("backup verify").arg(other.backup_folder())), "another cluster");
    assert_eq!(files_in(&other.backup_folder()), files);
    assert_says(cluster.refuses("backup start cluster"), "not empty");
    assert_says(cluster.refuses("backup start cluster/cluster.json"), "Not a directory");
    assert_says(cluster.refuses("backup start ftp://host/folder"), "in a folder, or in s3://");
    cluster.back_up();
    cluster.back_up();
    assert_says(cluster.refuses("backup start second"), "`hence backup stop` first");
}

#[test]
fn a_cluster_that_has_gone_back_in_time_adds_nothing_to_its_backup() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    let image = cluster.scratch.path().join("image");
    cluster.back_up();
    cluster.run("down");
    succeeds(Command::new("cp").arg("-a").arg(cluster.dir()).arg(&image));
    cluster.up("");
    client.write(json!([["set.add", "histories", "first"]]));
    let date = cluster.wait_until_backed_up();
    destroy(&cluster);
    let files = history_in(&cluster);

    fs::rename(image, cluster.dir()).unwrap();
    cluster.up("");
    client.stranger().write(json!([["set.add", "histories", "second"]]));
    await_output(&cluster, "status", "a history that the cluster has since lost");
    cluster.run("backup stop");
    assert_says(cluster.refuses("backup start backup"), "a history that the cluster has since lost");
    assert_eq!(history_in(&cluster), files);
    cluster.run("backup start second");
    destroy(&cluster);

    let refusal = fails(&mut Cluster::unstarted().restore_command(&cluster, "--storage 3"));
    assert_says(refusal.clone(), "with another history");
    let latest = refusal.rsplit("give --at ").next().unwrap().split_whitespace().next().unwrap();
    for date in [&date.to_string(), latest] {
        let (_new, mut client) = cluster.restore(&client, &format!("--storage 3 --at {date}"));
        assert_eq!(client.read(json!([["set.members", "histories"]])), json!([["first"]]));
    }
}

#[test]
fn deleted_data_leaves_it_with_the_window() {
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --receipt-life-s 4 {BRISK}"));
    // Compression leaves it as it is.
    let secret = "Zq7Kx2Vw9Jm4";
    let is_kept = || {
        Command::new("grep").args(["-rqs", secret]).arg(cluster.backup_folder()).status().unwrap().success()
    };
    client.write(json!([
        ["register.put", "secret", secret],
        ["register.get", "secret"],
        ["counter.add", "n", 1]
    ]));
    cluster.run("backup start backup --keep-s 2 --renew-s 1");
    let before = cluster.wait_until_backed_up();
    assert!(is_kept());
    client.write(json!([["register.delete", "secret"]]));
    eventually("the secret has gone", || (!is_kept()).then_some(()));
    assert_verified(&cluster);
    destroy(&cluster);

    let too_early = Cluster::unstarted();
    assert_says(fails(&mut too_early.restore_command(&cluster, &format!("--at {before}"))), "and no other");
    let (_new, mut client) = cluster.restore(&client, "--storage 3");
    assert_eq!(client.read(json!([["counter.get", "n"]])), json!([1]));
}

#[test]
fn verify_finds_a_missing_file_and_sound_files_with_the_wrong_rows() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3");
    write_every_kind(&mut client, 1);
    cluster.back_up();
    assert_verified(&cluster);
    let (rows, aside) = (needed_file(cluster.backup_folder(), "rows"), cluster.scratch.path().join("aside"));
    fs::rename(&rows, &aside).unwrap();
    for command in ["backup verify backup", "backup start backup"] {
        assert_says(cluster.refuses(command), &format!("{} is missing", rows.file_name().unwrap().display()));
    }
    fs::rename(aside, rows).unwrap();

    cluster.run("down");
    forge_empty_images(&Folder::new(cluster.backup_folder()));
    cluster.up("");
    cluster.wait_until_whole();
    assert_says(cluster.refuses("backup verify backup"), "it gives 0 keys");
}

fn read<T: Object>(folder: &Folder, name: &str) -> (T, Link) {
    T::unseal(&folder.read(name).unwrap(), None, name).unwrap()
}

/// The last file of a `kind` that a backup's head leads to. Writers that gave way may have left others.
pub fn needed_file(backup: PathBuf, kind: &str) -> PathBuf {
    let folder = &Folder::new(&backup);
    let head = || folder.list("head").unwrap().iter().rev().find_map(|name| Head::parse_name(name));
    let numbers = 0..=eventually("it has a head", head).0;
    let commits = Vec::from_iter(numbers.map(|number| read::<Commit>(folder, &Commit::name(number))));
    let (last, link) = commits.last().unwrap().clone();
    let map = last.maps.last().unwrap().1.clone();
    let mut links = vec![read::<Label>(folder, "label").1, link, map.clone()];
    links.extend(read::<SavedMap>(folder, &map.name).0.code.into_values());
    links.extend(read::<ReceiptIndex>(folder, &last.receipts.unwrap().name).0.ledgers.concat());
    for image in read::<ImageIndex>(folder, &last.images.unwrap().name).0.images {
        links.extend(read::<Contents>(folder, &image.contents.name).0.rows);
        links.push(image.contents);
    }
    links.extend(commits.into_iter().flat_map(|(commit, _)| commit.ledgers).flat_map(|part| part.log));
    backup.join(links.into_iter().map(|link| link.name).filter(|name| name.starts_with(kind)).max().unwrap())
}

/// Adds a commit in which every image has no rows.
fn forge_empty_images(folder: &Folder) {
    let put = |Sealed { link, bytes }| folder.create(&link.name, &bytes).map(|()| link).unwrap();
    let id = read::<Label>(folder, "label").0.backup;
    let (last, link) = read::<Commit>(folder, folder.list("catalog/00000000").unwrap().last().unwrap());
    let (mut index, _) = read::<ImageIndex>(folder, &last.images.as_ref().unwrap().name);
    for image in &mut index.images {
        let empty = Contents { rows: Vec::new(), ..read(folder, &image.contents.name).0 };
        image.contents = put(empty.seal(id, last.end.time, fastrand::u64(..)));
    }
    let images = Some(put(index.seal(id, last.end.time, 0)));
    let mut forged =
        Commit { number: last.number + 1, previous: Some(link), after: last.end.time, images, ..last };
    forged.ledgers.iter_mut().for_each(|part| part.log.clear());
    put(forged.seal_as(id, Commit::name(forged.number)));
}
