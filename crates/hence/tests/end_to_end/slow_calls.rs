//! Calls that begin before a key's date or a deploy, and are saved after it.
//!
//! Each test holds however long a call takes. One that is too quick to cross anything only shows less.

use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

/// `play` takes steps such as `["carts.add", "id", "item"]`, and answers with its time and their results.
const APP: &str = "import * as hence from 'hence';
    const families = {
      carts: hence.set('carts'), notes: hence.register('notes'), calls: hence.counter('calls'),
      scores: hence.feed('scores', { keep: 3, /* ordered */ }), contacts: hence.set('contacts', { /* retirable */ }),
    };
    const both = hence.memo((ctx, id) => Promise.all([families.notes.get(ctx, id), families.calls.get(ctx, id)]));
    async function take(ctx, [verb, id, ...rest], [name, method] = verb.split('.')) {
      const family = families[name];
      if (verb === 'work') for (let i = 0; i < id; i++) await families.notes.get(ctx, ctx.uuid());
      else if (verb === 'recall') return both.get(ctx, id);
      else if (verb === 'log') console.log(id);
      else if (method === 'lasts') family.clear(ctx, id, { at: ctx.now() + rest[0] });
      else if (method === 'window') family.clear(ctx, id, { at: (Math.floor(ctx.now() / rest[0]) + 1) * rest[0] });
      else if (method === 'extend') family.put(ctx, id, [...((await family.get(ctx, id)) ?? []), rest[0]]);
      else if (method === 'rewrite') (await family.get(ctx, id)) && family.put(ctx, id, 2);
      else return family[method](ctx, id, ...rest);
    }
    async function steps(ctx, { steps }) {
      const results = [];
      for (const step of steps) results.push((await take(ctx, step)) ?? null);
      return { now: ctx.now(), results };
    }
    export const play = hence.mutation(steps), inTurn = hence.mutation({ guard: 'id' }, steps);
    export const withdraw = hence.mutation(/* guard */ async (ctx, { account, lookups }) => {
      const balance = await families.calls.get(ctx, account);
      console.log('withdrawing'), await take(ctx, ['work', lookups]);
      return balance > 0 && (families.calls.add(ctx, account, -1), true);
    });";
const HOUR_MS: u64 = 3_600_000;

struct Rig {
    cluster: Cluster,
    client: Client,
}

/// A call's `ctx.now()`, and the result of its last step.
fn play(client: &mut Client, steps: Value) -> (u64, Value) {
    let answer = client.call("play", json!({ "steps": steps })).ok();
    (answer["now"].as_u64().unwrap(), answer["results"].as_array().unwrap().last().cloned().into())
}

impl Rig {
    fn new() -> Rig {
        let cluster = Cluster::unstarted();
        cluster.up("--storage 3");
        let client = cluster.deploy(&cluster.write_app("shop", APP));
        Rig { cluster, client }
    }

    fn play(&mut self, steps: Value) -> (u64, Value) {
        play(&mut self.client, steps)
    }

    /// A step that takes about so long.
    fn work(&mut self, millis: u128) -> Value {
        self.play(json!([["work", 100]]));
        let began = Instant::now();
        self.play(json!([["work", 300]]));
        json!(["work", (300_000 * millis / began.elapsed().as_micros()).clamp(1, 20_000)])
    }

    /// Begins a call that has seen all that this session has.
    fn begin(&self, steps: Value) -> JoinHandle<(u64, Value)> {
        let mut client = self.client.clone();
        spawn(move || play(&mut client, steps))
    }

    fn await_log(&self, line: &str) {
        eventually("it has begun", || self.cluster.run("logs shop").contains(line).then_some(()));
    }

    fn await_time(&mut self, time: u64) {
        while self.play(json!([])).0 < time {
            sleep(Duration::from_millis(5));
        }
    }

    /// Reads with all the writes that have been answered.
    fn read(&mut self, step: Value) -> (u64, Value) {
        self.cluster.run("verify");
        self.play(json!([step]))
    }

    fn deploy(&mut self, from: &str, to: &str) {
        self.cluster.deploy(&self.cluster.write_app("shop", &APP.replace(from, to)));
    }
}

#[test]
fn a_write_after_a_past_date_throws_and_one_before_it_expires() {
    let mut rig = Rig::new();
    rig.play(json!([["carts.add", "a", "old"]]));
    for next in [json!(["carts.add", "a", "new"]), json!(["carts.lasts", "a", HOUR_MS])] {
        let answer = rig.client.call("play", json!({"steps": [["carts.lasts", "a", 0], next]}));
        assert!(answer.thrown().contains(r#"a key of "carts" was given a date that has passed"#));
    }
    assert_eq!(rig.play(json!([["carts.members", "a"]])).1, json!(["old"]));
    rig.play(json!([["carts.lasts", "a", 0], ["carts.clear", "a"], ["carts.add", "a", "new"]]));
    assert_eq!(rig.play(json!([["carts.members", "a"]])).1, json!(["new"]));
    rig.play(json!([["carts.add", "a", "newer"], ["carts.lasts", "a", 0]]));
    assert_eq!(rig.play(json!([["carts.members", "a"]])).1, json!([]));
}

#[test]
fn a_renewal_keeps_the_value_if_and_only_if_its_time_is_before_the_date() {
    let mut rig = Rig::new();
    let work = rig.work(700);
    let at = rig.play(json!([["carts.add", "a", "old"], ["carts.lasts", "a", 300]])).0 + 300;
    let slow = rig.begin(json!([["carts.lasts", "a", HOUR_MS], work]));
    rig.await_time(at);
    let meanwhile = rig.play(json!([["carts.add", "a", "new"], ["carts.has", "a", "old"]])).1;
    let is_in_time = slow.join().unwrap().0 < at;
    assert_eq!([meanwhile, rig.read(json!(["carts.has", "a", "old"])).1], [is_in_time; 2]);
}

#[test]
fn what_a_slow_call_has_read_stays_out_of_the_keys_next_life() {
    let mut rig = Rig::new();
    let work = rig.work(800);
    for (round, (is_shortened, clears)) in
        [(false, true), (true, false), (true, true)].into_iter().enumerate()
    {
        let (id, life) = (format!("cart {round}"), if is_shortened { HOUR_MS } else { 400 });
        let mut at = rig.play(json!([["notes.put", id, ["expired"]], ["notes.lasts", id, life]])).0 + life;
        let renewal = if is_shortened { json!(["notes.lasts", id, HOUR_MS]) } else { json!(["work", 0]) };
        let slow = rig.begin(json!([["notes.extend", id, "slow"], ["log", id], renewal, work]));
        rig.await_log(&id);
        if is_shortened {
            at = rig.play(json!([["notes.lasts", id, 50]])).0 + 50;
        }
        // By then every snapshot has the date, if it counts.
        rig.await_time(at + 50);
        if rig.play(json!([["notes.get", id]])).1.is_null() {
            let clear = if clears { json!(["notes.clear", id]) } else { json!(["work", 0]) };
            rig.play(json!([clear, ["notes.put", id, ["new"]], ["notes.lasts", id, HOUR_MS]]));
            slow.join().unwrap();
            assert_ne!(rig.read(json!(["notes.get", id])).1[0], "expired", "{id}");
        }
    }
}

#[test]
fn a_slow_write_with_a_later_date_is_kept_if_its_call_has_read_only_other_keys() {
    let mut rig = Rig::new();
    let work = rig.work(800);
    rig.play(json!([["carts.add", "a", "old"]]));
    let slow = rig.begin(json!([
        ["log", "adding"],
        work,
        ["carts.add", "a", "slow"],
        ["carts.lasts", "a", HOUR_MS]
    ]));
    rig.await_log("adding");
    let (_, has_seen_it) = rig.play(json!([["carts.lasts", "a", 50], ["carts.has", "a", "slow"]]));
    slow.join().unwrap();
    assert!(has_seen_it == true || rig.read(json!(["carts.has", "a", "slow"])).1 == true);
}

#[test]
fn a_call_that_rewrites_what_is_left_of_keys_that_keep_expiring_is_saved() {
    let mut rig = Rig::new();
    let (work, ids) = (rig.work(400), || (0..150).map(|id: u64| (id.to_string(), id)));
    let fill = |(id, place)| [json!(["notes.put", id, 1]), json!(["notes.lasts", id, 200 * place])];
    rig.play(ids().flat_map(fill).collect());
    let steps = ids().map(|(id, _)| json!(["notes.rewrite", id])).chain([work, json!(["notes.get", "149"])]);
    assert_eq!(rig.play(steps.collect()).1, 2, "it has starved until no key was left");
}

#[test]
fn a_deploy_runs_no_call_again_for_a_guard_that_an_earlier_one_has_added() {
    let mut rig = Rig::new();
    let (work, guarded) = (rig.work(2000), APP.replace("/* guard */", "{ guard: 'account' },"));
    rig.cluster.deploy(&rig.cluster.write_app("shop", &guarded));
    let slow = rig.begin(json!([["log", "putting"], work, ["notes.put", "a", 1]]));
    rig.await_log("putting");
    rig.cluster.deploy(&rig.cluster.write_app("shop", &guarded.replace("const play", "const renamed")));
    slow.join().unwrap();
}

#[test]
fn a_late_first_call_is_not_counted_in_the_next_window() {
    let mut rig = Rig::new();
    let work = rig.work(600);
    for id in ["first user", "second user"] {
        let slow = rig.begin(json!([["calls.add", id, 1000], ["calls.lasts", id, 20], ["log", id], work]));
        rig.await_log(id);
        sleep(Duration::from_millis(30));
        let next = rig.play(json!([["calls.add", id, 1], ["calls.lasts", id, HOUR_MS]])).0;
        let is_of_last_window = slow.join().unwrap().0 + 20 < next;
        assert!(!is_of_last_window || rig.read(json!(["calls.get", id])).1 == 1, "{id}");
    }
    // With nobody else, a call that always outlasts its date is still answered.
    rig.play(json!([["calls.add", "bob", 1], ["calls.lasts", "bob", 1], ["log", "by itself"], work]));
    let logs = eventually("it is logged", || {
        Some(rig.cluster.run("logs shop")).filter(|it| it.contains("by itself"))
    });
    assert!(logs.matches("by itself").count() < 3, "it has run again and again: {logs}");
    assert_eq!(rig.read(json!(["calls.get", "bob"])).1, 0);
}

#[test]
fn a_call_that_is_late_in_every_run_is_counted_in_no_other_window() {
    const WINDOW: u64 = 200;
    let mut rig = Rig::new();
    let (work, window) = (rig.work(500), json!(["calls.window", "ada", WINDOW]));
    for reads in [json!(["work", 0]), json!(["calls.get", "ada"])] {
        let slow = rig.begin(json!([reads, ["calls.add", "ada", 1000], window, work]));
        let mut hit = || rig.play(json!([["calls.add", "ada", 1], window, ["calls.get", "ada"]]));
        let mut counts = Vec::from_iter(std::iter::from_fn(|| (!slow.is_finished()).then(&mut hit)));
        counts.extend((0..10).map(|_| hit()));
        let own = slow.join().unwrap().0 / WINDOW;
        assert_eq!(
            counts.iter().find(|(now, count)| count.as_u64() >= Some(1000) && now / WINDOW != own),
            None
        );
        rig.await_time((own + 1) * WINDOW);
    }
}

#[test]
fn a_slow_call_counts_in_a_key_that_others_keep_alive() {
    let mut rig = Rig::new();
    let (work, renew) = (rig.work(1200), json!(["calls.lasts", "ada", 800]));
    let mut last = rig.play(json!([["calls.add", "ada", 1], renew])).0;
    let slow = rig.begin(json!([["calls.get", "ada"], ["calls.add", "ada", 1000], renew, work]));
    let mut has_lapsed = false;
    let mut keep_alive = |rig: &mut Rig| {
        let (now, count) = rig.play(json!([renew, ["calls.get", "ada"]]));
        has_lapsed |= now >= std::mem::replace(&mut last, now) + 800;
        (has_lapsed || count == 1001).then_some(())
    };
    while !slow.is_finished() {
        keep_alive(&mut rig);
    }
    slow.join().unwrap();
    eventually("it has counted", || keep_alive(&mut rig));
}

#[test]
fn a_slow_call_is_saved_beside_quick_ones_that_date_what_it_reads() {
    let mut rig = Rig::new();
    let (work, add) = (rig.work(700), json!(["calls.add", "ada", 1]));
    let (window, heartbeat) = (json!(["calls.window", "ada", 300]), json!(["calls.lasts", "ada", 300]));
    let rate_limit = (json!([add, window]), json!([["calls.get", "ada"], add, window, work]));
    let memo =
        (json!([heartbeat]), json!([["recall", "ada"], ["recall", "ada"], ["notes.put", "ada", 1], work]));
    for (quick, slow) in [rate_limit, memo] {
        rig.play(quick.clone());
        let slow = rig.begin(slow);
        while !slow.is_finished() {
            rig.play(quick.clone());
            sleep(Duration::from_millis(20));
        }
        slow.join().unwrap();
    }
}

#[test]
fn a_clear_takes_no_end_from_another_key_of_a_memo() {
    let mut rig = Rig::new();
    let work = rig.work(1500);
    let at = rig.play(json!([["calls.add", "a", 1], ["calls.lasts", "a", 300]])).0 + 300;
    let slow = rig.begin(json!([work, ["notes.put", "a", "slow"], ["scores.append", "a", "slow"]]));
    rig.await_time(at + 50);
    rig.play(json!([["recall", "a"]]));
    rig.play(json!([["recall", "a"], ["notes.clear", "a"], ["scores.append", "a", "clear"]]));
    slow.join().unwrap();
    let is_last = rig.read(json!(["scores.newest", "a", 1])).1 == json!(["slow"]);
    assert_eq!(rig.play(json!([["notes.get", "a"]])).1 == "slow", is_last);
}

#[test]
fn a_date_replaces_any_number_that_it_has_seen_in_the_same_millisecond_too() {
    let mut rig = Rig::new();
    for round in 0..30 {
        let id = round.to_string();
        rig.play(json!([["notes.put", id, "ann"]]));
        let tokens = together(3, |_| {
            let mut client = rig.client.clone();
            play(&mut client, json!([["notes.lasts", id, HOUR_MS]]));
            client.token
        });
        rig.client.token = tokens.join(",");
        rig.play(json!([["notes.lasts", id, 0]]));
        assert_eq!(rig.read(json!(["notes.get", id])).1, Value::Null, "{id}");
    }
    for round in 100..200 {
        let id = round.to_string();
        let programs = [
            json!([["notes.put", id, "ann"], ["notes.lasts", id, HOUR_MS]]),
            json!([["notes.get", id], ["notes.lasts", id, 0]]),
        ];
        let mut clients = together(2, |which| {
            let mut client = rig.client.clone();
            let answer = client.call("inTurn", json!({"id": id, "steps": programs[which]})).ok();
            (client, answer["results"][0] == "ann")
        });
        if let Some((mut client, true)) = clients.pop() {
            assert_eq!(play(&mut client, json!([["notes.get", id]])).1, Value::Null, "{id}");
        }
    }
}

#[test]
fn rule_926_a_guarded_call_is_not_saved_with_a_time_before_that_of_one_which_missed_it() {
    let mut rig = Rig::new();
    rig.cluster.run("scale shop --min 3");
    rig.cluster.wait_for_executors(3);
    let work = rig.work(300);
    for id in (0..4).map(|round| round.to_string()) {
        let call = |gateway: usize, steps| {
            let gateways = rig.client.gateways.iter().cycle().skip(gateway).take(1).cloned().collect();
            Client { gateways, ..rig.client.clone() }.call("inTurn", json!({"id": id, "steps": steps})).ok()
        };
        std::thread::scope(|scope| {
            let slow = scope.spawn(|| call(0, json!([work, ["notes.put", id, "paid"]])));
            sleep(Duration::from_millis(50));
            let looks = [1, 2].map(|gateway| call(gateway, json!([["notes.get", id]])));
            let paid_at = slow.join().unwrap()["now"].as_u64();
            assert!(
                looks.iter().all(|it| it["results"][0] == "paid" || it["now"].as_u64() <= paid_at),
                "{looks:?}"
            );
        });
    }
}

#[test]
fn rule_674_a_slow_append_drops_no_greater_entry_from_a_feed_that_has_become_ordered() {
    let mut rig = Rig::new();
    let work = rig.work(2500);
    rig.play([10, 20, 30].map(|score| json!(["scores.append", "a", score])).into());
    let slow = rig.begin(json!([["log", "appending"], work, ["scores.append", "a", 1]]));
    rig.await_log("appending");
    rig.deploy("/* ordered */", "ordered: true");
    rig.play(json!([["scores.append", "a", 40]]));
    slow.join().unwrap();
    assert_eq!(rig.read(json!(["scores.newest", "a", 10])).1, json!([40, 30, 20]));
}

#[test]
fn rule_674_a_slow_clear_lifts_no_retirement() {
    let mut rig = Rig::new();
    let steps =
        json!([["log", "clearing"], rig.work(2500), ["contacts.clear", "a"], ["contacts.add", "a", "late"]]);
    let mut client = rig.client.clone();
    let slow = spawn(move || client.call("play", json!({ "steps": steps })).status);
    rig.await_log("clearing");
    rig.deploy("/* retirable */", "retirable: true");
    rig.play(json!([["contacts.retire", "a"]]));
    // The new code has no plain clear.
    assert!(matches!(slow.join().unwrap(), 200 | 422));
    assert_eq!(rig.read(json!(["contacts.members", "a"])).1, json!([]));
}

#[test]
fn rule_671_a_slow_call_is_not_saved_without_a_guard_that_a_deploy_has_added() {
    let mut rig = Rig::new();
    let lookups = rig.work(2500)[1].clone();
    rig.play(json!([["calls.add", "ada", 1]]));
    let mut client = rig.client.clone();
    let slow = spawn(move || client.call("withdraw", json!({"account": "ada", "lookups": lookups})).ok());
    rig.await_log("withdrawing");
    rig.deploy("/* guard */", "{ guard: 'account' },");
    let quick = rig.client.call("withdraw", json!({"account": "ada", "lookups": 0})).ok();
    assert_ne!(slow.join().unwrap(), quick, "just one of them is paid");
    assert_eq!(rig.read(json!(["calls.get", "ada"])).1, 0);
}

#[test]
fn a_put_that_is_late_for_its_own_date_never_leaves_what_it_overwrote() {
    let mut rig = Rig::new();
    let (work, mut took) = (rig.work(40), Duration::from_millis(40));
    for round in 0..60 {
        let id = format!("note {round}");
        rig.play(json!([["notes.put", id, "old"]]));
        let (began, mut other) = (Instant::now(), rig.client.clone());
        let keep = json!([["notes.lasts", id, HOUR_MS]]);
        let pause = took.saturating_sub(Duration::from_millis(round % 30));
        let keeping = spawn(move || (sleep(pause), play(&mut other, keep), other).2);
        rig.play(json!([["notes.put", id, "new"], ["notes.lasts", id, 10], work]));
        took = began.elapsed().min(Duration::from_millis(200));
        rig.client.token += &format!(",{}", keeping.join().unwrap().token);
        assert_ne!(rig.play(json!([["notes.get", id]])).1, "old", "{id}");
    }
}

#[test]
fn with_a_guard_no_call_carries_a_value_past_a_clear_or_a_date() {
    let mut rig = Rig::new();
    let work = rig.work(300);
    for (id, end) in [("a", json!(["notes.clear", "a"])), ("b", json!(["notes.lasts", "b", 0]))] {
        rig.play(json!([["notes.put", id, ["old"]]]));
        let tokens = together(2, |number| {
            let (steps, mut client) =
                ([json!([["notes.extend", id, "new"], work]), json!([end])], rig.client.clone());
            client.call("inTurn", json!({ "id": id, "steps": steps[number] })).ok();
            client.token
        });
        rig.client.token = tokens.join(",");
        assert_ne!(rig.play(json!([["notes.get", id]])).1[0], "old");
    }
}
