//! `hence restore`: a new cluster from the backup of one that is gone.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Value, json};

use crate::backups::needed_file;
use crate::harness::{Client, Cluster, Tallies, eventually, fails, succeeds};
use crate::machines::{EVERYTHING, Fleet, Foreground};

const A_WHILE: Duration = Duration::from_millis(500);

/// Writes every kind, under ids from all over the places.
pub fn write_every_kind(client: &mut Client, round: u32) {
    let steps = (0..40).flat_map(|id| {
        let (id, large) = (format!("id-{id}"), format!("{round}{}", ".".repeat(400 * id)));
        [
            json!(["register.put", id, large]),
            json!(["versions.put", id, round]),
            json!(["counter.add", id, 1]),
            json!(["max.raise", id, round]),
            json!(["set.add", id, round.to_string()]),
            json!(["set.remove", id, round.wrapping_sub(2).to_string()]),
            json!(["map.put", id, round.to_string(), round]),
            json!(["feed.append", id, round]),
        ]
    });
    client.call("barrier", json!({ "steps": Vec::from_iter(steps) })).ok();
}

pub fn read_every_kind(client: &Client) -> Value {
    let reads = ["register.get", "versions.get", "counter.get", "max.get", "set.members", "map.entries"];
    let steps = (0..40).map(|id| format!("id-{id}")).flat_map(|id| {
        reads.map(|read| json!([read, id])).into_iter().chain([json!(["feed.newest", id, 5])])
    });
    client.stranger().read(steps.collect())
}

/// Kills every process, and deletes every disk and the registry.
pub fn destroy(cluster: &Cluster) {
    cluster.run("down");
    fs::remove_dir_all(cluster.dir()).unwrap();
}

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files =
        Vec::from_iter(paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }));
    files.sort();
    files
}

pub const FIRST: &str = "00000000-0000-4000-8000-000000000001";
pub const SECOND: &str = "00000000-0000-4000-8000-000000000002";

/// A cluster that is gone, whose backup has images, a log, and receipts from before and after it began.
fn destroyed() -> (Cluster, Client, Value) {
    let (old, mut client) = Cluster::serving_with("--storage 3 --ledgers 2");
    write_every_kind(&mut client, 1);
    assert_eq!(client.send("ticket", FIRST, json!({"lock": "door"})).ok(), 1);
    old.back_up();
    write_every_kind(&mut client, 2);
    assert_eq!(client.send("ticket", SECOND, json!({"lock": "door"})).ok(), 2);
    assert_eq!(client.send("ticket", "guessable", json!({"lock": "door"})).ok(), 3);
    old.wait_until_backed_up();
    let expected = read_every_kind(&client);
    destroy(&old);
    (old, client, expected)
}

#[track_caller]
fn assert_restored(mut client: Client, expected: &Value) {
    assert!(read_every_kind(&client) == *expected);
    let tickets = [SECOND, FIRST, "new"].map(|key| client.send("ticket", key, json!({"lock": "door"})).ok());
    assert_eq!(tickets, [2, 1, 4]);
    assert_eq!(client.send("ticket", "guessable", json!({"lock": "door"})).status, 410);
}

#[test]
fn a_cluster_that_is_destroyed_under_load_comes_back_at_any_size_and_date() {
    let (old, mut client) = Cluster::serving_with("--storage 4 --ledgers 3");
    write_every_kind(&mut client, 1);
    let mut moments = Vec::new();
    let tallies = Tallies::during(&client.clone(), || {
        std::thread::sleep(A_WHILE);
        old.back_up();
        for round in [2, 3] {
            write_every_kind(&mut client, round);
            let (values, at_least) = (read_every_kind(&client), Tallies::counts(&client));
            let date = old.wait_until_backed_up();
            moments.push((date, values, at_least, Tallies::counts(&client)));
            if round == 2 {
                old.nodes("ledger")[0].kill();
            }
            std::thread::sleep(A_WHILE);
        }
        destroy(&old);
    });

    for ((date, values, at_least, at_most), storage) in moments.into_iter().zip([3, 7]) {
        let is_latest = storage == 7;
        let at = if is_latest { String::new() } else { format!("--at {date}") };
        let (new, new_client) = old.restore(&client, &format!("--storage {storage} {at}"));
        assert!(read_every_kind(&new_client) == values);
        let with_old_token = &mut Client { token: client.token.clone(), ..new_client.clone() };
        assert_eq!(with_old_token.call("nothing", json!({})).status, 400);
        let kept = tallies.assert_a_prefix_and_retry(&new_client);
        for (session, &kept) in kept.iter().enumerate() {
            assert!(
                at_least[session] <= kept && (is_latest || kept <= at_most[session]),
                "{at_least:?} {kept} {at_most:?}"
            );
        }
        new.wait_until_whole();
    }
}

#[test]
fn a_restored_cluster_outlasts_a_restart_and_can_be_backed_up_and_restored_in_its_turn() {
    let (old, client, expected) = destroyed();
    let (new, _) = old.restore(&client, "--storage 3");
    new.run("down");
    assert!(fails(&mut new.restore_command(&old, "")).contains("holds a cluster already"));
    new.up("");
    assert!(fails(new.command("backup start").arg(old.backup_folder())).contains("another cluster"));
    new.back_up();
    destroy(&new);
    let (_third, client) = new.restore(&client, "--storage 3");
    assert_restored(client, &expected);
}

#[test]
fn an_import_is_restored_with_its_name_or_not_at_all() {
    let (old, mut client) = Cluster::serving_with("--storage 3");
    client.write(json!([["counter.add", "a", 1], ["set.add", "a", "replaced"]]));
    old.back_up();
    let before = old.wait_until_backed_up();
    let lines = old.scratch.path().join("lines");
    let line = |family, value| json!({"family": family, "id": "a", "value": value}).to_string() + "\n";
    fs::write(&lines, line("counter", json!(100)) + &line("set", json!(["kept", "removed", "last"])))
        .unwrap();
    let import = |cluster: &Cluster| succeeds(cluster.command("import contract --name first").arg(&lines));
    import(&old);
    old.wait_until_backed_up();
    client.write(json!([["counter.add", "a", 1], ["set.remove", "a", "removed"]]));
    old.wait_until_backed_up();
    destroy(&old);

    let read = json!([["counter.get", "a"], ["set.members", "a"]]);
    let (new, mut later) = old.restore(&client, "--storage 3");
    import(&new);
    later.write(json!([["set.remove", "a", "last"]]));
    assert_eq!(later.read(read.clone()), json!([101, ["kept"]]));
    drop(new);

    let (new, mut earlier) = old.restore(&client, &format!("--storage 3 --at {before}"));
    assert_eq!(earlier.read(read.clone()), json!([1, ["replaced"]]));
    import(&new);
    assert_eq!(earlier.read(read), json!([100, ["kept", "last", "removed"]]));
}

#[test]
fn a_backup_that_is_damaged_or_incomplete_is_refused_by_name_and_nothing_is_founded() {
    let (old, client, expected) = destroyed();
    let (new, backup) = (Cluster::unstarted(), old.backup_folder());
    let refusal = |options: &str| {
        let refusal = fails(&mut new.restore_command(&old, options));
        assert!(!new.dir().join("cluster.json").exists() && !new.dir().join("nodes").exists());
        refusal
    };
    for kind in ["label", "catalog", "maps", "code", "images", "rows", "log", "receipts"] {
        let path = needed_file(backup.clone(), kind);
        let (name, sound) = (path.strip_prefix(&backup).unwrap().to_str().unwrap(), fs::read(&path).unwrap());
        fs::remove_file(&path).unwrap();
        assert!(refusal("").contains(&format!("{name} is missing")), "{name}");
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for bytes in [&flipped, &sound[..sound.len() - 1]] {
            fs::write(&path, bytes).unwrap();
            assert!(refusal("").contains(&format!("{name} is damaged")), "{name}");
        }
        fs::write(&path, sound).unwrap();
    }
    assert!(refusal("--at 1").contains("can be restored to dates from"));
    assert!(refusal(&format!("--at {}", u64::MAX)).contains("can be restored to dates from"));
    assert!(refusal("--ledgers 1").contains("leave out --ledgers"));
    assert!(refusal("--scratch nowhere").contains("--scratch"));
    assert!(new.refuses("restore nowhere").contains("no such folder"));

    succeeds(&mut new.restore_command(&old, "--storage 3"));
    assert_restored(new.welcome(&client), &expected);
}

#[test]
fn an_interrupted_restore_serves_nothing_and_goes_on_when_it_is_run_again() {
    let (old, client, expected) = destroyed();
    let new = Cluster::unstarted();
    // A node waits for the lock of its folder, so the restore cannot end.
    let folder = new.dir().join("nodes/storage-4");
    fs::create_dir_all(&folder).unwrap();
    let lock = fs::File::open(folder).unwrap();
    lock.lock().unwrap();
    let command = Foreground::start(
        &mut new.restore_command(&old, "--storage 4"),
        &new.scratch.path().join("restore.log"),
    );
    eventually("the nodes are being started", || new.dir().join("logs/storage-4.log").exists().then_some(()));
    drop((command, lock));

    assert!(new.refuses("up --detach").contains("run `hence restore` again"));
    assert!(new.run("status").contains("`hence restore` to finish"));
    assert!(new.refuses("ledger grow 3").contains("until the restore has finished"));
    for function in ["read", "write"] {
        let body = json!({"steps": [["counter.get", "id-1"]]}).to_string();
        assert!(new.welcome(&client).post(function, None, body.as_bytes()).unwrap().status >= 500);
    }
    new.run("down");
    assert!(new.refuses("up --detach").contains("run `hence restore` again"));

    succeeds(&mut new.restore_command(&old, "--storage 4"));
    assert_restored(new.welcome(&client), &expected);
    let names = Vec::from_iter(fs::read_dir(new.dir()).unwrap().map(|entry| entry.unwrap().file_name()));
    assert!(!format!("{names:?}").contains("rebuild"), "a scratch folder is left: {names:?}");
}

#[test]
fn a_cluster_on_many_machines_is_restored_though_one_is_wiped_meanwhile() {
    let (old, client, expected) = destroyed();
    let fleet = Fleet::init_with("etcds", 1, "--for-restore");
    let _etcd = fleet.start("etcd", 0);
    let restore = |options: &str| {
        let mut command = fleet.cluster.command(&format!("restore {options}"));
        command.arg(old.backup_folder());
        command
    };
    assert!(fails(&mut restore("")).contains("--storage"));
    let log = |name: &str| fleet.cluster.scratch.path().join(name);
    let has_said = |name, words: &str| {
        eventually(words, || fs::read_to_string(log(name)).unwrap().contains(words).then_some(()))
    };

    let port = fleet.cluster.ports.first;
    let join = |machine: usize| {
        let roles = if machine < 3 { EVERYTHING } else { "storage" };
        fleet.start(&format!("join --zone z{} --port {port} --roles {roles}", machine % 3), machine)
    };
    let (mut nodes, wiped) = (vec![join(0), join(1)], join(3));
    has_said("join-0.log", "run `hence restore`");
    let _command = Foreground::start(&mut restore("--storage 4"), &log("restore.log"));
    let data = fleet.cluster.scratch.path().join("join-3");
    eventually("a ledger has begun there", || data.join("ledger/0.epoch").exists().then_some(()));
    drop(wiped);
    fs::remove_dir_all(data).unwrap();
    has_said("restore.log", "0% are on all their replicas");
    nodes.extend([join(2), join(3)]);
    has_said("restore.log", "Restored");
    fleet.wait_until_serving(4);
    assert_restored(fleet.cluster.welcome(&client), &expected);
    fleet.cluster.wait_until_whole();
}
