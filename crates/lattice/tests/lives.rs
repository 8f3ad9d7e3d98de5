//! The rules of expiry, on a counter.

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Kind, Life, Op, Origin, Value};

const ADD: Op = Op::Add(Count(1));

fn origin(snapshot: u64, now: u64, stamp: u64) -> Origin {
    Origin { stamp: Stamp::new(Time(stamp), 0), view: View::at(Time(snapshot)), now: Time(now) }
}

/// Folds requests that each give a date and add one. Each is its snapshot, its time, its stamp and that date.
fn counted(requests: &[[u64; 4]]) -> Value {
    let mut value = Value::empty(Kind::Counter);
    for &[snapshot, now, stamp, at] in requests {
        let origin = origin(snapshot, now, stamp);
        value.apply_all([(&Op::Expire(Time(at)), &origin), (&ADD, &origin)]);
    }
    value
}

#[track_caller]
fn assert_counts(requests: &[[u64; 4]], expected: &[(u64, i128)]) {
    for &(now, count) in expected {
        assert_eq!(counted(requests).at(Time(now)), Value::Counter(Count(count)), "at {now}");
    }
}

#[test]
fn a_window_has_neither_the_earlier_nor_the_late_counts_of_the_last() {
    assert_counts(&[[0, 1, 2, 100], [90, 100, 101, 200], [90, 99, 102, 100]], &[(199, 1), (200, 0)]);
}

#[test]
#[should_panic(expected = "at 199")]
fn known_issue_a_late_count_joins_the_next_window_if_it_is_the_first_of_its_own() {
    assert_counts(&[[90, 100, 101, 200], [90, 99, 102, 100]], &[(199, 1)]);
}

#[test]
fn a_write_that_outlasts_its_own_date_stays_if_others_kept_the_key_alive() {
    assert_counts(&[[0, 10, 11, 110], [90, 100, 101, 200], [0, 5, 102, 95]], &[(199, 3), (200, 0)]);
}

#[test]
fn a_late_date_that_a_later_one_overrules_drops_no_write() {
    let (mut value, soon, later) =
        (Value::empty(Kind::Counter), Op::Expire(Time(100)), Op::Expire(Time(900)));
    for (op, now, stamp) in [(&ADD, 1, 2), (&later, 200, 201), (&soon, 10, 202), (&ADD, 10, 203)] {
        value.apply_all([(op, &origin(0, now, stamp))]);
    }
    assert_eq!(value.at(Time(300)), Value::Counter(Count(2)));
}

#[test]
fn a_renewal_that_began_in_time_keeps_the_key() {
    assert_counts(&[[0, 1, 2, 100], [90, 99, 150, 900]], &[(899, 2), (900, 0)]);
}

#[test]
fn a_date_replaces_only_those_that_its_request_saw() {
    assert_counts(&[[0, 1, 2, 900], [2, 3, 4, 100]], &[(99, 2), (100, 0)]);
    assert_counts(&[[0, 1, 2, 900], [1, 3, 4, 100]], &[(899, 2), (900, 0)]);
}

#[test]
fn a_date_that_has_passed_covers_its_own_records_writes() {
    assert_counts(&[[0, 50, 51, 10]], &[(51, 0)]);
}

#[test]
fn adds_that_were_joined_across_a_date_do_not_apply() {
    let life = counted(&[[0, 1, 2, 100]]).life();
    let mut change = Change::new(&ADD, &origin(2, 98, 101));
    change.push(&ADD, &origin(2, 99, 102));
    assert!(change.applies_to(&life));
    change.push(&ADD, &origin(2, 100, 103));
    assert!(!change.applies_to(&life));
}

#[test]
fn origins_decode_with_a_time_and_as_earlier_releases_wrote_them() {
    let (old, new) = (origin(2, 0, 4), origin(2, 3, 4));
    let bytes = postcard::to_stdvec(&((old.stamp, &old.view), &new, 7u8)).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok((old, new, 7u8)));
}

#[test]
fn a_retired_key_is_empty_wherever_its_other_writes_and_dates_come() {
    let others = [ADD, Op::Expire(Time(3)), ADD, Op::Expire(Time(900)), ADD];
    for place in 0..=others.len() {
        let (mut ops, mut value) = (others.to_vec(), Value::empty(Kind::Counter));
        ops.insert(place, Op::Expire(Life::RETIRED));
        ops.iter().zip(1..).for_each(|(op, time)| value.apply_all([(op, &origin(0, time, time))]));
        assert!(value.life().settled(Time::MAX).is_retired(), "{place}");
        assert_eq!(value.at(Time(10)), Value::Counter(Count(0)), "{place}");
    }
}
