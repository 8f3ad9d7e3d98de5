//! Times here are the simulated world's, so they are exact and the same in every run.

use std::time::Duration;

use hence_gateway::{Call, Gateway};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Refusal};
use hence_wire::{Message, Peer};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{BUSY, Controller, Executor, MISDATED};

/// An executor can run five requests a millisecond.
const COST: Duration = Duration::from_micros(200);

#[test]
fn a_user_stays_on_one_executor() {
    let mut rig = Rig::new(6, COST);
    for number in 0..20_000 {
        let user = (number % 1000).to_string();
        rig.send(Call { arguments: &user, ..call("echo", Some(&user)) });
        rig.run(u32::from(number % 15 == 0));
    }
    rig.run(20);
    rig.slowest(0..20_000);
    let users = |index| {
        rig.seen(index).iter().map(|request| &*request.arguments).collect::<hence_wire::TableSet<_>>().len()
    };
    assert!((0..6).map(users).sum::<usize>() < 1100);
}

#[test]
fn a_hot_affinity_spreads() {
    let mut rig = Rig::new(6, COST);
    for _ in 0..1000 {
        (0..18).for_each(|_| _ = rig.send(call("echo", Some("star"))));
        rig.run(1);
    }
    rig.run(20);
    assert!(rig.slowest(0..18_000) < 10 * MILLISECOND);
}

#[test]
fn a_death_costs_a_round_trip_and_the_replacement_is_used() {
    let mut rig = Rig::new(3, COST);
    let (victim, host) = (rig.executors[0], rig.world.host_of(rig.executors[0]));
    rig.offer(6, 100);
    rig.world.kill(host);
    rig.offer(6, 500);
    rig.world.start(host, victim, Executor::default());
    let after = rig.offer(6, 100);
    rig.run(10);
    assert!(rig.slowest(0..after.end) < 10 * MILLISECOND);
    assert!(rig.seen(0).len() > after.len() / 6);
}

#[test]
fn a_frozen_executor_is_left_and_taken_back() {
    let mut rig = Rig::new(3, COST);
    let host = rig.world.host_of(rig.executors[0]);
    rig.offer(6, 100);
    rig.world.pause(host);
    let (first, later) = (rig.offer(6, 200), rig.offer(6, 2000));
    rig.world.resume(host);
    let before = rig.seen(0).len();
    rig.offer(6, 100);
    assert!(rig.slowest(first) < 160 * MILLISECOND && rig.slowest(later) < 10 * MILLISECOND);
    assert!(rig.seen(0).len() > before + 150);
}

#[test]
fn a_stall_of_every_executor_is_ridden_out_without_a_storm() {
    let mut rig = Rig::new(4, COST);
    let hosts: Vec<_> = rig.executors.iter().map(|&executor| rig.world.host_of(executor)).collect();
    rig.offer(12, 100);
    hosts.iter().for_each(|&host| rig.world.pause(host));
    rig.offer(12, 600);
    hosts.iter().for_each(|&host| rig.world.resume(host));
    let all = 0..rig.offer(12, 2000).end;
    rig.run(20);
    rig.slowest(all.clone());
    assert!((0..4).map(|index| rig.seen(index).len()).sum::<usize>() < all.len() + 200);
}

#[test]
fn executors_that_stall_by_turns_do_not_pass_a_request_back_and_forth() {
    for has_other_requests in [false, true] {
        let mut rig = Rig::new(2, COST);
        rig.send(call("stall", None));
        for turn in 0..40 {
            let host = rig.world.host_of(rig.executors[turn % 2]);
            rig.world.pause(host);
            rig.run(300);
            rig.world.resume(host);
            // Quick answers make the gateway forget how long the executors can take.
            if has_other_requests {
                rig.offer(2, 100);
            }
        }
        let attempts = rig.seen(0).iter().chain(rig.seen(1)).filter(|request| request.function == "stall");
        assert!(attempts.count() <= 3);
    }
}

/// Has a long request hedged. Returns its first executor, which is paused, and its second.
fn hedge_a_long_request(rig: &mut Rig) -> (usize, usize) {
    rig.send(call("stall", None));
    rig.run(5);
    let first = usize::from(rig.seen(0).is_empty());
    rig.world.pause(rig.world.host_of(rig.executors[first]));
    rig.run(200);
    assert_eq!(rig.seen(1 - first).len(), 1);
    (first, 1 - first)
}

#[test]
fn a_call_is_dated_anew_each_time_that_it_is_sent() {
    let mut rig = Rig::new(2, COST);
    let (first, second) = hedge_a_long_request(&mut rig);
    assert!(rig.seen(second)[0].date > rig.seen(first)[0].date);
}

fn cancelled(rig: &Rig, index: usize) -> &[u64] {
    &rig.world.inspect::<Executor>(rig.executors[index]).unwrap().cancelled
}

#[test]
fn a_hedge_is_cancelled_when_the_first_executor_turns_out_to_be_busy() {
    let mut rig = Rig::new(2, COST);
    let (first, second) = hedge_a_long_request(&mut rig);
    rig.world.resume(rig.world.host_of(rig.executors[first]));
    rig.run(10);
    assert_eq!(cancelled(&rig, second), [rig.seen(second)[0].id]);
    assert!(cancelled(&rig, first).is_empty());

    // The request counts on the first executor again.
    rig.world.kill(rig.world.host_of(rig.executors[first]));
    rig.run(10);
    assert_eq!(rig.seen(second).len(), 2);
}

#[test]
fn a_hedge_is_kept_when_the_first_executor_is_replaced() {
    let mut rig = Rig::new(2, COST);
    let (first, second) = hedge_a_long_request(&mut rig);
    let host = rig.world.host_of(rig.executors[first]);
    rig.world.kill(host);
    rig.world.start(host, rig.executors[first], Executor::default());
    rig.offer(2, 1000);
    assert!(!rig.seen(first).is_empty() && cancelled(&rig, second).is_empty());
}

/// Sends a call that freezes whichever executor gets it, and returns how many it has frozen after a while.
fn freeze_by_call(rig: &mut Rig, millis: u32) -> Vec<usize> {
    rig.send(call("stall", None));
    let has_it = |rig: &Rig, index: usize| rig.seen(index).iter().any(|request| request.function == "stall");
    let mut frozen = Vec::new();
    for _ in 0..millis {
        rig.run(1);
        for index in 0..rig.executors.len() {
            if !frozen.contains(&index) && has_it(rig, index) {
                rig.world.pause(rig.world.host_of(rig.executors[index]));
                frozen.push(index);
            }
        }
    }
    frozen
}

#[test]
fn a_call_that_has_frozen_two_executors_goes_to_no_third_even_when_they_are_killed() {
    let mut rig = Rig::new(4, COST);
    let frozen = freeze_by_call(&mut rig, 5000);
    assert_eq!(frozen.len(), 2);
    frozen.iter().for_each(|&index| rig.world.kill(rig.world.host_of(rig.executors[index])));
    rig.run(100);
    assert_eq!(rig.calls[0].status, Some(503));
    assert!((0..4).filter(|index| !frozen.contains(index)).all(|index| rig.seen(index).is_empty()));
}

#[test]
fn a_call_whose_two_executors_stay_frozen_is_soon_told_to_retry() {
    let mut rig = Rig::new(4, COST);
    assert_eq!(freeze_by_call(&mut rig, 4000).len(), 2);
    assert_eq!(rig.calls[0].status, Some(503));
}

#[test]
fn executors_that_froze_together_are_not_held_against_a_call() {
    let mut rig = Rig::new(6, COST);
    (0..5).for_each(|index| rig.world.pause(rig.world.host_of(rig.executors[index])));
    let ticket = rig.send(call("echo", Some("ada")));
    rig.run(1000);
    assert_eq!(rig.calls[ticket].status, Some(200));
}

#[test]
fn long_requests_are_sent_once_hold_up_nobody_and_time_out() {
    let mut rig = Rig::new(2, COST);
    (0..1000).for_each(|_| _ = rig.send(call("stall", None)));
    rig.run(50);
    let others = rig.offer(5, 100);
    rig.run(30_000);
    assert!(rig.slowest(others.clone()) < 5 * MILLISECOND);
    assert!(rig.calls[..1000].iter().all(|sent| sent.status == Some(504)));
    assert_eq!(rig.seen(0).len() + rig.seen(1).len(), others.end);
}

#[test]
fn every_attempt_has_the_same_key() {
    let mut rig = Rig::new(2, COST);
    rig.send(call("stall", None));
    rig.run(5);
    let first = usize::from(rig.seen(0).is_empty());
    let key = rig.seen(first)[0].key.clone();
    rig.world.kill(rig.world.host_of(rig.executors[first]));
    rig.run(5);
    assert!(key.is_some() && key == rig.seen(1 - first)[0].key);
}

#[test]
fn refusals_go_to_another_executor_and_in_the_end_to_the_client() {
    for (refusal, expected) in [(BUSY, 504), (Refusal::Unavailable, 503)] {
        let mut rig = Rig::new(2, COST);
        rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.refusal = Some(refusal));
        let served = rig.offer(2, 500);
        rig.run(10);
        assert!(rig.slowest(served) < 10 * MILLISECOND);

        rig.world.drive(rig.executors[1], |executor: &mut Executor, _| executor.refusal = Some(refusal));
        let failed = rig.send(call("echo", None));
        rig.run(30_200);
        assert_eq!(rig.calls[failed].status, Some(expected));
    }
}

#[test]
fn overload_is_refused_at_once_and_spares_other_apps() {
    let mut rig = Rig::new(3, COST);
    let executors = rig.executors.clone();
    rig.set(&[0, 1, 2], |controller| {
        controller.rosters = [("app", executors[..2].to_vec()), ("other", executors[2..].to_vec())].into();
    });
    rig.offer(30, 3000);
    let other = rig.send(Call { app: "other", bearer: "other", ..call("echo", None) });
    let flood = rig.offer(30, 2000);
    rig.run(200);

    assert!(rig.slowest(other..other + 1) < 5 * MILLISECOND);
    let (served, refused): (Vec<_>, Vec<_>) =
        rig.calls[flood].iter().partition(|sent| sent.status == Some(200));
    assert!(served.len() > 19_000 && served.iter().all(|sent| sent.took < 100 * MILLISECOND));
    assert!(refused.iter().all(|sent| sent.status == Some(429) && sent.took <= MILLISECOND));
    let after = rig.offer(5, 100);
    rig.run(10);
    assert!(rig.slowest(after) < 10 * MILLISECOND);
}

#[test]
fn a_short_queue_that_clients_give_up_in_is_overload_too() {
    let mut rig = Rig::new(1, 10 * MILLISECOND);
    rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.room = 3);
    for number in 0..3000usize {
        rig.send(call("echo", None));
        rig.run(3);
        if let Some(old) = number.checked_sub(200) {
            rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| gateway.abandon(old as u64, io.now()));
        }
    }
    let in_time =
        rig.calls[1000..].iter().filter(|sent| sent.status == Some(200) && sent.took < 600 * MILLISECOND);
    assert!(in_time.count() > 480, "of the 600 that it can run in six seconds");
}

#[test]
fn clients_that_wait_for_their_answers_are_never_refused() {
    let mut rig = Rig::new(1, 2 * MILLISECOND);
    for _ in 0..5000 {
        let waiting = rig.calls.iter().filter(|sent| sent.status.is_none()).count();
        (waiting..500).for_each(|_| _ = rig.send(call("echo", None)));
        rig.run(1);
    }
    rig.run(1100);
    rig.slowest(0..rig.calls.len());
}

#[test]
fn with_no_executor_a_call_is_held_and_demand_is_sent_at_once() {
    let mut rig = Rig::new(1, COST);
    let held = rig.send(Call { app: "other", bearer: "other", ..call("echo", None) });
    rig.run(1);
    let demands = &rig.world.inspect::<Controller>(rig.controllers[2]).unwrap().demands;
    assert_eq!((demands[0].app.as_str(), demands[0].held), ("other", 1));

    let executors = rig.executors.clone();
    rig.set(&[0], |controller| _ = controller.rosters.insert("other", executors.clone()));
    rig.run(300);
    assert_eq!(rig.calls[held].status, Some(200));
}

#[test]
fn a_backlog_is_reported_at_once_and_then_no_more_often_than_calls_are() {
    let mut rig = Rig::new(1, COST);
    for _ in 0..20 {
        (0..10).for_each(|_| _ = rig.send(Call { app: "other", bearer: "other", ..call("echo", None) }));
        rig.run(1);
    }
    let demands = &rig.world.inspect::<Controller>(rig.controllers[2]).unwrap().demands;
    assert!(demands.len() == 2 && (64..=70).contains(&demands[1].held), "{demands:?}");
}

#[test]
fn an_app_scaled_to_nothing_refuses_even_those_that_were_held() {
    let mut rig = Rig::new(0, COST);
    rig.send(call("echo", None));
    rig.set(&[0], |controller| {
        controller.map.version += 1;
        controller.map.apps.get_mut("app").unwrap().scale.max = 0;
    });
    rig.run(300);
    rig.offer(1, 1);
    assert!(rig.calls.iter().all(|sent| sent.status == Some(503)));
}

#[test]
fn a_roster_that_is_not_the_guides_is_asked_for_again() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let guide = rig.world.add_probe("guide");
    for (version, asks) in [(1, 0), (2, 1)] {
        rig.world.send(guide, Peer::At(rig.gateway), Invoke::RosterVersions(vec![("app".into(), version)]));
        rig.run(10);
        let is_asking =
            |(_, message): &(_, Message)| matches!(message, Message::Invoke(Invoke::AskRoster { .. }));
        assert_eq!(rig.world.received(guide).into_iter().filter(is_asking).count(), asks);
    }
}

#[test]
fn a_key_whose_date_is_unchecked_waits_at_the_gateway_for_its_verdict() {
    let mut rig = Rig::new(1, COST);
    let refuse = |rig: &mut Rig, refusal| {
        rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.refusal = Some(refusal));
    };
    refuse(&mut rig, Refusal::DateUnchecked);
    let ticket = rig.send(call("echo", None));
    rig.run(3000);
    assert!(rig.world.inspect::<Executor>(rig.executors[0]).unwrap().refusals <= 12);
    refuse(&mut rig, Refusal::KeyFromFuture);
    rig.run(300);
    assert_eq!(rig.calls[ticket].status, Some(400));
}

#[test]
fn a_flood_of_misdated_keys_holds_up_no_other_call_and_few_are_kept() {
    let (mut rig, mut good, mut misdated) = (Rig::new(2, COST), Vec::new(), Vec::new());
    for _ in 0..7000 {
        misdated.extend([(); 5].map(|()| rig.send(Call { arguments: MISDATED, ..call("echo", None) })));
        good.push(rig.offer(4, 1));
    }
    assert!(misdated.iter().filter(|&&ticket| rig.calls[ticket].status.is_none()).count() < 300);
    rig.run(5500);
    assert!(good.into_iter().all(|tickets| rig.slowest(tickets) < 10 * MILLISECOND));
    assert!(misdated.iter().all(|&ticket| rig.calls[ticket].status == Some(503)));
}

#[test]
fn a_call_that_seems_late_is_dated_once_more_by_its_ledgers_time_and_is_no_younger_for_it() {
    let (ledgers_time, lain) = (hence_causal::Time::from_millis(9_000_000), 50 * MILLISECOND);
    for refusals in [1, 2] {
        let mut rig = Rig::new(1, Duration::ZERO);
        let executor = rig.executors[0];
        let refuse = |rig: &mut Rig, refusal| {
            rig.world.drive(executor, |executor: &mut Executor, _| executor.refusal = refusal);
        };
        refuse(&mut rig, Some(Refusal::Late(ledgers_time)));
        let now = rig.world.drive(rig.gateway, |_: &mut hence_gateway::Gateway, io| io.now()).unwrap();
        let waiting_since = Some(hence_wire::Moment(now.0 - lain.as_micros() as u64));
        let ticket = rig.send(Call { key: Some("k"), waiting_since, ..call("key", None) });
        let has_refused = |world: &mut hence_simnet::World| {
            world.inspect::<Executor>(executor).unwrap().refusals == refusals
        };
        assert!(rig.world.run_until(100 * MILLISECOND, has_refused));
        refuse(&mut rig, None);
        rig.run(100);
        assert_eq!(rig.calls[ticket].status, Some(if refusals == 1 { 200 } else { 504 }));
        for request in rig.seen(0) {
            let Some(IdempotencyKey::Client { sent, .. }) = request.key else { panic!("{request:?}") };
            assert!((lain..2 * lain).contains(&ledgers_time.since(sent)), "{sent:?}");
        }
    }
}

#[test]
fn no_status_says_that_nothing_was_applied_while_another_attempt_is_out() {
    for (refusal, status) in [
        (Refusal::KeyFromFuture, 400),
        (Refusal::KeyReused, 409),
        (Refusal::KeyExpired, 410),
        (Refusal::StorageFull, 507),
    ] {
        let mut rig = Rig::new(2, Duration::ZERO);
        let mutation = Call { key: Some("k"), ..call("key", Some("user")) };
        rig.send(mutation);
        rig.run(10);
        let (first, other) = if rig.seen(0).is_empty() { (1, 0) } else { (0, 1) };
        rig.world.pause(rig.world.host_of(rig.executors[first]));
        rig.world.drive(rig.executors[other], |executor: &mut Executor, _| executor.refusal = Some(refusal));
        let hedged = rig.send(mutation);
        rig.run(1000);
        let sent_once = rig.send(mutation);
        rig.run(10);
        assert_eq!([hedged, sent_once].map(|ticket| rig.calls[ticket].status), [Some(503), Some(status)]);
    }
}

#[test]
fn what_a_client_has_seen_is_no_more_than_its_tokens_hold() {
    let mut rig = Rig::new(1, COST);
    let stamps =
        Vec::from_iter((1..=20).map(|time| hence_causal::Stamp::new(hence_causal::Time(10 * time), 0)));
    let mut session = String::new();
    for &stamp in &stamps {
        let mut token = hence_causal::View::default();
        token.include(stamp);
        hence_causal::Signer::new(&[7; 32]).sign(&token, &mut session);
        session.push(',');
    }
    rig.send(hence_gateway::Call { session: Some(&session), ..call("stall", None) });
    rig.run(5);
    let request = &rig.seen(0)[0];
    assert_eq!((request.seen.snapshot(), request.seen.references()), (hence_causal::Time::ZERO, &stamps[..]));
    assert!(
        request.token.holds_all_of(&request.seen)
            && request.token.references().len() <= hence_causal::MAX_REFERENCES
    );
}
