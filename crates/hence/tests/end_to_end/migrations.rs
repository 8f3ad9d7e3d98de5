//! `hence each`.

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};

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

const PRICES: &str = "import { counter, mutation, query } from 'hence';
    const prices = counter('prices'), ids = (count) => Array.from({ length: count }, (_, id) => `${id}`);
    export const fill = mutation((ctx, [from, to]) => ids(to).slice(from).forEach((id) => prices.add(ctx, id, 1)));
    export const migrate = mutation((ctx, { id }) => { /* fault */ prices.add(ctx, id, 1); });
    export const migrated = query(async (ctx) => (await prices.getMany(ctx, ids(200))).filter((it) => it === 2).length);";

/// Has a hundred ids migrated, by a run that no command has seen end.
fn with_unfinished_run() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --request-limit-s 5");
    let faulty = PRICES.replace("/* fault */", "if (id === '0') throw new Error('not yet');");
    let mut client = cluster.deploy(&cluster.write_app("app", &faulty));
    client.call("fill", json!([0, 100])).ok();
    let mut first = cluster.command("each app prices migrate").spawn().unwrap();
    await_migrated(&mut client, 99);
    first.kill().unwrap();
    first.wait().unwrap();
    cluster.deploy(&cluster.write_app("app", PRICES));
    await_migrated(&mut client, 100);
    (cluster, client)
}

#[track_caller]
fn await_migrated(client: &mut Client, count: u32) {
    eventually("they are migrated", || (client.call("migrated", json!({})).ok() == count).then_some(()));
}

#[test]
fn an_unfinished_run_takes_in_new_ids_even_after_an_export() {
    let (cluster, mut client) = with_unfinished_run();
    client.call("fill", json!([100, 200])).ok();
    crate::import_losses::export(&cluster);
    let copy = cluster.deploy(&cluster.write_app("copy", PRICES));
    for command in ["scale copy --max 0", "import copy lines", "scale copy --max 1"] {
        cluster.run(command);
    }
    for (app, mut client) in [("app", client), ("copy", copy)] {
        assert!(cluster.run(&format!("each {app} prices migrate")).contains("for 200 ids"));
        await_migrated(&mut client, 200);
        cluster.run(&format!("each {app} prices migrate"));
        await_migrated(&mut client, 0);
    }
}

#[test]
fn an_unfinished_run_says_nothing_of_a_deleted_familys_successor() {
    let (cluster, mut client) = with_unfinished_run();
    cluster.deploy(&cluster.write_app("app", &PRICES.replace("'prices'", "'other'")));
    cluster.run("delete app --family prices --yes");
    cluster.run("rollback app");
    client.call("fill", json!([0, 100])).ok();
    cluster.run("each app prices migrate");
    await_migrated(&mut client, 100);
}

#[test]
fn a_second_run_that_is_imported_unfinished_is_waited_for() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --request-limit-s 5");
    let mut client = cluster.deploy(&cluster.write_app("app", PRICES));
    cluster.run("each app prices migrate");
    client.call("fill", json!([0, 100])).ok();
    let faulty = PRICES.replace("/* fault */", "if (id === '0') throw new Error('not yet');");
    cluster.deploy(&cluster.write_app("app", &faulty));
    let mut second = cluster.command("each app prices migrate").spawn().unwrap();
    await_migrated(&mut client, 99);
    second.kill().unwrap();
    second.wait().unwrap();
    crate::import_losses::export(&cluster);
    let mut copy = cluster.deploy(&cluster.write_app("copy", &faulty));
    for command in ["scale copy --max 0", "import copy lines", "scale copy --max 1"] {
        cluster.run(command);
    }
    let mut resumed = cluster.command("each copy prices migrate").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let early = resumed.try_wait().unwrap();
    cluster.deploy(&cluster.write_app("copy", PRICES));
    assert!(resumed.wait().unwrap().success());
    assert_eq!(early, None, "it has ended while a job was still throwing");
    await_migrated(&mut copy, 100);
}

#[test]
fn a_failed_job_that_is_retried_meanwhile_is_waited_for() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --request-limit-s 5");
    let throwing = |ids: &str| {
        PRICES.replace("/* fault */", &format!("if ({ids}.includes(+id)) throw new Error('not yet');"))
    };
    let mut client = cluster.deploy(&cluster.write_app("app", &throwing("[0, 1]")));
    client.call("fill", json!([0, 10])).ok();
    let mut first = cluster.command("each app prices migrate").spawn().unwrap();
    await_migrated(&mut client, 8);
    first.kill().and_then(|()| first.wait()).unwrap();

    // Ten tries take over eight minutes, so the job of the id 1 is imported as one that has had them.
    let mut failed = None;
    let fail = |line: &str| {
        let mut line: serde_json::Value = serde_json::from_str(line).unwrap();
        let mut fields =
            line["value"].as_object().filter(|_| line["family"] == "$jobs").into_iter().flatten();
        let Some((name, job)) = fields.find(|(_, job)| job["task"]["arguments"] == r#"{"id":"1"}"#) else {
            return line.to_string();
        };
        let (name, task) = (name.clone(), job["task"].clone());
        let id: uuid::Uuid = name.split('/').nth(1).unwrap().parse().unwrap();
        let job =
            json!({"task": task, "failure": {"steps": 10, "at": 1, "message": "not yet", "data": null}});
        failed = Some(id);
        line["value"].as_object_mut().unwrap().remove(&name);
        let bucket = hence_jobs::queue::Bucket::of(id, false).id();
        format!("{line}\n{}", json!({"family": "$failed", "id": bucket, "value": {id.to_string(): job}}))
    };
    let lines = Vec::from_iter(crate::import_losses::export(&cluster).lines().map(fail));
    std::fs::write(cluster.scratch.path().join("lines"), lines.join("\n")).unwrap();
    let mut copy = cluster.deploy(&cluster.write_app("copy", &throwing("[0, 1]")));
    for command in ["scale copy --max 0", "import copy lines", "scale copy --max 1"] {
        cluster.run(command);
    }

    let mut resumed = cluster.command("each copy prices migrate").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.run(&format!("jobs copy --retry {}", failed.unwrap()));
    cluster.deploy(&cluster.write_app("copy", &throwing("[1]")));
    await_migrated(&mut copy, 9);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let early = resumed.try_wait().unwrap();
    cluster.deploy(&cluster.write_app("copy", PRICES));
    assert!(resumed.wait().unwrap().success(), "it has taken a job that was retried for one that has failed");
    assert_eq!(early, None, "it has ended while a job was still throwing");
}
