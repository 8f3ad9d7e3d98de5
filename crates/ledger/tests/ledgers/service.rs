//! What a ledger that nothing is wrong with does for executors and followers.

use std::time::Duration;

use hence_causal::LedgerId;
use hence_causal::{Time, View};
use hence_lattice::{Family, Kind, Op, Place, Span, Write};
use hence_ledger::Tuning;
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::map::{App, CodeId, Declaration, Manifest, Scale};
use hence_wire::message::append::{Attempt, Claim, Follows, Issued, Link, Purpose, Verdict};
use hence_wire::message::control::Control;
use hence_wire::message::invoke::Outcome;
use hence_wire::message::publish::{Publish, WINDOW_BYTES};

use crate::cluster::{millis, seconds};
use crate::script::{Script, small, stamp_of};

fn dated(script: &mut Script, key: u64, issued: Time) -> Verdict {
    let attempt = script.attempt(key);
    script.ask(Attempt { claim: Claim { issued: Issued::Dated(issued), ..attempt.claim }, ..attempt })
}

pub fn guarded(script: &mut Script, key: u64, view: View) -> Verdict {
    let attempt = script.attempt(key);
    script.ask(Attempt { guard: Some(7), view, ..attempt })
}

#[test]
fn a_throw_is_remembered_and_not_published() {
    let mut script = Script::new(3, Tuning::default());
    let thrown = Outcome::Threw("no".into());
    let attempt =
        Attempt { purpose: Purpose::commit(Vec::new()), outcome: thrown.clone(), ..script.attempt(1) };
    assert!(matches!(script.ask(attempt.clone()), Verdict::Saved(_)));
    assert!(matches!(script.request(1), Verdict::Earlier { outcome, .. } if outcome == thrown));
    let other = Attempt { claim: Claim { fingerprint: 2, ..attempt.claim }, ..attempt };
    assert!(matches!(script.ask(other), Verdict::KeyReused));
    assert_eq!(script.replay().keys, [0; 0]);
}

#[test]
fn a_record_is_stamped_above_all_that_it_saw() {
    let mut script = Script::new(3, Tuning::default());
    let ahead = script.wall() + seconds(7200);
    let attempt = Attempt { view: View::at(ahead), ..script.attempt(1) };
    assert!(stamp_of(script.ask(attempt)).time() > ahead);
}

/// Runs a quick guarded request in each step of about 20 ms, beside request 2, which takes 5 steps, and request 1, the
/// slowest. Each is run again as an executor would. Returns the requests that were saved, in order.
fn contend(steps_of_the_slowest: u32, runs_of_the_slowest: usize, steps: u32) -> Vec<u64> {
    let mut script = Script::new(3, Tuning::default());
    let mut requests =
        [(100, 1, usize::MAX), (2, 5, usize::MAX), (1, steps_of_the_slowest, runs_of_the_slowest)]
            .map(|(key, steps, runs)| (key, steps, runs, View::default()));
    let mut ask_once = |key, steps, view: &View| {
        let run = steps * millis(20);
        let rerun_within = Attempt::time_to_rerun(run, millis(30_000) - run);
        let attempt = Attempt { guard: Some(7), view: view.clone(), rerun_within, ..script.attempt(key) };
        script.submit(script.members()[0], attempt);
        script.wait(millis(10));
        script.verdicts().pop().expect("it has been judged")
    };
    let mut saved = Vec::new();
    for step in 1..=steps {
        for (key, steps, runs, view) in requests.iter_mut().filter(|it| step % it.1 == 0 && it.2 > 0) {
            let mut verdict = ask_once(*key, *steps, view);
            if let (Verdict::Behind(token), 100..) = (&verdict, *key) {
                verdict = ask_once(*key, *steps, token);
            }
            match verdict {
                Verdict::Saved(_) => {
                    saved.push(*key);
                    if *key < 100 { *runs = 0 } else { *key += 1 }
                }
                Verdict::Behind(token) => (*view, *runs) = (token, *runs - 1),
                _ => {}
            }
        }
    }
    saved
}

#[test]
fn a_slow_guarded_request_gets_its_turn_among_quick_ones() {
    let saved = contend(15, usize::MAX, 200);
    assert!(saved.contains(&1) && saved.contains(&2) && saved.len() > 150, "{saved:?}");
}

#[test]
fn so_does_one_that_runs_for_five_seconds() {
    assert!(contend(250, usize::MAX, 1500).contains(&1), "it never gets its turn");
}

#[test]
fn a_guarded_run_of_over_half_its_time_reserves_its_turn() {
    let (mut script, mut last) = (Script::new(3, Tuning::default()), View::default());
    let (start, mut began, mut view) = (script.wall(), script.wall(), View::default());
    for key in 100.. {
        assert!(script.wall().since(start) < seconds(30), "it never gets its turn");
        for _ in 0..2 {
            let quick = Attempt { guard: Some(7), view: last.clone(), ..script.attempt(key) };
            script.submit(script.members()[0], quick);
            script.wait(millis(150));
            if let Some(Verdict::Behind(token)) = script.verdicts().pop() {
                last = token;
            }
        }
        let mut slow = Attempt { guard: Some(7), view: view.clone(), ..script.attempt(1) };
        if script.wall().since(began) < seconds(16) {
            (slow.purpose, slow.rerun_within) = (Purpose::Reserve, Some(millis(1500)));
        }
        match script.ask(slow) {
            Verdict::Saved(_) => return assert_ne!(view, View::default(), "it has had no rival"),
            Verdict::Behind(token) => (began, view) = (script.wall(), token),
            other => assert!(matches!(other, Verdict::NoReceipt), "{other:?}"),
        }
    }
}

#[test]
fn a_reservation_does_not_hold_up_the_attempts_that_it_follows() {
    let mut script = Script::new(3, Tuning::default());
    for _ in 0..4 {
        let mut slow = Attempt { guard: Some(7), purpose: Purpose::Reserve, ..script.attempt(1) };
        slow.rerun_within = Some(millis(1500));
        slow.link = Some(Link { run: 0, follows: Some(Follows { run: 5, unsaved: 1 }) });
        assert!(matches!(script.ask(slow), Verdict::Behind(_)));
        script.wait(millis(300));
    }
    let link = Some(Link { run: 5, follows: None });
    let quick = Attempt { guard: Some(7), link, ..script.attempt(2) };
    let verdict = script.ask(quick);
    assert!(matches!(verdict, Verdict::Saved(_)), "{verdict:?}");
}

/// Sends the attempt of a run of 10 ms, and returns the view with which to run again if it loses.
fn race(script: &mut Script, key: u64, view: View, time_left: u64) -> Result<(), View> {
    let rerun_within = Attempt::time_to_rerun(millis(10), millis(time_left));
    let attempt = Attempt { guard: Some(7), view, rerun_within, ..script.attempt(key) };
    match script.ask(attempt) {
        Verdict::Saved(_) => Ok(()),
        Verdict::Behind(view) => Err(view),
        other => panic!("request {key} got {other:?}"),
    }
}

#[test]
fn a_guard_is_not_kept_for_a_request_that_has_no_time_to_run_again() {
    let script = &mut Script::new(3, Tuning::default());
    race(script, 1, View::default(), 20).unwrap();
    race(script, 2, View::default(), 20).unwrap_err();
    script.wait(millis(2000));
    let view = race(script, 2, View::default(), 20).unwrap_err();
    race(script, 3, view, 20).unwrap();
}

#[test]
fn quick_requests_race_for_a_while_after_a_turn() {
    let script = &mut Script::new(3, Tuning::default());
    race(script, 1, View::default(), 9000).unwrap();
    (2..4).for_each(|key| _ = race(script, key, View::default(), 9000).unwrap_err());
    script.wait(millis(300));
    let view = race(script, 2, View::default(), 9000).unwrap_err();
    script.wait(millis(50));
    race(script, 2, view, 9000).unwrap();
    let view = race(script, 3, View::default(), 9000).unwrap_err();
    race(script, 4, view, 9000).unwrap();
}

#[test]
fn a_guard_is_not_kept_long_for_a_request_that_has_gone() {
    let saved = contend(15, 2, 200);
    assert!(!saved.contains(&1) && saved.contains(&2) && saved.len() > 130, "{saved:?}");
}

#[test]
fn a_guard_is_remembered_from_memory_from_disk_and_by_the_horizon() {
    let mut script = Script::new(3, small());
    script.edit(|map| map.settings.receipt_life = seconds(5));
    let first = stamp_of(guarded(&mut script, 0, View::default()));
    let mut token = View::default();
    for pause in [0, 0, 10] {
        let Verdict::Behind(needed) = guarded(&mut script, 1, View::default()) else {
            panic!("it got ahead")
        };
        assert!(needed.contains(first));
        token = needed;
        for key in 10..40 {
            script.write(key);
        }
        script.wait(seconds(pause));
    }
    assert!(
        matches!(guarded(&mut script, 1, View::default()), Verdict::Behind(view) if view.contains(first))
    );
    token.raise(script.wall());
    assert!(matches!(guarded(&mut script, 1, token), Verdict::Saved(_)));
}

#[test]
fn keys_expire_after_their_life_and_not_before() {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| map.settings.receipt_life = seconds(20));
    let issued = script.wall();
    stamp_of(dated(&mut script, 1, issued));
    let stamp = script.write(2);
    script.wait(seconds(19));
    assert!(matches!(dated(&mut script, 1, issued), Verdict::Earlier { .. }));
    script.expect_receipt(2, stamp);

    script.wait(seconds(5));
    assert!(matches!(dated(&mut script, 1, issued), Verdict::KeyExpired));
    assert!(script.write(2) > stamp);
    let tomorrow = script.wall() + seconds(86_400);
    assert!(matches!(dated(&mut script, 3, tomorrow), Verdict::KeyFromFuture));
}

#[test]
fn even_the_median_wall_clock_may_jump() {
    for error in [-5 * 3600, 5 * 3600] {
        let mut script = Script::new(3, small());
        let stamps: Vec<_> = (0..50).map(|key| script.write(key)).collect();
        let controller = script.controller;
        script.world.set_wall_error(controller, error);
        script.wait(seconds(2));
        (0..).zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
        let now = script.wall();
        stamp_of(dated(&mut script, 50, now));
        assert_eq!(script.epoch().number, 1);
    }
}

#[test]
fn disk_use_is_flat_under_steady_load() {
    let mut script = Script::new(3, small());
    script.edit(|map| map.settings.receipt_life = seconds(4));
    let mut sizes = Vec::new();
    for second in 0..60 {
        for key in 0..40 {
            script.write(100 * second + key);
        }
        script.registry.borrow_mut().trim = script.wall();
        script.wait(seconds(1));
        sizes.push(script.disks.iter().map(|disk| disk.bytes()).sum::<usize>());
    }
    let peak = |sizes: &[usize]| sizes.iter().copied().max().unwrap_or(0);
    assert!(peak(&sizes[30..]) < peak(&sizes[..30]) * 11 / 10, "{sizes:?}");
}

#[test]
fn a_follower_gets_only_its_spans() {
    let mut script = Script::new(3, Tuning::default());
    let half = Span { first: Place(0), last: Place(u64::MAX / 2) };
    script.follow(vec![half]);
    for key in 0..40 {
        script.write(key);
    }
    script.wait(millis(20));
    let wanted: Vec<u64> = (0..40).filter(|key| half.contains(Place::of(&key.to_string()))).collect();
    assert_eq!(script.published().keys, wanted);
}

#[test]
fn a_follower_that_takes_nothing_is_sent_one_window() {
    let mut script = Script::new(3, Tuning::default());
    script.follow(vec![Span::ALL]);
    for key in 0..12 {
        let mut attempt = script.attempt(key);
        attempt.writes_mut()[0].op = Op::Assign(Some("7".repeat(WINDOW_BYTES / 8).as_str().into()));
        stamp_of(script.ask(attempt));
        // Records that share a tick share a message.
        script.wait(millis(20));
    }
    script.wait(millis(100));
    let first = script.published();
    assert_eq!(first.keys, Vec::from_iter(0..8));

    let taken = Publish::Taken { ledger: 0, stream: 0, through: first.closed, clock: Time::ZERO, lag: None };
    let [leader, ..] = script.members();
    script.tell(leader, taken);
    script.wait(millis(100));
    assert_eq!(script.published().keys, Vec::from_iter(8..12));
}

#[test]
fn a_cluster_that_has_no_room_still_saves_a_controllers_probe() {
    let mut script = Script::new(3, Tuning::default());
    script.registry.borrow_mut().room = hence_wire::Room::Exhausted;
    script.wait(seconds(1));
    assert!(matches!(script.request(1), Verdict::StorageFull));
    let mut empty = Attempt { purpose: Purpose::commit(Vec::new()), ..script.attempt(2) };
    let probe = empty.clone();
    empty.claim.issued = Issued::Dated(script.wall());
    assert!(matches!(script.ask(empty), Verdict::StorageFull));
    assert!(matches!(script.ask(probe), Verdict::Saved(_)));
}

/// A receipt lasts its life, and not much more, however often its members are disturbed.
fn expires_on_time_despite(disturb: impl Fn(&mut Script)) {
    let mut script = Script::new(4, Tuning::default());
    script.edit(|map| map.settings.receipt_life = seconds(60));
    script.wait(seconds(1));
    let (stamp, began) = (script.write(0), script.world.now());
    let has_it = |script: &mut Script| matches!(script.request(0), Verdict::Earlier { token, .. } if token.contains(stamp));
    for key in 1.. {
        script.wait(seconds(5));
        disturb(&mut script);
        script.write(key);
        let (age, is_held) = (script.world.now() - began, has_it(&mut script));
        assert!(if is_held { age < seconds(120) } else { age >= seconds(60) }, "{is_held} after {age:?}");
        if !is_held {
            break;
        }
    }
}

#[test]
fn restarts_do_not_begin_a_receipts_life_again() {
    expires_on_time_despite(|script| {
        (0..4).for_each(|node| script.kill(node));
        (0..4).for_each(|node| script.start(node));
    });
}

#[test]
fn copies_do_not_begin_a_receipts_life_again() {
    expires_on_time_despite(|script| {
        for node in 0..4 {
            script.destroy(node);
            script.start(node);
            script.wait(seconds(2));
        }
    });
}

/// An attempt that takes about 100,000 bytes in rows.
fn fan_out(script: &mut Script, key: u64) -> Attempt {
    let mut attempt = script.attempt(key);
    attempt.writes_mut()[0].op =
        hence_lattice::Op::Append { entry: "1".repeat(1000).as_str().into(), keep: 9 };
    attempt.writes_mut()[0].ids.extend((0..100).map(|id| id.to_string().into()));
    attempt
}

#[test]
fn a_burst_of_fan_outs_is_cut_off_before_the_stores_can_report_it() {
    let mut script = Script::new(3, Tuning::default());
    script.registry.borrow_mut().headroom = Some(250_000);
    script.wait(seconds(1));
    let is_saved = |script: &mut Script, key| {
        let attempt = fan_out(script, key);
        matches!(script.ask(attempt), Verdict::Saved(_))
    };
    assert_eq!([1, 2, 3].map(|key| is_saved(&mut script, key)), [true, true, false]);
    script.write(4);
    script.wait(seconds(4));
    assert!(is_saved(&mut script, 3));
}

#[test]
fn a_fan_out_that_fits_is_saved_though_it_is_above_one_ledgers_share() {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| map.ledgers.resize(4, map.ledgers[0].clone()));
    script.registry.borrow_mut().headroom = Some(250_000);
    script.wait(seconds(1));
    let attempt = fan_out(&mut script, 1);
    assert!(matches!(script.ask(attempt), Verdict::Saved(_)), "a fan-out that fits is refused");
}

#[test]
fn rule_133_ledgers_that_each_want_more_than_their_share_take_no_more_than_there_is() {
    for apart in (0..12).map(|step| millis(100 * step)) {
        let mut script = Script::with_ledgers(3, 4, Tuning::default());
        script.registry.borrow_mut().headroom = Some(250_000);
        script.wait(seconds(1));
        let mut waiting = Vec::from_iter((0..4).map(|ledger| (ledger, fan_out(&mut script, ledger.into()))));
        let (began, mut saved) = (script.world.now(), 0);
        while script.world.now() < began + seconds(3) {
            waiting.retain(|(ledger, attempt)| {
                if *ledger > 0 && script.world.now() < began + apart {
                    return true;
                }
                script.submit_to(*ledger, attempt.clone());
                script.wait(millis(20));
                let verdict = script.verdicts().pop().expect("it is answered within a round");
                saved += u32::from(matches!(verdict, Verdict::Saved(_)));
                matches!(verdict, Verdict::NotNow)
            });
            script.wait(millis(10));
        }
        assert_eq!((saved, waiting.len()), (2, 2), "{apart:?} apart");
        script.registry.borrow_mut().headroom = Some(50_000);
        let verdicts = offer(&mut script, waiting, seconds(1));
        assert!(matches!(verdicts[..], [Verdict::StorageFull, Verdict::StorageFull]), "{verdicts:?}");
    }
}

#[test]
fn a_fan_out_that_only_others_claims_keep_out_is_not_told_that_storage_is_full() {
    let mut script = Script::with_ledgers(3, 2, Tuning::default());
    script.registry.borrow_mut().headroom = Some(250_000);
    script.wait(seconds(1));
    let attempts = [0, 1, 2].map(|key| fan_out(&mut script, key));
    attempts[..2].iter().for_each(|attempt| _ = stamp_of(script.ask(attempt.clone())));
    // The stores now count both, as the claim still does.
    script.registry.borrow_mut().headroom = Some(150_000);
    script.wait(millis(600));
    let verdicts = offer(&mut script, vec![(1, attempts[2].clone())], seconds(5));
    assert!(matches!(verdicts[..], [Verdict::Saved(_)]), "{verdicts:?}");
}

#[test]
fn fan_outs_above_the_share_wait_together_and_not_one_after_another() {
    let mut script = Script::with_ledgers(3, 8, Tuning::default());
    script.registry.borrow_mut().headroom = Some(2_500_000);
    script.wait(seconds(1));
    let attempts = Vec::from_iter((0..20).map(|key| (0, fan_out(&mut script, key))));
    let verdicts = offer(&mut script, attempts, seconds(3));
    assert_eq!(verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Saved(_))).count(), 20);
}

#[test]
fn a_new_leader_counts_the_fan_outs_that_the_last_one_took() {
    let mut script = Script::new(4, Tuning::default());
    script.registry.borrow_mut().headroom = Some(250_000);
    script.wait(seconds(1));
    let [first, second, third] = [0, 1, 2].map(|key| fan_out(&mut script, key));
    [first, second].into_iter().for_each(|attempt| _ = stamp_of(script.ask(attempt)));
    let leader = script.members()[0];
    script.kill(leader);
    script.await_next_epoch();
    script.write(9);
    let verdicts = offer(&mut script, vec![(0, third)], seconds(1));
    assert!(!matches!(verdicts[..], [Verdict::Saved(_)]), "the stores have no room for it");
}

/// Sends each attempt to its ledger again and again, as an executor would, and returns the verdicts that come in time.
fn offer(script: &mut Script, mut waiting: Vec<(LedgerId, Attempt)>, time: Duration) -> Vec<Verdict> {
    let (end, mut verdicts) = (script.world.now() + time, Vec::new());
    while script.world.now() < end && !waiting.is_empty() {
        waiting.retain(|(ledger, attempt)| {
            script.submit_to(*ledger, attempt.clone());
            script.wait(millis(20));
            let verdict = script.verdicts().pop().expect("it is answered within a round");
            let is_waiting = matches!(verdict, Verdict::NotNow);
            verdicts.extend((!is_waiting).then_some(verdict));
            is_waiting
        });
    }
    verdicts
}

fn deploy_a_feed(script: &mut Script, keep: u64) {
    let families = [("feed".into(), Declaration { keep, ..Declaration::of(Kind::Feed) })].into();
    let app = App {
        code: CodeId(keep.into()),
        code_bytes: 0,
        manifest: Manifest { families, ..Manifest::default() },
        earlier: Vec::new(),
        retired: Default::default(),
        keys: Vec::new(),
        scale: Scale { min: 0, max: 1, idle: Duration::ZERO },
        auth: None,
        secrets: Default::default(),
        origins: Default::default(),
        hosts: Default::default(),
        jobs_paused: false,
        has_old_expiries: false,
        index_phases: Default::default(),
        crons: Default::default(),
    };
    script.edit(|map| drop(map.apps.insert("app".into(), app)));
    script.wait(seconds(1));
}

fn appending(script: &mut Script, key: u64, keep: u64) -> Attempt {
    let (family, op) = (Family::new("app", "feed", Kind::Feed), Op::Append { entry: "1".into(), keep });
    let writes = vec![Write { family, op, ids: [key.to_string().into()].into() }];
    Attempt { purpose: Purpose::commit(writes), ..script.attempt(key) }
}

fn append(script: &mut Script, key: u64, keep: u64) -> Verdict {
    let attempt = appending(script, key, keep);
    script.ask(attempt)
}

#[test]
fn rule_260_old_code_does_not_cut_a_feed_that_now_keeps_more() {
    let mut script = Script::new(3, Tuning::default());
    deploy_a_feed(&mut script, 5);
    stamp_of(append(&mut script, 1, 5));
    deploy_a_feed(&mut script, 1000);
    assert!(matches!(append(&mut script, 1, 5), Verdict::Earlier { .. }));
    assert!(matches!(append(&mut script, 2, 5), Verdict::KeepMore(keeps) if keeps.values().eq(&[1000])));
    stamp_of(append(&mut script, 2, 1000));
    deploy_a_feed(&mut script, 5);
    stamp_of(append(&mut script, 3, 1000));
    stamp_of(append(&mut script, 4, 5));
}

/// A deploy does not wait for a leader whose epoch is sealed, and that one may come back without having heard of it.
#[test]
fn rule_312_a_leader_that_has_missed_a_keep_is_not_unsealed() {
    let mut script = Script::new(3, Tuning::default());
    deploy_a_feed(&mut script, 5);
    let leader = script.members()[0];
    let (host, address) = (script.host(leader), script.address(leader));
    script.world.set_filter(move |envelope| match envelope.message {
        Message::Control(Control::Propose(_)) => Fate::Hold,
        Message::Control(Control::Map(_)) if envelope.to == address => Fate::Hold,
        _ => Fate::Deliver,
    });
    script.world.pause(host);
    script.wait(seconds(1));
    deploy_a_feed(&mut script, 1000);
    script.registry.borrow_mut().down = true;
    script.world.resume(host);
    script.wait(seconds(1));
    let attempt = appending(&mut script, 1, 5);
    script.submit(leader, attempt);
    script.wait(millis(100));
    let verdicts = script.verdicts();
    assert!(matches!(verdicts[..], [Verdict::NotNow]), "old code cuts the feed: {verdicts:?}");
    script.release();
    assert!(matches!(append(&mut script, 1, 5), Verdict::KeepMore(_)));
    stamp_of(append(&mut script, 1, 1000));
    assert_eq!(script.epoch().number, 1);
}

/// Such an attempt is a retry whose function has gone since. Its client would get 404, in place of its outcome.
#[test]
fn rule_265_a_leader_that_has_been_replaced_does_not_say_that_a_key_has_no_receipt() {
    let mut script = Script::new(4, Tuning::default());
    script.write(0);
    let question = Attempt { purpose: Purpose::Ask, ..script.attempt(1) };
    assert!(matches!(script.ask(question.clone()), Verdict::NoReceipt));
    let old = script.members()[0];
    let (host, address) = (script.host(old), script.address(old));
    script.world.set_filter(move |envelope| match envelope.message {
        Message::Append(_) => Fate::Deliver,
        _ if envelope.to == address => Fate::Hold,
        _ => Fate::Deliver,
    });
    script.world.pause(host);
    script.await_next_epoch();
    script.write(1);
    script.submit(old, question.clone());
    script.wait(millis(10));
    script.world.resume(host);
    script.wait(millis(100));
    let verdicts = script.verdicts();
    assert!(verdicts.iter().all(|it| matches!(it, Verdict::NotNow)), "{verdicts:?}");
    assert!(matches!(script.ask(question), Verdict::Earlier { .. }));
}

/// For two seconds one family writes 20,000 keys a second and another a few, while the only store reports `lag` for each
/// step. Returns how many of the last 20 attempts of each were saved.
fn flood(script: &mut Script, first_key: u64, lag: fn(u64) -> Duration) -> [usize; 2] {
    let ([leader, ..], mut saved) = (script.members(), [0; 2]);
    for step in 0..40 {
        let (through, lag) = (script.published().closed, Some(lag(step)));
        script.tell(leader, Publish::Taken { ledger: 0, stream: 0, through, clock: Time::ZERO, lag });
        let (mut heavy, light) =
            (script.attempt(first_key + 2 * step), script.attempt(first_key + 2 * step + 1));
        let (family, ids) = (Family::new("other", "followers", Kind::Set), 0..1000);
        heavy.purpose = Purpose::commit(vec![Write {
            family,
            op: Op::Insert("a".into()),
            ids: ids.map(|id| id.to_string().into()).collect(),
        }]);
        for (attempt, saved) in [heavy, light].into_iter().zip(&mut saved) {
            *saved += usize::from(matches!(script.ask(attempt), Verdict::Saved(_)) && step >= 20);
        }
        script.wait(millis(45));
    }
    saved
}

#[test]
fn while_stores_fall_behind_only_the_family_that_writes_most_is_turned_away() {
    let mut script = Script::new(3, Tuning::default());
    script.follow(vec![Span::ALL]);
    let [heavy, light] = flood(&mut script, 0, |step| millis(300 + 25 * step));
    assert!(heavy < 5 && light == 20, "{heavy} and {light} were saved");
    flood(&mut script, 100, |_| Duration::ZERO);
    flood(&mut script, 200, |_| Duration::ZERO);
    assert_eq!(flood(&mut script, 300, |_| Duration::ZERO), [20, 20]);
}
