//! The rules of expiry, on a counter.

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Dating, Kind, Life, MAX_DATES, Op, Origin, Value};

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
fn a_late_renewal_that_an_earlier_level_saved_keeps_its_meaning() {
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

const fn renew(at: u64) -> Op {
    Op::Date(Dating::Renew(Time(at)))
}

const fn begin(at: u64) -> Op {
    Op::Date(Dating::Begin(Time(at)))
}

/// What a reader finds at 200. Each record is its snapshot, its time and its stamp, then a date, and then what it adds.
fn count_after(records: &[([u64; 3], Op, i128)]) -> Value {
    let mut value = Value::empty(Kind::Counter);
    for &([snapshot, now, stamp], ref date, amount) in records {
        let origin = origin(snapshot, now, stamp);
        value.apply_all([(date, &origin), (&Op::Add(Count(amount)), &origin)]);
    }
    value.at(Time(200))
}

#[test]
fn a_late_date_brings_nothing_back_and_lets_in_only_writes_that_owe_the_key_nothing() {
    let (old, new) = (([0, 1, 2], begin(100), 1), ([100, 110, 111], begin(800), 10));
    for (late, added) in [(renew(900), 0), (begin(900), 100), (begin(700), 100), (begin(140), 0)] {
        let (late, other) = (([0, 50, 150], late, 100), ([0, 50, 151], renew(900), 1000));
        assert_eq!(count_after(&[old.clone(), late.clone(), other.clone()]), Value::Counter(Count(added)));
        assert_eq!(count_after(&[old.clone(), new.clone(), late, other]), Value::Counter(Count(10 + added)));
    }
}

#[test]
fn an_earlier_date_after_the_end_lets_no_late_write_in() {
    let records =
        [([0, 1, 2], begin(100), 1), ([100, 110, 111], renew(5), 10), ([2, 50, 150], renew(900), 100)];
    assert_eq!(count_after(&records), Value::Counter(Count(0)));
}

#[test]
fn a_late_beginning_counts_beside_two_later_dates() {
    let new = |stamp| ([100, 110, stamp], begin(800), 10);
    let records = [([0, 1, 2], begin(100), 1), new(111), new(112), ([0, 50, 150], begin(700), 100)];
    assert_eq!(count_after(&records), Value::Counter(Count(120)));
}

#[test]
fn a_renewal_that_is_stamped_at_the_date_keeps_the_key() {
    assert_eq!(
        count_after(&[([0, 1, 2], begin(100), 1), ([2, 50, 100], renew(900), 10)]),
        Value::Counter(Count(11))
    );
}

#[test]
fn adds_that_were_joined_after_a_late_beginning_do_not_apply() {
    let mut change = Change::new(&begin(900), &origin(2, 50, 150));
    change.push(&ADD, &origin(2, 50, 150));
    change.push(&ADD, &origin(2, 51, 151));
    assert!(!change.applies_to(&counted(&[[0, 1, 2, 100]]).life()));
}

/// When a key ends that has had these concurrent dates, and then the date 100 from a request that saw some of them.
fn end_after(dates: &[u64], is_seen: impl Fn(usize) -> bool) -> u64 {
    let (mut life, mut last) = (Life::default(), origin(0, 50, 51));
    for (place, &at) in dates.iter().enumerate() {
        let giver = origin(0, 1, 2 + place as u64);
        life.take(&renew(at), &giver);
        last.view.extend(is_seen(place).then_some(giver.stamp));
    }
    life.take(&renew(100), &last);
    life.until().unwrap().0
}

const DATES: [u64; 8] = [900, 150, 800, 500, 890, 300, 700, 600];

#[test]
fn the_latest_date_that_a_request_has_not_seen_counts_and_never_an_earlier_one() {
    for (count, seen) in (1..=DATES.len()).flat_map(|count| (0..1 << count).map(move |seen| (count, seen))) {
        let is_seen = |place: usize| seen >> place & 1 == 1;
        let right = (0..count).filter(|&place| !is_seen(place)).map(|place| DATES[place]).fold(100, u64::max);
        let end = end_after(&DATES[..count], is_seen);
        assert!(end == right || (end > right && count > MAX_DATES), "{count}, {seen:b}: {end}");
    }
}

#[test]
fn a_snapshot_replaces_just_the_dates_that_it_has_among_many() {
    let dates = Vec::from_iter((0..40).map(|place| 200 + place * 7919 % 701));
    let mut life = Life::default();
    dates.iter().zip(2..).for_each(|(&at, stamp)| _ = life.take(&renew(at), &origin(0, 1, stamp)));
    for seen in 0..dates.len() {
        let mut life = life;
        life.take(&renew(100), &origin(1 + seen as u64, 50, 51));
        assert_eq!(life.until().map(|it| it.0), dates[seen..].iter().max().copied(), "{seen}");
    }
}

#[test]
#[should_panic(expected = "a replaced date counts")]
fn known_issue_a_replaced_date_counts_if_its_replacement_missed_one_of_eight_concurrent_ones() {
    assert_eq!(end_after(&DATES, |place| place != 1), 150, "a replaced date counts");
}

#[test]
fn a_life_of_level_1_is_stored_as_it_was() {
    let (date, rival) = ((Time(900), origin(0, 1, 2).stamp), (Time(800), origin(0, 1, 3).stamp));
    let bytes = postcard::to_stdvec(&(Some(date), Some(rival), Time(1), Time::ZERO)).unwrap();
    assert_eq!(postcard::to_stdvec(&counted(&[[0, 1, 2, 900], [0, 1, 3, 800]]).life()).unwrap(), bytes);
}
