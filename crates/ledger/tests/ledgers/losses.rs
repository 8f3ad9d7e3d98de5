//! What is left after an operator has given up some of a ledger's history.

use hence_causal::{Time, View};
use hence_lattice::Span;
use hence_ledger::{Disk, Tuning};
use hence_simnet::Fate;
use hence_wire::loss::{Kept, Prefix, Settlement};
use hence_wire::map::NodeId;
use hence_wire::message::append::{Issued, Verdict};
use hence_wire::message::control::Control;
use hence_wire::message::publish::Publish;
use hence_wire::{Message, Settings};

use crate::clocks::{DAY, set_clocks};
use crate::cluster::{millis, seconds};
use crate::script::{Published, Script, small, stamp_of};
use crate::service::guarded;

pub fn dated(script: &mut Script, key: u64, date: Time) -> Verdict {
    let mut attempt = script.attempt(key);
    attempt.claim.issued = Issued::Dated(date);
    script.ask(attempt)
}

fn replay_after(script: &mut Script, after: Time) -> Published {
    let follow = Publish::Follow {
        ledger: 0,
        stream: 0,
        after: Some(after),
        spans: vec![Span::ALL],
        losses: usize::MAX,
    };
    script.tell(script.members()[0], follow);
    script.wait(millis(100));
    script.published()
}

/// Has every disk of the ledger lost, and then the ledger recovered.
fn lose_everything(script: &mut Script) {
    script.members().into_iter().for_each(|node| script.destroy(node));
    script.wait(seconds(2));
    script.recover();
}

/// Settles the end of the log, as if the stores had records of it until `newest`.
fn settle(script: &mut Script, newest: Time) {
    let loss = script.epoch().losses[0].stretch;
    script.edit(|map| {
        let prefix = Prefix { frontier: newest, newest };
        let kept = vec![Kept { spans: vec![Span::ALL], prefix, version: map.version }];
        map.settlements.push(Settlement { ledger: 0, loss, floor: Time::ZERO, changed: newest, kept });
    });
}

/// A gateway tries a call again for as long as its time lasts, which may be until after a prompt recovery.
#[test]
fn rule_93_a_call_that_outlasts_the_loss_of_its_receipt_is_not_applied_again() {
    for issued in [Issued::After, |sent| Issued::Undated { sent }] {
        let mut script = Script::new(6, Tuning::default());
        let call = |script: &mut Script, key, floor| {
            let mut attempt = script.attempt(key);
            attempt.claim.issued = issued(floor);
            script.ask(attempt)
        };
        let floor = script.write(0).time();
        let stamp = stamp_of(call(&mut script, 1, floor));
        lose_everything(&mut script);
        settle(&mut script, stamp.time());
        assert!(matches!(call(&mut script, 1, floor), Verdict::KeyExpired));
        let floor = script.write(2).time();
        stamp_of(call(&mut script, 3, floor));
    }
}

#[test]
fn a_log_that_begins_afresh_does_not_pass_for_the_whole_history_or_take_an_old_key_as_new() {
    let mut script = Script::new(6, Tuning::default());
    let date = script.wall();
    let stamp = stamp_of(dated(&mut script, 1, date));
    lose_everything(&mut script);
    assert!(matches!(dated(&mut script, 1, date), Verdict::NotNow), "it waits for the stores");
    settle(&mut script, stamp.time());
    assert!(matches!(dated(&mut script, 1, date), Verdict::KeyExpired));
    let date = script.wall();
    assert!(matches!(dated(&mut script, 2, date), Verdict::Saved(_)));

    let loss = script.replay().lost.expect("a follower is told");
    assert_eq!((loss.after, replay_after(&mut script, loss.through).keys), (Time::ZERO, vec![2]));
}

/// Cluster time is a day ahead of the date, and no ledger node that is left knows that.
#[test]
fn rule_175_a_recovered_ledger_goes_on_above_what_followers_have_passed() {
    let mut script = Script::new(6, Tuning::default());
    script.write(0);
    set_clocks(&mut script, -DAY);
    let passed = script.write(1).time();
    script.registry.borrow_mut().closed = passed;
    (0..6).for_each(|node| script.destroy(node));
    (0..6).for_each(|node| script.start(node));
    script.wait(seconds(2));
    script.recover();
    assert!(script.epoch().losses[0].stretch.through >= passed, "the loss leaves out a record");
    assert!(script.write(2).time() > passed);
}

/// Otherwise a store that has yet to fold anything could not be told from an emptied one, and its ranges would wait.
#[test]
fn rule_122_a_log_that_has_had_no_record_is_not_one_that_begins_afresh() {
    let mut script = Script::new(6, Tuning::default());
    script.wait(seconds(1));
    let members = script.members();
    members.into_iter().for_each(|node| script.kill(node));
    script.start(members[2]);
    script.wait(seconds(2));
    script.recover();
    script.write(0);
    let loss = script.replay().lost.expect("the other two may have had more");
    assert!(loss.after > Time::ZERO);
    assert_eq!(replay_after(&mut script, loss.through).keys, [0]);
}

/// The settlement leaves the map once the stores are past it. No record has been saved, so the log is not trimmed.
#[test]
fn an_old_key_does_not_wait_for_a_settlement_that_has_come_and_gone() {
    let mut script = Script::new(6, Tuning::default());
    let date = script.wall();
    stamp_of(dated(&mut script, 1, date));
    lose_everything(&mut script);
    script.registry.borrow_mut().trim = script.epoch().start + seconds(1);
    script.wait(seconds(5));
    assert!(matches!(dated(&mut script, 1, date), Verdict::KeyExpired));
}

#[test]
fn an_old_key_is_taken_if_the_stores_have_kept_nothing_of_what_was_lost() {
    let mut script = Script::new(6, Tuning::default());
    let date = script.wall();
    lose_everything(&mut script);
    settle(&mut script, Time::ZERO);
    stamp_of(dated(&mut script, 1, date));
}

#[test]
fn clocks_that_were_far_ahead_at_a_recovery_cost_no_new_key_once_they_are_right() {
    let mut script = Script::new(6, Tuning::default());
    let before = script.wall();
    let stamp = stamp_of(dated(&mut script, 1, before));
    set_clocks(&mut script, 7 * DAY);
    script.wait(seconds(2));
    let during = before + seconds(7 * 86_400);
    stamp_of(dated(&mut script, 2, during));
    lose_everything(&mut script);
    settle(&mut script, stamp.time());
    set_clocks(&mut script, 0);
    script.wait(seconds(5));
    let date = script.wall();
    stamp_of(dated(&mut script, 3, date));
    assert!(matches!(dated(&mut script, 1, before), Verdict::KeyExpired));
    assert!(matches!(dated(&mut script, 2, during), Verdict::KeyExpired));
}

#[test]
fn rule_134_a_key_that_is_ahead_of_its_date_is_not_applied_again_if_its_receipt_was_lost() {
    let mut script = Script::new(6, Tuning::default());
    script.edit(|map| map.settings.receipt_life = seconds(200));
    let ahead = |script: &Script| script.wall() + seconds(60);
    let date = ahead(&script);
    let stamp = stamp_of(dated(&mut script, 1, date));
    lose_everything(&mut script);
    settle(&mut script, stamp.time());
    assert!(matches!(dated(&mut script, 1, date), Verdict::KeyExpired));

    // Right clocks are served at once, and this one when its dates are later than any that was taken.
    let date = script.wall() + seconds(1);
    stamp_of(dated(&mut script, 2, date));
    script.wait(seconds(45));
    let date = ahead(&script);
    stamp_of(dated(&mut script, 3, date));
}

/// Once its date has come, nothing that is left tells such a key from a new one.
#[test]
#[should_panic(expected = "it is applied again")]
fn known_issue_a_key_dated_after_a_recovery_is_applied_again_if_its_receipt_was_lost() {
    let mut script = Script::new(6, Tuning::default());
    let date = script.wall() + seconds(60);
    let stamp = stamp_of(dated(&mut script, 1, date));
    lose_everything(&mut script);
    settle(&mut script, stamp.time());
    script.wait(seconds(60));
    assert!(!matches!(dated(&mut script, 1, date), Verdict::Saved(_)), "it is applied again");
}

#[test]
fn a_hole_costs_only_what_lay_in_it_whichever_member_leads() {
    for survivor in 0..3 {
        let mut script = Script::new(3, Tuning { table_bytes: 1 << 20, ..small() });
        let stamps = Vec::from_iter((0..9).map(|key| {
            script.wait(millis(500));
            script.write(if key == 4 { 123_456_789 } else { key })
        }));
        script.wait(millis(200));
        (0..3).for_each(|node| script.kill(node));
        (0..3).filter(|&node| node != survivor).for_each(|node| script.destroy(node));
        rot(&script, survivor, |_| true);
        (0..3).for_each(|node| script.start(node));
        script.wait(seconds(4));
        assert!(script.waiting_for()[0].contains("no running node has"), "{:?}", script.waiting_for());
        script.recover();

        for _ in 0..2 {
            (0..9).filter(|&key| key != 4).for_each(|key| script.expect_receipt(key, stamps[key as usize]));
            assert!(matches!(dated(&mut script, 123_456_789, stamps[4].time()), Verdict::KeyExpired));
            let Published { keys, lost, .. } = script.replay();
            assert_eq!(keys, [0, 1, 2, 3]);
            assert_eq!(replay_after(&mut script, lost.unwrap().through).keys, [5, 6, 7, 8]);
            assert!(script.audit().is_empty());
            (0..3).for_each(|node| script.kill(node));
            (0..3).for_each(|node| script.start(node));
        }
    }
}

/// Nine writes come with no pause, so only the fifth batch says that the fourth was saved. It rots on the last disk.
fn lose_one_batch(find_damage: impl FnOnce(&mut Script, NodeId)) {
    let mut script = Script::new(3, Tuning { table_bytes: 1 << 20, segment_bytes: 1 << 20, ..small() });
    script.wait(millis(500));
    (0..9).for_each(|key| _ = script.write(if key == 4 { 123_456_789 } else { key }));
    script.wait(seconds(1));
    script.write(9);
    let [survivor, lost @ ..] = script.members();
    lost.into_iter().for_each(|node| script.destroy(node));
    rot(&script, survivor, |_| true);
    find_damage(&mut script, survivor);
    lost.into_iter().for_each(|node| script.start(node));
    script.wait(seconds(4));
    script.recover();
    script.wait(seconds(1));
    let Published { keys, lost, .. } = script.replay();
    assert_eq!(keys, [0, 1, 2, 3]);
    assert_eq!(replay_after(&mut script, lost.unwrap().through).keys, [5, 6, 7, 8, 9]);
    assert!(script.audit().is_empty());
}

#[test]
fn rule_320_a_restart_keeps_the_batch_that_only_a_damaged_one_said_was_saved() {
    lose_one_batch(|script, node| {
        script.kill(node);
        script.start(node);
    });
}

#[test]
fn a_read_that_finds_a_damaged_batch_keeps_its_neighbours() {
    lose_one_batch(|_, _| {});
}

#[test]
fn a_scrub_that_finds_a_damaged_batch_keeps_its_neighbours() {
    lose_one_batch(|script, node| {
        script.wait(Settings::default().scrub_rest + seconds(1));
        assert!(script.disk(node).clone().list().unwrap().iter().any(|file| file.ends_with(".copy")));
    });
}

/// Changes the text `123456789` in these of a node's files.
fn rot(script: &Script, node: NodeId, is_wanted: impl Fn(&String) -> bool) {
    let mut disk = script.disk(node).clone();
    for file in disk.list().unwrap().into_iter().filter(is_wanted) {
        let at = disk.read(&file, 0, usize::MAX).unwrap().windows(9).position(|it| it == b"123456789");
        at.into_iter().for_each(|at| disk.commit(&file, at as u64, b"0").unwrap());
    }
}

/// The log is filled with nothing there, so receipts that were made from it would pass for all.
#[test]
fn rule_206_receipts_are_not_made_afresh_from_a_hole_in_the_records() {
    lose_files_after_a_hole(&[".receipts"], false);
}

#[test]
fn rule_206_a_member_that_has_lost_its_epoch_too_knows_the_holes_from_the_map() {
    lose_files_after_a_hole(&[".receipts", ".epoch"], false);
}

/// A controller that is cut off from the registry may be the first to answer.
#[test]
fn rule_206_a_member_that_cannot_know_the_holes_makes_no_receipts() {
    lose_files_after_a_hole(&[".receipts", ".epoch"], true);
}

/// A record is given up whose receipt is sound. One member's files with these endings are then zeroed.
fn lose_files_after_a_hole(endings: &[&str], starts_with_an_old_map: bool) {
    let mut script = Script::new(3, Tuning { table_bytes: 1, ..small() });
    let stamps = Vec::from_iter((0..9).map(|key| {
        script.wait(millis(500));
        script.write(if key == 4 { 123_456_789 } else { key })
    }));
    script.wait(millis(200));
    let is_table = |file: &String| file.ends_with(".receipts");
    for node in 0..3 {
        script.kill(node);
        rot(&script, node, |file| !is_table(file));
    }
    (0..3).for_each(|node| script.start(node));
    script.wait(seconds(4));
    let old = script.map();
    script.recover();
    script.wait(seconds(2));

    script.kill(0);
    let mut disk = script.disk(0).clone();
    for file in disk.list().unwrap().into_iter().filter(|file| endings.iter().any(|it| file.ends_with(it))) {
        let length = disk.read(&file, 0, usize::MAX).unwrap().len();
        disk.commit(&file, 0, &vec![0; length]).unwrap();
    }
    script.start(0);
    if starts_with_an_old_map {
        let (registry, to) = (script.registry.clone(), script.address(0));
        let latest = std::mem::replace(&mut registry.borrow_mut().map, old);
        script.world.set_filter(move |it| match it.message {
            Message::Control(Control::Propose(_)) => Fate::Break,
            Message::Control(Control::Map(_)) if it.to != to => Fate::Break,
            _ => Fate::Deliver,
        });
        script.wait(millis(100));
        registry.borrow_mut().map = latest;
        script.release();
    }
    script.wait(seconds(4));
    assert_eq!(script.audit(), [""; 0]);
    script.expect_receipt(123_456_789, stamps[4]);
}

/// The stores may have kept the guard's last write, which the ledger can no longer name.
#[test]
fn rule_262_a_guarded_attempt_from_before_a_loss_must_run_again() {
    let mut script = Script::new(6, Tuning::default());
    let first = stamp_of(guarded(&mut script, 1, View::default()));
    lose_everything(&mut script);
    settle(&mut script, first.time());
    let verdict = guarded(&mut script, 2, View::default());
    let Verdict::Behind(view) = verdict else { panic!("it has not seen the first: {verdict:?}") };
    assert!(view.contains(first));
    stamp_of(guarded(&mut script, 2, view));
}
