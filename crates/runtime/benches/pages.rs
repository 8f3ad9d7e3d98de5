//! The CPU time of many ordinary ways to build the same page. None should cost out of proportion.
//!
//! `cargo bench -p hence-runtime [-- PART_OF_A_NAME]`. Each way is timed with its page thrown away, and with
//! it returned. The difference is what the encoder takes.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Duration;

use support::{App, cpu_time};

const CALLS: u32 = 200;
const REPEATS: usize = 15;

/// What each way may use. A page has twenty items, of about 200 bytes each.
const PRELUDE: &str = r#"
    const ids = Array.from({ length: 20 }, (_, n) => `0m5kq3x2a${n}zq81k0c7w`);
    const text = "lorem ipsum ".repeat(10), accented = "lorém ipsüm ".repeat(10), emoji = text.slice(2) + "😀";
    const long = text.repeat(20);
    const item = (id, body = text) => ({ id, author: "u12345", text: body, reactions: 17, replies: 2, parent: null });
    const fresh = () => ids.map((id) => item(id));
    const cards = memo((ctx, id) => item(id));
    const list = memo((ctx) => fresh());
    class Item { constructor(id) { Object.assign(this, item(id)) } describe() { return this.id } }
    class Guarded { #secret = 1; constructor(id) { Object.assign(this, item(id)) } }
    class Wrapped { constructor(id) { this.inner = item(id) } toJSON() { return this.inner } }
    class Page extends Array {}
    let serial = 0;
    export const save = mutation((ctx) => {
        ids.forEach((id) => registers.put(ctx, id, item(id)));
        registers.put(ctx, "all", fresh());
    });
"#;

/// Each is a name, and statements that leave the page in `items`.
const WAYS: &[(&str, &str)] = &[
    ("literals", "items = fresh()"),
    ("push", "items = []; for (const id of ids) items.push(item(id))"),
    ("new Array(n)", "items = new Array(20); for (let n = 0; n < 20; n++) items[n] = item(ids[n])"),
    ("filled backwards", "items = []; for (let n = 19; n >= 0; n--) items[n] = item(ids[n])"),
    ("splice", "items = fresh(); items.splice(3, 1)"),
    ("sort", "items = fresh().sort((a, b) => (a.id < b.id ? 1 : -1))"),
    ("shift and unshift", "items = fresh(); items.unshift(items.shift())"),
    ("length =", "items = fresh(); items.length = 19"),
    ("a hole", "items = fresh(); delete items[3]"),
    ("concat and flat", "items = [fresh()].flat().concat([])"),
    ("a field on the array", "items = fresh(); items.total = 20"),
    ("a subclass of Array", "items = Page.from(fresh())"),
    ("Map to array", "items = [...new Map(fresh().map((it) => [it.id, it])).values()]"),
    ("delete a field", "items = fresh(); for (const it of items) delete it.replies"),
    ("add a field", "items = fresh(); for (const it of items) it.seen = true"),
    ("undefined fields", "items = fresh(); for (const it of items) it.parent = undefined"),
    ("methods", "items = fresh(); for (const it of items) it.make = item"),
    ("spread", "items = fresh().map((it) => ({ ...it, seen: true }))"),
    ("rest", "items = fresh().map(({ replies, ...rest }) => rest)"),
    ("Object.assign", "items = fresh().map((it) => Object.assign({}, it))"),
    ("Object.fromEntries", "items = fresh().map((it) => Object.fromEntries(Object.entries(it)))"),
    ("Object.freeze", "items = Object.freeze(fresh().map(Object.freeze))"),
    ("no prototype", "items = fresh().map((it) => Object.assign(Object.create(null), it))"),
    ("class instances", "items = ids.map((id) => new Item(id))"),
    ("private fields", "items = ids.map((id) => new Guarded(id))"),
    ("keyed by id", "items = {}; for (const id of ids) items[id] = item(id)"),
    ("keyed by new ids", "items = {}; for (const id of ids) items[id + serial++] = item(id)"),
    ("keyed by number", "items = {}; ids.forEach((id, n) => (items[1000 - n] = item(id)))"),
    ("120 keys", "items = {}; for (const it of fresh()) for (const key in it) items[key + it.id] = it[key]"),
    ("one getter", "items = { list: fresh(), get count() { return 20 } }"),
    ("one Date", "items = { list: fresh(), at: new Date(1.8e12) }"),
    ("a Date in each", "items = fresh(); for (const it of items) it.at = new Date(1.8e12)"),
    ("toJSON", "items = ids.map((id) => new Wrapped(id))"),
    ("a proxy", "items = new Proxy(fresh(), {})"),
    ("fractions", "items = fresh(); items.forEach((it, n) => (it.reactions = n / 7))"),
    ("accents", "items = ids.map((id) => item(id, accented))"),
    ("emoji", "items = ids.map((id) => item(id, emoji))"),
    ("joined strings", "items = ids.map((id) => item(id, `${id}: ` + text + id))"),
    ("one rope", "items = fresh(); items[0].text = long + long.slice(2000)"),
    ("cut strings", "items = ids.map((id, n) => item(id, long.slice(n, n + 120)))"),
    ("half an emoji", "items = fresh(); items[0].text = emoji.slice(0, -1)"),
    ("JSON and back", "items = JSON.parse(JSON.stringify(fresh()))"),
    ("registers", "items = await registers.getMany(ctx, ids)"),
    ("one register", "items = await registers.get(ctx, 'all')"),
    ("one register, filtered", "items = (await registers.get(ctx, 'all')).filter((it) => it.replies)"),
    ("memos", "items = await cards.getMany(ctx, ids)"),
    ("one memo", "items = await list.get(ctx, '')"),
    ("memos, spliced", "items = await cards.getMany(ctx, ids); items.splice(3, 1)"),
    ("memos, one Date", "items = { list: await cards.getMany(ctx, ids), at: new Date(1.8e12) }"),
    ("memos, first field read", "items = (await cards.getMany(ctx, ids)).filter((it) => it.id)"),
    (
        "memos, two fields read",
        "items = (await cards.getMany(ctx, ids)).filter((it) => it.author && !it.parent)",
    ),
    ("memos, sorted", "items = (await cards.getMany(ctx, ids)).sort((a, b) => (a.id < b.id ? 1 : -1))"),
    ("memos, spread", "items = (await cards.getMany(ctx, ids)).map((it) => ({ ...it, seen: true }))"),
    ("memos, wrapped", "items = (await cards.getMany(ctx, ids)).map((card) => ({ card, seen: true }))"),
];

/// Returns the least time of a call, which is the one that the rest of the machine has disturbed least.
fn time(app: &mut App, function: &str) -> Duration {
    let batch = |_| {
        let before = cpu_time();
        (0..CALLS).for_each(|_| drop(app.run(function, "{}")));
        (cpu_time() - before) / CALLS
    };
    (0..REPEATS).map(batch).min().unwrap_or_default()
}

fn main() {
    let only = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    println!("{:<28}{:>8}{:>8}{:>8}", "µs", "build", "encode", "both");
    for (name, statements) in WAYS.iter().filter(|(name, _)| name.contains(&only)) {
        let mut app = App::new(&format!(
            "{PRELUDE}
             export const build = query(async (ctx) => {{ let items; {statements} }});
             export const page = query(async (ctx) => {{ let items; {statements}; return {{ items }} }});
             export const expected = query(async (ctx) => {{ let items; {statements}; return JSON.stringify({{ items }}) }});"
        ));
        app.run("save", "{}");
        let expected: String = serde_json::from_str(&app.call("expected", "{}")).unwrap();
        assert!(statements.contains("serial") || app.call("page", "{}") == expected, "{name}");
        let [build, both] = ["build", "page"].map(|function| time(&mut app, function).as_secs_f64() * 1e6);
        println!("{name:<28}{build:>8.1}{:>8.1}{both:>8.1}", both - build);
    }
}
