//! Many clients want one value of a guard, so that its calls run on each other's unsaved writes, while processes die and freeze.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde_json::json;

use crate::harness::{Client, Cluster, eventually};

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

#[test]
fn each_call_on_a_busy_value_sees_all_before_it_and_counts_once() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --ledgers 1");
    let mut client = cluster.deploy(&cluster.write_app("app", APP));
    cluster.run("scale app --min 3 --max 3");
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
    let mut tickets = std::thread::scope(|scope| {
        let clients = [(); 32].map(|()| scope.spawn(|| draw_until(&is_over, &calls, client.stranger())));
        let faults = scope.spawn(inflict_faults).join();
        is_over.store(true, Relaxed);
        faults.unwrap();
        clients.map(|client| client.join().unwrap()).concat()
    });
    tickets.sort_unstable();
    let count = tickets.len() as u64;
    assert!(tickets.into_iter().eq(1..=count));
    assert_eq!(client.call("draw", json!({"lock": "a"})).ok(), count + 1);
    cluster.wait_until_whole();
}
