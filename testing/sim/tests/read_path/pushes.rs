//! What a cache is sent without asking.

use std::time::Duration;

use hence_lattice::{Count, Kind, Op, Selector, Value};

use crate::cluster::{Cluster, key};

#[test]
fn a_reply_brings_its_parent_which_is_then_kept_up_to_date() {
    for shards in [1, 2] {
        let families = [("posts", Kind::Register), ("counts", Kind::Counter), ("feeds", Kind::Feed)];
        let mut cluster = Cluster::found(shards, &families);
        let [post, count, feed] = families.map(|(name, kind)| move |id: &str| key(name, kind, id));
        let put = |id: &str, json: &str| (post(id), Op::Assign(Some(json.into())));
        let append = |id: &str| (feed(id), Op::Append { entry: "1".into(), keep: 10 });
        let parents = ["a", "b", "c", "d", "e", "f"];
        cluster.write(parents.map(|id| put(id, "1")).into());
        cluster.world.run_for(Duration::from_millis(50));
        cluster.read(&[(&feed("inbox"), Selector::Newest(10, hence_lattice::Order::Appended))]).unwrap();
        // Each shard's relay learns that a count is read with a post.
        for id in (0..8).map(|id| id.to_string()) {
            cluster.read(&[(&post(&id), Selector::Whole), (&count(&id), Selector::Whole)]).unwrap();
            cluster.write(vec![put(&id, "1"), append("inbox")]);
            cluster.world.run_for(Duration::from_millis(50));
        }
        for id in parents {
            let reply = vec![put("reply", "1"), append("inbox"), (count(id), Op::Add(Count(1))), append(id)];
            for (writes, json) in [(reply, "1"), (vec![put(id, "2")], "2")] {
                cluster.write(writes);
                cluster.world.run_for(Duration::from_millis(50));
                let found = cluster.reader.value(
                    (post(id).tag(), post(id).family, id),
                    cluster.reader.frontier(),
                    None,
                );
                assert_eq!(found, Some(Value::Register(Some(json.into()))), "{id} with {shards} shards");
            }
        }
    }
}
