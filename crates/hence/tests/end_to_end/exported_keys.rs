//! A cluster that imports another's export applies no retry of a call that the other may have applied.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::harness::{Client, Cluster, succeeds, uuid_v7};

fn header(date: SystemTime) -> String {
    json!({"exported": date.duration_since(UNIX_EPOCH).unwrap().as_millis()}).to_string()
}

fn add(client: &mut Client, key: &str) -> u16 {
    client.send("write", key, json!({"steps": [["counter.add", "a", 1]]})).status
}

#[test]
fn a_key_from_before_an_export_gets_410_from_the_cluster_that_imports_it() {
    let (cluster, mut client) = Cluster::serving();
    let write_export = |text: String| std::fs::write(cluster.scratch.path().join("export"), text).unwrap();
    let exported = SystemTime::now();
    let [applied_there, applied_here] = [20, 30].map(|ago| uuid_v7(exported - Duration::from_secs(ago)));
    assert_eq!(add(&mut client, &applied_here), 200, "a new cluster serves a client whose clock is behind");

    write_export(header(exported + Duration::from_secs(3600)));
    assert!(cluster.refuses("import contract export").contains("line 1: this export is dated in the future"));
    write_export("\n{\"exported\":\"today\"}".into());
    assert!(cluster.refuses("import contract export").contains("line 2: an export's first line"));

    let counter = json!({"family": "counter", "id": "a", "value": 10});
    let register = json!({"family": "register", "id": "a", "value": {"exported": 1}});
    write_export(format!("{}\r\n{counter}\n{}\n{register}", header(exported), header(UNIX_EPOCH)));
    cluster.run("import contract export");
    for round in 1..=2 {
        assert_eq!(add(&mut client, &applied_there), 410);
        assert_eq!(add(&mut client, &applied_here), 200, "its receipt still counts");
        assert_eq!(add(&mut client, &uuid_v7(SystemTime::now())), 200);
        let values = client.read(json!([["counter.get", "a"], ["register.get", "a"]]));
        assert_eq!(values, json!([10 + round, {"exported": 1}]));
        cluster.run("down");
        cluster.up("--history-s 50");
    }
}

#[test]
fn a_used_key_with_no_date_or_a_later_one_gets_410_too() {
    let (old, mut client) = Cluster::serving();
    let keys = ["order-1042".into(), uuid_v7(SystemTime::now() + Duration::from_secs(600))];
    keys.iter().for_each(|key| assert_eq!(add(&mut client, key), 200));
    old.run("export contract online");
    old.run("down");
    old.run("export contract offline --offline");
    for export in ["online", "offline"] {
        let (new, mut client) = Cluster::serving();
        let files = old.scratch.path().join(export).read_dir().unwrap().map(|it| it.unwrap().path());
        succeeds(new.command("import contract").args(files.filter(|it| !it.ends_with("report.json"))));
        keys.iter().for_each(|key| assert_eq!(add(&mut client, key), 410));
        assert_eq!(add(&mut client, "order-1043"), 200);
        assert_eq!(client.read(json!([["counter.get", "a"]])), json!([3]));
    }
}

#[test]
fn a_key_stays_used_though_its_mutation_has_gained_a_guard() {
    let [old, new] = [(); 2].map(|()| Cluster::unstarted());
    let deploy = |cluster: &Cluster, options: &str| {
        let code =
            format!("import {{ mutation }} from 'hence'; export const pay = mutation({options}, () => 1);");
        cluster.up("--storage 3");
        cluster.deploy(&cluster.write_app("shop", &code))
    };
    let pay = |client: &mut Client, key| client.send("pay", key, json!({"account": "ada"})).status;
    assert_eq!(pay(&mut deploy(&old, "{}"), "order-1"), 200);
    old.run("export shop out");
    let mut client = deploy(&new, "{ guard: 'account' }");
    succeeds(new.command("import shop").arg(old.scratch.path().join("out/used-keys.jsonl")));
    assert_eq!(["order-1", "order-2"].map(|key| pay(&mut client, key)), [410, 200]);
}

#[test]
fn an_import_spends_no_key_of_another_app_and_leaves_those_that_its_own_has_used() {
    let code = include_str!("../apps/handles/index.ts").replace("\"old\"", "\"new\"");
    let [(old, mut client), (new, mut other)] = [(); 2].map(|()| Cluster::serving_with("--storage 3"));
    let claim = |cluster: &Cluster| {
        let mut client = cluster.deploy(&cluster.write_app("handles", &code));
        assert_eq!(client.send("computed", "claim-1", json!({"handle": "a", "user": "ada"})).ok(), true);
    };
    claim(&old);
    claim(&new);
    let keys = ["order-1", "order-2"];
    assert_eq!(keys.map(|key| add(&mut client, key)), [200; 2]);
    old.run("export handles out");
    succeeds(new.command("import handles").arg(old.scratch.path().join("out/used-keys.jsonl")));
    assert_eq!(keys.map(|key| add(&mut other, key)), [200; 2]);
    claim(&new);
}

#[test]
fn an_undated_key_stays_used_in_a_successor_that_imports_its_export() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --request-limit-s 3");
    assert_eq!(add(&mut client, "order-1042"), 200);
    cluster.run("export contract out");
    cluster.run("delete contract --yes");
    let mut client = cluster.deploy_contract();
    cluster.run("import contract out/used-keys.jsonl");
    assert_eq!(add(&mut client, "order-1042"), 410, "it is applied again");
}

#[test]
fn used_keys_follow_an_app_through_other_names_and_reach_no_app_of_its_old_name() {
    let [(old, mut client), (new, mut namesake)] =
        [(); 2].map(|()| Cluster::serving_with("--storage 3 --ledgers 3"));
    let code = "import { counter, mutation } from 'hence';
        const total = counter('total');
        export const write = mutation((ctx) => total.add(ctx, 'a', 1));";
    let keys = Vec::from_iter((0..12).map(|it| format!("order-{it}")));
    keys.iter().for_each(|key| assert_eq!(add(&mut client, key), 200));
    old.run("export contract out");
    let mut file = old.scratch.path().join("out/used-keys.jsonl");
    for name in ["second", "third"] {
        let mut client = new.deploy(&new.write_app(name, code));
        succeeds(new.command(&format!("import {name}")).arg(file));
        keys.iter().for_each(|key| assert_eq!(add(&mut client, key), 410));
        assert_eq!(add(&mut client, name), 200);
        new.run(&format!("export {name} {name}-out"));
        file = new.scratch.path().join(format!("{name}-out/used-keys.jsonl"));
    }
    keys.iter().for_each(|key| assert_eq!(add(&mut namesake, key), 200));
}

#[test]
fn an_export_that_is_ahead_of_cluster_time_takes_effect_only_once_that_has_caught_up() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = "import { query } from 'hence'; export const now = query((ctx) => ctx.now());";
    let mut client = cluster.deploy(&cluster.write_app("app", source));
    std::fs::write(cluster.scratch.path().join("export"), r#"{"exported":1,"time":4102444800000}"#).unwrap();
    let refusal = cluster.refuses("import app export");
    assert!(refusal.contains("dated in the future") && refusal.contains("nothing was imported"), "{refusal}");
    let exported = SystemTime::now() + Duration::from_secs(8);
    std::fs::write(cluster.scratch.path().join("export"), header(exported)).unwrap();
    cluster.run("import app export");
    let now = Duration::from_millis(client.call("now", json!({})).ok().as_u64().unwrap() + 1);
    assert!(UNIX_EPOCH + now >= exported, "ordered ids and versions have gone back");
}
