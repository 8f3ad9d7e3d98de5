//! `mergeNewest`, against a sort of all the entries.

mod support;

use std::collections::BTreeSet;
use std::time::Duration;

use hence_runtime::{Limits, Step};
use hence_wire::message::invoke::Outcome;
use proptest::prelude::*;
use serde_json::{Value, json};
use support::App;

const APP: &str = "
    const long = feed('long');
    export const fill = mutation((ctx, feeds) => feeds.forEach((all, id) => all.forEach((it) => long.append(ctx, `${id}`, it))));
    export const merge = query((ctx, [ids, limit, options]) => long.mergeNewest(ctx, ids.map(String), limit, options));
    const merged = memo((ctx) => long.mergeNewest(ctx, ['0', '1'], 2));
    export const memoized = query((ctx) => merged.get(ctx));";

/// Values in the order that they rank, which is not that of their JSON.
const RANKS: [&str; 14] = [
    "null",
    "-1e21",
    "-2",
    "0",
    "1e-7",
    "9",
    "10",
    "1e21",
    r#""""#,
    r#""\n""#,
    r#""!""#,
    r#""\"""#,
    r#""\uffff""#,
    r#""😀""#,
];

fn filled(feeds: Value) -> App {
    let mut app = App::load(&support::bundle(APP), support::ample_time());
    assert_eq!(app.call("fill", &feeds.to_string()), "null");
    app
}

fn merge(app: &mut App, ids: usize, limit: usize, options: Value) -> Value {
    let answer = app.call("merge", &json!([(0..ids).collect::<Vec<_>>(), limit, options]).to_string());
    serde_json::from_str(&answer).unwrap_or(answer.into())
}

fn check<T: Ord + Clone>(
    mut feeds: Vec<Vec<T>>,
    given: Vec<T>,
    limit: usize,
    (entry, by): (impl Fn(&T) -> Value, Option<&str>),
) {
    feeds.iter_mut().for_each(|feed| feed.sort());
    let mut distinct = feeds.clone();
    distinct.iter_mut().for_each(Vec::dedup);
    let mut expected = [feeds.concat(), given.clone()].concat();
    expected.sort_by(|a, b| b.cmp(a));
    expected.dedup();
    let all = expected.clone();
    expected.truncate(limit);

    let entries = |all: &Vec<T>| all.iter().map(&entry).collect::<Value>();
    for feeds in [&distinct, &feeds] {
        let mut app = filled(feeds.iter().map(entries).collect());
        for is_cold in [false, true] {
            app.host.cached = is_cold.then(Default::default);
            let merged = merge(&mut app, feeds.len(), limit, json!({ "by": by, "with": entries(&given) }));
            assert_eq!(merged, entries(&expected));
            assert!(*feeds != distinct || app.host.rounds <= 1);

            let rank = |it: &T| by.map_or_else(|| entry(it), |by| entry(it)[by].clone());
            for below in all.iter().step_by(all.len() / 3 + 1).map(rank).filter(|it| !it.is_null()) {
                let lower = all.iter().skip_while(|it| rank(it) != below).filter(|it| rank(it) != below);
                let options = json!({ "by": by, "with": entries(&given), "below": below });
                let expected = entries(&lower.take(limit).cloned().collect());
                assert_eq!(merge(&mut app, feeds.len(), limit, options), expected);
            }
        }
    }
}

fn ordered(feeds: &Value) -> App {
    let mut app = App::new(&APP.replace("feed('long')", "feed('long', { ordered: true, keep: 100 })"));
    assert_eq!(app.call("fill", &feeds.to_string()), "null");
    app
}

#[test]
fn feeds_that_go_on_past_a_glance_are_read_further() {
    for length in 1..24 {
        let feeds =
            Vec::from_iter((0..2).map(|feed| Vec::from_iter((0..length).map(|at| 100 + 2 * at + feed))));
        let given = Vec::from_iter((0..30).rev());
        let expected = Vec::from_iter((100..100 + 2 * length).rev().chain(given.clone()).take(30));
        for dense in [false, true] {
            let merged = merge(&mut ordered(&json!(feeds)), 2, 30, json!({ "with": given, "dense": dense }));
            assert_eq!(merged, json!(expected));
        }
    }
}

#[test]
fn a_feed_is_read_once_if_only_its_top_makes_the_cut_and_with_dense_not_at_all_if_that_does_not() {
    let mut app = ordered(&json!([[1, 45], [2, 55], [3, 4], [5, 6], [7, 8], [41, 42]]));
    for (dense, reads) in [(false, 7), (true, 3)] {
        app.host.reads = 0;
        let merged = merge(&mut app, 6, 6, json!({ "with": [60, 50, 40, 30, 20, 10], "dense": dense }));
        assert_eq!((merged, app.host.reads), (json!([60, 55, 50, 45, 42, 41]), reads));
    }
}

proptest! {
    #[test]
    fn ordered_feeds_merge_as_they_sort_with_or_without_dense(
        feeds in prop::collection::vec(prop::collection::vec("(x{14})?[ab\"é]{0,3}", 0..14), 0..24),
        given in prop::collection::vec("(x{14})?[!ab\"é]{0,3}", 0..24),
        limit in 0..12usize,
        dense: bool,
    ) {
        let all = BTreeSet::from_iter(feeds.iter().flatten().chain(&given));
        let merged = merge(&mut ordered(&json!(feeds)), feeds.len(), limit, json!({ "with": given, "dense": dense }));
        prop_assert_eq!(merged, json!(Vec::from_iter(all.iter().rev().take(limit))));
    }

    #[test]
    fn strings_merge_as_they_sort(
        feeds in prop::collection::vec(prop::collection::vec("[ab\"\\\\\n!é😀]{0,3}", 0..8), 0..40),
        given in prop::collection::vec("[ab\"é]{0,3}", 0..8),
        limit in 0..12usize,
    ) {
        check(feeds, given, limit, (|text| json!(text), None));
    }

    #[test]
    fn strings_that_begin_alike_merge_as_they_sort(
        feeds in prop::collection::vec(prop::collection::vec("x{14}[\0abc]{0,4}", 0..8), 0..8),
        given in prop::collection::vec("x{14}[\0abc]{0,4}", 0..8),
        limit in 0..30usize,
    ) {
        check(feeds, given, limit, (|text| json!(text), None));
    }

    #[test]
    fn objects_merge_by_a_field(
        feeds in prop::collection::vec(prop::collection::vec(-30..30i32, 0..8), 0..6),
        given in prop::collection::vec(-30..30i32, 0..8),
        limit in 0..12usize,
    ) {
        check(feeds, given, limit, (|&at| json!({ "a": { "at": 0 }, "at": f64::from(at) + 0.5 }), Some("at")));
    }

    #[test]
    fn feeds_that_repeat_their_entries_merge_as_they_sort(
        feeds in prop::collection::vec(prop::collection::vec(0..6i32, 0..60), 0..4),
        given in prop::collection::vec(0..6i32, 0..3),
        limit in 0..8usize,
    ) {
        check(feeds, given, limit, (|&number| json!(number), None));
    }

    #[test]
    fn pages_below_an_entry_show_each_entry_once(
        mut feeds in prop::collection::vec(prop::collection::vec((0..4u8, 0..20u8), 0..20), 0..5),
        limit in 1..8usize,
    ) {
        feeds.iter_mut().for_each(|feed| feed.sort_by_key(|&(at, _)| at));
        let entry = |&(at, other): &(u8, u8)| json!({ "at": at, "other": 10 + other });
        let all = Vec::from_iter(BTreeSet::from_iter(feeds.concat()).iter().rev().map(entry));
        let mut app = filled(feeds.iter().map(|feed| feed.iter().map(entry).collect::<Value>()).collect());
        let mut last = None;
        for page in all.chunks(limit).chain([&[][..]]) {
            assert_eq!(merge(&mut app, feeds.len(), limit, json!({ "by": "at", "below": last })), json!(page));
            last = page.last();
        }
    }

    #[test]
    fn entries_that_share_ranks_merge_as_their_ranks_sort(
        mut feeds in prop::collection::vec(prop::collection::vec((0..RANKS.len(), 0..3u8), 0..40), 0..4),
        limit in 0..16usize,
    ) {
        feeds.iter_mut().for_each(|feed| feed.sort_by_key(|&(rank, _)| rank));
        let model: BTreeSet<_> = feeds.concat().into_iter().collect();
        let entry = |&(rank, other): &(usize, u8)| {
            json!({ "at": serde_json::from_str::<Value>(RANKS[rank]).unwrap(), "place": [rank, other] })
        };
        let mut app = filled(feeds.iter().map(|feed| feed.iter().map(entry).collect::<Value>()).collect());
        let warm = merge(&mut app, feeds.len(), limit, json!({ "by": "at" }));
        app.host.cached = Some(Default::default());
        assert_eq!(merge(&mut app, feeds.len(), limit, json!({ "by": "at" })), warm);

        let place = |entry: &Value| serde_json::from_value(entry["place"].clone()).unwrap();
        let merged: Vec<(usize, u8)> = warm.as_array().unwrap().iter().map(place).collect();
        let distinct: BTreeSet<_> = merged.iter().copied().collect();
        assert!(distinct.len() == merged.len() && distinct.is_subset(&model));
        assert!(merged.iter().map(|it| it.0).eq(model.iter().rev().take(limit).map(|it| it.0)), "{warm}");
    }
}

#[test]
fn long_feeds_merge_as_they_sort() {
    let feeds = Vec::from_iter((2..9).map(|step| Vec::from_iter((0..4000).map(|at| at * step))));
    for limit in [300, 10_000] {
        check(feeds.clone(), Vec::from_iter(0..12_000), limit, (|&number: &i32| json!(number), None));
    }
}

#[test]
fn entries_of_one_rank_are_all_kept_and_other_kinds_rank_lowest() {
    let mut app =
        filled(json!([[{ "at": 1, "n": 1 }], [{ "at": 1, "n": 2 }], [{ "n": 3 }], [{ "at": "0" }]]));
    let expected = json!([{ "at": "0" }, { "at": 1, "n": 2 }, { "at": 1, "n": 1 }, { "n": 3 }]);
    assert_eq!(merge(&mut app, 4, 9, json!({ "by": "at" })), expected);
}

#[test]
fn entries_that_are_out_of_order_are_sorted_until_one_is_too_low() {
    let mut app = filled(json!([[9, 1, 7, 6], [5], [4], [3]]));
    assert_eq!(merge(&mut app, 4, 4, Value::Null), json!([7, 6, 5, 4]));
}

#[test]
fn a_memo_depends_on_every_feed_of_a_merge() {
    let mut app = filled(json!([[5, 6]]));
    assert_eq!(app.call("memoized", "{}"), "[6,5]");
    app.call("fill", "[[], [7]]");
    assert_eq!(app.call("memoized", "{}"), "[7,6]");
}

#[test]
fn a_long_run_of_repeats_takes_few_trips_and_one_too_long_is_an_error() {
    let feed = |repeats| json!([([vec![1], vec![2; repeats]].concat())]);
    let mut app = filled(feed(5000));
    app.host.cached = Some(Default::default());
    assert_eq!(merge(&mut app, 1, 2, Value::Null), json!([2, 1]));
    assert!(app.host.reads < 20, "{}", app.host.reads);

    let answer = merge(&mut filled(feed(250_001)), 1, 2, Value::Null);
    assert!(answer.as_str().is_some_and(|it| it.contains("at most 250000 entries")), "{answer}");
}

/// A read of more than an answer holds is cut short, and the feeds that came earlier may be gone again.
#[test]
fn feeds_that_come_one_at_a_time_are_each_taken_once() {
    let mut app = filled(json!(Vec::from_iter((0..20).map(|id| [id, 100 + id]))));
    app.host.cached = Some(Default::default());
    let (call, mut step) = app.start("merge", &json!([Vec::from_iter(0..20), 22, null]).to_string());
    for _ in 0..40 {
        assert_eq!(step, Step::Waiting);
        app.host.cached = Some(app.host.missed.drain(..).take(1).collect());
        step = app.runtime.resume(call, &mut app.host);
        if step != Step::Waiting {
            break;
        }
    }
    let expected = json!(Vec::from_iter((100..120).rev().chain([19, 18]))).to_string();
    assert_eq!(step, Step::Done(Outcome::Returned(expected.as_str().into())));
}

#[test]
fn feeds_that_hit_are_billed_once_though_another_misses() {
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: 16 << 20, ..Limits::default() };
    let mut app = App::load(&support::bundle(APP), limits);
    for id in 0..14 {
        let mut feeds = vec![json!([]); id];
        feeds.push(json!([format!("{id}{}", "x".repeat(1_000_000))]));
        app.call("fill", &json!(feeds).to_string());
    }
    let warm = merge(&mut app, 15, 1, Value::Null);
    app.host.cached = Some(app.host.values.keys().filter(|(_, id)| id != "14").cloned().collect());
    let cold = merge(&mut app, 15, 1, Value::Null);
    assert!(warm.is_array() && cold == warm, "{:.100}", cold.to_string());
}

#[test]
fn the_last_page_of_the_longest_feed_is_given() {
    let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
    let mut app = App::load(&support::bundle(APP), limits);
    app.call("fill", &json!([Vec::from_iter(0..250_000)]).to_string());
    assert_eq!(merge(&mut app, 1, 20, json!({ "below": 2 })), json!([1, 0]));
}

#[test]
fn a_deep_page_asks_for_no_more_than_one_read_may_hold() {
    let fill = "export const more = mutation((ctx) => {
        for (let at = 0; at < 2100; at++) long.append(ctx, '0', { at, text: 'x'.repeat(20_000) });
    })";
    let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
    let mut app = App::load(&support::bundle(&format!("{APP} {fill}")), limits);
    app.call("more", "{}");
    for below in [1580, 500] {
        assert_eq!(merge(&mut app, 1, 2, json!({ "by": "at", "below": below }))[0]["at"], below - 1);
    }
    assert!(app.host.largest_list <= 32 << 20, "{}", app.host.largest_list);
}

#[test]
fn a_page_may_end_in_a_long_tie_without_reading_it_all_but_not_begin_there() {
    let fill = "export const more = mutation((ctx, [ids, round]) => {
        for (let n = 0; n < 2000; n++) long.append(ctx, `${n % ids}`, { at: 7, n, round, text: 'x'.repeat(3500) });
    })";
    let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
    for ids in [1, 100] {
        let mut app = App::load(&support::bundle(&format!("{APP} {fill}")), limits);
        let two_pages = |app: &mut App| {
            let first = merge(app, ids, 20, json!({ "by": "at" }));
            assert_eq!(first[19]["at"], 7, "{first}");
            merge(app, ids, 20, json!({ "by": "at", "below": first[19] }))
        };
        app.call("more", &json!([ids, 0]).to_string());
        assert_eq!(two_pages(&mut app)[19]["at"], 7);
        (1..6).for_each(|round| drop(app.call("more", &json!([ids, round]).to_string())));
        let refused = two_pages(&mut app);
        assert!(app.host.largest_list <= 12 << 20, "{}", app.host.largest_list);
        assert!(refused.as_str().is_some_and(|it| it.contains("tie with `below`")));
    }
}

#[test]
fn an_entry_that_many_feeds_share_is_no_long_tie() {
    let shared = json!({ "at": 2, "text": "x".repeat(100_000) });
    let mut app = filled(json!([[{ "at": 1 }]]));
    for id in 0..100 {
        app.call("fill", &Value::from([vec![json!([]); id], vec![json!([shared])]].concat()).to_string());
    }
    assert_eq!(merge(&mut app, 100, 1, json!({ "by": "at" })), json!([shared]));
    assert_eq!(merge(&mut app, 100, 1, json!({ "by": "at", "below": shared })), json!([{ "at": 1 }]));
}

#[test]
fn but_a_first_page_does_not_read_every_copy_of_many_such() {
    let fill = "export const more = mutation((ctx) => {
        for (let n = 0; n < 10000; n++) long.append(ctx, `${n % 100}`, { at: 7, n: n / 100 | 0, text: 'x'.repeat(6000) });
    })";
    let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
    let mut app = App::load(&support::bundle(&format!("{APP} {fill}")), limits);
    app.call("more", "{}");
    assert_eq!(merge(&mut app, 100, 20, json!({ "by": "at" }))[19]["at"], 7);
    assert!(app.host.largest_list < 30 * 6000, "{}", app.host.largest_list);
}
