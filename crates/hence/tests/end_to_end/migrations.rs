//! `hence each`.

use serde_json::json;

use crate::harness::{Cluster, eventually};

/// It has no jobs of its own. The last id cannot be migrated until it has been edited.
const APP: &str = "import { mutation, query, register } from 'hence';
    const users = register('users');
    const ids = Array.from({ length: 5500 }, (_, id) => `\"${id}`);
    export const fill = mutation((ctx) => {
      [...ids, 'gone'].forEach((id) => users.put(ctx, id, { version: 0, edits: 0 }));
      users.delete(ctx, 'gone');
    });
    const raise = (field) => mutation({ guard: 'id' }, async (ctx, { id }) => {
      const user = await users.get(ctx, id);
      if (id === ids[5499] && field === 'version' && user.edits === 0) throw new Error('not yet');
      users.put(ctx, id, { ...user, [field]: user[field] + 1 });
    });
    export const edit = raise('edits'), migrate = raise('version'), flush = mutation({ barrier: true }, () => {});
    export const tally = query(async (ctx) => {
      const all = await users.getMany(ctx, ids);
      return [all.filter((it) => it.version === 1).length, all.reduce((sum, it) => sum + it.edits, 0)];
    });";

#[test]
fn each_id_is_migrated_once_and_no_edit_is_lost_while_nodes_die() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --gateways 2");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    assert!(cluster.refuses("each app user migrate").contains("no family"));
    assert!(cluster.refuses("each app users tally").contains("no mutation"));
    assert!(cluster.run("each app users migrate").contains("for 0 ids"));
    client.call("fill", json!({})).ok();
    let mut edits = 0;
    std::thread::scope(|scope| {
        let each = scope.spawn(|| cluster.run("each app users migrate"));
        let mut edit_until = |migrated| {
            eventually("more are migrated", || {
                client.call("edit", json!({"id": format!("\"{}", edits % 5000)})).ok();
                edits += 1;
                (client.call("tally", json!({})).ok()[0].as_u64()? >= migrated).then_some(())
            })
        };
        edit_until(1);
        ["gateway", "executor", "store"]
            .iter()
            .for_each(|role| _ = cluster.nodes(role).first().inspect(|it| it.kill()));
        edit_until(5499);
        assert!(!each.is_finished());
        client.call("edit", json!({"id": "\"5499"})).ok();
        assert!(each.join().unwrap().contains("for 5500 ids"));
    });
    client.call("flush", json!({})).ok();
    assert_eq!(client.call("tally", json!({})).ok(), json!([5500, edits + 1]));
}

#[test]
fn a_migration_whose_guard_does_not_follow_from_its_id_is_refused() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let more = "export const byCaller = mutation({ guard: '$user' }, () => {}), byOther = mutation({ guard: 'user' }, () => {});
        export const computed = mutation({ guard: { name: '$user', value: ({ id }) => id } }, () => {});";
    cluster.deploy(&cluster.write_app("app", &format!("{APP}{more}")));
    assert!(cluster.refuses("each app users byCaller").contains(r#"{ name: "$user", value:"#));
    assert!(cluster.refuses("each app users byOther").contains(r#"{ name: "user", value:"#));
    cluster.run("each app users computed");
}

#[test]
fn an_interrupted_migration_is_finished_by_the_next_and_a_finished_one_begins_afresh() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    client.call("fill", json!({})).ok();
    let mut first = cluster.command("each app users migrate").spawn().unwrap();
    eventually("one is migrated", || (client.call("tally", json!({})).ok()[0] != 0).then_some(()));
    first.kill().unwrap();
    first.wait().unwrap();
    client.call("edit", json!({"id": "\"5499"})).ok();
    for migrated_once in [5500, 0] {
        assert!(cluster.run("each app users migrate").contains("for 5500 ids"));
        client.call("flush", json!({})).ok();
        assert_eq!(client.call("tally", json!({})).ok()[0], migrated_once);
    }
}
