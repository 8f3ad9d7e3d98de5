use super::*;
use crate::formats::contents;
use crate::harness::eventually;
use crate::machines::Foreground;
use crate::restores::{FIRST, SECOND};

#[test]
fn nothing_prints_a_secret_even_if_a_function_logs_or_throws_it() {
    let (cluster, mut key) = club();
    let name = json!({ "name": "TOKEN" });
    assert!(key.call("reveal", name.clone()).thrown().contains("TOKEN is not set"));
    set_secret(&cluster, "TOKEN", "hunter2 \"and\"\nhunter3\n");
    assert_eq!(key.call("reveal", name.clone()).ok(), "hunter2 \"and\"\nhunter3");

    let mut printed = cluster.refuses(&format!("call club leak {name}"));
    assert!(printed.contains("[not shown") && !printed.contains("bad key"), "{printed}");
    printed += &eventually("the lines are logged", || {
        Some(cluster.run("logs club"))
            .filter(|it| it.lines().any(|line| line.contains("leak: error: [not shown")))
    });
    assert!(!printed.contains("leaking") && !printed.contains("unexpected token"), "{printed}");
    assert_eq!(cluster.run("secret club"), "TOKEN");
    printed.extend(
        ["status", "status --json", "logs", "settings", "state club", "auth club"].map(|it| cluster.run(it)),
    );
    printed.extend(["secret club TOKEN hunter2", "secret club TOKEN=hunter2"].map(|it| cluster.refuses(it)));
    printed.extend(contents(&cluster.dir().join("logs")).values().map(|log| String::from_utf8_lossy(log)));
    assert!(!printed.contains("hunter"), "{printed}");

    cluster.run("secret club TOKEN --delete");
    assert!(key.call("reveal", name).thrown().contains("TOKEN is not set"));
}

#[test]
fn secrets_issuers_and_users_receipts_outlast_a_rollback_a_restart_and_a_restore() {
    let (cluster, key) = club();
    cluster.back_up();
    set_secret(&cluster, "TOKEN", "old");
    cluster.deploy(&cluster.write_app("club", &format!("{SOURCE} export const more = query(() => 1);")));
    set_secret(&cluster, "TOKEN", "new");
    trust(&cluster, &[TWO]);
    let observe = |client: &Client| {
        let mut ada = bearing(client, TWO.token("ada", json!({ "role": "guest" })));
        assert_eq!(client.stranger().call("reveal", json!({ "name": "TOKEN" })).ok(), "new");
        assert_eq!((status_everywhere(client, ONE), ada.call("key", json!({})).status), (401, 403));
        [("byRole", FIRST), ("refuse", SECOND)]
            .map(|(function, key)| ada.send(function, key, json!({ "id": "n" })).body)
    };
    let first = observe(&key);
    assert!(first[0][0] == "ada" && first[1]["data"].is_object(), "{first:?}");

    cluster.run("rollback club");
    assert_eq!(observe(&key), first);
    cluster.run("down");
    cluster.run("up --detach");
    assert_eq!(observe(&key), first);
    cluster.wait_until_backed_up();
    cluster.run("down");
    let (_restored, key) = cluster.restore(&key, "--storage 3");
    assert_eq!(observe(&key), first);
}

#[test]
fn a_request_that_has_read_a_secret_logs_only_places_and_types() {
    let (cluster, _) = club();
    let source = r#"import { query } from "hence";
        export const read = query((ctx) => [...ctx.secret("TOKEN")].reverse().join(""));
        export const say = query((ctx, text) => console.log(text));
        export const spill = query(async (ctx, affinity) => {
          console.log("before");
          const text = await ctx.call(read, {}, { affinity });
          await ctx.call(say, text, { affinity: affinity + 1 });
          throw new RangeError(text);
        });"#;
    let mut client = cluster.deploy(&cluster.write_app("club", source));
    set_secret(&cluster, "TOKEN", "hunter2");
    cluster.run("scale club --min 3 --max 3");
    cluster.wait_for_executors(3);
    (0..6).for_each(|affinity| assert_eq!(client.call("spill", json!(affinity.to_string())).status, 422));
    let lines = ["before", "secret] (at index.ts:3)", "RangeError: [not shown", "secret] (at index.ts:8)"];
    let log = eventually("all is logged", || {
        Some(cluster.run("logs club --lines 50"))
            .filter(|log| lines.iter().all(|it| log.matches(it).count() >= 6))
    });
    assert!(!log.contains("2retnuh"), "{log}");
}

#[test]
fn no_error_and_no_job_of_a_request_that_has_read_a_secret_shows_its_words() {
    let (cluster, _) = club();
    let source = r#"import { AppError, mutation, query } from "hence";
        const token = (ctx) => [...ctx.secret("TOKEN")].reverse().join("");
        export const error = query((ctx) => { throw new TypeError(token(ctx)); });
        export const text = query((ctx) => { throw `no answer (at ${token(ctx)}:5432)`; });
        export const callee = query((ctx) => ctx.call(text, {}));
        export const marked = query((ctx) => { throw Object.assign(new Error(), { thrownAt: token(ctx) + ":1" }); });
        export const caught = query((ctx) => ctx.call(error, {}).catch((it) => it.message));
        export const note = mutation((ctx, copy) => { console.log(copy); throw new RangeError(copy); });
        export const pass = mutation((ctx, copy) => ctx.schedule(note, copy));
        export const plan = mutation((ctx) => ctx.schedule(pass, token(ctx)));
        export const quote = query((ctx, text) => { throw new Error(`bad key ${text}`); });
        export const told = query((ctx) => { throw new AppError(token(ctx)); });"#;
    let mut client = cluster.deploy(&cluster.write_app("club", source));
    set_secret(&cluster, "TOKEN", "hunter2");
    let mut printed = ["error", "text", "callee", "marked"]
        .map(|it| client.call(it, json!({})).thrown().to_owned())
        .concat();
    assert!(
        printed.contains("TypeError: [not shown, as this request has read a secret] (at index.ts:3)"),
        "{printed}"
    );
    assert_eq!(client.call("caught", json!({})).ok(), "TypeError: 2retnuh");
    assert!(
        cluster.refuses("call club told").contains("AppError: 2retnuh"),
        "its data is meant for the client"
    );
    assert!(client.call("quote", json!("hunter2")).thrown().contains("bad key [secret TOKEN]"));
    client.call("plan", json!({})).ok();
    printed += &eventually("the job has failed", || {
        Some(cluster.run("logs club --lines 50"))
            .filter(|it| it.contains("RangeError") && it.contains("told: info: AppError"))
    });
    assert!(!printed.contains("2retnuh"), "{printed}");
}

#[test]
fn a_failed_job_that_may_hold_a_secret_is_listed_without_its_arguments_and_data() {
    let (cluster, _) = club();
    let source = r#"import { AppError, mutation } from "hence";
        export const refuse = mutation((ctx, copy) => { throw new AppError(copy); });"#;
    cluster.deploy(&cluster.write_app("late", source));
    // It is at its last try.
    let line = crate::jobs::line_of_job(2, "refuse", json!("2retnuh"), 9)
        .replace(r#""moves":0"#, r#""moves":0,"knows_secret":true"#);
    std::fs::write(cluster.scratch.path().join("jobs.jsonl"), line).unwrap();
    for command in ["scale late --max 0", "import late jobs.jsonl", "scale late --max 3"] {
        cluster.run(command);
    }
    let listed = eventually("it has failed", || {
        Some(cluster.run("jobs late --failed --json")).filter(|it| it.contains("refuse"))
    });
    assert!(listed.contains("AppError: [not shown") && !listed.contains("2retnuh"), "{listed}");
}

#[test]
fn code_that_dev_deployed_shows_a_secret_readers_text_only_while_dev_runs() {
    let (cluster, mut key) = club();
    set_secret(&cluster, "TOKEN", "hunter2");
    let dev = Foreground::start(&mut cluster.command("dev club"), &cluster.scratch.path().join("dev.log"));
    let mut leak = || key.call("leak", json!({ "name": "TOKEN" })).thrown().to_owned();
    eventually("the text shows", || leak().contains("bad key").then_some(()));
    drop(dev);
    assert!(leak().contains("[not shown"));
}
