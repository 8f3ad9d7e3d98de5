//! Jobs and timers, and `hence jobs`.

use std::collections::VecDeque;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, fails, succeeds};

pub const APP: &str = include_str!("../apps/jobs/index.ts");

fn serving(options: &str) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up(options);
    let client = cluster.deploy(&cluster.write_app("jobs", APP));
    (cluster, client)
}

fn with_timers(cluster: &Cluster, tick: &str, tock: &str) -> PathBuf {
    cluster.write_app("jobs", &APP.replace("/* tick */", tick).replace("/* tock */", tock))
}

/// How many are due, wait for later, and have failed.
fn counts(cluster: &Cluster) -> [u64; 3] {
    let counts: Value = serde_json::from_str(&cluster.run_until_it_succeeds("jobs jobs --json")).unwrap();
    assert!(counts["due"] != 0 || counts["oldest_due_ms"] == 0, "{counts}");
    ["due", "later", "failed"].map(|name| counts[name].as_u64().unwrap())
}

#[track_caller]
pub fn await_counts(cluster: &Cluster, wanted: [u64; 3]) {
    eventually(&format!("`hence jobs` counts {wanted:?}"), || (counts(cluster) == wanted).then_some(()));
}

/// Each request is sent twice.
fn add_later(client: &mut Client, ids: std::ops::Range<u32>, spread: u32) {
    for first in ids.step_by(1000).flat_map(|first| [first; 2]) {
        client
            .send(
                "addLater",
                &format!("00000000-0000-4000-8000-{first:012}"),
                json!({"first": first, "count": 1000, "spread": spread}),
            )
            .ok();
    }
}

#[track_caller]
fn assert_each_counts_once(cluster: &Cluster, client: &mut Client, count: u32) {
    let mut tally = |first| client.call("tally", json!({"first": first, "count": 1000})).ok();
    for first in (0..count).step_by(1000) {
        eventually("every job has run", || (tally(first)[0] == 0).then_some(()));
    }
    await_counts(cluster, [0, 0, 0]);
    (0..count).step_by(1000).for_each(|first| assert_eq!(tally(first), json!([0, 1000, 0])));
}

/// Any thousand may have the last job of a long backlog, so this waits for progress, and not for a given one.
fn await_backlog(client: &mut Client, count: u32) {
    let mut unrun = VecDeque::from_iter((0..count).step_by(1000).map(|first| (first, 1000)));
    while !unrun.is_empty() {
        let mut have_run = 0;
        eventually("a thousand jobs have run", || {
            let (first, before) = unrun.pop_front()?;
            let left = client.call("tally", json!({"first": first, "count": 1000})).ok()[0].as_i64().unwrap();
            unrun.extend((left > 0).then_some((first, left)));
            have_run += before - left;
            (left == 0 || have_run >= 1000).then_some(())
        });
    }
}

fn import_while_stopped(cluster: &Cluster, lines: &str) {
    std::fs::write(cluster.scratch.path().join("jobs.jsonl"), lines).unwrap();
    for command in ["scale jobs --max 0", "import jobs jobs.jsonl", "scale jobs --max 3000"] {
        cluster.run(command);
    }
}

/// A job that is due, and has thrown so often, as an import takes it. `number` is even.
pub fn line_of_job(number: u128, function: &str, arguments: Value, tries: u32) -> String {
    let task = json!({"function": function, "arguments": arguments.to_string(), "user": null});
    let job = json!({"task": task, "progress": {"guard": null, "moves": 0, "tries": tries}});
    let field = format!("{:016}/{}/{tries}", 1, uuid::Uuid::from_u128(number));
    json!({"family": "$jobs", "id": format!("${number:04x}"), "value": {field: job}}).to_string()
}

fn await_note(client: &Client, id: &str) -> Value {
    eventually("the job has run", || {
        Some(client.stranger().call("read", json!(id)).ok()).filter(|it| !it.is_null())
    })
}

#[test]
fn each_of_100_000_jobs_counts_once_while_nodes_die_and_across_a_restart() {
    let (cluster, mut client) = serving("--storage 6 --gateways 2");
    cluster.run("scale jobs --min 3");
    let kill = |role: &str, count: usize| {
        let victims = Vec::from_iter(cluster.nodes(role).into_iter().take(count));
        victims.iter().for_each(|node| node.kill());
        victims
    };
    let mut dead = Vec::new();
    for (round, (role, count)) in (0..).zip([("executor", 2), ("gateway", 1), ("store", 2), ("executor", 3)])
    {
        add_later(&mut client, 20_000 * round..20_000 * (round + 1), 8000);
        dead.extend(kill(role, count).into_iter().filter(|_| role != "executor"));
    }
    dead.iter().for_each(|node| drop(cluster.run(&format!("node start {}", node.id))));
    cluster.wait_until_whole();
    add_later(&mut client, 80_000..100_000, 8000);
    cluster.run("down");
    cluster.up("");
    await_backlog(&mut client, 100_000);
    assert_each_counts_once(&cluster, &mut client, 100_000);
    cluster.wait_until_whole();
}

#[test]
fn jobs_go_on_past_a_frozen_store_and_gateway_whose_waking_repeats_none() {
    let (cluster, mut client) = serving("--storage 6 --gateways 3");
    cluster.run("scale jobs --min 3");
    add_later(&mut client, 0..4000, 3000);
    client.gateways = cluster.status().gateways[..2].into();
    let frozen = [cluster.nodes("store").remove(0), cluster.nodes("gateway").pop().unwrap()];
    frozen.iter().for_each(|node| node.freeze());
    assert_each_counts_once(&cluster, &mut client, 4000);
    frozen.iter().for_each(|node| node.signal(libc::SIGCONT));
    cluster.wait_until_whole();
    add_later(&mut client, 4000..5000, 1000);
    assert_each_counts_once(&cluster, &mut client, 5000);
}

#[test]
fn keys_expire_past_a_frozen_store_and_gateway_whose_waking_clears_none_again() {
    let (cluster, mut client) = serving("--storage 6 --gateways 3");
    for first in (0..8000).step_by(1000) {
        client.call("addForAWhile", json!({"first": first, "count": 1000, "spread": 3000})).ok();
    }
    client.gateways = cluster.status().gateways[..2].into();
    let frozen = [cluster.nodes("store").remove(0), cluster.nodes("gateway").pop().unwrap()];
    frozen.iter().for_each(|node| node.freeze());
    eventually("all have expired", || {
        (client.call("tally", json!({"first": 0, "count": 8000})).ok()[0] == 8000).then_some(())
    });
    add_later(&mut client, 0..8000, 0);
    assert_each_counts_once(&cluster, &mut client, 8000);
    frozen.iter().for_each(|node| node.signal(libc::SIGCONT));
    cluster.wait_until_whole();
    assert_each_counts_once(&cluster, &mut client, 8000);
}

#[test]
fn a_job_wakes_its_app_and_has_its_cause_its_user_and_its_guard() {
    let (cluster, mut client) = serving("--storage 3");
    client.call("lineUp", json!(50)).ok();
    eventually("all have had their turns", || (await_note(&client, "line") == 50).then_some(()));

    cluster.run("scale jobs --idle-s 1");
    cluster.run("jobs jobs --pause");
    succeeds(cluster.command("call jobs reportLater --user ada").arg(r#"{"delay": 700, "length": 65000}"#));
    await_counts(&cluster, [1, 0, 0]);
    cluster.wait_for_executors(0);
    cluster.run("jobs jobs --resume");
    await_counts(&cluster, [0, 0, 0]);
    assert_eq!(
        await_note(&client, "report"),
        json!({"cause": "seen", "user": "ada", "isOnTime": true, "length": 65000})
    );

    client.call("reportLater", json!({"delay": 86_400_000, "length": 1})).ok();
    await_counts(&cluster, [0, 1, 0]);
}

#[test]
fn what_cannot_be_scheduled_is_refused_and_leaves_no_job() {
    let (cluster, mut client) = serving("--storage 3");
    for (how, complaint) in [
        ("throws", "no"),
        ("query", "a mutation that the app exports"),
        ("name", "a mutation that the app exports"),
        ("date", "Unix milliseconds"),
        ("never", "Unix milliseconds"),
        ("option", "no option \"delay\""),
        ("large", "larger than 65536 bytes"),
        ("many", "at most 1000 jobs"),
        ("memo", "not a function"),
        ("inQuery", "a query cannot write"),
    ] {
        let answer = client.call("misuse", json!(how));
        assert!(answer.thrown().contains(complaint), "{how}: {answer:?}");
    }
    add_later(&mut client, 0..1000, 0);
    assert_each_counts_once(&cluster, &mut client, 1000);

    for (options, complaint) in [
        ("every: 0.5", "whole number"),
        ("every: '5s'", "whole number"),
        ("cron: '* * * * * *'", "five fields"),
        ("every: 5, cron: '* * * * *'", "not both"),
    ] {
        let refusal = fails(cluster.command("deploy").arg(with_timers(&cluster, options, "")));
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[test]
fn a_timer_runs_once_a_period_and_once_for_all_that_it_missed() {
    let (cluster, client) = serving("--storage 3");
    let runs =
        |id| serde_json::from_value::<Vec<u64>>(client.stranger().call("runsOf", json!(id)).ok()).unwrap();
    let now = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let deployed = now();
    cluster.deploy(&with_timers(&cluster, "every: 200", "cron: '* * * * *'"));
    eventually("it has run a few times", || (runs("tick").len() > 3).then_some(()));
    cluster.run("down");
    std::thread::sleep(Duration::from_secs(1));
    cluster.up("");
    let restarted = now();
    eventually("it goes on", || (runs("tick")[3] > restarted).then_some(()));
    let first_minute = eventually("a minute has begun", || runs("tock").pop()) / 60_000;
    assert!(first_minute > deployed / 60_000);
    let ticks = runs("tick");
    assert!(ticks.is_sorted_by(|later, earlier| later / 200 > earlier / 200), "{ticks:?}");

    cluster.deploy(&with_timers(&cluster, "", ""));
    cluster.run("scale jobs --idle-s 1");
    cluster.wait_for_executors(0);
}

/// Ten tries take over eight minutes, so this imports jobs that have had nine.
#[test]
fn a_job_that_keeps_throwing_or_has_lost_its_function_fails_and_can_be_retried_or_discarded() {
    let (cluster, mut client) = serving("--storage 3");
    let [throws, gone] = [2, 4].map(uuid::Uuid::from_u128);
    let lines =
        [(throws, "report"), (gone, "gone")].map(|(id, name)| line_of_job(id.as_u128(), name, json!({}), 9));
    std::fs::write(cluster.scratch.path().join("lost.jsonl"), lines.join("\n")).unwrap();
    cluster.deploy(&cluster.write_app("jobs", &format!("{APP}\nexport const gone = mutation(() => {{}});")));
    for command in ["scale jobs --max 0", "import jobs lost.jsonl", "rollback jobs", "scale jobs --max 3"] {
        cluster.run(command);
    }
    await_counts(&cluster, [0, 0, 2]);
    assert_eq!(client.call("read", json!("report")).ok(), Value::Null);

    let failed: Vec<Value> = serde_json::from_str(&cluster.run("jobs jobs --failed --json")).unwrap();
    let find = |id: uuid::Uuid| failed.iter().find(|job| job["id"] == id.to_string()).unwrap();
    assert_eq!(find(throws)["data"], json!({"lacks": "cause"}));
    assert_eq!(find(gone)["error"], "the app no longer has a mutation named gone");
    assert!(cluster.run("jobs jobs --failed").contains(&gone.to_string()));

    cluster.run(&format!("jobs jobs --discard {gone}"));
    assert!(cluster.refuses(&format!("jobs jobs --retry {gone}")).contains("no failed job"));
    cluster.run(&format!("jobs jobs --retry {throws}"));
    await_counts(&cluster, [0, 1, 0]);
    client.call("note", json!({"id": "cause", "value": "mended"})).ok();
    assert_eq!(await_note(&client, "report")["cause"], "mended");
    await_counts(&cluster, [0, 0, 0]);
}

#[test]
fn a_restored_cluster_has_its_jobs_paused_and_then_runs_each_once() {
    let (old, mut client) = serving("--storage 3 --ledgers 2");
    old.back_up();
    add_later(&mut client, 0..3000, 20_000);
    old.wait_until_backed_up();
    crate::restores::destroy(&old);

    let (new, mut client) = old.restore(&client, "--storage 4");
    assert!(new.run("jobs jobs").contains("paused"));
    let mut not_run = || client.call("tally", json!({"first": 0, "count": 3000})).ok()[0].as_u64().unwrap();
    let before = not_run();
    await_counts(&new, [before, 0, 0]);
    assert_eq!(not_run(), before);
    new.run("jobs jobs --resume");
    add_later(&mut client, 0..4000, 20_000);
    assert_each_counts_once(&new, &mut client, 4000);
}

#[test]
fn an_export_has_the_jobs_but_is_not_imported_over_those_of_an_app_in_use() {
    let (old, mut client) = serving("--storage 3");
    old.run("jobs jobs --pause");
    add_later(&mut client, 0..2000, 0);
    old.run("down");
    old.run("export jobs out --offline");
    let files = crate::offline_export::files_of_lines(&old.scratch.path().join("out"));

    let (new, mut client) = serving("--storage 3");
    import_while_stopped(
        &new,
        &String::from_iter(files.iter().map(|it| std::fs::read_to_string(it).unwrap())),
    );
    assert_each_counts_once(&new, &mut client, 2000);

    // Half are due at once, and the others long after the test.
    client.send("addLater", "far", json!({"first": 2000, "count": 1000, "spread": 1e15})).ok();
    await_counts(&new, [0, 500, 0]);
    for before in ["jobs jobs", "jobs jobs --pause", "scale jobs --max 0"] {
        new.run(before);
        let import = new.command("import jobs").args(&files).output().unwrap();
        assert_eq!(counts(&new), [0, 500, 0], "after `{before}`");
        assert!(!import.status.success() && String::from_utf8_lossy(&import.stderr).contains("$failed"));
        // It has aborted itself unless it had sent other lines.
        new.command("import jobs --abort").output().unwrap();
    }
}

#[test]
fn no_job_is_scheduled_between_an_imports_check_and_its_end() {
    let (cluster, mut client) = serving("--storage 3");
    // These empty every bucket, and are more than a batch, so that the check is made before the input ends.
    let line = |id| {
        format!("{:300}\n", json!({"family": "$jobs", "id": format!("${id:04x}"), "value": {}}).to_string())
    };
    let lines = String::from_iter((0..1 << 14).map(line));
    cluster.run("jobs jobs --pause");
    cluster.run("scale jobs --max 0");
    let mut import = cluster.command("import jobs -").stdin(Stdio::piped()).spawn().unwrap();
    let mut input = import.stdin.take().unwrap();
    input.write_all(lines.as_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    cluster.run("scale jobs --max 3000");
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(3));
        drop(input);
    });
    add_later(&mut client, 0..1000, 0);
    assert!(import.wait().unwrap().success());
    await_counts(&cluster, [1000, 0, 0]);
    cluster.run("jobs jobs --resume");
    assert_each_counts_once(&cluster, &mut client, 1000);
}

#[test]
fn a_timer_goes_on_though_an_import_has_an_earlier_state_of_it() {
    let (cluster, client) = serving("--storage 3");
    let runs = || client.stranger().call("runsOf", json!("tick")).ok().as_array().unwrap().len();
    cluster.deploy(&with_timers(&cluster, "every: 100", ""));
    eventually("it has run a few times", || (runs() > 3).then_some(()));
    let state =
        json!({"steps": 1, "last": 0, "retry_at": null, "progress": {"guard": null, "moves": 0, "tries": 0}});
    import_while_stopped(&cluster, &json!({"family": "$timers", "id": "tick", "value": state}).to_string());
    let before = runs();
    eventually("the timer goes on", || (runs() > before + 1).then_some(()));
}

#[test]
fn a_job_that_has_run_is_not_imported_again() {
    let (cluster, mut client) = serving("--storage 3");
    cluster.run(r#"call jobs add "other" --internal"#);
    import_while_stopped(&cluster, &line_of_job(2, "add", json!("0"), 0));
    await_counts(&cluster, [0, 0, 0]);
    cluster.run("scale jobs --max 0");
    assert!(cluster.run("import jobs jobs.jsonl").contains("Nothing is left to do"));
    assert!(cluster.refuses("import jobs jobs.jsonl --again").contains("may have run these"));
    cluster.run("scale jobs --max 3000");
    assert_eq!(counts(&cluster), [0, 0, 0]);
    let mut tally = || client.call("tally", json!({"first": 0, "count": 1})).ok();
    eventually("it counts once", || (tally() == json!([0, 1, 0])).then_some(()));
}

#[test]
fn no_job_is_imported_beside_data_that_an_earlier_release_may_have_had_it_write() {
    let (cluster, client) = serving("--storage 3");
    // As a job did that left no mark.
    cluster.run(r#"call jobs add "0" --internal"#);
    cluster.deploy(&cluster.write_app("empty", APP));
    cluster.back_up();
    cluster.wait_until_backed_up();
    cluster.run("down");
    let (restored, _) = cluster.restore(&client, "--storage 3");
    cluster.up("");
    for cluster in [cluster, restored] {
        std::fs::write(cluster.scratch.path().join("lines"), line_of_job(2, "add", json!("0"), 0)).unwrap();
        cluster.run("scale jobs --max 0");
        assert!(cluster.refuses("import jobs lines").contains("may have run these"));
        cluster.run("scale empty --max 0");
        cluster.run("import empty lines");
    }
}

#[test]
fn a_changed_cron_does_not_run_for_a_match_before_its_deploy() {
    let (cluster, _) = serving("--storage 3");
    let steps =
        || serde_json::from_str::<Value>(&cluster.run("state jobs $timers tock")).unwrap()["steps"].take();
    // It last ran two days ago, under a pattern that has not matched since. The new one has, half a day ago.
    let (rare, now) = ("0 0 29 2 *", UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let schedule = Some(hence_jobs::timer::schedule(&hence_wire::map::Timer::Cron(rare.into())));
    let state =
        hence_jobs::timer::State { steps: 7, last: now - 48 * 3_600_000, schedule, ..Default::default() };
    cluster.run("jobs jobs --pause");
    cluster.deploy(&with_timers(&cluster, "", &format!("cron: '{rare}'")));
    import_while_stopped(&cluster, &json!({"family": "$timers", "id": "tock", "value": state}).to_string());
    cluster.deploy(&with_timers(&cluster, "", &format!("cron: '0 {} * * *'", (now / 3_600_000 + 12) % 24)));
    cluster.run("jobs jobs --resume");
    eventually("it has taken a step", || (steps() == 8).then_some(()));
    assert_eq!(cluster.run("state jobs runs tock"), "[]");
}

#[test]
fn a_job_that_always_runs_out_of_time_fails() {
    let (cluster, _) = serving("--storage 3 --request-limit-s 3 --history-s 4");
    import_while_stopped(&cluster, &line_of_job(2, "endless", json!({}), 9));
    await_counts(&cluster, [0, 0, 1]);
    assert!(cluster.run("jobs jobs --failed").contains("ran out of a request's 3 s"));
}

#[test]
fn a_cron_that_is_set_again_while_jobs_are_paused_counts_from_that_deploy() {
    let (cluster, _) = serving("--storage 3");
    let state = || serde_json::from_str::<Value>(&cluster.run("state jobs $timers tock")).unwrap();
    let now = crate::backups::now_ms;
    // It last ran two days ago, and its pattern matched half a day ago.
    let daily = format!("0 {} * * *", (now() / 3_600_000 + 12) % 24);
    let schedule = Some(hence_jobs::timer::schedule(&hence_wire::map::Timer::Cron(daily.as_str().into())));
    let old =
        hence_jobs::timer::State { steps: 7, last: now() - 48 * 3_600_000, schedule, ..Default::default() };
    cluster.run("jobs jobs --pause");
    cluster.deploy(&with_timers(&cluster, "", "cron: '0 0 1 1 *'"));
    import_while_stopped(&cluster, &json!({"family": "$timers", "id": "tock", "value": old}).to_string());
    cluster.deploy(&with_timers(&cluster, "", &format!("cron: '{daily}'")));
    let deployed = now();
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.run("jobs jobs --resume");
    eventually("it has taken a step", || (state()["steps"] == 8).then_some(()));
    assert_eq!(cluster.run("state jobs runs tock"), "[]");
    assert!(state()["last"].as_u64().unwrap() < deployed + 1000);
}

#[test]
fn a_remove_with_only_seen_throws_in_a_job() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = "import { mutation, set } from 'hence';
        const admins = set('admins');
        export const revoke = mutation((ctx) => admins.remove(ctx, 'all', 'eve', { onlySeen: true }));
        export const later = mutation((ctx) => ctx.schedule(revoke, {}));";
    cluster.deploy(&cluster.write_app("roles", source)).call("later", json!({})).ok();
    eventually("it has thrown", || cluster.run("logs roles").contains("would remove nothing").then_some(()));
}

#[test]
fn an_import_takes_the_job_of_a_renamed_function_only_once_the_code_has_its_old_name() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let source = "import { counter, mutation, query } from 'hence';
        const sent = counter('sent');
        export const notify = mutation((ctx) => sent.add(ctx, 'ada', 1));
        export const count = query((ctx) => sent.get(ctx, 'ada'));";
    let mut client = cluster.deploy(&cluster.write_app("mail", source));
    std::fs::write(cluster.scratch.path().join("lines"), line_of_job(2, "remind", json!({}), 0)).unwrap();
    cluster.run("scale mail --max 0");
    assert!(cluster.refuses("import mail lines").contains("under both names"));
    cluster.deploy(&cluster.write_app("mail", &format!("{source} export {{ notify as remind }};")));
    cluster.run("import mail lines");
    cluster.run("scale mail --max 1");
    eventually("the job has run", || (client.call("count", json!({})).ok() == 1).then_some(()));
}
