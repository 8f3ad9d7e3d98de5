//! What the example app needs a whole cluster to show. Its other tests are in the bundler's `murmurline.rs`.

use serde_json::json;

use crate::harness::Cluster;

#[test]
fn of_batches_that_race_for_an_id_only_one_succeeds() {
    let (cluster, _) = Cluster::serving();
    let client = cluster.deploy(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline").as_ref());
    cluster.run("scale murmurline --min 3");
    for race in 0..20 {
        let id = &format!("old-{race}");
        let add = |author: &'static str| {
            let mut client = client.stranger();
            let replies = json!([{ "id": format!("{id}-{author}"), "author": author, "text": "" }]);
            let thread =
                json!({ "id": id, "author": author, "text": "", "reactions": 1, "replies": replies });
            move || (author, client.call("addOldThreads", json!({ "threads": [thread] })), client)
        };
        let mut answers = std::thread::scope(|scope| {
            ["ann", "bob", "eve"].map(|author| scope.spawn(add(author))).map(|it| it.join().unwrap())
        });
        answers.sort_by_key(|(_, answer, _)| answer.status);
        let [(winner, won, mut session), losers @ ..] = answers;
        won.ok();
        for (_, lost, _) in losers {
            assert!(lost.thrown().contains("already a post"), "{}", lost.body);
        }
        let post = &session.call("thread", json!({ "user": winner, "post": id })).ok()["post"];
        assert_eq!(json!([post["author"], post["reactions"], post["replies"]]), json!([winner, 1, 1]));
    }
}
