//! Every short cut that a feed takes gives what its definition does.

use hence_causal::{Stamp, Time, View};
use hence_lattice::feed::{Window, replay, take_item};
use hence_lattice::{Feed, Items, Kind, Op, Order, Origin, Selector, Value};
use proptest::prelude::*;

type Append = (u16, u64, Order);

fn order() -> impl Strategy<Value = Order> {
    prop_oneof![Just(Order::Appended), Just(Order::Ranked)]
}

/// Stretches of appends, as deploys make them.
fn appends() -> impl Strategy<Value = Vec<Append>> {
    let keep = prop::sample::select(vec![1, 3, 12, 30, u64::MAX]);
    let stretch = (prop::collection::vec(0..120u16, 0..25), keep, order())
        .prop_map(|(entries, keep, order)| Vec::from_iter(entries.into_iter().map(|it| (it, keep, order))));
    prop::collection::vec(stretch, 0..3).prop_map(|all| all.concat())
}

/// From the top.
fn defined(appends: &[Append]) -> Vec<u16> {
    let mut sequence = Vec::new();
    for &(entry, keep, order) in appends {
        sequence.insert(0, entry);
        if order == Order::Ranked {
            sequence.sort_by(|a, b| b.cmp(a));
        }
        sequence.truncate(keep as usize);
    }
    sequence
}

fn ops(appends: &[Append]) -> Vec<Op> {
    appends
        .iter()
        .map(|&(entry, keep, order)| Op::append(entry.to_string().as_str().into(), keep, order))
        .collect()
}

fn after(mut value: Value, width: u32, appends: &[Append]) -> Value {
    if let Value::Feed(feed) = &mut value {
        feed.widen(width);
    }
    let origin = Origin::new(Stamp::new(Time(1), 0), View::default());
    ops(appends).iter().for_each(|op| value.apply(op, &origin));
    value
}

fn feed(value: &Value) -> &Feed {
    let Value::Feed(feed) = value else { unreachable!() };
    feed
}

fn split(mut packed: &[u8]) -> (Window, &[u8]) {
    (Window::unpack(|| Items::read_number(|| packed.split_off_first().copied())).unwrap(), packed)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_replay_is_the_definition(appends in appends()) {
        prop_assert_eq!(Vec::from_iter(replay(appends.clone()).into_iter().rev()), defined(&appends));
    }

    #[test]
    fn a_window_stays_right(earlier in appends(), later in appends(), limit in 0..20u32, order in order()) {
        let whole = after(Value::empty(Kind::Feed), u32::MAX, &earlier);
        let selector = Selector::Newest(limit, order);
        let expected = defined(&[earlier, later.clone()].concat());

        // What is fetched for a read with writes over it is enough.
        let needed = selector.before(ops(&later).iter()).remove(0);
        let overlaid = after(whole.least(&needed), needed.depth().0, &later);
        prop_assert!(overlaid.answers(&selector));

        let cached = after(whole.least(&selector), 0, &later);
        for value in [&overlaid, &cached] {
            prop_assert_eq!(feed(value).size(), expected.len() as u64);
            for (limit, order) in (0..25).flat_map(|it| [(it, Order::Appended), (it, Order::Ranked)]) {
                if value.answers(&Selector::Newest(limit, order)) {
                    let mut expected = expected.clone();
                    if order == Order::Ranked {
                        expected.sort_by(|a, b| b.cmp(a));
                    }
                    let expected = Vec::from_iter(expected.iter().take(limit as usize).map(u16::to_string));
                    prop_assert_eq!(feed(value).first(limit, order), expected);
                }
            }
        }

        let (mut before, mut packed, mut expected, ops) = (Vec::new(), Vec::new(), Vec::new(), ops(&later));
        feed(&whole.least(&selector)).pack(&mut before);
        let (window, entries) = split(&before);
        if window.pack_after(take_item(&mut { entries }), entries, ops.iter().filter_map(Op::as_append), &mut packed).is_some() {
            feed(&cached).pack(&mut expected);
            prop_assert_eq!(packed, expected);
        }
    }
}
