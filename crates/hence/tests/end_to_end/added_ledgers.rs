//! Ledgers that are added under load.

use crate::harness::{Client, Cluster, Tallies, eventually};

fn await_writes(client: &Client) {
    let before = Tallies::counts(client);
    let has_more = |(now, before): (usize, &usize)| now >= before + 10;
    eventually("every session has written", || {
        Tallies::counts(client).into_iter().zip(&before).all(has_more).then_some(())
    });
}

#[test]
fn requests_count_once_across_added_ledgers_a_restart_and_a_restore() {
    let (cluster, client) = Cluster::serving_with("--ledgers 1");
    cluster.back_up();
    let mut before_any = 0;
    let tallies = Tallies::during(&client, || {
        await_writes(&client);
        before_any = cluster.wait_until_backed_up();
        for count in [2, 4] {
            assert!(
                cluster
                    .run(&format!("ledger grow {count}"))
                    .contains(&format!("{count} ledgers share the writes"))
            );
            await_writes(&client);
        }
    });
    assert!(cluster.refuses("ledger grow 3").contains("has 4 ledgers, and none can be taken away"));
    cluster.run("ledger grow 4");

    cluster.wait_until_backed_up();
    cluster.run("down");
    for (options, ledgers) in [(String::new(), "4 ledgers"), (format!("--at {before_any}"), "1 ledger")] {
        let (restored, client) = cluster.restore(&client, &options);
        tallies.assert_a_prefix_and_retry(&client);
        assert!(restored.run_until_it_succeeds("verify").contains(ledgers));
    }

    cluster.up("");
    tallies.assert_none_is_lost(&client);
    assert!(cluster.run_until_it_succeeds("verify").contains("4 ledgers"));
}

#[test]
fn lasting_writes_add_as_many_ledgers_as_the_nodes_have_room_for() {
    let (cluster, client) =
        Cluster::serving_with("--storage 12 --serving 1 --ledgers 1 --ledger-writes 1 --repair-after-s 1");
    let tallies = Tallies::during(&client, || {
        eventually("a ledger is added", || {
            let status: serde_json::Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
            status["leaders"].get(1).map(drop)
        });
        await_writes(&client);
    });
    tallies.assert_none_is_lost(&client);
    assert!(cluster.run_until_it_succeeds("verify").contains("2 ledgers"));
}

#[test]
fn no_write_is_lost_if_every_copy_of_the_map_goes_back_to_before_they_were_added() {
    let (cluster, client) = Cluster::serving_with("--storage 3 --serving 1");
    cluster.wait_until_whole();
    let nodes = std::fs::read_dir(cluster.dir().join("nodes")).unwrap().map(|node| node.unwrap().path());
    let copies = nodes.flat_map(|node| ["storage-map/map", "controller-map/map"].map(|copy| node.join(copy)));
    let copies = copies.chain([cluster.dir().join("registry/map")]);
    let old = Vec::from_iter(copies.filter_map(|path| Some((std::fs::read(&path).ok()?, path))));
    let tallies = Tallies::during(&client, || {
        await_writes(&client);
        cluster.run("ledger grow 3");
        await_writes(&client);
    });
    cluster.run("down");
    old.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());

    std::thread::scope(|scope| {
        let up = scope.spawn(|| cluster.up(""));
        let mut said = String::new();
        eventually("every ledger has been recovered", || {
            said += str::from_utf8(&cluster.command("ledger recover").output().unwrap().stdout).unwrap();
            up.is_finished().then_some(())
        });
        assert!((0..3).all(|ledger| said.contains(&format!("Ledger {ledger} goes on"))), "{said}");
    });
    tallies.assert_none_is_lost(&client);
    assert!(cluster.run_until_it_succeeds("verify").contains("3 ledgers"));
}
