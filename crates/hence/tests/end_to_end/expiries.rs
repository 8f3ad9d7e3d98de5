//! Expiries whose keys are given other dates, or cleared, while they wait or run.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::backups::now_ms;
use crate::harness::{Client, Cluster, eventually, together};

const CODES: &str = "import { counter, mutation, query, register } from 'hence';
    const [codes, calls] = [register('codes'), counter('calls')];
    export const reuse = mutation((ctx, { id }) => { codes.clear(ctx, id), codes.put(ctx, id, 'new') });
    export const read = query((ctx, { ids }) => codes.getMany(ctx, ids));";
const EXPIRING: &str = "
    export const issue = mutation((ctx, { id, code, life }) => {
      codes.put(ctx, id, code), codes.clear(ctx, id, { at: ctx.now() + life });
    });
    export const hit = mutation({ guard: 'id' }, async (ctx, { id }) => {
      const at = (Math.floor(ctx.now() / 500) + 1) * 500;
      calls.add(ctx, id, 1), calls.clear(ctx, id, { at });
      return [at, await calls.get(ctx, id)];
    });
    export const mark = mutation(async (ctx, { lookups }) => {
      codes.put(ctx, 'mark', true), codes.clear(ctx, 'mark', { at: ctx.now() + 500 });
      for (let i = 0; i < lookups; i++) await codes.get(ctx, ctx.uuid());
    });
    export const open = mutation((ctx, { from, first }) => {
      for (let i = from; i < from + 1000; i++) codes.put(ctx, `${i}`, 'old'), codes.clear(ctx, `${i}`, { at: first + 20 * i });
    });
    export const issueAll = mutation(async (ctx, { ids, code, life, step, lookups }) => {
      ids.forEach((id, i) => (codes.put(ctx, id, code), codes.clear(ctx, id, { at: ctx.now() + life + step * i })));
      for (let i = 0; i < lookups; i++) await codes.get(ctx, ctx.uuid());
    });
    export const slowHit = mutation({ guard: 'id' }, async (ctx, { id, lookups, life = 600_000 }) => {
      calls.add(ctx, id, 1), calls.clear(ctx, id, { at: ctx.now() + life });
      for (let i = 0; i < lookups; i++) await codes.get(ctx, ctx.uuid());
      return calls.get(ctx, id);
    });
    export const renewAll = mutation(async (ctx, { ids }) => {
      for (const id of ids) codes.clear(ctx, id, { at: ctx.now() + 600_000 });
      for (let i = 0; i < 300; i++) await codes.get(ctx, ctx.uuid());
      return codes.getMany(ctx, ids);
    });
    export const reuseAll = mutation((ctx) => {
      for (let i = 0; i < 5000; i++) codes.clear(ctx, `${i}`), codes.put(ctx, `${i}`, 'new');
      return ctx.now();
    });";

fn serving() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("codes", &[CODES, EXPIRING].concat()));
    (cluster, client)
}

#[test]
fn a_key_that_is_renewed_or_cleared_outlives_its_old_date() {
    let (cluster, mut client) = serving();
    cluster.run("jobs codes --pause");
    let ids = ["renewed", "reused", "reused by later code", "shortened", "witness"];
    for (id, life) in ids.into_iter().zip([2000, 2000, 2000, 600_000, 2500]) {
        client.call("issue", json!({"id": id, "code": "old", "life": life})).ok();
    }
    client.call("issue", json!({"id": ids[0], "code": "new", "life": 600_000})).ok();
    client.call("reuse", json!({"id": ids[1]})).ok();
    client.call("issue", json!({"id": ids[3], "code": "old", "life": 1000})).ok();
    cluster.deploy(&cluster.write_app("codes", CODES));
    client.call("reuse", json!({"id": ids[2]})).ok();
    let codes = eventually("the others have expired", || {
        Some(client.call("read", json!({"ids": ids})).ok()).filter(|it| it[3].is_null() && it[4].is_null())
    });
    assert_eq!(codes, json!(["new", "new", "new", null, null]));
}

#[test]
fn a_rate_limit_counts_every_call_in_its_own_window() {
    let (_cluster, mut client) = serving();
    client.call("hit", json!({"id": "warm"})).ok();
    let end = Instant::now() + Duration::from_secs(6);
    let hits = together(4, |_| {
        let (mut client, mut hits) = (client.stranger(), Vec::<(u64, usize)>::new());
        while Instant::now() < end {
            hits.push(serde_json::from_value(client.call("hit", json!({"id": "ada"})).ok()).unwrap());
        }
        hits
    });
    let mut hits = hits.concat();
    hits.sort();
    for window in hits.chunk_by(|one, other| one.0 == other.0) {
        assert!(window.iter().map(|&(_, count)| count).eq(1..=window.len()), "{window:?}");
    }
}

#[test]
fn many_keys_can_be_cleared_and_reused_while_they_expire() {
    let (_cluster, mut client) = serving();
    let first = now_ms();
    for from in (0..5000).step_by(1000) {
        client.call("open", json!({"from": from, "first": first})).ok();
    }
    let sent = now_ms();
    let ran = client.send("reuseAll", "once", json!({})).ok().as_u64().unwrap();
    assert!(ran < sent + 20_000, "it has run again and again");
    std::thread::sleep(Duration::from_secs(1));
    let ids = Vec::from_iter((0..5000).map(|id: u32| id.to_string()));
    assert!(client.call("read", json!({"ids": ids})).ok() == json!(vec!["new"; 5000]));
}

#[test]
fn a_renewal_that_outlasts_its_keys_life_is_saved_beside_quick_ones() {
    let (_cluster, mut client) = serving();
    let mut is_slow = |lookups: &u32| {
        let began = Instant::now();
        client.call("mark", json!({"lookups": lookups})).ok();
        began.elapsed() > Duration::from_secs(2)
    };
    let lookups = [500, 1000, 2000, 4000, 8000].into_iter().find(&mut is_slow).unwrap_or(16_000);
    let mut quick = client.stranger();
    quick.call("mark", json!({})).ok();
    let slow = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(200));
        client.send("mark", "once", json!({"lookups": lookups})).ok()
    });
    while !slow.is_finished() {
        quick.call("mark", json!({})).ok();
    }
    assert!(slow.join().unwrap().is_null());
}

#[test]
fn a_slow_requests_later_date_outlives_the_short_lives_that_it_has_not_seen() {
    let (_cluster, mut client) = serving();
    let issue = |client: &mut Client, ids: &[String], code: &str, life: u64, step: u128, lookups: u32| {
        client
            .call(
                "issueAll",
                json!({"ids": ids, "code": code, "life": life, "step": step, "lookups": lookups}),
            )
            .ok()
    };
    let mut took = Duration::ZERO;
    for round in 0..8 {
        let (ids, mut quick) =
            (Vec::from_iter((0..300).map(|id| format!("{round}/{id}"))), client.stranger());
        let began = Instant::now();
        let was_first = std::thread::scope(|scope| {
            let slow = scope.spawn(|| issue(&mut client, &ids, "slow", 600_000, 0, 1000));
            std::thread::sleep(Duration::from_millis(30));
            // One or another is due whenever the slow request is saved.
            issue(&mut quick, &ids, "quick", 0, took.as_millis() / 150, 0);
            std::thread::sleep(Duration::from_millis(100));
            !slow.is_finished()
        });
        took = began.elapsed();
        std::thread::sleep(Duration::from_millis(500));
        let codes = client.call("read", json!({"ids": ids})).ok();
        assert!(!was_first || codes == json!(vec!["slow"; 300]), "{codes}");
    }
}

#[test]
fn slow_guarded_renewals_are_saved_once_each_beside_quick_ones() {
    let (_cluster, client) = serving();
    let counts = together(6, |index| {
        let (mut client, (calls, lookups)) = (client.stranger(), if index < 2 { (4, 300) } else { (50, 0) });
        let hit = |_| client.call("slowHit", json!({"id": "ada", "lookups": lookups})).ok().as_u64().unwrap();
        Vec::from_iter((0..calls).map(hit))
    });
    let mut counts = counts.concat();
    counts.sort();
    assert_eq!(counts, Vec::from_iter(1..=208));
}

#[test]
fn a_renewal_with_no_time_to_run_again_does_not_answer_from_what_has_expired() {
    let (_cluster, mut client) = serving();
    // The first call starts an executor, which must not be timed.
    client.call("slowHit", json!({"id": "other"})).ok();
    let time = |lookups: u32| {
        let began = Instant::now();
        client.call("slowHit", json!({"id": "other", "lookups": lookups})).ok();
        (lookups, began.elapsed().as_millis())
    };
    let (lookups, took) = (9..).map(|power| 1 << power).map(time).find(|&(_, took)| took > 1000).unwrap();
    client.call("slowHit", json!({"id": "ada", "life": took / 4})).ok();
    let (arguments, timeout) = (json!({"id": "ada", "lookups": lookups}), (took * 3 / 2).to_string());
    let headers = [("Idempotency-Key", "once"), ("Hence-Timeout", &timeout)];
    client.request("call/slowHit", &headers, arguments.to_string().as_bytes()).unwrap();
    assert_eq!(client.send("slowHit", "once", arguments).ok(), 1);
    assert_eq!(client.call("slowHit", json!({"id": "ada"})).ok(), 2, "it has stored another count");
}

#[test]
fn a_renewal_of_keys_that_keep_expiring_answers_with_just_those_that_it_has_kept() {
    let (_cluster, mut client) = serving();
    let ids = Vec::from_iter((0..1000).map(|id: u32| id.to_string()));
    client.call("issueAll", json!({"ids": ids, "code": "old", "life": 0, "step": 30})).ok();
    let answer = client.send("renewAll", "once", json!({"ids": ids})).ok();
    assert!(client.call("read", json!({"ids": ids})).ok() == answer, "it answers from what has expired");
    assert_eq!(answer[999], "old", "it has starved until no key was left");
}
