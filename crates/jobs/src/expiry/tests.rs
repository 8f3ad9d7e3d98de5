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

    fn conclude(&self, changes: Changes, now: Now) -> Conclusion {
        let dates = changes.to_read().1.map(|id| Dates::parse(self.fields(&id))).collect();
        changes.conclude(dates, now)
    }

    /// Runs a request that has the counter cleared at a date, or now, and adds to it.
    fn run(&self, at: Option<u64>, now: Now) -> Conclusion {
        let clear = at.map_or(on_counter(Op::Clear), |at| key().write(Hidden::Jobs.family(APP), at));
        let mut own = vec![clear, on_counter(Op::Add(Count::default()))];
        let families = [(key().family, Declaration { kind: Kind::Counter, keep: u64::MAX })].into();
        let mut conclusion = self.conclude(Changes::take(&mut own, APP, &families), now);
        if let Conclusion::Save { writes, .. } = &mut conclusion {
            writes.extend(own);
        }
        conclusion
    }

    fn save(&mut self, conclusion: Conclusion) -> Option<u64> {
        let Conclusion::Save { writes, fence } = conclusion else { panic!("it must run again") };
        self.apply(writes);
        fence.map(Time::as_millis)
    }

    fn call(&mut self, at: Option<u64>, date: u64) -> Option<u64> {
        self.save(self.run(at, Now::at(date)))
    }

    fn save_first(&mut self, conclusion: Conclusion) {
        let Conclusion::First(first) = conclusion else { panic!("nothing comes first") };
        first.into_values().for_each(|writes| self.apply(writes));
    }

    /// Takes the fields that are due by the date, and returns what is left of the adds.
    fn sweep(&mut self, now: Now) -> usize {
        let bucket = Bucket::of_expiry(key().job());
        let due =
            self.fields(&bucket.id()).into_iter().filter(|it| Field::parse(it.0).unwrap().at <= now.date);
        let (.., task) = batch(bucket, due, now.time);
        self.save(self.conclude(Changes::of_batch(&task.arguments, APP), now));
        self.adds
    }
}

fn expiring_at_1000() -> Data {
    let mut data = Data::default();
    assert_eq!(data.call(Some(1000), 0), None);
    data
}

#[test]
fn another_date_or_a_clear_replaces_a_date_if_it_is_saved_by_then() {
    for (at, left) in [(Some(2000), [2, 2, 0]), (Some(500), [0, 0, 0]), (None, [1, 1, 1])] {
        let mut data = expiring_at_1000();
        assert_eq!(data.call(at, 100), Some(1000));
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
fn a_repeat_that_is_saved_after_its_date_leaves_time_for_a_later_one() {
    let mut data = expiring_at_1000();
    let late = data.run(Some(1000), Now::at(999));
    assert_eq!(data.sweep(Now::at(1000)), 0);
    let next = data.run(Some(9000), Now::at(1001));
    data.save(late);
    assert_eq!(data.sweep(Now::at(1010)), 1);
    assert_eq!(data.clone().sweep(Now::at(1000 + changes::GRACE as u64)), 0);
    data.save(next);
    assert_eq!([8999, 9000].map(|date| data.sweep(Now::at(date))), [2, 0]);
}

#[test]
fn a_date_that_had_passed_when_a_later_one_was_given_changes_nothing() {
    let mut data = Data::default();
    data.call(Some(2000), 1001);
    data.call(Some(1000), 999);
    assert_eq!(data.sweep(Now::at(1999)), 2);
}

#[test]
fn neither_kind_of_time_clears_a_key_alone() {
    let mut data = expiring_at_1000();
    assert_eq!(data.sweep(Now { date: 1_000_000, ..Now::at(500) }), 1);
    let ahead = Now { date: 500, ..Now::at(100_000) };
    data.save_first(data.run(Some(2000), ahead));
    assert_eq!(data.save(data.run(Some(2000), ahead)), Some(100_600));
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
