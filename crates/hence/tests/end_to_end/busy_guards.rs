//! Many clients want one value of a guard, so that its calls run on each other's unsaved writes, while processes die and freeze.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

/// The set has just the last ticket, so each run removes a member that the one before has added.
const APP: &str = r#"import { counter, mutation, query, set } from "hence";
const drawn = counter("drawn"), last = set("last");
export const state = query(async (ctx) => [await drawn.get(ctx, "a"), await last.members(ctx, "a")]);
export const draw = mutation({ guard: "lock" }, async (ctx, { elsewhere, fails }) => {
  const [before, members] = await ctx.call(state, {}, elsewhere ? { affinity: ctx.uuid() } : {});
  if (String(members) !== String(before || "")) throw new Error(`after ${before} there are ${members}`);
  drawn.add(ctx, "a", 1);
  last.remove(ctx, "a", String(before));
  last.add(ctx, "a", String(before + 1));
  if (fails) throw new Error("on purpose");
  return before + 1;
});"#;

fn draw_until(is_over: &AtomicBool, calls: &AtomicU64, mut client: Client) -> Vec<u64> {
    let mut tickets = Vec::new();
    while !is_over.load(Relaxed) {
        let call = calls.fetch_add(1, Relaxed);
        let arguments =
            json!({"lock": "a", "elsewhere": call.is_multiple_of(5), "fails": call.is_multiple_of(7)});
        let answer = client.send("draw", &call.to_string(), arguments.clone());
        if call.is_multiple_of(11) {
            assert_eq!(client.stranger().send("draw", &call.to_string(), arguments).body, answer.body);
        }
        if call.is_multiple_of(7) {
            assert!(answer.thrown().contains("on purpose"), "{}", answer.body);
        } else {
            tickets.push(answer.ok().as_u64().unwrap());
        }
        if call.is_multiple_of(13) {
            assert!(client.call("state", json!({})).ok()[0].as_u64() >= tickets.last().copied());
        }
    }
    tickets
}

/// Runs 32 clients at once, which count their calls, while executors and ledger nodes freeze and executors die.
fn under_faults<T: Send>(cluster: &Cluster, client: impl Fn(&AtomicBool, &AtomicU64) -> T + Sync) -> [T; 32] {
    let (is_over, calls) = (AtomicBool::new(false), AtomicU64::new(0));
    let await_calls = || {
        let goal = calls.load(Relaxed) + 200;
        eventually("calls go on", || (calls.load(Relaxed) > goal).then_some(()));
    };
    let inflict_faults = || {
        for turn in 0..3 {
            cluster.wait_for_executors(3);
            let (executors, storage) = (cluster.nodes("executor"), cluster.nodes("ledger"));
            for node in [&executors[turn % executors.len()], &storage[turn]] {
                await_calls();
                node.signal(libc::SIGSTOP);
                await_calls();
                node.signal(libc::SIGCONT);
            }
            await_calls();
            executors.iter().for_each(|executor| executor.kill());
            await_calls();
        }
    };
    std::thread::scope(|scope| {
        let clients = [(); 32].map(|()| scope.spawn(|| client(&is_over, &calls)));
        let faults = scope.spawn(inflict_faults).join();
        is_over.store(true, Relaxed);
        faults.unwrap();
        clients.map(|client| client.join().unwrap())
    })
}

#[test]
fn each_call_on_a_busy_value_sees_all_before_it_and_counts_once() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --ledgers 1");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    cluster.run("scale app --min 3 --max 3");
    let mut tickets =
        under_faults(&cluster, |is_over, calls| draw_until(is_over, calls, client.stranger())).concat();
    tickets.sort_unstable();
    let count = tickets.len() as u64;
    assert!(tickets.into_iter().eq(1..=count));
    assert_eq!(client.call("draw", json!({"lock": "a"})).ok(), count + 1);
    cluster.wait_until_whole();
}

/// Every way to come by the guard. Each draw notes its ticket under the number of its call.
const WAYS: &str = r#"
import { map } from "hence";
const tickets = map("tickets");
const take = async (ctx, args) => {
  const ticket = await ctx.call(draw, { ...args, lock: "a" });
  if (args.call !== undefined) tickets.put(ctx, "a", String(args.call), ticket);
  return ticket;
};
const lowerCase = { "~standard": { validate: (args) => ({ value: { ...args, lock: args.lock.toLowerCase() } }) } };
const same = { name: "lock", value: () => "a" };
export const plain = mutation({ guard: "lock" }, take);
export const barrier = mutation({ guard: "lock", barrier: true }, take);
export const checked = mutation({ guard: "lock", args: lowerCase }, take);
export const computed = mutation({ guard: same }, take);
export const later = mutation({ guard: "lock" }, (ctx, args) => void ctx.schedule(computed, args));
export const timer = mutation({ guard: same, every: 500 }, async (ctx) =>
  tickets.put(ctx, "a", `period ${Math.floor(ctx.now() / 500)}`, await take(ctx, {})));
export const all = query(async (ctx) => [await drawn.get(ctx, "a"), Object.fromEntries(await tickets.entries(ctx, "a"))]);"#;

/// Returns each call's number, and its ticket: null if a job draws that, and `None` if it threw.
fn draw_in_every_way(
    is_over: &AtomicBool,
    calls: &AtomicU64,
    mut client: Client,
) -> Vec<(u64, Option<Value>)> {
    let mut answers = Vec::new();
    while !is_over.load(Relaxed) {
        let call = calls.fetch_add(1, Relaxed);
        let (function, lock) = match call % 37 {
            0 => ("later", "a"),
            1 => ("barrier", "a"),
            2..10 => ("checked", "A"),
            10..18 => ("computed", "any"),
            _ => ("plain", "a"),
        };
        let fails = call.is_multiple_of(7) && function != "later";
        let arguments =
            json!({"call": call, "lock": lock, "elsewhere": call.is_multiple_of(5), "fails": fails});
        client.user = call.is_multiple_of(2).then(|| format!("user {}", call % 8));
        let send = |client: &mut Client| client.send(function, &call.to_string(), arguments.clone());
        // Four copies at once reach one gateway, and the retry after them another.
        let copies = together(if call.is_multiple_of(11) { 4 } else { 0 }, |_| send(&mut client.stranger()));
        client.gateways.rotate_left(1);
        let answer = send(&mut client);
        assert!(copies.iter().all(|copy| copy.body == answer.body), "{copies:?} and {answer:?}");
        assert!(!fails || answer.thrown().contains("on purpose"), "{}", answer.body);
        let ticket = (!fails).then(|| answer.ok());
        if function == "barrier" {
            let seen = client.stranger().call("state", json!({})).ok()[0].as_u64();
            assert!(seen >= ticket.as_ref().and_then(Value::as_u64));
        }
        answers.push((call, ticket));
    }
    answers
}

#[test]
fn so_do_computed_guards_jobs_timers_barriers_and_copies_that_share_the_value() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --ledgers 2");
    let mut client = cluster.deploy(&cluster.write_app("app", &format!("{APP}{WAYS}")));
    cluster.run("scale app --min 3 --max 3");
    cluster.back_up();
    let answers =
        under_faults(&cluster, |is_over, calls| draw_in_every_way(is_over, calls, client.stranger()))
            .concat();
    client.call("barrier", json!({"call": "last", "lock": "a"})).ok();
    eventually("every job has run", || {
        cluster.run_until_it_succeeds("jobs app").starts_with("0 due, 0 later, 0 failed").then_some(())
    });
    let assert_each_counts_once = |client: &mut Client| {
        client.call("barrier", json!({"call": client.gateways[0], "lock": "a"})).ok();
        let (drawn, tickets): (u64, BTreeMap<String, u64>) =
            serde_json::from_value(client.call("all", json!({})).ok()).unwrap();
        assert_eq!(tickets.len() as u64, drawn);
        assert!(BTreeSet::from_iter(tickets.values().copied()).into_iter().eq(1..=drawn));
        for (call, answer) in &answers {
            let noted = tickets.get(&call.to_string()).copied();
            match answer {
                Some(Value::Null) => assert!(noted.is_some(), "the job of call {call} is lost"),
                _ => assert_eq!(noted, answer.as_ref().and_then(Value::as_u64), "call {call}"),
            }
        }
    };
    assert_each_counts_once(&mut client);
    cluster.wait_until_whole();
    cluster.wait_until_backed_up();
    cluster.run("down");
    let (_restored, mut client) = cluster.restore(&client, "--storage 3");
    assert_each_counts_once(&mut client);
}
