//! Which indexes a command builds or closes, and what calls get meanwhile.

use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;

use crate::harness::{Cluster, eventually, fails, has_namespace, succeeds, together};
use crate::index_upkeep::jobs;
use crate::indexes::{lines, serving};
use crate::machines::Foreground;

/// An app whose index has this name, and lists posts by what `words` gives.
fn app(name: &str, words: &str) -> String {
    format!(
        r#"import {{ counter, index, map, mutation, query, register }} from "hence";
        {words}
        const posts = register<string>("posts"), chats = map<string>("chats"), prices = register("prices"), sold = counter("sold");
        const byWord = index("{name}", posts, (text) => words(text).map((word: string) => ({{ in: word }})));
        const ids = async (ctx: any, word: string) => (await byWord.page(ctx, word)).items.map((it) => it.id);
        export const put = mutation({{ barrier: true }}, (ctx, {{ id, text }}: any) => posts.put(ctx, id, text));
        export const find = query(ids);
        export const findElsewhere = query((ctx, word: string) => ctx.call(find, word, {{ affinity: ctx.uuid() }}));
        export const findOrNot = query((ctx, word: string) => ids(ctx, word).catch(() => "not now"));
        export const buyLater = mutation((ctx, word: string) => ctx.schedule(buy, word));
        export const buy = mutation(async (ctx, word: string) => (sold.add(ctx, "all", (await ids(ctx, word)).length), sold.get(ctx, "all")));"#
    )
}

const SPLIT: &str = r#"const words = (text: string) => text.split(" ");"#;

fn deploy(cluster: &Cluster, source: &str) -> String {
    succeeds(cluster.command("deploy").arg(cluster.write_app("app", source)))
}

#[test]
fn an_index_is_built_again_wherever_its_constant_hides_and_only_if_that_changes() {
    let longer = "text.split(' ').filter((word: string) => word.length >= ";
    let forms = [
        format!(
            "const least = new WeakMap(), key = {{}}; least.set(key, LEAST); const words = (text: any) => {longer}least.get(key));"
        ),
        format!("const least = new Number(LEAST), words = (text: any) => {longer}+least);"),
        format!(
            "(String.prototype as any).words = function () {{ const text = this; return {longer}LEAST); }}; const words = (text: any) => text.words();"
        ),
        format!(
            "Object.defineProperty(globalThis, 'least', {{ value: LEAST }}); const words = (text: any) => {longer}(globalThis as any).least);"
        ),
        format!(
            "(globalThis as any).least = LEAST; const key = 'least', words = (text: any) => {longer}(globalThis as any)[key]);"
        ),
        format!(
            "class Limits extends Map {{}} const all = new Limits([['least', LEAST]]), words = (text: any) => {longer}all.get('least'));"
        ),
        format!(
            "(globalThis as any)['my-least'] = LEAST; const words = (text: any) => {longer}(globalThis as any)['my-least']);"
        ),
        format!(
            "const test = [Number.isNaN, isNaN][4 - LEAST], words = (text: any) => {longer}(test('x' as any) ? 3 : 4));"
        ),
        format!(
            "class Box {{ n = 0; set it(_: any) {{ this.n = LEAST; }} }} const words = (text: any) => {{ const box = new Box(); box.it = 1; return {longer}box.n); }};"
        ),
        format!(
            "(globalThis as any).rate_a = LEAST; const words = (text: any) => {longer}(globalThis as any)['rate_' + text[0]]);"
        ),
        format!(
            "Object.defineProperty(Math.round, 'LIMIT', {{ value: LEAST }}); const words = (text: any) => {longer}(Math.round as any).LIMIT);"
        ),
        format!(
            "const [a, b] = [Symbol(), Symbol()], it = [a, b][4 - LEAST], words = (text: any) => {longer}(it === a ? 4 : 3));"
        ),
        "import { words } from './words.cjs';".into(),
    ];
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    client.call("put", json!({ "id": "old", "text": "a big house" })).ok();
    let folder = cluster.write_app("app", "");
    let words = r#"exports.words = (text) => text.split(" ").filter((word) => word.length >= require("./limits.cjs").least);"#;
    std::fs::write(folder.join("words.cjs"), words).unwrap();
    for form in forms {
        let with = |least: &str, more: &str| {
            std::fs::write(folder.join("limits.cjs"), format!("exports.least = {least};")).unwrap();
            deploy(&cluster, &(app("byWord", &form.replace("LEAST", least)) + more))
        };
        with("4", "");
        assert!(with("3", "").contains("Built the index"), "{form}");
        assert_eq!(client.call("find", json!("big")).ok(), json!(["old"]), "{form}");
        assert!(!with("3", "export const other = query(() => 1);").contains("Built"), "{form}");
    }
}

#[test]
fn deploys_that_add_change_and_drop_an_index_fail_no_call() {
    let (cluster, mut client) = serving(&app("first", SPLIT));
    client.call("put", json!({ "id": "a", "text": "word" })).ok();
    let is_done = AtomicBool::new(false);
    together(4, |number| {
        let Some(function) = ["find", "findElsewhere", "buy"].get(number) else {
            let reports = [("second", SPLIT), ("second", &SPLIT.replace("text.", "text.trim()."))].map(
                |(name, words)| {
                    cluster.command("deploy").arg(cluster.write_app("app", &app(name, words))).output()
                },
            );
            is_done.store(true, SeqCst);
            return assert!(reports.into_iter().all(|it| it.unwrap().status.success()));
        };
        let mut client = client.stranger();
        while !is_done.load(SeqCst) {
            assert_ne!(client.call(function, json!("word")).ok(), json!([]));
        }
    });
}

#[test]
fn a_call_that_needs_an_unbuilt_index_is_refused_for_now_and_a_controller_finishes_the_build() {
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    client.call("put", json!({ "id": "a", "text": "word" })).ok();
    client.call("put", json!({ "id": "bad", "text": "1" })).ok();
    assert_eq!(client.send("buy", "first", json!("word")).ok(), 1);
    let picky =
        r#"const words = (text: string) => { if (text === "1") throw new Error("no"); return [text]; };"#;
    fails(cluster.command("deploy").arg(cluster.write_app("app", &app("byWord", picky))));

    assert_eq!(client.call("findOrNot", json!("word")).ok(), "not now");
    assert_eq!(client.send("buy", "first", json!("word")).ok(), 1);
    // A live query has an outcome, and a job a later date, so neither holds up others.
    assert_eq!(client.live("find", "0", "", json!("word")).status, 422);
    client.call("buyLater", json!("none")).ok();
    eventually("the job's pause", || (jobs(&cluster)["later"] == 1).then_some(()));
    assert_eq!(client.post("buy", Some("second"), br#""word""#).unwrap().body["code"], "index_not_built");
    client.call("put", json!({ "id": "bad", "text": "mended" })).ok();
    eventually("the build", || (client.call("findOrNot", json!("word")).ok() == json!(["a"])).then_some(()));
    assert_eq!(client.send("buy", "second", json!("word")).ok(), 2);
}

#[test]
fn an_import_closes_only_the_indexes_of_the_families_that_it_names() {
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    client.call("put", json!({ "id": "a", "text": "word" })).ok();
    let import = |family: &str| {
        succeeds(
            cluster
                .command("import app")
                .arg(lines(&cluster, [json!({ "family": family, "id": "b", "value": "word" })])),
        )
    };
    assert!(!import("prices").contains("Built"));
    assert!(import("posts").contains("Built the index byWord"));
    assert_eq!(client.call("find", json!("word")).ok(), json!(["a", "b"]));
}

#[test]
fn an_import_that_is_resumed_with_another_family_builds_its_index() {
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    let import = |last: &str| {
        // An import that stops before any store has a batch is aborted.
        let sold = (0..9000).map(|id| json!({ "family": "sold", "id": format!("{id:01000}"), "value": 1 }));
        let file = lines(&cluster, sold.chain([json!({ "family": last, "id": "b", "value": "word" })]));
        let mut command = cluster.command("import app");
        command.arg(file);
        command
    };
    eventually("it stops part way", || fails(&mut import("sold")).contains("to resume").then_some(()));
    assert_eq!(client.call("find", json!("word")).ok(), json!([]));
    succeeds(&mut import("posts"));
    assert_eq!(client.call("find", json!("word")).ok(), json!(["b"]));
}

/// The import's input has yet to end, so none of it has taken effect.
#[test]
#[should_panic(expected = "index_not_built")]
fn known_issue_a_call_that_reads_an_index_is_refused_for_as_long_as_an_import_lasts() {
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    client.call("put", json!({ "id": "a", "text": "word" })).ok();
    let log = cluster.scratch.path().join("import.log");
    let _import = Foreground::start(cluster.command("import app -").stdin(Stdio::piped()), &log);
    eventually("it has begun", || (client.call("findOrNot", json!("word")).ok() == "not now").then_some(()));
    assert_eq!(client.post("find", None, br#""word""#).unwrap().body, json!(["a"]));
}

#[test]
fn a_build_takes_a_map_whose_fields_are_too_much_for_one_call_and_sweeps_what_it_adds() {
    let (cluster, _) = serving(&app("byWord", SPLIT));
    let fields = serde_json::Map::from_iter((0..100).map(|field| (format!("m{field:03}"), json!("text"))));
    succeeds(
        cluster
            .command("import app")
            .arg(lines(&cluster, [json!({ "family": "chats", "id": "chat", "value": fields })])),
    );
    cluster.run("jobs app --pause");
    let wide = r#"index("said", chats, () => Array.from({ length: 100 }, (_, at) => ({ in: `${at}`, by: "x".repeat(800) })));"#;
    assert!(deploy(&cluster, &(app("byWord", SPLIT) + wide)).contains("Built the index said"));
    assert_eq!(cluster.run("state app $index/said/entries").lines().count(), 100);
    // A delete that the build had not seen may have been swept before the build's record was saved.
    assert!(jobs(&cluster)["due"].as_u64().unwrap() >= 4);
}

#[test]
fn a_deploy_that_only_the_controllers_refuse_leaves_the_live_index_built() {
    if !has_namespace(
        "--mount",
        "index_builds::a_deploy_that_only_the_controllers_refuse_leaves_the_live_index_built",
    ) {
        return;
    }
    let (cluster, mut client) = serving(&app("byWord", SPLIT));
    client.call("put", json!({ "id": "a", "text": "word" })).ok();
    // The registry moves to a disk with too little room for more code.
    cluster.run("down");
    let (registry, aside) = (cluster.dir().join("registry"), cluster.scratch.path().join("aside"));
    std::fs::rename(&registry, &aside).unwrap();
    std::fs::create_dir(&registry).unwrap();
    succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", "size=200m,mode=700", "none"]).arg(&registry));
    succeeds(Command::new("cp").arg("-a").arg(aside.join(".")).arg(&registry));
    cluster.run("up --detach");
    let room = rustix::fs::statvfs(&registry).unwrap();
    std::fs::write(registry.join("filler"), vec![0; (room.f_bavail * room.f_bsize) as usize - (40 << 20)])
        .unwrap();

    let changed = app("byWord", &SPLIT.replace("text.", "text.trim()."));
    assert!(fails(cluster.command("deploy").arg(cluster.write_app("app", &changed))).contains("room"));
    assert_eq!(client.call("findOrNot", json!("word")).ok(), json!(["a"]));
    cluster.run("down");
    succeeds(Command::new("umount").arg("-l").arg(&registry));
}
