//! Wall clocks that are all wrong. The stand-in controller's clock is their median.

use hence_causal::Time;
use hence_ledger::Tuning;
use hence_wire::Settings;
use hence_wire::backup::Target;
use hence_wire::map::NodeId;
use hence_wire::message::append::{Attempt, Claim, Issued, Verdict};
use hence_wire::message::control::Detail;

use crate::cluster::{millis, seconds};
use crate::script::{Script, small, stamp_of};

pub const DAY: i64 = 86_400;
const LIFE: u64 = 10;

fn script() -> Script {
    let mut script = Script::new(3, small());
    script.edit(|map| map.settings.receipt_life = seconds(LIFE));
    script
}

pub fn set_clocks(script: &mut Script, error: i64) {
    let controller = script.controller;
    script.world.set_wall_error(controller, error);
    script.wait(seconds(1));
}

fn date(script: &Script, error: i64) -> Time {
    Time(script.wall().0.saturating_add_signed(error * 1_000_000))
}

fn dated(script: &mut Script, key: u64, date: Time) -> Verdict {
    let attempt = script.attempt(key);
    script.ask(Attempt { claim: Claim { issued: Issued::Dated(date), ..attempt.claim }, ..attempt })
}

/// Saves a key from a client whose clock is off by `error`, and returns its date.
fn write(script: &mut Script, key: u64, error: i64) -> Time {
    let date = date(script, error);
    stamp_of(dated(script, key, date));
    date
}

/// Saves a key a second for two lives of a receipt.
fn keep_writing(script: &mut Script, first_key: u64, error: i64) {
    for key in first_key..first_key + 2 * LIFE {
        write(script, key, error);
        script.wait(seconds(1));
    }
}

fn restart_with_clocks(script: &mut Script, error: i64) {
    (0..3).for_each(|node: NodeId| {
        let host = script.host(node);
        script.world.kill(host);
    });
    set_clocks(script, error);
    (0..3).for_each(|node| script.start(node));
    script.await_next_epoch();
}

#[test]
fn a_glitch_does_not_move_cluster_time() {
    for error in [DAY, -DAY] {
        let mut script = script();
        script.write(0);
        set_clocks(&mut script, error);
        script.wait(seconds(2));
        write(&mut script, 1, 0);
        let leader = script.members()[0];
        let host = script.host(leader);
        script.world.kill(host);
        script.start(leader);
        script.await_next_epoch();
        write(&mut script, 2, 0);
        set_clocks(&mut script, 0);
        let stamp = script.write(3).time();
        assert!(stamp.since(script.wall()).max(script.wall().since(stamp)) < seconds(2));
    }
}

#[test]
fn keys_from_a_wrong_date_stay_refused_and_expire_no_others() {
    for (error, for_long) in [(DAY, false), (DAY, true), (-DAY, false), (-DAY, true)] {
        let mut script = script();
        let before = write(&mut script, 0, 0);
        set_clocks(&mut script, error);
        let during = write(&mut script, 1, error);
        assert!(matches!(dated(&mut script, 0, before), Verdict::Earlier { .. }));
        if for_long {
            keep_writing(&mut script, 100, error);
        }
        set_clocks(&mut script, 0);
        keep_writing(&mut script, 200, 0);
        for error in [0, error] {
            set_clocks(&mut script, error);
            assert!(matches!(dated(&mut script, 0, before), Verdict::KeyExpired));
            assert!(matches!(dated(&mut script, 1, during), Verdict::KeyExpired));
        }
    }
}

#[test]
fn clients_with_either_date_write_after_a_restart_with_other_clocks() {
    for error in [-DAY, 7 * DAY] {
        let mut script = script();
        keep_writing(&mut script, 100, 0);
        let last = write(&mut script, 0, 0);
        restart_with_clocks(&mut script, error);
        assert!(matches!(dated(&mut script, 0, last), Verdict::Earlier { .. }));
        write(&mut script, 1, 0);
        keep_writing(&mut script, 200, error);
        keep_writing(&mut script, 300, 0);
        assert!(matches!(dated(&mut script, 0, last), Verdict::KeyExpired));
    }
}

#[test]
fn cluster_time_takes_up_a_jump_once_the_controllers_do_however_long_it_has_lasted() {
    let mut script = script();
    script.write(0);
    restart_with_clocks(&mut script, 7 * DAY);
    script.wait(seconds(LIFE + 1));
    assert!(script.write(2).time() < date(&script, 2));
    script.registry.borrow_mut().date = None;
    script.wait(seconds(1));
    assert!(script.write(1).time() > date(&script, 7 * DAY - 1));
}

#[test]
fn a_clock_that_is_set_back_does_not_revive_a_forgotten_key() {
    let mut script = script();
    let first = write(&mut script, 0, 0);
    keep_writing(&mut script, 100, 0);
    restart_with_clocks(&mut script, -2 * LIFE as i64);
    assert!(matches!(dated(&mut script, 0, first), Verdict::KeyExpired));
}

#[test]
fn one_fast_client_expires_nobody_elses_keys() {
    let mut script = script();
    for key in 0..5 * LIFE {
        write(&mut script, key, 25);
        write(&mut script, 100 + key, 0);
        script.wait(seconds(1));
    }
}

#[test]
fn a_gateways_key_is_applied_once_whatever_the_date() {
    let mut script = script();
    let floor = script.write(0).time();
    let attempt = script.attempt(1);
    let attempt = Attempt { claim: Claim { issued: Issued::After(floor), ..attempt.claim }, ..attempt };
    stamp_of(script.ask(attempt.clone()));
    set_clocks(&mut script, DAY);
    assert!(matches!(script.ask(attempt.clone()), Verdict::Earlier { .. }));
    set_clocks(&mut script, -DAY);
    script.wait(seconds(2 * LIFE));
    assert!(matches!(script.ask(attempt), Verdict::KeyExpired));
}

fn undated(script: &mut Script, key: u64, sent: Time) -> Verdict {
    let attempt = script.attempt(key);
    script.ask(Attempt { claim: Claim { issued: Issued::Undated { sent }, ..attempt.claim }, ..attempt })
}

#[test]
fn a_retry_that_came_within_the_life_is_not_applied_however_late_it_is_judged() {
    for came_after in [0, LIFE / 2, LIFE] {
        let mut script = script();
        let first = script.wall();
        stamp_of(undated(&mut script, 0, first));
        script.wait(seconds(came_after));
        let sent = script.wall();
        let mut verdicts = Vec::new();
        for _ in 0..30 * LIFE {
            verdicts.push(undated(&mut script, 0, sent));
            script.wait(millis(100));
        }
        assert!(verdicts.iter().all(|it| matches!(it, Verdict::Earlier { .. } | Verdict::Late(_))));
        assert!(matches!(verdicts[..], [Verdict::Earlier { .. }, .., Verdict::Late(_)]));
        // Nor when its gateway has dated it again, by its age and the time that it was told.
        let Some(Verdict::Late(time)) = verdicts.pop() else { unreachable!() };
        let sent = time - script.wall().since(sent);
        assert!(matches!(undated(&mut script, 0, sent), Verdict::Late(_)));
        // In a call that comes now, the key is new.
        let sent = script.wall();
        stamp_of(undated(&mut script, 0, sent));
    }
}

/// The verdict on a retry that came just within the life, and was held up until the receipt had gone and a setting had changed.
fn held_up_retry(life: u64, request_limit: u64, change: impl FnOnce(&mut Settings)) -> Verdict {
    let mut script = script();
    script.edit(|map| {
        (map.settings.receipt_life, map.settings.request_limit) = (seconds(life), seconds(request_limit))
    });
    let first = script.wall();
    stamp_of(undated(&mut script, 0, first));
    script.wait(seconds(life));
    let sent = script.wall();
    while matches!(undated(&mut script, 0, sent), Verdict::Earlier { .. }) {
        script.wait(millis(100));
    }
    script.edit(|map| change(&mut map.settings));
    script.wait(seconds(1));
    undated(&mut script, 0, sent)
}

#[test]
fn a_retry_that_was_held_up_is_not_applied_because_the_life_has_been_raised() {
    let verdict = held_up_retry(LIFE, 30, |settings| settings.receipt_life = seconds(3600));
    assert!(matches!(verdict, Verdict::Late(_)), "{verdict:?}");
}

#[test]
fn a_retry_that_was_held_up_is_not_applied_because_the_request_limit_has_been_raised() {
    let verdict = held_up_retry(60, 1, |settings| settings.request_limit = seconds(30));
    assert!(!matches!(verdict, Verdict::Saved(_)), "it was applied again");
}

#[test]
fn a_call_that_comes_after_the_request_limit_has_been_raised_may_take_that_long() {
    let mut script = script();
    script.edit(|map| (map.settings.receipt_life, map.settings.request_limit) = (seconds(60), seconds(1)));
    let sent = script.wall();
    stamp_of(undated(&mut script, 0, sent));
    script.wait(seconds(90));
    script.edit(|map| map.settings.request_limit = seconds(12));
    script.wait(seconds(1));
    let sent = script.wall();
    script.wait(seconds(12));
    stamp_of(undated(&mut script, 1, sent));
}

#[test]
fn a_new_call_from_a_gateway_whose_floor_stands_still_is_told_a_time_by_which_it_is_served() {
    let mut script = script();
    let floor = script.wall();
    stamp_of(undated(&mut script, 0, floor));
    script.wait(seconds(3 * LIFE));
    let Verdict::Late(time) = undated(&mut script, 1, floor) else { panic!("it is not refused") };
    assert!(stamp_of(undated(&mut script, 1, time)).time() > time);
}

/// Has an operator accept wall clocks that are a day ahead.
fn accept_a_jump(script: &mut Script) {
    set_clocks(script, DAY);
    script.registry.borrow_mut().date = None;
    script.wait(millis(600));
}

#[test]
fn calls_that_are_dated_from_just_before_an_accepted_jump_are_served() {
    let mut script = script();
    keep_writing(&mut script, 100, 0);
    accept_a_jump(&mut script);
    for key in 0..4 {
        let sent = script.wall();
        assert!(stamp_of(undated(&mut script, key, sent)).time() > date(&script, DAY - 2));
        script.wait(seconds(1));
    }
}

#[test]
fn no_jump_lets_a_retry_that_was_held_up_be_applied_again() {
    for jumps_after in [LIFE, LIFE + 3, LIFE + 6, LIFE + 9, 2 * LIFE, 3 * LIFE] {
        let mut script = script();
        let first = script.wall();
        stamp_of(undated(&mut script, 0, first));
        script.wait(seconds(jumps_after));
        accept_a_jump(&mut script);
        let mut retry = || {
            script.wait(millis(200));
            undated(&mut script, 0, first + seconds(LIFE))
        };
        let verdicts = Vec::from_iter((0..20 * LIFE).map(|_| retry()));
        assert!(verdicts.iter().all(|it| matches!(it, Verdict::Earlier { .. } | Verdict::Late(_))));
        assert!(matches!(verdicts.last(), Some(Verdict::Late(_))), "the receipt is kept for good");
    }
}

#[test]
fn a_leader_says_when_the_clocks_repeat_forgotten_dates() {
    let refusal = |script: &Script| {
        let registry = script.registry.borrow();
        let Detail::Ledger(ledgers) = &registry.reports[&script.members()[0]].detail else { panic!() };
        ledgers[0].refusal.clone()
    };
    let mut script = script();
    (0..3).for_each(|round| keep_writing(&mut script, 100 * round, 0));
    assert_eq!(refusal(&script), None);
    set_clocks(&mut script, -4 * LIFE as i64);
    assert!(refusal(&script).is_some_and(|why| why.contains("410")));
    set_clocks(&mut script, 0);
    assert_eq!(refusal(&script), None);
}

/// Sets the clocks of some of the ledger's members, which the stand-in controller knows nothing of.
fn set_members_clocks(script: &mut Script, places: &[usize], error: i64) {
    for &place in places {
        let host = script.host(script.members()[place]);
        script.world.set_wall_error(host, error);
    }
}

/// Sends a dated key once, and returns what it is told.
fn first_verdict(script: &mut Script, key: u64, date: Time) -> Verdict {
    let attempt = script.attempt(key);
    let leader = script.members()[0];
    script
        .submit(leader, Attempt { claim: Claim { issued: Issued::Dated(date), ..attempt.claim }, ..attempt });
    script.wait(millis(20));
    script.verdicts().pop().expect("it is answered within a round")
}

#[test]
fn a_key_with_the_new_date_is_told_to_retry_until_the_ledger_has_heard_of_a_jump() {
    for error in [DAY, -DAY] {
        // Any of the members may be among the few whose clocks stay behind.
        for places in [&[0, 1, 2][..], &[0], &[2], &[]] {
            let mut script = script();
            script.wait(seconds(5));
            set_members_clocks(&mut script, places, error);
            let (date, controller) = (date(&script, error), script.controller);
            script.world.set_wall_error(controller, error);
            assert!(matches!(first_verdict(&mut script, 0, date), Verdict::DateUnchecked));
            set_clocks(&mut script, error);
            stamp_of(first_verdict(&mut script, 0, date));
        }
    }
}

#[test]
fn a_misdated_key_is_refused_once_the_clocks_have_been_read_and_not_before() {
    for (error, places) in [(DAY, &[][..]), (DAY, &[1]), (-DAY, &[]), (-DAY, &[1])] {
        let mut script = script();
        let controller = script.controller;
        script.world.pause(controller);
        set_members_clocks(&mut script, places, error);
        let date = date(&script, error);
        for _ in 0..2 {
            assert!(matches!(first_verdict(&mut script, 0, date), Verdict::DateUnchecked));
            script.wait(seconds(5));
        }
        script.world.resume(controller);
        script.wait(millis(300));
        match first_verdict(&mut script, 0, date) {
            Verdict::KeyFromFuture if error > 0 => {}
            Verdict::KeyExpired if error < 0 => {}
            other => panic!("{other:?}"),
        }
        // That reading says nothing of a key that comes after it.
        assert!(matches!(first_verdict(&mut script, 1, date), Verdict::DateUnchecked));
    }
}

#[test]
fn a_key_that_expired_while_the_date_was_stale_is_not_called_early() {
    let mut script = script();
    let (controller, made) = (script.controller, date(&script, DAY));
    script.world.pause(controller);
    script.world.set_wall_error(controller, DAY);
    set_members_clocks(&mut script, &[0, 1, 2], DAY);
    script.wait(seconds(LIFE + 1));
    assert!(matches!(first_verdict(&mut script, 0, made), Verdict::DateUnchecked));
    script.world.resume(controller);
    assert!(!matches!(dated(&mut script, 0, made), Verdict::KeyFromFuture | Verdict::DateUnchecked));
}

#[test]
fn rule_860_a_jump_of_cluster_time_does_not_shorten_the_hold_for_a_backup() {
    let mut script = Script::new(3, small());
    let (keep, renew_after, hold_bytes) = (seconds(60), seconds(60), u64::MAX);
    let target = Target { id: 1, to: "backup".into(), access: None, label: 1, keep, renew_after, hold_bytes };
    script.edit(|map| (map.backup, map.settings.purge_after) = (Some(target), seconds(2)));
    script.wait(seconds(31));
    script.registry.borrow_mut().backed_up = Some(script.wall() - seconds(1));
    (0..100).for_each(|key| _ = script.write(key));
    script.registry.borrow_mut().trim = script.wall() + seconds(60);
    set_clocks(&mut script, 29);
    script.wait(seconds(20));
    assert_eq!(script.replay().keys.len(), 100);
    script.wait(seconds(20));
    assert!(script.replay().trimmed);
}

#[test]
fn failovers_in_quick_succession_take_no_stamp_a_second_ahead_of_the_date() {
    let mut script = Script::new(5, Tuning { reservation: millis(1500), ..small() });
    for key in 0..20 {
        let leader = script.members()[0];
        script.kill(leader);
        script.await_next_epoch();
        script.start(leader);
        let lead = script.write(key).time().since(script.wall());
        assert!(lead <= millis(760), "failover {key} gave a lead of {lead:?}");
    }
}

#[test]
fn a_failover_does_not_wait_for_a_date_that_has_stepped_back() {
    let mut script = Script::new(5, small());
    script.write(0);
    set_clocks(&mut script, -25);
    script.wait(seconds(2));
    let (leader, began) = (script.members()[0], script.wall());
    script.kill(leader);
    script.await_next_epoch();
    script.write(1);
    assert!(script.wall().since(began) < seconds(1));
}
