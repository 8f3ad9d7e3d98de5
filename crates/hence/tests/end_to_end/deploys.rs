//! What a deploy or a rollback may not change, and the room that deploys may take.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, fails, succeeds, together};

const IMPORTS: &str = "import { query, mutation, counter, set, feed } from 'hence';
    export const ping = query(() => 1);";

struct App {
    cluster: Cluster,
    client: Client,
}

impl App {
    fn start(source: &str) -> App {
        let cluster = Cluster::unstarted();
        cluster.up("--storage 3");
        let client = cluster.deploy(&cluster.write_app("app", &format!("{IMPORTS}{source}")));
        App { cluster, client }
    }

    fn command(&self, flags: &str, source: &str) -> Command {
        let mut command = self.cluster.command(&format!("deploy {flags}"));
        command.arg(self.cluster.write_app("app", &format!("{IMPORTS}{source}")));
        command
    }

    #[track_caller]
    fn deploy(&self, source: &str) {
        succeeds(&mut self.command("", source));
    }

    #[track_caller]
    fn refuses(&self, source: &str, complaint: &str) {
        let refusal = fails(&mut self.command("", source));
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[test]
fn a_mutation_that_is_dropped_comes_back_only_with_the_guard_that_it_had() {
    let add = |options| format!("export const add = mutation({options}, () => {{}});");
    let app = App::start(&add("{ guard: 'h' }"));
    app.deploy("");
    app.refuses(&add("{ guard: 'g' }"), "guard of add");
    app.refuses(&add("{}"), "guard of add");
    app.refuses("export const add = query(() => 1);", "add");
    app.deploy(&add("{ guard: 'h' }"));
}

#[test]
fn a_mutation_gains_a_guard_and_its_retries_still_apply_once() {
    let source = |guard: &str| {
        format!(
            "const paid = counter('paid');
            export const total = query((ctx, {{ id }}) => paid.get(ctx, id));
            export const pay = mutation({{ {guard} }}, async (ctx, {{ id }}) => {{
                paid.add(ctx, id, 1);
                return [await paid.get(ctx, id), ctx.uuid()];
            }});"
        )
    };
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --ledgers 3");
    let client = cluster.deploy(&cluster.write_app("app", &format!("{IMPORTS}{}", source(""))));
    let mut app = App { cluster, client };
    let mut answered = Vec::new();
    let later = ["guard: 'id'", "guard: { name: 'payee', value: ({ id }) => id }", "", "guard: 'id'"];
    for (round, guard) in [""].into_iter().chain(later).enumerate() {
        let id = format!("round {round}");
        let pay = |caller, call| {
            let key = format!("{round} {caller} {call}");
            (app.client.stranger().send("pay", &key, json!({ "id": id })).ok(), key, id.clone())
        };
        app.deploy(&source(guard));
        let paid = together(8, |caller| [0, 1, 2].map(|call| pay(caller, call))).concat();
        let totals = BTreeSet::from_iter(paid.iter().map(|(result, ..)| result[0].as_u64()));
        assert!(guard.is_empty() || totals.len() == 24, "{guard} let two calls read one total: {totals:?}");
        answered.extend(paid);
        for (result, key, id) in &answered {
            assert_eq!(
                &app.client.send("pay", key, json!({ "id": id })).ok(),
                result,
                "{key} in round {round}"
            );
        }
    }
    app.deploy(
        "const paid = counter('paid'); export const total = query((ctx, { id }) => paid.get(ctx, id));",
    );
    for (result, key, id) in &answered {
        assert_eq!(&app.client.send("pay", key, json!({ "id": id })).ok(), result, "{key} once it has gone");
    }
    assert_eq!(app.client.call("total", json!({ "id": "round 1" })).ok(), 24);
}

#[test]
fn copies_of_a_call_that_race_the_deploy_of_its_guard_apply_once() {
    let source = |guard| format!("export const pay = mutation({{ {guard} }}, (ctx) => ctx.uuid());");
    let app = App::start(&source(""));
    let is_deployed = AtomicBool::new(false);
    together(9, |caller| {
        if caller == 0 {
            app.deploy(&source("guard: 'id'"));
            return is_deployed.store(true, Relaxed);
        }
        let (mut client, mut first) = (app.client.stranger(), Vec::new());
        let mut pay = |call| client.send("pay", &format!("{caller} {call}"), json!({ "id": caller })).ok();
        while !is_deployed.load(Relaxed) {
            let copies = [pay(first.len()), pay(first.len())];
            assert_eq!(copies[0], copies[1]);
            first.push(copies[0].clone());
        }
        first.iter().enumerate().for_each(|(call, result)| assert_eq!(&pay(call), result));
    });
}

#[test]
fn a_retry_gets_its_outcome_after_its_function_has_gone() {
    let pay = |name, options| format!("export const {name} = mutation({options}, (ctx) => ctx.uuid());");
    let mut app = App::start(&pay("pay", "{}"));
    let paid = app.client.send("pay", "one", json!({})).ok();
    app.deploy(&pay("payOnce", "{ guard: 'account', barrier: true }"));
    assert_eq!(app.client.send("pay", "one", json!({})).ok(), paid);
    assert_eq!(app.client.send("pay", "one", json!({"other": 1})).status, 409);
    assert_eq!(app.client.send("pay", "two", json!({})).status, 404);

    let paid_once = app.client.send("payOnce", "three", json!({"account": "a"})).ok();
    app.cluster.run("rollback app");
    assert_eq!(app.client.send("payOnce", "three", json!({"account": "a"})).ok(), paid_once);
    let printed = app.cluster.run(r#"call app payOnce {"account":"a"} --idempotency-key three"#);
    assert_eq!(printed, paid_once.to_string());
    // Asking for an outcome saves none.
    assert!(app.client.send("pay", "two", json!({})).ok().is_string());
}

#[test]
fn a_family_changes_its_kind_only_if_the_command_names_it() {
    let as_set = "const hidden = set('hidden');
        export const hide = mutation((ctx) => hidden.add(ctx, 'post', 'ada'));
        export const size = query((ctx) => hidden.size(ctx, 'post'));";
    let mut app = App::start(as_set);
    app.client.call("hide", json!({})).ok();
    app.refuses("counter('hidden');", "--allow-loss hidden");
    app.deploy("");
    app.refuses("counter('hidden');", "--allow-loss hidden");
    fails(&mut app.command("--allow-loss other", "counter('hidden');"));
    succeeds(&mut app.command("--allow-loss hidden", "counter('hidden');"));
    succeeds(&mut app.command("--allow-loss hidden", as_set));
    assert_eq!(app.client.call("size", json!({})).ok(), 1);
}

#[test]
fn a_feed_keeps_less_only_if_the_command_names_it() {
    let app = App::start("feed('log', { keep: 10 });");
    app.refuses("feed('log', { keep: 9 });", "--allow-loss log");
    app.deploy("feed('log');");
    app.refuses("feed('log', { keep: 1000 });", "--allow-loss log");
    assert!(app.cluster.refuses("rollback app").contains("--allow-loss log"));
    app.cluster.run("rollback app --allow-loss log");
}

#[test]
fn a_family_that_the_deploy_did_not_see_fails_only_its_own_calls_and_destroys_nothing() {
    let log = "const log = feed('log', { keep: 10 });
        export const fill = mutation((ctx) => [...'abcdefghij'].forEach((entry) => log.append(ctx, 'a', entry)));
        export const size = query((ctx) => log.size(ctx, 'a'));";
    let mut app = App::start(log);
    app.client.call("fill", json!({})).ok();

    app.deploy(&format!(
        "{log} const drawn = counter(`likes ${{Math.random()}}`);
        export const readDrawn = query((ctx) => drawn.get(ctx, 'a'));
        export const readLate = query((ctx) => counter('late').get(ctx, 'a'));
        export const trim = mutation((ctx) => feed('log', {{ keep: 1 }}).append(ctx, 'a', 'k'));"
    ));
    for function in ["trim", "readLate", "readDrawn"] {
        let answer = app.client.call(function, json!({}));
        assert!(answer.status == 422 && answer.body.to_string().contains("top level"), "{}", answer.body);
        assert_eq!(app.client.call("size", json!({})).ok(), 10);
    }

    // The deploy sees a feed that keeps more, and each executor one that keeps less.
    app.cluster.run("scale app --max 0");
    eventually("no executor is left", || app.cluster.nodes("executor").is_empty().then_some(()));
    let soon = SystemTime::now() + Duration::from_secs(5);
    let soon_ms = soon.duration_since(UNIX_EPOCH).unwrap().as_millis();
    app.deploy(&log.replace("keep: 10", &format!("keep: Date.now() < {soon_ms} ? 20 : 1")));
    std::thread::sleep(soon.duration_since(SystemTime::now()).unwrap_or_default());
    app.cluster.run("scale app --max 1");
    assert_eq!(app.client.call("fill", json!({})).status, 422);
    app.client.call("ping", json!({})).ok();
    app.deploy(&log.replace("keep: 10", "keep: 20"));
    assert_eq!(app.client.call("size", json!({})).ok(), 10);
}

/// An etcd of one member, which is killed when this is dropped.
struct Etcd(Child);

impl Drop for Etcd {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

fn large(kilobytes: usize, version: usize) -> String {
    format!(
        "const text = '{version}{}'; export const size = query(() => text.length);",
        "x".repeat(kilobytes << 10)
    )
}

const WRITE: &str = "export const write = mutation(() => {});";

/// An app on a cluster whose etcd has a quota of 25 MB, and that etcd's address. Every storage node
/// is a member of some ledger.
fn on_small_etcd() -> (App, Etcd, String) {
    let cluster = Cluster::unstarted();
    let [url, peer] = [190, 191].map(|offset| format!("http://127.0.0.1:{}", cluster.ports.first + offset));
    let mut command = Command::new("etcd");
    command.current_dir(&cluster.scratch).stderr(Stdio::null());
    command.args([
        "--listen-client-urls",
        &url,
        "--advertise-client-urls",
        &url,
        "--listen-peer-urls",
        &peer,
    ]);
    let etcd = Etcd(command.args(["--quota-backend-bytes", "25000000"]).spawn().unwrap());
    eventually("etcd listens", || TcpStream::connect(("127.0.0.1", cluster.ports.first + 190)).ok());
    cluster.up(&format!("--ledgers 6 --registry {}", url.replace("http", "etcd")));
    let client = cluster.deploy(&cluster.write_app("app", &format!("{IMPORTS}{WRITE}")));
    (App { cluster, client }, etcd, url)
}

#[test]
fn deploys_never_fill_etcd_and_a_failover_follows_those_that_it_refused() {
    let (mut app, _etcd, _) = on_small_etcd();
    (0..60).for_each(|version| app.deploy(&large(500, version)));
    app.cluster.run("rollback app");
    app.client.call("size", json!({})).ok();

    let mut attempts =
        (0..20).map(|version| app.command("", &(large(3000, version) + WRITE)).output().unwrap());
    let refusal = attempts.find(|output| !output.status.success()).expect("it runs short of room");
    let refusal = String::from_utf8(refusal.stderr).unwrap();
    assert!(refusal.contains("hence prune"), "{refusal}");

    app.cluster.nodes("ledger")[0].kill();
    for _ in 0..30 {
        app.client.call("write", json!({})).ok();
    }
    app.cluster.run("prune app");
    app.deploy(&large(3000, 99));
}

#[test]
fn a_failover_clears_an_alarm_that_another_programs_history_has_raised() {
    let (mut app, _etcd, url) = on_small_etcd();
    let http: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let entry = json!({"key": "AAAA", "value": "A".repeat(1 << 20)}).to_string();
    assert!((0..500).any(|_| http.post(format!("{url}/v3/kv/put")).send(&entry).is_err()), "it fills");

    app.cluster.nodes("ledger")[0].kill();
    for _ in 0..30 {
        app.client.call("write", json!({})).ok();
    }
    app.deploy("");
}

#[test]
fn status_says_that_etcd_is_full_until_it_has_room() {
    let (app, _etcd, url) = on_small_etcd();
    let http: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let mut entries =
        (0..).map(|key| json!({"key": format!("AAAA{key:04}"), "value": "A".repeat(1 << 20)}).to_string());
    let says_so = || app.cluster.run("status --json").contains("etcd is full");
    // Defragmenting may free a little at first.
    eventually("status says so", || {
        entries.find(|entry| http.post(format!("{url}/v3/kv/put")).send(entry).is_err());
        says_so().then_some(())
    });

    let others = json!({"key": "AAAA", "range_end": "BAAA"});
    http.post(format!("{url}/v3/kv/deleterange")).send(others.to_string()).unwrap();
    eventually("the alarm is cleared", || (!says_so()).then_some(()));
}

/// With three storage nodes, a ledger has no leader until the one that is down comes back.
#[test]
fn a_feed_is_deployed_while_any_storage_node_is_down() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    for (keep, node) in (1..).zip(cluster.nodes("store")) {
        cluster.wait_until_whole();
        node.kill();
        let app = cluster.write_app("app", &format!("{IMPORTS}feed('log', {{ keep: {keep} }});"));
        succeeds(cluster.command("deploy").arg(app));
        cluster.run_until_it_succeeds(&format!("node start {}", node.id));
    }
}

#[test]
fn code_that_no_longer_loads_is_named_as_the_cause_and_saves_no_outcome() {
    const APP: &str = "import { mutation } from 'hence'; export const one = mutation(() => 1);";
    let (cluster, now) = (Cluster::unstarted(), || UNIX_EPOCH.elapsed().unwrap().as_millis());
    cluster.up("--storage 3");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    cluster.run("scale app --max 0");
    let spoils_at = eventually("it is deployed in time", || {
        let date = now() + 2000;
        cluster.write_app("app", &format!("{APP} if (Date.now() > {date}) throw new Error('spoilt');"));
        cluster.command("deploy app").output().unwrap().status.success().then_some(date)
    });
    eventually("it has spoilt", || (now() > spoils_at).then_some(()));
    cluster.run("scale app --max 3");
    eventually("it is refused", || {
        (client.post("one", Some("key"), b"{}").ok()?.body["code"] == "broken_code").then_some(())
    });
    cluster.run("rollback app");
    assert_eq!(client.send("one", "key", json!({})).ok(), 1);
}
