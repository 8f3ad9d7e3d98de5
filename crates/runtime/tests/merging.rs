//! `mergeNewest`, against a sort of all the entries.

mod support;

use proptest::prelude::*;
use serde_json::{Value, json};
use support::App;

const APP: &str = "
    const long = feed('long');
    export const fill = mutation((ctx, feeds) => feeds.forEach((all, id) => all.forEach((it) => long.append(ctx, `${id}`, it))));
    export const merge = query((ctx, [ids, limit, options]) => long.mergeNewest(ctx, ids.map(String), limit, options));
    const merged = memo((ctx) => long.mergeNewest(ctx, ['0', '1'], 2));
    export const memoized = query((ctx) => merged.get(ctx));";

fn filled(feeds: Value) -> App {
    let mut app = App::new(APP);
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
    feeds.iter_mut().for_each(Vec::dedup);
    let mut expected = [feeds.concat(), given.clone()].concat();
    expected.sort_by(|a, b| b.cmp(a));
    expected.dedup();
    expected.truncate(limit);

    let entries = |all: &Vec<T>| all.iter().map(&entry).collect::<Value>();
    let mut app = filled(feeds.iter().map(entries).collect());
    for is_cold in [false, true] {
        app.host.cached = is_cold.then(Default::default);
        let merged = merge(&mut app, feeds.len(), limit, json!({ "by": by, "with": entries(&given) }));
        assert_eq!(merged, entries(&expected));
        assert!(app.host.rounds <= 1);
    }
}

proptest! {
    #[test]
    fn strings_merge_as_they_sort(
        feeds in prop::collection::vec(prop::collection::vec("[ab\"\\\\\n!é😀]{0,3}", 0..8), 0..40),
        given in prop::collection::vec("[ab\"é]{0,3}", 0..8),
        limit in 0..12usize,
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
