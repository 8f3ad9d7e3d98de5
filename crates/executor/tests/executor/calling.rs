//! What a request's calls come to, wherever they run and in whatever order messages arrive.

use std::time::Duration;

use hence_causal::View;
use hence_executor::Executor;
use hence_runtime::Limits;
use hence_wire::message::invoke::{Batch, Call, Invoke, Outcome};
use hence_wire::message::miss::Miss;
use hence_wire::{Machine, Message, Peer};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{CALLER, FRONTIER, Outbox, address, start_among};

const APP: &str = "import { mutation, query, register } from 'hence';
    const balances = register('balances');
    const guarded = (body) => mutation({ guard: 'account' }, body);
    const anywhere = (ctx) => (Math.random() < 0.5 ? {} : { affinity: ctx.uuid() });

    import { register as rowsOf, set as setOf } from 'hence';
    const rows = rowsOf('rows'), saved = setOf('saved');
    export const save = mutation(async (ctx, { n, reads, fails }) => {
      rows.put(ctx, `${n}`, 'x'.repeat(100));
      saved.add(ctx, 'all', fails ? `failed ${n}` : `${n}`);
      const size = reads ? await saved.size(ctx, 'all') : n + 1;
      if (fails) throw size;
      return size;
    });
    export const inARow = mutation(async (ctx, { count, reads, spreads, fails }) => {
      for (let n = 0; n < count; n++) {
        const options = spreads && { affinity: `${n}` };
        if (fails) await ctx.call(save, { n, reads, fails }, options).catch(() => {});
        if (await ctx.call(save, { n, reads }, options) !== n + 1) return n;
      }
      return true;
    });
    export const overtaken = mutation(async (ctx) => {
      const first = ctx.call(save, { n: 0, reads: true });
      saved.add(ctx, 'all', 'meanwhile');
      await first;
      return ctx.call(save, { n: 1, reads: true });
    });
    export const withdraw = guarded(async (ctx) => {
      const balance = await balances.get(ctx, 'a');
      await ctx.call(one, {}, anywhere(ctx));
      if (balance < 10) return 0;
      balances.put(ctx, 'a', balance - 10);
      return 10;
    });
    // Three callees side by side, each of a random kind. Returns what they were paid.
    const branch = async (ctx, { depth }) => {
      const pay = () => {
        const callee = depth > 0 ? [withdraw, open, closed, failing][Math.floor(Math.random() * 4)] : withdraw;
        return ctx.call(callee, { depth: depth - 1 }, anywhere(ctx)).catch((error) => {
          if (!error.message.includes('undone')) throw error;
          return 0;
        });
      };
      return (await Promise.all([pay(), pay(), pay()])).reduce((sum, paid) => sum + paid);
    };
    export const open = mutation(branch);
    export const closed = guarded(branch);
    export const failing = mutation(async (ctx, args) => { await branch(ctx, args); throw new Error('undone'); });
    export const tree = mutation(async (ctx, { opening }) => {
      balances.put(ctx, 'a', opening);
      const paid = await branch(ctx, { depth: 2 });
      return paid + (await balances.get(ctx, 'a'));
    });
    export const row = mutation((ctx) => {
      balances.put(ctx, 'a', 25);
      return Promise.all([1, 2, 3, 4].map(() => ctx.call(withdraw, {}, anywhere(ctx))));
    });
    export const beside = guarded(async (ctx) => {
      balances.put(ctx, 'a', 10);
      const callee = ctx.call(withdraw);
      const own = await balances.get(ctx, 'a');
      balances.put(ctx, 'a', 0);
      return own + (await callee);
    });
    // Its own withdrawal waits for a miss and for a callee, beside those of three callees.
    export const amid = guarded(async (ctx, { opening }) => {
      balances.put(ctx, 'a', opening);
      const own = async () => {
        const balance = await balances.get(ctx, 'a');
        await balances.get(ctx, ctx.uuid());
        await ctx.call(one, {}, anywhere(ctx));
        if (balance < 10) return 0;
        balances.put(ctx, 'a', balance - 10);
        return 10;
      };
      const work = [own, () => branch(ctx, { depth: 1 })].sort(() => Math.random() - 0.5);
      const [first, second] = await Promise.all(work.map((begin) => begin()));
      return first + second + (await balances.get(ctx, 'a'));
    });
    export const swap = mutation(async (ctx, { to }) => {
      const old = await balances.get(ctx, 'a');
      balances.put(ctx, 'a', to);
      return old;
    });
    export const unguarded = mutation((ctx) => {
      balances.put(ctx, 'a', 0);
      return Promise.all([1, 2].map((to) => ctx.call(swap, { to }, anywhere(ctx))));
    });
    // Whether it reads the write of a callee that it has not seen return.
    export const peek = mutation(async (ctx) => {
      const running = new Set('abcdefghijkl');
      const peeks = [...running].map(async (id) => {
        await ctx.call(deposit, { id }, { affinity: id });
        running.delete(id);
        return Promise.all([...running].map((other) => balances.get(ctx, other)));
      });
      return (await Promise.all(peeks)).flat().includes(1);
    });
    export const inOrder = mutation(async (ctx) => {
      const lasts = [];
      for (const affinity of 'abcdef') {
        await Promise.all([1, 2, 3].map((to) => ctx.call(assign, { to }, { affinity })));
        lasts.push(await balances.get(ctx, 'a'));
      }
      return lasts.join('');
    });
    export const assign = mutation((ctx, { to }) => balances.put(ctx, 'a', to));
    export const deposit = mutation((ctx, { id }) => balances.put(ctx, id, 1));

    export const one = query(() => 1);
    export const gather = query(async (ctx, { count, isSlow }) => {
      for (let n = 0; n < count; n++) await ctx.call(one, {}).catch(() => {});
      // Only the slow lane is told that it is one.
      while (isSlow && !globalThis.isSlowLane);
    });
    export const wide = query(async (ctx, { count }) => {
      for (let n = 0; n < 10; n++) await ctx.call(gather, { count }, { affinity: `${n}` }).catch(() => {});
    });
    export const total = query(async (ctx, { count, isSlow, affinity }) => {
      await Promise.all([1, 2].map(() => ctx.call(gather, { count, isSlow }, { affinity })));
      return ctx.call(one, {});
    });";

type Inbox = Vec<(Peer, Message)>;

/// The port at which the rig's executors look for their slow lane.
const SLOW_LANE: u16 = 9;

/// Runs a function among that many executors and a slow lane, in a request that holds the guard `account`.
fn run(function: &str, arguments: &str, executors: u16, seed: u64) -> Outcome {
    run_watching(function, arguments, executors, seed, |_| {})
}

/// The same, where `watch` sees each message between executors, and may change it.
fn run_watching(
    function: &str,
    arguments: &str,
    executors: u16,
    seed: u64,
    mut watch: impl FnMut(&mut Invoke),
) -> Outcome {
    let (io, random) = (&mut Outbox::default(), &mut StdRng::seed_from_u64(seed));
    let ports = 10 + 10 * seed as u16..10 + 10 * seed as u16 + executors;
    let slice = arguments.contains("isSlow").then_some(Duration::from_millis(200));
    let start = |port| {
        let is_lane = port == SLOW_LANE;
        let app = format!("globalThis.isSlowLane = {is_lane}; {APP}");
        let limits =
            Limits { cpu: Duration::from_secs(60), slice: slice.filter(|_| !is_lane), ..Limits::default() };
        (port, start_among(port, ports.clone(), &app, limits, Box::new(|_, _, _| {}), io), Vec::new())
    };
    let mut nodes: Vec<(u16, Executor, Inbox)> = ports.clone().chain([SLOW_LANE]).map(start).collect();

    let mut call =
        Call { arguments: arguments.into(), depth: 0, ..crate::rig::callee(View::at(FRONTIER), 1, function) };
    call.scope.guard = Some(hence_executor::guard("account", "{}", &Default::default()));
    nodes[0].2.push((CALLER, Invoke::Call(call).into()));
    while nodes.iter().any(|(_, executor, inbox)| !executor.is_idle() || !inbox.is_empty()) {
        let next = random.next_u32() as usize % nodes.len();
        let (port, executor, inbox) = &mut nodes[next];
        inbox.drain(..).for_each(|(from, message)| executor.receive(from, message, io));
        executor.poll(io);
        for (server, message) in io.misses.drain(..) {
            match message {
                Miss::Attach { .. } => inbox.push((server, Miss::Ready(Default::default()).into())),
                Miss::Read { id, query, .. } => {
                    let values = Ok(query
                        .wants
                        .iter()
                        .map(|want| Some(hence_lattice::Value::empty(want.key.family.kind())))
                        .collect());
                    inbox.push((server, Miss::Filled { id, values, timing: Default::default() }.into()));
                }
                _ => {}
            }
        }
        let from = Peer::At(address(*port));
        for (to, mut message) in io.sent.drain(..) {
            watch(&mut message);
            match (nodes.iter_mut().find(|(port, ..)| Peer::At(address(*port)) == to), message) {
                (Some((.., inbox)), message) => inbox.push((from, message.into())),
                (None, Invoke::Return { returned, .. }) => return returned.unwrap().outcome,
                (None, other) => panic!("it sent {other:?}"),
            }
        }
    }
    panic!("it was never answered")
}

fn returned(json: &str) -> Outcome {
    Outcome::Returned(json.into())
}

#[test]
fn rule_355_a_caller_sees_a_callees_writes_only_once_it_has_seen_it_return() {
    for seed in 0..10 {
        assert_eq!(run("peek", "{}", 3, seed), returned("false"), "seed {seed}");
    }
}

#[test]
fn rule_355_callees_writes_are_merged_in_the_order_in_which_they_end() {
    for seed in 0..10 {
        assert_eq!(run("inOrder", "{}", 3, seed), returned(r#""333333""#), "seed {seed}");
    }
}

#[test]
fn guarded_callees_take_turns_in_the_order_of_their_calls() {
    for seed in 0..10 {
        assert_eq!(run("row", "{}", 3, seed), returned("[10,10,0,0]"), "seed {seed}");
    }
}

#[test]
fn guarded_calls_take_turns_at_any_depth_and_on_any_executors() {
    for seed in 0..60 {
        let opening = ["15", "1000"][seed as usize % 2];
        let outcome = run("tree", &format!(r#"{{"opening":{opening}}}"#), 1 + seed as u16 % 3, seed);
        assert_eq!(outcome, returned(opening), "seed {seed}");
    }
}

#[test]
fn a_guarded_function_takes_turns_with_a_callee_that_it_has_yet_to_await() {
    assert_eq!(run("beside", "{}", 1, 0), returned("10"), "both were paid");
    for seed in 0..60 {
        let opening = ["15", "1000"][seed as usize % 2];
        let outcome = run("amid", &format!(r#"{{"opening":{opening}}}"#), 1 + seed as u16 % 3, seed);
        assert_eq!(outcome, returned(opening), "seed {seed}");
    }
}

#[test]
fn other_callees_still_run_side_by_side() {
    assert_eq!(run("unguarded", "{}", 2, 0), returned("[0,0]"));
}

#[test]
fn the_calls_of_a_run_that_is_begun_again_count_once() {
    assert_eq!(run("total", r#"{"count":9000,"isSlow":true}"#, 1, 0), returned("1"));
}

#[test]
fn the_limit_on_calls_does_not_depend_on_where_they_run() {
    for executors in [1, 4] {
        assert_eq!(run("total", r#"{"count":11000,"affinity":"a"}"#, executors, 0), returned("1"));
    }
    for arguments in [r#"{"count":11000}"#, r#"{"count":11000,"isSlow":true}"#] {
        let outcome = run("total", arguments, 1, 0);
        assert!(
            matches!(&outcome, Outcome::Threw(why) if why.contains("at most 20000 calls")),
            "{outcome:?}"
        );
    }
}

#[test]
fn calls_beneath_affinities_have_one_limit_wherever_they_run() {
    assert_eq!(run("wide", r#"{"count":9999}"#, 3, 0), returned("null"));
    for executors in [1, 3] {
        let outcome = run("wide", r#"{"count":10000}"#, executors, 0);
        assert!(
            matches!(&outcome, Outcome::Threw(why) if why.contains("at most 100000 calls")),
            "{outcome:?}"
        );
    }
}

#[test]
fn each_call_in_a_long_row_sees_all_the_writes_before_it() {
    for arguments in [r#"{"count":16000}"#, r#"{"count":8000,"reads":true}"#] {
        let began = cpu_time();
        assert_eq!(run("inARow", arguments, 3, 0), returned("true"), "{arguments}");
        assert!(cpu_time() - began < Duration::from_secs(4), "{arguments} took quadratic time");
    }
}

fn cpu_time() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap()
}

#[test]
fn calls_in_a_row_on_other_executors_are_not_each_sent_all_the_writes() {
    let mut bytes = 0;
    let arguments = r#"{"count":2000,"reads":true,"spreads":true}"#;
    let outcome =
        run_watching("inARow", arguments, 3, 0, |message| bytes += hence_wire::codec::size(message));
    assert_eq!(outcome, returned("true"));
    assert!(bytes < 15 << 20, "{bytes} bytes, where all the writes with each call are 200 MB");
}

#[test]
fn a_callee_that_has_lost_some_writes_is_sent_them_again() {
    let (mut calls, mut asked) = (0, 0);
    let arguments = r#"{"count":300,"reads":true,"spreads":true,"fails":true}"#;
    let outcome = run_watching("inARow", arguments, 3, 0, |message| match message {
        Invoke::Call(call) => {
            calls += 1;
            if let (0, Some(Batch::Known(name))) = (calls % 7, call.writes.first_mut()) {
                *name += 1;
            }
        }
        Invoke::AskWrites(_) => asked += 1,
        _ => {}
    });
    assert_eq!((outcome, asked > 10), (returned("true"), true));
}

#[test]
fn no_callee_goes_on_from_what_one_folded_that_threw_or_was_overtaken() {
    assert_eq!(run("inARow", r#"{"count":50,"reads":true,"fails":true}"#, 1, 0), returned("true"));
    assert_eq!(run("overtaken", "{}", 1, 0), returned("3"));
}
