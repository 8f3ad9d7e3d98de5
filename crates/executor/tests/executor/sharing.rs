//! Requests that meet through a module's lock, queue or promise each come to what they would alone (rule 252).

use lattice::{Kind, Value};
use runtime::Limits;
use wire::Machine;
use wire::message::invoke::{Invoke, Outcome};
use wire::message::miss::Miss;

use crate::rig::{Outbox, call, connect_cache, start};

/// What each of them should do, however it gets there.
const APP: &str = "import { memo, mutation, register } from 'hence';
    const notes = register('notes'), read = (ctx, id) => notes.get(ctx, id);
    const work = async (ctx, id) => { await read(ctx, id); notes.put(ctx, id, 1); return id };
    export const [a, b, c] = ['a', 'b', 'c'].map((id) => mutation((ctx) => main(ctx, id)));";

/// As a chain of promises.
const LOCK: &str = "const lock = { last: Promise.resolve() };
    const limit = (task) => { const done = lock.last.then(task); lock.last = done.catch(() => {}); return done };";

/// As a list of functions, of which none is waiting for a promise.
const QUEUE: &str = "const queue = [];
    const limit = (task) => new Promise((resolve) => {
      const run = async () => {
        const done = (async () => task())();
        resolve(done);
        await done.catch(() => {});
        queue.shift();
        queue[0]?.();
      };
      if (queue.push(run) === 1) run();
    });";

/// Begins the functions side by side, and answers their misses in turn. Gives each one's result and the ids that it wrote.
fn outcomes(code: &str, functions: &[&str]) -> Vec<String> {
    let io = &mut Outbox::default();
    let mut executor = start(&format!("{APP} {code}"), Limits::default(), io);
    (0..).zip(functions).for_each(|(id, function)| call(&mut executor, id, function, io));
    connect_cache(&mut executor, io);
    for _ in 0..200 {
        executor.poll(io);
        if let Some((server, Miss::Read { id, query, .. })) = io.misses.first().cloned() {
            let values = Ok(vec![Some(Value::empty(Kind::Register)); query.wants.len()]);
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        }
        io.misses.drain(..io.misses.len().min(1));
    }
    let mut outcomes = vec![String::new(); functions.len()];
    for (_, message) in io.sent.drain(..) {
        let Invoke::Return { id, returned: Ok(returned) } = message else { continue };
        let ids = String::from_iter(returned.writes.iter().map(|write| write.ids[0].as_str()));
        outcomes[id as usize] = match returned.outcome {
            Outcome::Returned(json) => format!("{} wrote {ids}", json.trim_matches('"')),
            Outcome::Threw(error) => error.to_string(),
        };
    }
    outcomes
}

fn assert_each_does_its_work(code: &str) {
    assert_eq!(outcomes(code, &["a", "b", "c"]), ["a wrote a", "b wrote b", "c wrote c"], "{code}");
}

#[test]
fn waiting_for_anothers_lock_fails_no_request() {
    for limiter in [LOCK, QUEUE] {
        assert_each_does_its_work(&format!(
            "{limiter} const main = (ctx, id) => limit(() => work(ctx, id));"
        ));
    }
}

#[test]
fn nor_does_waiting_for_anothers_read() {
    for wait in ["await (first ??= read(ctx, 'x'))", "await Promise.all([first ??= read(ctx, 'x')])"] {
        assert_each_does_its_work(&format!(
            "let first; const main = async (ctx, id) => {{ {wait}; return work(ctx, id) }};"
        ));
    }
}

/// Its own read keeps it waiting until the lock's holder has run its work, where its `ctx` throws.
#[test]
fn a_request_that_catches_errors_loses_no_write_to_anothers_step() {
    for limiter in [LOCK, QUEUE] {
        assert_each_does_its_work(&format!(
            "{limiter} const main = async (ctx, id) => {{
               await Promise.allSettled([limit(() => work(ctx, id)), read(ctx, 'x')]);
               return id;
             }};"
        ));
    }
}

#[test]
fn work_that_waits_in_anothers_queue_counts_though_it_was_not_awaited() {
    for limiter in [LOCK, QUEUE] {
        assert_each_does_its_work(&format!(
            "{limiter} const main = (ctx, id) => {{ limit(() => work(ctx, id)); return id }};"
        ));
    }
}

#[test]
fn a_batch_holds_no_write_of_another_request() {
    for wait in ["await done", "await read(ctx, 'x'); await done"] {
        assert_each_does_its_work(&format!(
            "const batch = [];
             const flush = async (ctx) => {{
               await read(ctx, 'y');
               for (const [id, resolve] of batch.splice(0)) notes.put(ctx, id, 1), resolve();
             }};
             const main = async (ctx, id) => {{
               const done = new Promise((resolve) => batch.push([id, resolve]) === 1 && flush(ctx));
               {wait};
               return id;
             }};"
        ));
    }
}

#[test]
fn the_work_of_a_request_that_has_thrown_fails_no_other() {
    for limiter in [LOCK, QUEUE] {
        let main = "const main = (ctx, id) => {
              const done = limit(() => work(ctx, id)).then((it) => it);
              if (id === 'b') throw 'no';
              return done;
            };";
        let outcomes = outcomes(&format!("{limiter} {main}"), &["a", "b"]);
        assert!(outcomes[0] == "a wrote a" && outcomes[1].contains("no"), "{outcomes:?}");
    }
}

#[test]
fn a_lock_that_a_request_never_gives_back_fails_no_other() {
    let main = "const main = (ctx, id) => limit(() => (id === 'a' ? new Promise(() => {}) : work(ctx, id)));";
    let outcomes = outcomes(&format!("{LOCK} {main}"), &["a", "b"]);
    assert!(outcomes[0].contains("waits on nothing") && outcomes[1] == "b wrote b", "{outcomes:?}");
}

#[test]
fn a_callee_may_use_the_lock_that_its_caller_holds() {
    let main = "const main = (ctx, id) => limit(() => (id === 'a' ? ctx.call(b) : work(ctx, id)));";
    assert_eq!(outcomes(&format!("{LOCK} {main}"), &["a"]), ["b wrote b"]);
}

/// Or each of these would cost a run of the top level, and evict all the calls beside it.
#[test]
fn calls_that_only_share_a_table_run_once() {
    let main = "const runs = new Map(), card = memo(read);
        const main = async (ctx, id) => {
          runs.set(id, 1 + (runs.get(id) ?? 0));
          await Promise.race([card.getMany(ctx, ['x', 'y']), new Promise(() => {})]);
          await Promise.all([read(ctx, 'z').then(() => {}), Promise.reject()]).catch(() => {});
          for await (const _ of (async function* () { for (;;) yield read(ctx, 'w') })()) break;
          await work(ctx, id);
          return [...runs.values()].join('');
        };";
    assert_eq!(outcomes(main, &["a", "b", "c"]), ["111 wrote a", "111 wrote b", "111 wrote c"]);
}

/// With no promise, nothing tells such work from a `ctx` that was merely kept.
#[test]
#[should_panic = r#""b wrote ", "c wrote ""#]
fn known_issue_a_callback_in_a_modules_queue_is_left_undone() {
    assert_each_does_its_work(
        "const queue = [];
         const main = async (ctx, id) => {
           if (queue.push(() => work(ctx, id)) === 1) for (const task of queue) await task();
           return id;
         };",
    );
}

#[test]
#[should_panic = "waits on nothing"]
fn known_issue_a_memo_cannot_wait_for_a_modules_lock() {
    let main = "const card = memo((ctx, id) => limit(() => read(ctx, id)));
        const main = async (ctx, id) => { await card.getMany(ctx, ['x', 'y']); return work(ctx, id) };";
    assert_eq!(outcomes(&format!("{LOCK} {main}"), &["a"]), ["a wrote a"]);
}
