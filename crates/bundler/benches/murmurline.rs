//! The CPU time of Murmurline's functions alone, on a host that has every value in memory.
//!
//! `cargo bench -p hence-bundler [-- USERS]`. With few users everything stays in the processor's
//! caches; with many, reads wait for memory as they do on an executor.

#[path = "../../runtime/tests/support/mod.rs"]
mod support;

use std::time::Duration;

use runtime::{Host, Limits, Runtime};
use serde_json::{Value, json};
use support::App;
use wire::message::invoke::Outcome;

const FOLLOWS: usize = 50;
const CALLS: u32 = 1000;
const REPEATS: usize = 75;

fn cpu_time() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is there to be written.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

fn report(name: &str, calls: u32, mut call: impl FnMut()) {
    let mut times = [(); REPEATS].map(|()| {
        let before = cpu_time();
        (0..calls).for_each(|_| call());
        (cpu_time() - before) / calls
    });
    times.sort();
    println!("{name:<28} median {:>8.1?}   least {:>8.1?}", times[REPEATS / 2], times[0]);
}

fn below(app: &mut App, bound: usize) -> usize {
    app.host.random() as usize % bound
}

/// Two posts a user, two fifths of them replies, of about 150 bytes. Returns their ids.
fn populate(app: &mut App, users: usize) -> Vec<Value> {
    for user in 0..users {
        let targets: Vec<_> = (0..FOLLOWS).map(|_| format!("u{}", below(app, users))).collect();
        app.call("follow", &json!({ "user": format!("u{user}"), "targets": targets }).to_string());
    }
    let mut ids: Vec<Value> = Vec::new();
    for number in 0..2 * users {
        let (user, text) = (format!("u{}", below(app, users)), "lorem ipsum ".repeat(1 + below(app, 24)));
        let parent = (number % 5 > 2).then(|| &ids[below(app, number)]);
        let function = if parent.is_some() { "reply" } else { "post" };
        let answer = app.call(function, &json!({ "user": user, "text": text, "parent": parent }).to_string());
        ids.push(serde_json::from_str::<Value>(&answer).unwrap()["id"].take());
        app.host.now += 1;
    }
    ids
}

fn main() {
    let users = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(100);
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline");
    let (bundle, _) = hence_bundler::bundle(folder.as_ref()).unwrap();
    report("load", 20, || drop(Runtime::load("app", &bundle, Limits::default())));

    let mut app = App::load(&bundle, Limits::default());
    let ids = populate(&mut app, users);
    let arguments =
        (0..users).map(|user| json!({ "user": format!("u{user}"), "post": ids[user * 2] }).to_string());
    let arguments: Vec<_> = arguments.collect();
    let mut next = 0;
    for function in ["timeline", "thread", "react"] {
        report(function, CALLS, || {
            next = (next + 7919) % users;
            assert!(matches!(app.run(function, &arguments[next]), Outcome::Returned(_)));
        });
    }

    // An executor that is not saturated sleeps between requests, and wakes to a cold processor.
    for batch in [1, 4, 16] {
        let mut spent = Duration::ZERO;
        for _ in 0..CALLS {
            #[allow(clippy::disallowed_methods)]
            std::thread::sleep(Duration::from_micros(400) * batch);
            let before = cpu_time();
            for _ in 0..batch {
                next = (next + 7919) % users;
                app.run("timeline", &arguments[next]);
            }
            spent += cpu_time() - before;
        }
        println!(
            "{:<28} mean   {:>8.1?}",
            format!("timeline, {batch} after a sleep"),
            spent / (CALLS * batch)
        );
    }
    large_value();
}

fn large_value() {
    let mut app = App::new(
        "const row = (id) => ({ id, name: 'x'.repeat(60), tags: ['a', 'b'], score: id / 8 });
         export const put = mutation((ctx) => registers.put(ctx, 'a', Array.from({ length: 375 }, (_, id) => row(id))));
         export const get = query(async (ctx) => (await registers.get(ctx, 'a'))[7]);",
    );
    app.run("put", "{}");
    for (name, without_slots) in [("42 KB value", false), ("42 KB value, not kept", true)] {
        app.host.without_slots = without_slots;
        report(name, 50, || drop(app.run("get", "{}")));
    }
}
