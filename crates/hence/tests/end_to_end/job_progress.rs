//! Every job ends, as done or as failed, and none keeps another from starting.

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};
use crate::store_files::{flip, lose_victim, with_trimmed_victim};

const APP: &str = "import { counter, mutation, query } from 'hence';
    const runs = counter('runs');
    export const done = query((ctx) => runs.get(ctx, 'all'));";

fn deploy(cluster: &Cluster, more: &str) -> Client {
    cluster.deploy(&cluster.write_app("app", &format!("{APP} {more}")))
}

fn serving(options: &str, more: &str) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up(&format!("--storage 3 {options}"));
    let client = deploy(&cluster, more);
    (cluster, client)
}

fn runs(client: &mut Client) -> u64 {
    client.call("done", json!({})).ok().as_u64().unwrap()
}

#[track_caller]
fn await_runs(client: &mut Client, count: u64) {
    eventually(&format!("{count} have run"), || (runs(client) >= count).then_some(()));
}

#[test]
fn a_job_that_reads_a_new_key_and_overruns_has_had_a_try() {
    let source =
        "export const report = mutation(async (ctx) => { await runs.get(ctx, ctx.uuid()); for (;;); });
        export const order = mutation((ctx) => ctx.schedule(report, {}));";
    let (cluster, mut client) = serving("", source);
    client.call("order", json!({})).ok();
    eventually("a try is saved", || {
        let has_tried = |id: &str| cluster.run(&format!("state app $jobs {id}")).contains("tries");
        cluster.run("state app $jobs").lines().any(has_tried).then_some(())
    });
}

#[test]
fn long_jobs_do_not_time_each_other_out() {
    let source = "export const chapter = query(() => Array.from({ length: 200_000 }, Math.random).length);
        export const report = mutation(async (ctx) => {
          for (let i = 0; i < 20; i++) await ctx.call(chapter, {});
          runs.add(ctx, 'all', 1);
        });
        export const order = mutation((ctx) => { for (let i = 0; i < 100; i++) ctx.schedule(report, {}); });";
    let (cluster, mut client) = serving("--request-limit-s 10", source);
    cluster.run("scale app --max 1");
    client.call("order", json!({})).ok();
    (1..=10).for_each(|count| await_runs(&mut client, count));
    assert!(!cluster.run("logs app").contains("ran out of"));
}

#[test]
fn a_timer_goes_on_after_its_state_has_been_deleted_as_lost() {
    let (cluster, ..) = with_trimmed_victim();
    let mut client = deploy(
        &cluster,
        "export const victim = mutation({ every: 1000 }, (ctx) => runs.add(ctx, 'all', 1));",
    );
    await_runs(&mut client, 2);
    lose_victim(&cluster, |folder| assert!(flip(folder, "value of victim") > 0));
    crate::lost_ids::delete_lost(&cluster);
    let before = runs(&mut client);
    await_runs(&mut client, before + 3);
}

#[test]
fn a_job_runs_under_whichever_name_its_mutation_has_kept() {
    let with = |names| {
        format!(
            "const job = mutation((ctx) => runs.add(ctx, 'all', 1)); export {{ {names} }};
            export const order = mutation((ctx) => ctx.schedule(job, {{}}));"
        )
    };
    let (cluster, mut client) = serving("", &with("job as second, job as third"));
    cluster.run("jobs app --pause");
    for names in ["job as second", "job as first, job as second", "job as first"] {
        client.call("order", json!({})).ok();
        deploy(&cluster, &with(names));
    }
    cluster.run("jobs app --resume");
    await_runs(&mut client, 3);
}

#[test]
fn a_backlog_of_slow_jobs_lets_other_functions_jobs_pass() {
    let source = "export const slow = mutation(() => { for (;;); });
        export const quick = mutation((ctx) => runs.add(ctx, 'all', 1));
        export const flood = mutation((ctx) => { for (let i = 0; i < 1000; i++) ctx.schedule(slow, {}); });
        export const order = mutation((ctx) => ctx.schedule(quick, {}, { at: ctx.now() + 5000 }));";
    let (cluster, mut client) = serving("--request-limit-s 6", source);
    cluster.run("scale app --max 1");
    client.call("flood", json!({})).ok();
    client.call("order", json!({})).ok();
    await_runs(&mut client, 1);
}

const REPEATING: &str = "export const refresh = mutation((ctx) => runs.add(ctx, 'all', 1));
    export const part = mutation((ctx) => {
      ctx.schedule(refresh, {});
      for (const until = Date.now() + 250; Date.now() < until; );
    });
    export const nightly = mutation(async (ctx) => { for (let i = 0; i < 21; i++) await ctx.call(part, {}); });
    export const order = mutation((ctx) => ctx.schedule(nightly, {}));";

#[test]
fn two_jobs_whose_callees_schedule_the_same_thing_do_not_push_each_other_out() {
    let (cluster, mut client) = serving("", REPEATING);
    cluster.run("scale app --max 1");
    (0..2).for_each(|_| _ = client.call("order", json!({})).ok());
    await_runs(&mut client, 21);
    await_runs(&mut client, 42);
}

#[test]
fn a_long_job_whose_callees_schedule_the_same_thing_ends() {
    let (_cluster, mut client) = serving("--request-limit-s 10", REPEATING);
    client.call("order", json!({})).ok();
    await_runs(&mut client, 21);
}
