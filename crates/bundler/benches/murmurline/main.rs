//! The CPU time of Murmurline's functions alone, on a cache that has every value.
//!
//! `cargo bench -p hence-bundler [-- USERS]`. With few users everything stays in the processor's
//! caches; with many, reads wait for memory as they do on an executor. `APP` names another folder to
//! measure, such as an earlier Murmurline, and `ONLY` one row.

mod cached;
#[path = "../../../runtime/tests/support/mod.rs"]
mod support;

use cached::Cached;
use hence_lattice::{Family, Kind, Op, Write};
use hence_runtime::{Host, Limits, Runtime, Step};
use hence_wire::message::invoke::Outcome;
use serde_json::{Value, json};
use support::{App, Memoizer, cpu_time};

const FOLLOWS: usize = 50;
const CALLS: u32 = 1000;
const REPEATS: usize = 25;
const MEMO_BYTES: usize = 256 << 20;

fn is_wanted(name: &str) -> bool {
    std::env::var("ONLY").ok().is_none_or(|only| only == name)
}

fn report(name: &str, calls: u32, mut call: impl FnMut()) {
    if !is_wanted(name) {
        return;
    }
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

/// Writes to one of Murmurline's sets, for every user.
fn write_for_all(app: &mut App, users: usize, set: &str, op: Op) {
    let ids = (0..users).map(|user| format!("u{user}").into()).collect();
    let write = Write { family: Family::new("app", set, Kind::Set), op, ids };
    app.host.write(0, write).unwrap();
}

fn main() {
    let users = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(100);
    let murmurline = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline");
    let folder = std::env::var("APP").unwrap_or(murmurline.into());
    let (bundle, _) = hence_bundler::bundle(folder.as_ref()).unwrap();
    report("load", 20, || drop(Runtime::load("app", &bundle, Limits::default())));

    let mut app = App::load(&bundle, Limits::default());
    app.host.memoizer = None;
    let ids = populate(&mut app, users);
    let arguments =
        (0..users).map(|user| json!({ "user": format!("u{user}"), "post": ids[user * 2] }).to_string());
    let arguments: Vec<_> = arguments.collect();
    let measure = |app: &mut App, name: &str, function: &str, memo_bytes: usize| {
        if !is_wanted(name) {
            return;
        }
        let (mut host, mut next) = (Cached { source: &mut app.host, kept: Memoizer::new(memo_bytes) }, 0);
        let mut call = || {
            next = (next + 7919) % users;
            // Each call has a snapshot of its own, so every memo is checked.
            host.kept.advance(&[]);
            let step = app.runtime.start(1, function, &arguments[next], &mut host);
            assert!(matches!(step, Step::Done(Outcome::Returned(_))));
        };
        (0..users).for_each(|_| call());
        report(name, CALLS, call);
        if name == "timeline" {
            println!(
                "{:<28} rows {} KB, memos {} KB",
                "",
                host.kept.cache.bytes() >> 10,
                host.kept.bytes() >> 10
            );
        }
    };
    for function in ["timeline", "thread", "react"] {
        measure(&mut app, function, function, MEMO_BYTES);
    }
    // Every result is computed and kept, but too few stay to be used again.
    measure(&mut app, "timeline, no memo kept", "timeline", 64 << 10);

    let mut next = 0;
    report("timeline, every read missed", CALLS, || {
        next = (next + 7919) % users;
        app.host.cached.get_or_insert_default().clear();
        app.run("timeline", &arguments[next]);
    });
    app.host.cached = None;

    for (filter, name) in [("unfollowedAuthors", "an unfollow"), ("blockingAuthors", "a block")] {
        write_for_all(&mut app, users, filter, Op::Insert("u0".into()));
        measure(&mut app, &format!("timeline, with {name}"), "timeline", MEMO_BYTES);
        write_for_all(&mut app, users, filter, Op::Remove("u0".into()));
    }
    let filters = ["unfollowedAuthors", "blockingAuthors", "hiddenPosts"];
    filters.iter().for_each(|filter| write_for_all(&mut app, users, filter, Op::Insert("u0".into())));
    measure(&mut app, "timeline, with all three", "timeline", MEMO_BYTES);
    filters.iter().for_each(|filter| write_for_all(&mut app, users, filter, Op::Remove("u0".into())));
    for (from, to) in [(0, 5), (5, 50)] {
        (from..to).for_each(|it| {
            write_for_all(&mut app, users, "pulledAuthors", Op::Insert(format!("u{it}").into()))
        });
        measure(&mut app, &format!("timeline, {to} pulled"), "timeline", MEMO_BYTES);
    }
    other_apps();
}

fn other_apps() {
    let mut app = App::new(
        "const row = (id) => ({ id, name: 'x'.repeat(60), tags: ['a', 'b'], score: id / 8 });
         export const put = mutation((ctx) => registers.put(ctx, 'a', Array.from({ length: 375 }, (_, id) => row(id))));
         export const get = query(async (ctx) => (await registers.get(ctx, 'a'))[7]);
         export const empty = query(async (ctx, { user }) => user);
         export const three = query(async (ctx, { user }) => {
             const [a, b, c] = await Promise.all([counters.get(ctx, user), maxima.get(ctx, user), sets.size(ctx, user)]);
             return a + c;
         });",
    );
    let user = r#"{"user":"u1"}"#;
    report("an empty function", CALLS, || drop(app.run("empty", user)));
    report("three reads", CALLS, || drop(app.run("three", user)));
    report("three reads that miss", CALLS, || {
        app.host.cached.get_or_insert_default().clear();
        app.run("three", user);
    });
    app.host.cached = None;

    app.run("put", "{}");
    for (name, without_slots) in [("42 KB value", false), ("42 KB value, not kept", true)] {
        app.host.without_slots = without_slots;
        report(name, 50, || drop(app.run("get", "{}")));
    }
}
