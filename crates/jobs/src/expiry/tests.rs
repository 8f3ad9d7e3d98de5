//! One counter's expiries, with requests that read at one moment and are saved at another.

use std::collections::BTreeMap;

use hence_lattice::{Count, Json};
use hence_wire::map::Declaration;

use super::*;
use crate::{Hidden, Now};

const APP: &str = "app";

#[derive(Clone, Default)]
struct Data {
    adds: usize,
    jobs: BTreeMap<Text, BTreeMap<Text, Json>>,
}

fn key() -> Expiry {
    Expiry { family: "calls".into(), kind: Kind::Counter, id: "ada".into() }
}

fn on_counter(op: Op) -> Write {
    Write { family: Family::new(APP, "calls", Kind::Counter), op, ids: [key().id].into() }
}

struct Request {
    changes: Changes,
    writes: Vec<Write>,
}

impl Request {
    /// It has the counter cleared at a date, or now, and adds to it.
    fn new(at: Option<u64>, now: Now) -> Request {
        Request::after(&StaleRuns::default(), at, now)
    }

    fn after(earlier: &StaleRuns, at: Option<u64>, now: Now) -> Request {
        let clear = at.map_or(on_counter(Op::Clear), |at| key().write(Hidden::Jobs.family(APP), at));
        let mut writes = vec![clear, on_counter(Op::Add(Count::default()))];
        let families = [(key().family, Declaration { kind: Kind::Counter, keep: u64::MAX })].into();
        Request { changes: Changes::take(&mut writes, APP, &families, now, Duration::ZERO, earlier), writes }
    }
}

impl Data {
    fn apply(&mut self, writes: Vec<Write>) {
        for Write { family, op, ids } in writes {
            let fields = self.jobs.entry(ids[0].clone()).or_default();
            match op {
                Op::Add(_) => self.adds += 1,
                Op::Clear if family.kind() == Kind::Counter => self.adds = 0,
                Op::AssignField(name, Some(json)) => _ = fields.insert(name, json),
                Op::AssignField(name, None) => _ = fields.remove(&name),
                _ => fields.clear(),
            }
        }
    }

    fn fields(&self, id: &Text) -> Vec<(&str, &str)> {
        self.jobs.get(id).into_iter().flatten().map(|(name, json)| (&**name, &**json)).collect()
    }

    fn read(&self, mut reading: Reading, now: Now) -> Vec<Dates> {
        let dates = reading.go_on(now.time, |id, visit| {
            self.fields(id).into_iter().for_each(|(name, json)| visit(name, json));
            true
        });
        dates.unwrap()
    }

    fn conclude(&self, request: &mut Request, now: Now) -> Conclusion {
        let mut conclusion =
            request.changes.conclude(&self.read(request.changes.reading(), now), now, Duration::MAX);
        if let Conclusion::Save(record) = &mut conclusion {
            record.writes.extend(request.writes.clone());
        }
        conclusion
    }

    fn run(&self, at: Option<u64>, now: Now) -> Conclusion {
        self.conclude(&mut Request::new(at, now), now)
    }

    /// A request whose attempt has missed the fence at 1000.
    fn late(&self, at: Option<u64>) -> Request {
        let mut request = Request::new(at, Now::at(900));
        assert_eq!(self.clone().save(self.conclude(&mut request, Now::at(900))), Some(1000));
        request
    }

    fn save(&mut self, conclusion: Conclusion) -> Option<u64> {
        let Conclusion::Save(Fenced { writes, fence }) = conclusion else { panic!("it is not to be saved") };
        self.apply(writes);
        fence.map(Time::as_millis)
    }

    fn call(&mut self, at: Option<u64>, date: u64) -> Option<u64> {
        self.save(self.run(at, Now::at(date)))
    }

    fn save_first(&mut self, conclusion: Conclusion) {
        let Conclusion::First(first) = conclusion else { panic!("nothing comes first") };
        first.into_values().for_each(|record| self.apply(record.writes));
    }

    /// The writes of a batch of the fields that a dispatcher would take.
    fn batch(&self, bucket: Bucket, now: Now) -> Vec<Write> {
        let is_due = |at, json| at <= now.date && ripe(at, json, now) <= now.time;
        let due =
            self.fields(&bucket.id()).into_iter().filter(|it| is_due(Field::parse(it.0).unwrap().at, it.1));
        let (.., task) = batch(bucket, due, now.time);
        let batch = Batch::parse(&task.arguments, APP);
        let dates = self.read(batch.reading(), now);
        batch.conclude(&dates, now).unwrap_or_default()
    }

    /// Saves such batches, and returns what is left of the adds.
    fn sweep(&mut self, now: Now) -> usize {
        for bucket in [Bucket::of_old_expiry(key().job()), Bucket::of_expiry(key().job())] {
            self.apply(self.batch(bucket, now));
        }
        self.adds
    }
}

fn expiring_at_1000() -> Data {
    let mut data = Data::default();
    assert_eq!(data.call(Some(1000), 0), Some(150));
    data
}

#[test]
fn another_date_or_a_clear_replaces_a_date_if_it_is_saved_by_then() {
    for (at, left) in [(Some(2000), [2, 2, 0]), (Some(500), [0, 0, 0]), (None, [1, 1, 1])] {
        let mut data = expiring_at_1000();
        assert_eq!(data.call(at, 100), Some(if at.is_some() { 250 } else { 1000 }));
        assert_eq!([500, 1000, 2000].map(|date| data.sweep(Now::at(date))), left);
    }
}

#[test]
fn a_request_that_comes_after_the_date_has_the_key_cleared_first() {
    let mut data = expiring_at_1000();
    let early = data.run(Some(2000), Now { date: 1001, ..Now::at(990) });
    assert!(matches!(early, Conclusion::Wait(time) if time.as_millis() == 1000));
    data.save_first(data.run(Some(2000), Now::at(1001)));
    data.call(Some(2000), 1002);
    assert_eq!([1010, 2000].map(|date| data.sweep(Now::at(date))), [1, 0]);
}

#[test]
fn a_late_repeat_runs_again_unless_the_key_has_a_later_date() {
    let mut data = expiring_at_1000();
    let [mut alone, mut late] = [Some(1000); 2].map(|at| data.late(at));
    assert_eq!(data.sweep(Now::at(1000)), 0);
    assert!(matches!(data.conclude(&mut alone, Now::at(1001)), Conclusion::RunAgain(_)));
    data.call(Some(9000), 1001);
    assert_eq!(data.save(data.conclude(&mut late, Now::at(1002))), Some(1152));
    assert_eq!([1010, 8999, 9000].map(|date| data.sweep(Now::at(date))), [2, 2, 0]);
}

#[test]
fn a_slow_renewal_is_saved_after_quicker_ones_and_leaves_their_date() {
    let mut data = expiring_at_1000();
    let mut slow = data.late(Some(2000));
    data.call(Some(4000), 950);
    data.save(data.conclude(&mut slow, Now::at(3000)));
    assert_eq!([3999, 4000].map(|date| data.sweep(Now::at(date))), [3, 0]);
}

#[test]
fn a_batch_that_was_read_before_a_hold_leaves_the_key_until_that_ends() {
    let mut data = expiring_at_1000();
    let bucket = Bucket::of_expiry(key().job()).id();
    let before = data.jobs[&bucket].clone();
    data.save_first(data.run(Some(2000), Now { date: 990, ..Now::at(1000) }));
    data.jobs.insert(bucket, before);
    assert_eq!([1001, 1120, 1121].map(|date| data.sweep(Now::at(date))), [1, 1, 0]);
}

#[test]
fn a_late_clear_does_not_run_again() {
    let mut data = expiring_at_1000();
    let mut late = data.late(None);
    data.save_first(data.conclude(&mut late, Now::at(1001)));
    assert_eq!(data.save(data.conclude(&mut late, Now::at(1002))), None);
    assert_eq!(data.sweep(Now::at(2000)), 1);
}

#[test]
fn a_date_comes_in_a_downtime_but_not_in_a_jump() {
    for (jumped, left) in [(None, 1), (Some(Time::ZERO), 2)] {
        let (mut data, now) = (Data::default(), Now { date: 60_000, jumped, ..Now::at(5000) });
        data.call(Some(30_000), 0);
        data.save_first(data.run(Some(90_000), now));
        data.save(data.run(Some(90_000), now));
        assert_eq!(data.adds, left);
    }
}

#[test]
fn after_a_downtime_no_key_is_cleared_while_a_renewal_may_be_on_its_way() {
    let after = |time: u64| Now { date: time + 60_000, ..Now::at(time) };
    let mut data = Data::default();
    data.call(Some(70_000), 0);
    let fences = [Some(90_000), None].map(|at| data.clone().save(data.run(at, after(9999))));
    assert_eq!(fences, [Some(10_149), Some(11_000)]);
    assert!(
        matches!(data.run(Some(90_000), after(10_001)), Conclusion::Wait(time) if time.as_millis() == 15_000)
    );
}

#[test]
fn a_date_replaces_one_from_clocks_that_have_since_been_put_back() {
    let mut data = Data::default();
    data.save(data.run(Some(905_000), Now { date: 900_000, jumped: Some(Time::ZERO), ..Now::at(0) }));
    data.call(Some(8000), 3000);
    assert_eq!([7999, 8000].map(|date| data.sweep(Now::at(date))), [2, 0]);
}

#[test]
fn a_date_that_had_passed_when_a_later_one_was_given_changes_nothing() {
    let mut data = Data::default();
    data.call(Some(2000), 1001);
    data.call(Some(1000), 999);
    assert_eq!(data.sweep(Now::at(1999)), 2);
}

#[test]
fn nor_does_that_of_a_request_which_was_held_up_for_long_before_it_ran() {
    let mut data = Data::default();
    data.call(Some(900_000), 60_000);
    data.save(data.run(Some(1000), Now { date: 999, ..Now::at(60_001) }));
    assert_eq!(data.sweep(Now::at(899_999)), 2);
}

#[test]
fn neither_kind_of_time_clears_a_key_alone() {
    let mut data = expiring_at_1000();
    assert_eq!(data.sweep(Now { date: 1_000_000, ..Now::at(500) }), 1);
    let ahead = Now { date: 500, ..Now::at(100_000) };
    data.save_first(data.run(Some(2000), ahead));
    assert_eq!(data.save(data.run(Some(2000), ahead)), Some(100_120));
    assert_eq!([101_499, 101_500].map(|date| data.sweep(Now::at(date))), [2, 0]);
}

#[test]
fn an_expiry_from_before_keys_had_dates_clears_its_key_unless_that_has_been_renewed() {
    let mut data = Data::default();
    data.apply(vec![on_counter(Op::Add(Count::default())), key().write(Hidden::Jobs.family(APP), 1000)]);
    assert_eq!(data.clone().sweep(Now::at(1000)), 0);
    data.call(Some(2000), 500);
    assert_eq!([1000, 2000].map(|date| data.sweep(Now::at(date))), [2, 0]);
}

#[test]
fn an_expiry_from_before_keys_had_dates_does_not_outlive_a_clear() {
    let mut data = Data::default();
    data.apply(vec![key().write(Hidden::Jobs.family(APP), 1000)]);
    data.call(Some(2000), 400);
    data.call(None, 500);
    assert_eq!(data.sweep(Now::at(1000)), 1, "the cancelled date has cleared it");
}

#[test]
fn a_batch_sees_every_concurrent_request_that_keeps_to_its_fence() {
    // The slow request has seen no date, or one that is far off. The quick one is stamped just above its snapshot.
    for before in [None, Some(5000)] {
        for at in [0, 1000, 1001, 1100, 1149, 1150, 2000] {
            let mut data = Data::default();
            data.call(before, 0);
            let (quick, slow) = (data.run(Some(at), Now::at(851)), data.run(Some(9000), Now::at(1000)));
            data.save(quick);
            let fence =
                data.clone().save(slow).expect("it may be saved between a batch's read and its record");
            assert!(data.sweep(Now::at(fence - 1)) > 0, "the later date is wiped at {at}");
        }
    }
}

#[test]
fn a_request_waits_for_a_date_to_settle_before_it_has_the_key_cleared() {
    let mut data = Data::default();
    data.call(Some(1000), 990);
    assert!(
        matches!(data.run(Some(2000), Now::at(1010)), Conclusion::Wait(time) if time.as_millis() == 1290)
    );
}

#[test]
fn a_repeat_puts_off_its_date_only_if_it_brings_that_back() {
    for (is_cleared, left) in [(false, [0, 0]), (true, [2, 0])] {
        let mut data = expiring_at_1000();
        let repeat = data.run(Some(1000), Now::at(990));
        if is_cleared {
            data.call(None, 990);
        }
        data.save(repeat);
        assert_eq!([1149, 1150].map(|date| data.sweep(Now::at(date))), left);
    }
}

#[test]
fn a_request_whose_snapshots_stand_still_holds_its_key_against_any_date() {
    let (mut data, now) = (Data::default(), Now::at(0));
    let mut request = Request::new(Some(9000), now);
    data.conclude(&mut request, now);
    request.changes.miss_fence(Time::from_millis(3000));
    data.save_first(data.conclude(&mut request, now));
    let fence = data.clone().save(data.conclude(&mut request, now)).unwrap();
    assert!(fence > 3000);
    data.call(None, 2000);
    data.call(Some(2001), 2000);
    assert_eq!([fence - 1, fence + 151].map(|date| data.sweep(Now::at(date))), [2, 0]);
}

#[test]
fn an_expiry_from_before_keys_had_dates_is_fenced_held_and_cancelled_like_any_other() {
    let mut data = Data::default();
    data.apply(vec![on_counter(Op::Add(Count::default())), key().write(Hidden::Jobs.family(APP), 1000)]);
    let mut held = data.clone();
    held.save_first(held.run(Some(2000), Now { date: 990, ..Now::at(1000) }));
    assert_eq!([1001, 1200].map(|date| held.sweep(Now::at(date))), [1, 0]);
    let mut repeated = data.clone();
    repeated.call(Some(1000), 500);
    assert_eq!([999, 1000].map(|date| repeated.sweep(Now::at(date))), [2, 0]);
    assert_eq!(data.call(None, 500), Some(1000));
    assert_eq!(data.sweep(Now::at(1000)), 1);
    assert!([data, repeated].iter().flat_map(|it| it.jobs.values()).all(BTreeMap::is_empty));
}

#[test]
#[should_panic(expected = "cleared before its date")]
fn known_issue_a_renewal_in_a_cluster_that_started_under_fast_clocks_clears_its_key() {
    let mut data = Data::default();
    data.call(Some(30_000), 0);
    data.save_first(data.run(Some(930_000), Now { date: 900_000, ..Now::at(5000) }));
    assert_eq!(data.adds, 1, "it is cleared before its date");
}

#[test]
fn a_later_rerun_holds_a_key_only_if_it_renews_that() {
    for (stale_runs, first_asks, is_held) in [(3, 5000, true), (3, 1000, false), (0, 5000, false)] {
        let mut data = expiring_at_1000();
        let mut first = Request::new(Some(first_asks), Now::at(980));
        (first.changes.is_stale, first.changes.stale_runs) = (true, stale_runs);
        if is_held {
            data.save_first(data.conclude(&mut first, Now::at(980)));
        }
        let Conclusion::RunAgain(earlier) = data.conclude(&mut first, Now::at(990)) else {
            panic!("it waits")
        };
        assert_eq!(data.clone().sweep(Now::at(1010)), usize::from(is_held));
        let next = data.conclude(&mut Request::after(&earlier, Some(5000), Now::at(1010)), Now::at(1010));
        assert_eq!(matches!(next, Conclusion::Save(_)), is_held);
    }
}

#[test]
fn a_first_rerun_holds_its_keys_if_there_is_time_for_no_other() {
    let (data, now) = (expiring_at_1000(), Now::at(900));
    let mut changes = Request::new(Some(60_000), now).changes;
    (changes.is_stale, changes.took) = (true, Duration::from_secs(11));
    let conclusion = changes.conclude(&data.read(changes.reading(), now), now, Duration::from_secs(19));
    assert!(matches!(conclusion, Conclusion::First(_)));
}

fn runs_again_after_many_reruns(at: u64) -> bool {
    let mut data = expiring_at_1000();
    let mut late = data.late(Some(at));
    late.changes.stale_runs = 100;
    data.sweep(Now::at(1001));
    matches!(data.conclude(&mut late, Now::at(1001)), Conclusion::RunAgain(_))
}

#[test]
fn a_renewal_whose_key_has_expired_under_it_is_never_saved() {
    assert!(runs_again_after_many_reruns(2000));
}

#[test]
#[should_panic(expected = "it answers from what has expired")]
fn known_issue_a_call_under_whose_every_run_a_window_ends_is_saved() {
    assert!(runs_again_after_many_reruns(1000), "it answers from what has expired");
}

/// Another key expires under each try, so no retry fares better.
#[test]
#[should_panic(expected = "it cannot end in time")]
fn known_issue_a_renewal_of_over_half_its_time_is_begun_again() {
    let (mut data, now) = (expiring_at_1000(), Now::at(16_900));
    let mut changes = data.late(Some(60_000)).changes;
    changes.took = Duration::from_secs(16);
    data.sweep(now);
    let conclusion = changes.conclude(&data.read(changes.reading(), now), now, Duration::from_secs(14));
    assert!(!matches!(conclusion, Conclusion::RunAgain(_)), "it cannot end in time");
}
