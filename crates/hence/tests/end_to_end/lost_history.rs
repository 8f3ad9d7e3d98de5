//! Every disk goes back to an image, which the cluster cannot tell. Tokens and nodes from the lost history can.

use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually};
use crate::identity::copy;
use crate::machines::{EVERYTHING, Fleet};

fn add() -> Value {
    json!([["counter.add", "n", 1], ["counter.get", "n"]])
}

fn get() -> Value {
    json!([["counter.get", "n"]])
}

/// Copies of some folders.
struct Images(Vec<PathBuf>);

impl Images {
    fn of(cluster: &Cluster, folders: &[&str]) -> Images {
        let folders = Vec::from_iter(folders.iter().map(|it| cluster.scratch.path().join(it)));
        folders.iter().for_each(|folder| copy(folder, &folder.with_extension("image")));
        Images(folders)
    }

    /// Those of a running local cluster, all of one moment.
    fn of_running(cluster: &Cluster, roles: &[&str]) -> Images {
        let nodes = Vec::from_iter(roles.iter().flat_map(|role| cluster.nodes(role)));
        let folders = nodes.iter().map(|node| node.dir.as_ref().unwrap().to_str().unwrap());
        nodes.iter().for_each(|node| node.signal(libc::SIGSTOP));
        nodes.iter().for_each(|node| node.freeze());
        let registry = roles.contains(&"controller").then_some("cluster/registry");
        let images = Images::of(cluster, &Vec::from_iter(folders.chain(registry)));
        nodes.iter().for_each(|node| node.signal(libc::SIGCONT));
        images
    }

    /// In place, as an image keeps a folder's inode.
    fn go_back(&self) {
        for folder in &self.0 {
            for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
                std::fs::remove_dir_all(&path).or_else(|_| std::fs::remove_file(&path)).unwrap();
            }
            copy(&folder.with_extension("image").join("."), folder);
        }
    }
}

/// A write, and a session that has only read it. They are past the moment that images may have reserved.
fn write_and_read(writer: &mut Client) -> Client {
    std::thread::sleep(std::time::Duration::from_secs(2));
    write_and_read_at_once(writer)
}

fn write_and_read_at_once(writer: &mut Client) -> Client {
    let (count, mut reader) = (writer.write(add()), writer.stranger());
    eventually("the write is seen", || (reader.read(get()) == count).then_some(()));
    reader
}

#[track_caller]
fn assert_is_lost(session: &Client) {
    for (function, steps) in [("read", get()), ("write", add())] {
        let answer = session.clone().call(function, json!({ "steps": steps }));
        assert_eq!((answer.status, &answer.body["code"]), (400, &json!("lost_history")), "{answer:?}");
    }
}

/// Returns once `hence status` says why nothing is served.
fn assert_stops(cluster: &Cluster, client: &Client) {
    eventually("the cluster stops", || {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        let answer = client.stranger().post("echo", None, b"1").ok()?;
        (status.contains("has gone back in time") && answer.body["code"] == "no_lease").then_some(())
    });
}

fn assert_only_later_tokens_are_refused(make_images: fn(&Cluster) -> Images) {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 1");
    writer.write(add());
    let earlier = writer.clone();
    let images = make_images(&cluster);
    let reader = write_and_read(&mut writer);
    cluster.run("call contract echo 1");
    cluster.run("down");
    images.go_back();

    // By the later starts, the new history has long passed the lost one's times.
    for count in 2..5 {
        cluster.up("");
        assert_is_lost(&writer);
        assert_is_lost(&reader);
        let mut session = earlier.clone();
        assert_eq!(session.call("barrier", json!({ "steps": add() })).ok(), json!([count]));
        session.join(&writer);
        assert_is_lost(&session);
        cluster.run("down");
    }
    cluster.up("");
    assert!(cluster.refuses("call contract echo 1").contains("gone back in time"));
    assert_eq!(cluster.run("call contract echo 1"), "1");
}

#[test]
fn tokens_from_after_images_of_a_running_cluster_are_refused() {
    assert_only_later_tokens_are_refused(|cluster| Images::of_running(cluster, &["ledger", "controller"]));
}

#[test]
fn tokens_from_after_images_of_a_stopped_cluster_are_refused() {
    assert_only_later_tokens_are_refused(|cluster| {
        cluster.run("down");
        let images = Images::of(cluster, &["cluster/nodes", "cluster/registry"]);
        cluster.up("");
        images
    });
}

/// The disks are byte for byte those of a cluster that has stood still since, and the call has no token.
#[test]
#[should_panic(expected = "a confirmed write is lost unnoticed")]
fn known_issue_a_new_session_is_served_without_the_writes_since_images_of_every_disk() {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 1");
    writer.write(add());
    cluster.run("down");
    let images = Images::of(&cluster, &["cluster/nodes", "cluster/registry"]);
    cluster.up("");
    writer.write(add());
    cluster.run("down");
    images.go_back();
    cluster.up("");
    assert_ne!(writer.stranger().read(get()), json!([1]), "a confirmed write is lost unnoticed");
}

#[test]
fn a_token_from_just_after_the_images_is_refused_just_if_it_has_read_a_lost_write() {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 1");
    let mut sound = write_and_read(&mut writer);
    // Its snapshot is well past the last record. After the images it could be past their reservation too, which no token survives.
    std::thread::sleep(std::time::Duration::from_millis(200));
    sound.read(get());
    let images = Images::of_running(&cluster, &["ledger", "controller"]);
    let reader = write_and_read_at_once(&mut writer);
    cluster.run("down");
    images.go_back();
    cluster.up("");
    assert_is_lost(&reader);
    assert_eq!(sound.read(get()), json!([1]));
}

/// The last ledger goes back by a moment, and the others lose nothing. Most readers have seen a later record of another's.
fn assert_no_reader_of_one_ledgers_lost_writes_is_served(ledgers: usize) {
    let members = |client: &mut Client| -> Vec<String> {
        serde_json::from_value(client.read(json!([["set.members", "all"]]))[0].clone()).unwrap()
    };
    let (cluster, (images, writer, mut sound, readers)) = set_up_within_one_epoch(|| {
        let (cluster, mut writer) = Cluster::serving_with(&format!(
            "--storage 3 --serving 1 --ledgers {ledgers} --suspect-after-ms 10000"
        ));
        let images = Images::of_running(&cluster, &["ledger", "controller"]);
        let update_images = |test: &str| {
            let script = r#"for it; do rm "$it.image"/ledger/$0[!0-9]*; cp "$it"/ledger/$0[!0-9]* "$it.image"/ledger; done"#;
            let mut shell = std::process::Command::new("sh");
            crate::harness::succeeds(shell.args(["-ec", script, test]).args(&images.0[..3]));
        };
        let (sound, storage) = (write_and_read(&mut writer), cluster.nodes("ledger"));
        storage.iter().for_each(|node| node.signal(libc::SIGSTOP));
        update_images(&(ledgers - 1).to_string());
        storage.iter().for_each(|node| node.signal(libc::SIGCONT));
        let readers = crate::harness::together(8, |session| {
            let read = |round| {
                writer.stranger().write(json!([["set.add", "all", format!("{session}-{round}")]]));
                let mut reader = writer.stranger();
                (members(&mut reader), reader)
            };
            Vec::from_iter((0..12).map(read))
        });
        cluster.run("down");
        (0..ledgers - 1).for_each(|ledger| update_images(&ledger.to_string()));
        (cluster, (images, writer, sound, readers))
    });
    images.go_back();
    cluster.up("");
    let kept = members(&mut writer.stranger());
    let lost = readers.iter().flatten().filter(|(seen, _)| !seen.iter().all(|it| kept.contains(it)));
    assert!(lost.inspect(|(_, reader)| assert_is_lost(reader)).count() > 0);
    assert_eq!(sound.read(get()), json!([1]));
}

#[test]
fn no_reader_of_a_listed_ledgers_lost_writes_is_served() {
    assert_no_reader_of_one_ledgers_lost_writes_is_served(3);
}

#[test]
fn no_reader_of_an_anchored_ledgers_lost_writes_is_served() {
    assert_no_reader_of_one_ledgers_lost_writes_is_served(usize::from(hence_causal::LISTED_LEDGERS) + 1);
}

/// The second ledger's images have the newest record of about half the readers.
#[test]
fn tokens_from_between_one_ledgers_images_and_anothers_are_refused() {
    let (cluster, (images, mut sound, readers)) = set_up_within_one_epoch(|| {
        let (cluster, mut writer) =
            Cluster::serving_with("--storage 3 --serving 1 --ledgers 2 --suspect-after-ms 10000");
        let sound = write_and_read(&mut writer);
        let images = Images::of_running(&cluster, &["ledger", "controller"]);
        write_and_read(&mut writer);
        let readers = Vec::from_iter((0..20).map(|_| write_and_read_at_once(&mut writer)));
        cluster.run("down");
        (cluster, (images, sound, readers))
    });
    for folder in &images.0[..3] {
        let mut keep = std::process::Command::new("sh");
        keep.args(["-c", r#"rm "$0.image"/ledger/1* && cp "$0"/ledger/1* "$0.image"/ledger"#]);
        crate::harness::succeeds(keep.arg(folder));
    }
    images.go_back();
    cluster.up("");
    readers.iter().for_each(assert_is_lost);
    sound.read(get());
}

/// The members stop before any follower can have passed what the image has reserved.
#[test]
fn a_last_copy_that_lacks_only_the_last_write_does_not_count_as_whole() {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 1 --ledgers 1");
    write_and_read(&mut writer);
    let storage = cluster.nodes("ledger");
    let images = Images::of_running(&cluster, &["ledger"]);
    writer.write(add());
    storage.iter().for_each(|node| node.kill());
    eventually("they have ended", || cluster.nodes("ledger").is_empty().then_some(()));
    images.go_back();
    storage[1..].iter().for_each(|node| std::fs::remove_dir_all(node.dir.as_ref().unwrap()).unwrap());
    storage.iter().for_each(|node| drop(cluster.run(&format!("node start {}", node.id))));
    eventually("the ledger refuses", || {
        cluster.run("status").contains("ledger 0 cannot go on").then_some(())
    });
    assert!(cluster.refuses("ledger recover").contains("it had gone further than the disks"));
}

#[test]
fn serving_nodes_that_run_on_keep_nothing_of_the_lost_history() {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 2");
    writer.call("barrier", json!({ "steps": add() })).ok();
    let roles = ["ledger", "controller"];
    let images = Images::of_running(&cluster, &roles);
    write_and_read(&mut writer);
    let (with_disks, executors) = (roles.map(|role| cluster.nodes(role)), cluster.nodes("executor"));
    with_disks.iter().flatten().for_each(|node| node.freeze());
    images.go_back();
    with_disks.iter().flatten().for_each(|node| node.kill());
    for node in with_disks.iter().flatten() {
        let is_running = || std::fs::read_link(format!("/proc/{}/exe", node.pid.unwrap())).is_ok();
        eventually("it has ended", || (!is_running()).then_some(()));
    }
    cluster.run_until_it_succeeds("up --detach");

    assert!(!executors.is_empty());
    for gateway in &writer.gateways {
        let mut reader = Client { gateways: vec![gateway.clone()], ..writer.stranger() };
        assert_eq!(reader.read(get()), json!([1]));
    }
    eventually("the executors that held its records have gone", || {
        cluster
            .nodes("executor")
            .iter()
            .all(|new| executors.iter().all(|old| old.pid != new.pid))
            .then_some(())
    });
}

/// To the controllers, this is the same as a crash just after a write that the images lack.
#[test]
fn rule_913_old_storage_waits_for_an_operator_though_no_controller_knows_of_a_later_write() {
    for (options, absent) in [("", 0), ("--recover-after-s 1", 1)] {
        let (cluster, mut writer) =
            Cluster::serving_with(&format!("--storage 3 --serving 1 --ledgers 1 {options}"));
        writer.write(add());
        let (controllers, storage) = (cluster.nodes("controller"), cluster.nodes("ledger"));
        let images = Images::of_running(&cluster, &["ledger"]);
        // No ledger reserves further ahead than this.
        let beyond_the_images = hence_net::wall() + std::time::Duration::from_secs(5);
        for node in &controllers {
            eventually("it has noted a later time", || {
                let json = std::fs::read(node.dir.as_ref().unwrap().join("ledger-times.json")).ok()?;
                let [(_, time)] = serde_json::from_slice::<[(u64, u64); 1]>(&json).ok()?;
                (time > beyond_the_images.0).then_some(())
            });
        }
        cluster.run("down");
        images.go_back();
        for node in &storage[..absent] {
            std::fs::remove_dir_all(node.dir.as_ref().unwrap()).unwrap();
        }
        crate::old_copies::go_on_from_the_last_disk(&cluster);
        assert_eq!(writer.write(add()), json!([2]));
    }
}

#[test]
fn controllers_that_have_seen_more_than_all_of_a_ledgers_disks_do_not_let_it_go_on() {
    let (cluster, mut writer) = Cluster::serving_with("--storage 3 --serving 1");
    let images = Images::of_running(&cluster, &["ledger"]);
    write_and_read(&mut writer);
    let storage = cluster.nodes("ledger");
    storage.iter().for_each(|node| node.kill());
    eventually("they have ended", || cluster.nodes("ledger").is_empty().then_some(()));
    images.go_back();
    storage.iter().for_each(|node| drop(cluster.run(&format!("node start {}", node.id))));
    eventually("the ledger refuses", || {
        cluster.run("status").contains("ledger 0 cannot go on").then_some(())
    });
}

/// Three machines with these roles go back to images. Three storage nodes have joined since, and are away for many restarts.
fn assert_later_nodes_stop_the_cluster(roles: &str, restarts: usize) {
    let fleet = Fleet::init("etcds", 1);
    let start_first = || Vec::from_iter((0..3).map(|it| fleet.join(it, roles)));
    let start_storage = |first| Vec::from_iter((first..first + 3).map(|it| fleet.join(it, "storage")));
    let first = (start_first(), fleet.start("etcd", 0));
    fleet.cluster.run_until_it_succeeds("status");
    eventually("they have joined", || (fleet.cluster.nodes("controller").len() == 3).then_some(()));
    let mut writer = fleet.client();
    drop(first);
    let images = Images::of(&fleet.cluster, &["etcd-0", "join-0", "join-1", "join-2"]);

    let running = (start_first(), start_storage(3), fleet.start("etcd", 0));
    fleet.wait_until_serving(6);
    writer.write(add());
    drop(running);
    images.go_back();
    let _etcd = fleet.start("etcd", 0);
    for _ in 0..restarts {
        let _running = (start_first(), start_storage(6));
        fleet.wait_until_serving(6);
    }
    let running = (start_first(), start_storage(6));
    // An operator takes it for a new cluster, if the images are from before the ledgers.
    fleet.cluster.run("found");
    assert_is_lost(&writer);
    let knowing = start_storage(3);
    assert_stops(&fleet.cluster, &writer);

    drop((running, knowing));
    (3..6).for_each(|machine| fleet.wipe(&format!("join-{machine}")));
    let _running = (start_first(), start_storage(3), start_storage(6));
    assert_eq!(writer.stranger().write(add()), json!([1]));
}

#[test]
fn a_fork_is_found_by_nodes_that_joined_after_the_images_however_many_restarts_later() {
    assert_later_nodes_stop_the_cluster(EVERYTHING, 20);
}

#[test]
fn ledgers_that_are_founded_again_refuse_the_first_ones_tokens_and_stop_for_their_nodes() {
    assert_later_nodes_stop_the_cluster("controller,gateway,executor", 0);
}

#[test]
fn a_serving_node_that_starts_afresh_leaves_no_zombies() {
    let (cluster, mut client) = Cluster::serving();
    client.write(add());
    let executors = cluster.nodes("executor");
    let stopped = Vec::from_iter(["store", "controller"].into_iter().flat_map(|role| cluster.nodes(role)));
    stopped.iter().for_each(|node| node.kill());
    std::thread::scope(|scope| {
        for node in &stopped {
            scope.spawn(|| cluster.run(&format!("node start {}", node.id)));
        }
    });
    eventually("the old executors have been reaped", || {
        let exists = |pid| PathBuf::from(format!("/proc/{pid}")).exists();
        (!executors.iter().filter_map(|node| node.pid).any(exists)).then_some(())
    });
}

/// For tests that give some ledgers newer files than the controllers'. On a crowded host a ledger may leave a slow member
/// meanwhile. Its files would then be of an epoch that the controllers lack, and it would rightly wait for an operator.
fn set_up_within_one_epoch<T>(set_up: impl Fn() -> (Cluster, T)) -> (Cluster, T) {
    let has_stayed = |(cluster, _): &(Cluster, T)| {
        let logs = cluster.run("logs --lines 10000");
        assert!(logs.contains("leading ledger=0 epoch=1 "), "{logs}");
        !logs.contains(" moving ledger=") && !logs.contains(" epoch=2 ")
    };
    std::iter::repeat_with(set_up).take(10).find(has_stayed).expect("some ledger moves in every try")
}
