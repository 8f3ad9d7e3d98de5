//! Indexes, compared with a scan of the same view.

use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use fastrand::Rng;
use hence_lattice::MAX_LATENESS;
use serde_json::{Value, json};

use crate::harness::{Client, Cluster, Waiting, eventually, fails, succeeds, together};

const APP: &str = include_str!("../../../../testing/check/app/witness/indexed.ts");
const NOT_BUILT: &str = "this code has no index";

pub fn serving(source: &str) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --ledgers 2");
    let client = cluster.deploy(&cluster.write_app("app", source));
    cluster.run("scale app --min 2 --max 2");
    (cluster, client)
}

/// The app with no indexes, whose pages all throw.
fn unindexed() -> String {
    let stub =
        format!("const index = (..._: any[]) => ({{ page() {{ throw new Error({NOT_BUILT:?}); }} }});");
    APP.replace("{ index, map", "{ map").replace("type Post =", &format!("{stub}\ntype Post ="))
}

pub fn write(client: &mut Client, steps: Value) {
    client.call("write", json!({ "steps": steps })).ok();
}

fn random_step(random: &mut Rng, now: u64) -> Value {
    let mut below = |end: u32| random.u32(..end);
    let (id, at) = (format!("r{:02}", below(12)), i64::from(below(7)) - 3);
    let mut list = || ["a", "b", "c"][below(3) as usize];
    let lists = [list(), list()];
    match below(20) {
        0..7 => json!(["posts", "put", id, { "tags": lists, "at": at }]),
        7..9 => json!(["posts", "delete", id]),
        9..15 => json!(["liked", "put", id, lists[0], at]),
        15..17 => json!(["liked", "delete", id, lists[0]]),
        17 => json!([if at < 0 { "posts" } else { "liked" }, "clear", id]),
        _ => {
            json!([if at < 0 { "posts" } else { "liked" }, "clear", id, { "at": now + u64::from(below(300)) }])
        }
    }
}

/// Has sessions write and compare until `work` is done. That is given a function which waits for more comparisons.
fn under_load(client: &Client, may_be_unbuilt: bool, work: impl Fn(&dyn Fn()) + Sync) {
    let (is_done, compared) = (AtomicBool::new(false), AtomicU64::new(0));
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    together(7, |number| {
        let _done = Done(&is_done);
        if number == 0 {
            return work(&|| {
                let goal = compared.load(SeqCst) + 100;
                eventually("more comparisons", || {
                    (compared.load(SeqCst) > goal || is_done.load(SeqCst)).then_some(())
                });
            });
        }
        let (mut client, random) = (client.stranger(), &mut Rng::with_seed(number as u64));
        while !is_done.load(SeqCst) {
            let now = client.call("now", json!({})).ok().as_u64().unwrap();
            let function = ["write", "writeAndCompare", "check"][number % 3];
            let steps = [random_step(random, now), random_step(random, now)];
            let answer = client.call(function, json!({ "steps": steps }));
            if function != "write"
                && !(may_be_unbuilt && answer.status == 422 && answer.thrown().contains(NOT_BUILT))
            {
                let answer = answer.ok();
                assert_eq!(answer["wrong"], json!([]));
                compared.fetch_add(u64::from(answer["found"] != 0), SeqCst);
            }
        }
    });
}

/// The lists of an index that have entries, live or dead, and the records that have.
pub fn stored(cluster: &Cluster, index: &str) -> [Value; 2] {
    ["entries", "records"]
        .map(|part| cluster.run(&format!("state app $index/{index}/{part}")).lines().collect())
}

pub fn lines(cluster: &Cluster, lines: impl IntoIterator<Item = Value>) -> PathBuf {
    let path = cluster.scratch.path().join("lines.jsonl");
    std::fs::write(&path, String::from_iter(lines.into_iter().map(|line| format!("{line}\n")))).unwrap();
    path
}

#[test]
fn pages_equal_a_scan_under_concurrent_writes_and_deaths_and_erased_records_leave_no_entry() {
    let (cluster, mut client) = serving(APP);
    under_load(&client, false, |compare| {
        compare();
        cluster.nodes("executor")[0].kill();
        compare();
        cluster.nodes("ledger")[0].kill();
        compare();
    });
    together(12, |id| {
        let id = format!("r{id:02}");
        let mut client = client.stranger();
        write(
            &mut client,
            json!([["posts", "put", id, { "tags": ["a"], "at": 1 }], ["liked", "put", id, "a", 1]]),
        );
        write(&mut client, json!([["posts", "clear", id], ["liked", "clear", id]]));
    });
    let likes = Vec::from_iter((0..200).map(|post| json!(["liked", "put", "fan", post.to_string(), 1])));
    write(&mut client, likes.into());
    write(&mut client, json!([["liked", "clear", "fan"]]));
    for index in ["byTag", "likers"] {
        eventually("the sweeps", || (stored(&cluster, index) == [json!([]), json!([])]).then_some(()));
    }
}

#[test]
fn a_page_is_exact_and_fails_no_call_through_builds_rollbacks_and_imports_on_live_data() {
    let (cluster, client) = serving(&unindexed());
    let deploy = |source: &str| succeeds(cluster.command("deploy").arg(cluster.write_app("app", source)));
    under_load(&client, true, |compare| {
        std::thread::sleep(Duration::from_millis(300));
        assert!(deploy(APP).contains("Built the index byTag"));
        compare();
        cluster.run("rollback app");
        std::thread::sleep(Duration::from_millis(300));
        assert!(deploy(APP).contains("Built the index likers"));
        compare();
        let report =
            deploy(&APP.replace("=> post.tags;", "=> post.tags.map((tag) => (tag === 'a' ? 'b' : 'a'));"));
        assert!(report.contains("Built the index byTag") && !report.contains("likers"), "{report}");
        compare();
        assert!(cluster.run("rollback app").contains("Built the index byTag"));
        compare();
        assert!(
            !deploy(&format!("export const other = query(() => [{{ a: 1 }}]);\n{APP}")).contains("Built")
        );
        let post = |id: i32| json!({ "family": "posts", "id": format!("r{id:02}"), "value": { "tags": ["c"], "at": -id } });
        succeeds(cluster.command("import app").arg(lines(&cluster, (0..12).map(post))));
        compare();
    });
}

#[test]
fn a_build_covers_many_ids_and_large_maps_and_names_a_record_that_it_cannot_take() {
    let (cluster, mut client) = serving(&unindexed());
    let post = |id: i32| json!({ "family": "posts", "id": format!("p{id:04}"), "value": { "tags": ["x"], "at": -id } });
    let likes = serde_json::Map::from_iter((0..1200).map(|post| (format!("p{post}"), json!(post))));
    let others = [
        json!({ "family": "liked", "id": "fan", "value": likes }),
        json!({ "family": "posts", "id": "bad", "value": {} }),
    ];
    succeeds(cluster.command("import app").arg(lines(&cluster, (0..3000).map(post).chain(others))));

    let complaint = fails(cluster.command("deploy").arg(cluster.write_app("app", APP)));
    assert!(complaint.contains(r#"the index "byTag" cannot take the id "bad""#), "{complaint}");
    assert_eq!(client.post("tagged", None, br#"{"tag": "x"}"#).unwrap().body["code"], "index_not_built");
    assert!(cluster.run("indexes app").contains("not built"));
    for post in ["p0", "p599", "p999"] {
        assert_eq!(client.call("liking", json!({ "post": post })).ok(), json!(["fan"]));
    }
    write(&mut client, json!([["posts", "delete", "bad"]]));
    assert!(!cluster.run("indexes app --build").contains("not built"));
    let all = Vec::from_iter((0..3000).rev().map(|id| format!("p{id:04}")));
    assert_eq!(client.call("tagged", json!({ "tag": "x" })).ok(), json!(all));
}

#[test]
fn a_cluster_that_is_restored_from_under_load_has_its_indexes() {
    let (old, client) = serving(APP);
    under_load(&client, false, |compare| {
        old.back_up();
        compare();
        old.wait_until_backed_up();
    });
    crate::restores::destroy(&old);
    let (_new, client) = old.restore(&client, "--storage 3");
    under_load(&client, false, |compare| compare());
}

#[test]
fn a_restore_builds_an_index_that_was_unbuilt_at_its_date() {
    let (old, mut client) = serving(&unindexed());
    write(&mut client, json!([["posts", "put", "good", { "tags": ["x"], "at": 1 }]]));
    succeeds(
        old.command("import app").arg(lines(&old, [json!({ "family": "posts", "id": "bad", "value": {} })])),
    );
    old.back_up();
    fails(old.command("deploy").arg(old.write_app("app", APP)));
    write(&mut client, json!([["posts", "delete", "bad"]]));
    old.wait_until_backed_up();
    crate::restores::destroy(&old);
    let (new, mut client) = old.restore(&client, "--storage 3");
    assert!(!new.run("indexes app").contains("not built"));
    assert_eq!(client.call("tagged", json!({ "tag": "x" })).ok(), json!(["good"]));
}

#[test]
fn a_restore_heeds_an_interrupt_while_it_builds_an_index() {
    let (old, _) = serving(&unindexed());
    succeeds(
        old.command("import app").arg(lines(&old, [json!({ "family": "posts", "id": "bad", "value": {} })])),
    );
    old.back_up();
    fails(old.command("deploy").arg(old.write_app("app", APP)));
    old.wait_until_backed_up();
    old.run("down");
    let (new, silent) = (Cluster::unstarted(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    silent.set_nonblocking(true).unwrap();
    let mut command = new.command(&format!("restore --storage 3 --port {}", new.ports.first));
    command.arg(old.backup_folder()).env("HENCE_GATEWAY", format!("http://{}", silent.local_addr().unwrap()));
    let log = new.scratch.path().join("restore.log");
    let mut restore = crate::machines::Foreground::start(&mut command, &log);
    let _call = eventually("the build makes a call", || silent.accept().ok());
    restore.interrupt();
    let said = std::fs::read_to_string(log).unwrap();
    assert!(!said.contains("Serving at") && new.status().nodes.iter().all(|node| !node.up), "{said}");
}

#[test]
fn live_queries_follow_an_index_and_an_expired_record_leaves_it() {
    let (cluster, mut client) = serving(APP);
    let waiting = Waiting::begin(&client, "tagged", json!({ "tag": "a" }));
    write(&mut client, json!([["posts", "put", "p", { "tags": ["a"], "at": 1 }]]));
    assert_eq!(waiting.answer().ok(), json!(["p"]));

    let waiting = Waiting::begin(&client, "tagged", json!({ "tag": "a" }));
    let now = client.call("now", json!({})).ok().as_u64().unwrap();
    write(&mut client, json!([["posts", "clear", "p", { "at": now + 500 }]]));
    assert_eq!(waiting.answer().ok(), json!([]));
    assert_eq!(
        stored(&cluster, "byTag"),
        [json!(["a"]), json!(["p"])],
        "a late request could still renew it"
    );
    eventually("the sweep", || (stored(&cluster, "byTag") == [json!([]), json!([])]).then_some(()));
}

#[test]
fn a_build_waits_for_no_expiry_and_lists_the_keys_that_could_still_be_renewed() {
    let (cluster, mut client) = serving(&unindexed());
    let expired = |client: &mut Client, ids: std::ops::Range<u32>| {
        let now = client.call("now", json!({})).ok().as_u64().unwrap();
        let steps = ids.map(|id| format!("p{id:02}")).flat_map(|id| {
            [
                json!(["posts", "put", id, { "tags": [id], "at": 1 }]),
                json!(["posts", "clear", id, { "at": now }]),
            ]
        });
        write(client, steps.collect());
    };
    let (is_built, began) = (AtomicBool::new(false), Instant::now());
    expired(&mut client, 0..100);
    std::thread::scope(|scope| {
        // These keys are never live, and never lapse.
        let keep_expiring = || {
            let mut writer = client.stranger();
            while !is_built.load(SeqCst) && began.elapsed() < 2 * MAX_LATENESS {
                expired(&mut writer, 50..100);
                std::thread::sleep(Duration::from_millis(100));
            }
        };
        let writing = scope.spawn(keep_expiring);
        succeeds(cluster.command("deploy").arg(cluster.write_app("app", APP)));
        assert!(!writing.is_finished(), "the build ended only when the writes had");
        is_built.store(true, SeqCst);
    });
    let [lists, _] = stored(&cluster, "byTag");
    assert!(lists.as_array().unwrap().len() == 100 || began.elapsed() > MAX_LATENESS, "{lists}");
    assert_eq!(client.call("tagged", json!({ "tag": "p00" })).ok(), json!([]));
    eventually("the sweeps", || (stored(&cluster, "byTag") == [json!([]), json!([])]).then_some(()));
}

#[test]
fn only_a_first_put_of_a_new_id_or_a_put_that_is_just_streamed_has_no_sweep() {
    let (cluster, mut client) = serving(
        r#"import { changes, index, map, mutation, register } from "hence";
        const posts = register<string>("posts"), chats = map<string>("chats"), rows = register("rows");
        index("byTag", posts, (tag) => [{ in: tag }]);
        index("said", chats, (word) => [{ in: word }]);
        changes("ofRows", rows);
        changes("ofPosts", posts);
        export const spared = mutation((ctx) => {
          const id = ctx.uuid();
          posts.put(ctx, id, "first");
          chats.put(ctx, ctx.orderedId(), "field", "word");
          rows.put(ctx, "row", 1);
          return id;
        });
        export const edit = mutation((ctx, id: string) => posts.put(ctx, id, "edited"));
        export const twice = mutation((ctx) => { const id = ctx.uuid(); posts.put(ctx, id, "draft"); posts.put(ctx, id, "final"); });
        export const remove = mutation((ctx) => rows.delete(ctx, "row"));"#,
    );
    let due = || serde_json::from_str::<Value>(&cluster.run("jobs app --json")).unwrap()["due"].clone();
    cluster.run("jobs app --pause");
    let id = client.call("spared", json!({})).ok();
    for (function, jobs) in [("edit", 1), ("twice", 2), ("remove", 3)] {
        client.call(function, id.clone()).ok();
        // This has the count wait for the client's writes.
        cluster.run("indexes app");
        assert_eq!(due(), jobs, "{function}");
    }
    cluster.run("jobs app --resume");
    eventually("the sweeps", || (due() == 0).then_some(()));
    let mut lists: Vec<String> = serde_json::from_value(stored(&cluster, "byTag")[0].clone()).unwrap();
    lists.sort();
    assert_eq!(lists, ["edited", "final"]);
    assert_eq!(stored(&cluster, "ofRows")[1], json!([]));
}

#[test]
fn records_that_are_deleted_as_a_build_passes_them_leave_no_entry() {
    let (cluster, client) = serving(&unindexed());
    let post =
        |id: usize| json!({ "family": "posts", "id": id.to_string(), "value": { "tags": ["x"], "at": 1 } });
    succeeds(cluster.command("import app").arg(lines(&cluster, (0..20_000).map(post))));
    // A slow function leaves time for a delete and its sweep between a build's read and its commit.
    let slow =
        APP.replace("=> post.tags;", "=> { for (let turn = 0; turn < 5000; turn++); return post.tags; };");
    together(5, |number| {
        if number == 0 {
            return drop(succeeds(cluster.command("deploy").arg(cluster.write_app("app", &slow))));
        }
        let mut client = client.stranger();
        eventually("the first entries", || {
            let listed = cluster.command("state app $index/byTag/entries").output().unwrap();
            (!listed.stdout.is_empty()).then_some(())
        });
        let delete = |id: usize| json!(["posts", "delete", id.to_string()]);
        (0..50).for_each(|call| {
            write(&mut client, (0..100).map(|at| delete((call * 100 + at) * 4 + number - 1)).collect())
        });
    });
    eventually("the sweeps", || (stored(&cluster, "byTag") == [json!([]), json!([])]).then_some(()));
}

#[test]
fn a_page_that_is_shown_again_is_the_same_until_its_records_change() {
    let (_cluster, mut client) = serving(
        r#"import { index, register, mutation, query } from "hence";
        const posts = register<any>("posts"), open = index("open", posts, (post) => post.closed ? [] : [{ in: "" }]);
        export const put = mutation((ctx, { id, raw, ...post }: any) => posts.put(ctx, id, { ...post, n: raw && JSON.rawJSON(raw) }));
        export const page = query(async (ctx) => {
          const { items } = await open.page(ctx, "");
          items.forEach((it: any) => it.seen = [Object.isFrozen(it.value), it.value.tags]);
          return items.reverse();
        });"#,
    );
    let shows = |client: &mut Client, items: Value| {
        // Until the writes are in the snapshot, and each executor has seen the records there.
        for _ in 0..50 {
            assert_eq!(client.call("page", json!({})).ok(), items);
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    client.call("put", json!({ "id": "a", "raw": "1.0" })).ok();
    client.call("put", json!({ "id": "b", "tags": ["x"] })).ok();
    let first = json!({ "id": "a", "value": { "n": 1 }, "seen": [true, null] });
    shows(&mut client, json!([{ "id": "b", "value": { "tags": ["x"] }, "seen": [true, ["x"]] }, first]));
    client.call("put", json!({ "id": "b", "closed": true })).ok();
    shows(&mut client, json!([first]));
}

#[test]
fn strings_are_paged_by_prefix_and_bad_use_is_refused_with_nothing_saved() {
    let (cluster, mut client) = serving(
        r#"import { index, register, mutation, query } from "hence";
        const users = register<any>("users");
        const byName = index("byName", users, (user) => user.random ? [{ in: "", by: Math.random() }] : user.entries ?? [{ in: "", by: [user.name, user.age] }]);
        export const put = mutation((ctx, { id, ...user }: any) => users.put(ctx, id, user));
        export const tryPut = mutation((ctx, user) => { try { users.put(ctx, "bad", user); } catch {} return users.get(ctx, "bad"); });
        export const page = query(async (ctx, options: any) => (await byName.page(ctx, "", options)).items.map((it) => it.id).join(""));"#,
    );
    for (id, name) in ["a", "an", "an\0", "ann", "an\u{ffff}", "an😀", "ao"].into_iter().enumerate() {
        client.call("put", json!({ "id": id.to_string(), "name": name, "age": 30 })).ok();
    }
    for (options, ids) in [
        (json!({ "prefix": "an" }), "12345"),
        (json!({ "prefix": "an", "reverse": true, "limit": 4 }), "5432"),
        (json!({ "prefix": ["an"] }), "1"),
        (json!({ "prefix": ["an", 31] }), ""),
        (json!({ "prefix": "", "from": ["an", 30], "to": "ann" }), "12"),
        (json!({ "from": "b", "to": "a" }), ""),
    ] {
        assert_eq!(client.call("page", options.clone()).ok(), ids, "{options}");
    }
    for (options, why) in [
        (json!({ "after": "ann" }), "`next`"),
        (json!({ "limit": 0 }), "at least 1"),
        (json!({ "start": 1 }), "no option"),
    ] {
        assert!(client.call("page", options).thrown().contains(why), "{why}");
    }
    for (mut user, why) in [
        (json!({ "name": "no age" }), "strings, numbers, booleans and null"),
        (json!({ "name": "n".repeat(1100), "age": 1 }), "1,000 bytes"),
        (json!({ "entries": vec![json!({ "in": "" }); 257] }), "256 entries"),
        (json!({ "entries": { "in": "" } }), "an array of { in, by }"),
        (json!({ "entries": [{ "in": 1 }] }), "`in` must be a string"),
        (json!({ "random": true }), "random number"),
    ] {
        assert_eq!(client.call("tryPut", user.clone()).ok(), json!(null));
        user["id"] = "0".into();
        let answer = client.call("put", user);
        assert!(answer.thrown().contains(why) && answer.thrown().contains("byName"), "{}", answer.thrown());
    }
    assert_eq!(client.call("page", json!({})).ok(), "0123456");

    let on_a_set = r#"import { index, set } from "hence"; index("i", set("s") as any, () => []);"#;
    assert!(
        fails(cluster.command("deploy").arg(cluster.write_app("other", on_a_set)))
            .contains("a register or a map")
    );
    let dated = r#"import { index, register, mutation } from "hence";
        const all = register("all"), seed = Math.random();
        index("i", all, () => [{ in: "", by: seed }]);
        export const put = mutation((ctx) => all.put(ctx, "id", 1));"#;
    let complaint = fails(cluster.command("deploy").arg(cluster.write_app("other", dated)));
    assert!(complaint.contains("random number of the top level"), "{complaint}");
}

#[test]
fn a_list_whose_id_is_lost_and_deleted_is_built_again() {
    let (cluster, _, folders) = crate::store_files::with_trimmed_victim();
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    let ids = Vec::from_iter((0..20).map(|id| format!("p{id:02}")));
    let put = |id| json!(["posts", "put", id, { "tags": ["victim"], "at": 1 }]);
    write(&mut client, ids.iter().map(put).collect());
    folders.iter().for_each(|folder| assert!(crate::store_files::flip(folder, "value of victim") > 0));
    eventually("it is missed", || (cluster.run("storage lost victim") == "victim").then_some(()));
    assert!(cluster.refuses("storage delete victim").contains("--close-indexes"));
    assert!(!cluster.run("indexes app").contains("not built"));
    crate::lost_ids::delete_lost(&cluster);
    let left = Vec::from_iter(
        cluster.run("state app posts").lines().map(String::from).collect::<std::collections::BTreeSet<_>>(),
    );
    assert!(!left.is_empty());
    assert_eq!(client.call("tagged", json!({ "tag": "victim" })).ok(), json!(left));
}
