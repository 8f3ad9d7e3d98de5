//! A race for each of the design's rules. Each fails if its rule is taken out (`hence_causal::rules`).

use hence_causal::View;
use hence_lattice::{Family, Kind, Op, Origin, Span};
use hence_ledger::Tuning;
use hence_wire::message::append::{Attempt, Verdict};
use hence_wire::message::publish::Publish;
use hence_wire::message::replicate::{Replicate, Step};

use crate::cluster::{millis, seconds};
use crate::script::{Script, small};

#[test]
fn rule_1_time_is_not_closed_past_a_record_in_flight() {
    let mut script = Script::new(3, Tuning::default());
    let [leader, _, last] = script.members();
    script.follow(vec![Span::ALL]);
    script
        .hold(move |to, step| to == last && matches!(step, Step::Batch(batch) if !batch.entries.is_empty()));
    let attempt = script.attempt(1);
    script.submit(leader, attempt);
    script.wait(millis(100));
    let early = script.published();
    assert_eq!((early.keys.len(), script.verdicts().len()), (0, 0));

    script.release();
    script.wait(millis(20));
    assert!(matches!(script.verdicts()[..], [Verdict::Saved(stamp)] if stamp.time() > early.closed));
    assert_eq!(script.published().keys, [1]);
}

#[test]
fn rule_2_a_leader_that_is_cut_off_closes_nothing_that_its_successor_may_stamp() {
    let mut script = Script::new(4, Tuning::default());
    let [leader, ..] = script.members();
    script.follow(vec![Span::ALL]);
    script.hold(move |to, step| to == leader || matches!(step, Step::Batch(batch) if batch.epoch == 1));
    let clock = script.wall() + seconds(60);
    script
        .tell(leader, Publish::Taken { ledger: 0, stream: 0, through: Default::default(), clock, lag: None });
    script.await_next_epoch();
    assert!(script.published().closed <= script.epoch().start);
}

#[test]
fn rule_3_a_repeat_is_not_answered_until_the_first_attempt_is_saved() {
    let mut script = Script::new(3, Tuning::default());
    let [leader, _, last] = script.members();
    script
        .hold(move |to, step| to == last && matches!(step, Step::Batch(batch) if !batch.entries.is_empty()));
    for _ in 0..2 {
        let attempt = script.attempt(1);
        script.submit(leader, attempt);
    }
    script.wait(millis(100));
    assert!(script.verdicts().is_empty());

    script.release();
    script.wait(millis(20));
    let verdicts = script.verdicts();
    assert!(
        matches!(&verdicts[..], [Verdict::Saved(at), Verdict::Earlier { token, .. }] if token.contains(*at))
    );
}

#[test]
fn of_two_attempts_in_one_batch_that_are_each_others_marks_only_one_counts() {
    let mut script = Script::new(3, Tuning::default());
    let [leader, _, last] = script.members();
    script
        .hold(move |to, step| to == last && matches!(step, Step::Batch(batch) if !batch.entries.is_empty()));
    // The first keeps the other two waiting.
    for (key, mark) in [(9, 8), (1, 2), (2, 1)] {
        let mut attempt = script.attempt(key);
        (attempt.marks, attempt.claim.fingerprint) = (vec![mark], 7);
        script.submit(leader, attempt);
        script.wait(millis(20));
    }
    script.release();
    script.wait(millis(50));
    let verdicts = script.verdicts();
    assert!(
        matches!(verdicts[..], [Verdict::Saved(_), Verdict::Saved(_), Verdict::Earlier { .. }]),
        "{verdicts:?}"
    );
}

#[test]
fn rule_4_a_leader_judges_nothing_until_it_has_every_receipt() {
    let mut script = Script::new(6, Tuning::default());
    let stamp = script.write(1);
    script.wait(millis(200));
    let [first, second, third] = script.members();
    script.hold(|_, step| matches!(step, Step::Copy(Some(_), _)));
    script.kill(first);
    script.await_next_epoch();
    script.kill(second);
    script.kill(third);
    script.await_next_epoch();
    assert!(matches!(script.request(1), Verdict::NotNow));

    script.release();
    script.start(second);
    script.wait(seconds(2));
    script.expect_receipt(1, stamp);
}

#[test]
fn rule_4_receipts_outlive_their_records() {
    let mut script = Script::new(3, Tuning { table_bytes: 1 << 20, ..small() });
    let stamps: Vec<_> = (0..100).map(|key| script.write(key)).collect();
    script.registry.borrow_mut().trim = script.wall() + seconds(60);
    script.wait(seconds(5));
    assert!(script.replay().trimmed);
    (0..3).for_each(|node| script.kill(node));
    (0..3).for_each(|node| script.start(node));
    (0..).zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
}

#[test]
fn rule_5_a_sealed_member_acknowledges_nothing() {
    let mut script = Script::new(3, Tuning::default());
    let [leader, second, _] = script.members();
    script.hold(|_, step| matches!(step, Step::Seal { sure: false, .. } | Step::Standing(_)));
    let step = Step::Seal { epoch: script.epoch(), sure: true, above: None, copy_bytes: 0 };
    script.tell(second, Replicate { ledger: 0, from: 99, step });
    script.wait(millis(5));
    let attempt = script.attempt(1);
    script.submit(leader, attempt);
    script.wait(millis(100));
    assert!(script.verdicts().is_empty());
}

#[test]
fn rule_6_an_epoch_begins_with_its_inheritance_on_three_disks() {
    let mut script = Script::new(6, Tuning::default());
    let [leader, second, third] = script.members();
    script.hold(move |to, step| to == third && matches!(step, Step::Batch(batch) if batch.epoch == 1));
    let attempt = script.attempt(1);
    script.submit(leader, attempt);
    script.wait(millis(5));
    script.destroy(third);
    script.kill(leader);
    script.await_next_epoch();
    script.destroy(second);
    script.await_next_epoch();
    script.wait(millis(100));
    assert_eq!(script.replay().keys, [1]);
}

#[test]
fn rule_7_a_member_that_restarted_is_not_believed_alone() {
    let mut script = Script::new(6, Tuning::default());
    let [first, second, third] = script.members();
    let old = script.disk(third).image();
    let stamp = script.write(1);
    [first, second, third].into_iter().for_each(|node| script.kill(node));
    script.disk(third).restore(old);
    script.start(third);
    script.wait(seconds(3));
    assert_eq!(script.epoch().number, 1);
    assert!(script.waiting_for()[0].contains("hence ledger recover 0"));

    script.start(first);
    script.start(second);
    script.expect_receipt(1, stamp);
}

#[test]
fn rule_8_a_remove_that_saw_references_on_a_very_old_snapshot_runs_again() {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| (map.settings.request_limit, map.settings.history) = (seconds(1), seconds(3)));
    let snapshot = script.write(0).time();
    let insert = script.write(1);
    let by_reference = Origin::new(insert, View::at(snapshot)).token();
    let mut key = 1;
    let mut ask = |script: &mut Script, op: &Op, view: &View| {
        key += 1;
        let mut attempt = Attempt { view: view.clone(), ..script.attempt(key) };
        attempt.writes_mut()[0].family = Family::new("app", "members", Kind::Set);
        attempt.writes_mut()[0].op = op.clone();
        script.ask(attempt)
    };
    let remove = Op::Remove("member".into());
    assert!(matches!(ask(&mut script, &remove, &by_reference), Verdict::Saved(_)), "it is fresh");

    // Stores may now merge the insert with concurrent ones, which this remove has not seen.
    script.wait(seconds(3));
    let Verdict::Behind(mut newer) = ask(&mut script, &remove, &by_reference) else {
        panic!("the stale remove was not sent back")
    };
    assert!(newer.snapshot() >= insert.time());
    assert_eq!(script.replay().keys, [0, 1, 2]);

    newer.join(&View::at(script.wall()));
    assert!(matches!(ask(&mut script, &remove, &newer), Verdict::Saved(_)), "it has run again");
    let confined = Op::RemoveSeen("member".into(), Box::new(by_reference.clone()));
    assert!(matches!(ask(&mut script, &confined, &newer), Verdict::Behind(_)), "its token is as stale");
    assert!(matches!(ask(&mut script, &remove, &View::at(snapshot)), Verdict::Saved(_)), "no references");
    let add = Op::Insert("member".into());
    assert!(matches!(ask(&mut script, &add, &by_reference), Verdict::Saved(_)), "it removes nothing");
}

#[test]
fn rule_66_a_longer_history_lets_no_older_remove_through() {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| {
        map.settings.first_history = Some(seconds(3));
        map.settings.history = seconds(120);
    });
    let snapshot = script.write(0).time();
    let view = Origin::new(script.write(1), View::at(snapshot)).token();
    script.wait(seconds(3));
    let confined = Op::RemoveSeen("member".into(), Box::new(view.clone()));
    for (key, op) in [(2, Op::Remove("member".into())), (3, confined)] {
        let mut attempt = Attempt { view: view.clone(), ..script.attempt(key) };
        attempt.writes_mut()[0].family = Family::new("app", "members", Kind::Set);
        attempt.writes_mut()[0].op = op;
        assert!(matches!(script.ask(attempt), Verdict::Behind(_)));
    }
}

#[test]
fn rule_9_records_stay_until_the_stores_have_them() {
    let mut script = Script::new(3, small());
    for key in 0..100 {
        script.write(key);
    }
    script.wait(seconds(10));
    assert_eq!(script.replay().keys, Vec::from_iter(0..100));
}
