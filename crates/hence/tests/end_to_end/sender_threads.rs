//! A ledger node's sender thread stops while the thread that commits goes on.

use crate::harness::{Cluster, Tallies, eventually};

#[test]
fn followers_go_round_a_frozen_sender_and_miss_nothing_when_it_wakes_or_dies() {
    let (cluster, client) = Cluster::serving_with("--storage 5 --ledgers 1");
    cluster.wait_until_whole();
    let status: serde_json::Value = serde_json::from_str(&cluster.run("status --json")).unwrap();
    let leader = cluster.nodes("ledger").into_iter().find(|node| status["leaders"][0] == node.id).unwrap();
    // Each count takes a barrier, and so needs the controllers and the stores to have been sent all before it.
    let expect_progress = || {
        let before = Tallies::counts(&client)[0];
        eventually("more writes are seen", || (Tallies::counts(&client)[0] > before + 2).then_some(()));
    };
    let tallies = Tallies::during(&client, || {
        expect_progress();
        for dies in [false, true] {
            let sender = leader.thread("ledger-sender").expect("a leader has a sender");
            if !sender.freeze() {
                return;
            }
            expect_progress();
            // What the sender has queued is then never sent.
            dies.then(|| leader.signal(libc::SIGSTOP));
            sender.thaw();
            dies.then(|| leader.kill());
            expect_progress();
        }
    });
    tallies.assert_none_is_lost(&client);
}
