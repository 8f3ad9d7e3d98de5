use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hence_causal::Time;
use hence_gateway::{Call, Gateway, Problem};
use hence_wire::map::Role;
use hence_wire::message::floors::Round;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{BARRIER, Executor};

#[test]
fn a_barrier_is_answered_once_a_majority_has_cleared_it() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let hide = rig.send(call("hide", None));
    rig.set(&[0], |controller| controller.cleared = BARRIER);
    rig.run(2000);
    assert_eq!(rig.calls[hide].status, None);
    rig.set(&[2], |controller| controller.cleared = BARRIER);
    rig.run(15);
    assert_eq!(rig.calls[hide].status, Some(200));
}

#[test]
fn a_barrier_that_is_never_cleared_times_out() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let hide = rig.send(call("hide", None));
    rig.run(30_200);
    assert_eq!(rig.calls[hide].status, Some(504));
}

#[test]
fn one_controller_can_raise_the_floor() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[1], |controller| controller.floor = BARRIER);
    // That is the time between renewals.
    rig.run(100);
    rig.offer(1, 5);
    assert_eq!(rig.seen(0)[0].token.snapshot(), BARRIER);
}

#[test]
fn one_controller_can_raise_the_floor_between_renewals() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.begin_round(1, Round { floor: BARRIER, ..Round::default() }, &[]);
    rig.run(5);
    rig.offer(1, 5);
    assert_eq!(rig.seen(0)[0].token.snapshot(), BARRIER);
}

#[test]
fn nothing_starts_without_a_majority() {
    // Peers confirm the calls that are under way when the majority is lost.
    let (mut rig, _) = crate::probes::rig_with_peers(&[true, true]);
    rig.world.kill(rig.world.host_of(rig.controllers[0]));
    let served = rig.offer(1, 2000);
    rig.world.isolate(&[rig.world.host_of(rig.controllers[1])]);
    rig.run(1000);
    rig.slowest(served.clone());

    let refused = rig.offer(1, 2000);
    rig.run(1);
    assert!(rig.calls[refused].iter().all(|sent| sent.status == Some(503)));
    assert_eq!(rig.seen(0).len(), served.len());
}

#[test]
fn health_fails_from_the_moment_that_no_call_can_start() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let lacks_lease = |rig: &mut Rig| {
        let verdicts =
            |it: &mut Gateway, io: &mut dyn hence_wire::Io| [it.readiness(io.now()), it.health(io.now())];
        rig.world.drive(rig.gateway, verdicts).unwrap().map(|it| matches!(it, Err(Problem::NoLease)))
    };
    rig.world.isolate(&Vec::from_iter(rig.controllers.iter().map(|&it| rig.world.host_of(it))));
    while lacks_lease(&mut rig) == [false, false] {
        rig.run(1);
    }
    assert_eq!(lacks_lease(&mut rig), [true, true]);
    rig.offer(1, 1500);
    assert_eq!(lacks_lease(&mut rig), [true, true]);
    assert!(rig.seen(0).is_empty());
}

#[test]
fn a_gateway_that_was_frozen_waits_for_the_new_floor() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let host = rig.world.host_of(rig.gateway);
    rig.world.pause(host);
    rig.world.run_for(5000 * MILLISECOND);
    rig.set(&[0, 1, 2], |controller| controller.floor = BARRIER);
    rig.world.resume(host);
    let read = rig.send(call("echo", None));
    rig.run(10);
    assert_eq!((rig.calls[read].status, rig.seen(0)[0].token.snapshot()), (Some(200), BARRIER));
}

/// To the gateway, a pause that its monotonic clock misses is an instant in which the controllers have gone on without it.
/// Returns the snapshot of a read that comes straight after.
fn read_after_a_missed_pause(shown_by_wall_clock: Duration) -> hence_causal::Time {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1, 2], |controller| controller.cleared = BARRIER);
    rig.world.set_wall_error(rig.world.host_of(rig.gateway), shown_by_wall_clock.as_secs() as i64);
    let read = rig.send(call("echo", None));
    rig.run(10);
    assert_eq!(rig.calls[read].status, Some(200));
    rig.seen(0)[0].token.snapshot()
}

#[test]
fn a_pause_that_only_the_wall_clock_shows_ends_the_lease() {
    assert_eq!(read_after_a_missed_pause(1000 * MILLISECOND), BARRIER);
}

/// Either its wall clock shows the lapse, or the controllers' next grants do.
#[test]
fn a_lease_that_has_lapsed_in_a_missed_pause_returns_only_with_the_new_map() {
    for (wall_error, least) in [(5, (0, 0)), (0, (0, 2))] {
        let mut rig = Rig::new(1, Duration::ZERO);
        rig.set(&[0, 1, 2], |controller| {
            (controller.map.version, controller.least, controller.withholds_map) = (2, least, true)
        });
        rig.world.set_wall_error(rig.world.host_of(rig.gateway), wall_error);
        rig.run(1000);
        rig.offer(1, 100);
        assert!(rig.seen(0).is_empty());
    }
}

#[test]
fn after_a_pause_that_no_clock_shows_nothing_is_answered_or_written_under_the_old_lease() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let host = rig.world.host_of(rig.gateway);
    rig.world.pause(host);
    rig.world.run_for(3000 * MILLISECOND);
    rig.set(&[0, 1, 2], |controller| {
        (controller.map.version, controller.least, controller.withholds_map) = (2, (0, 2), true)
    });
    rig.world.resume_unaware(host);
    let calls = ["echo", "key", "new"].map(|function| rig.send(call(function, None)));
    rig.run(4000);
    assert_eq!(calls.map(|ticket| rig.calls[ticket].status), [Some(503); 3]);
    assert!(rig.seen(0).iter().all(|request| request.key.is_none()));
}

#[test]
fn a_late_grant_is_no_lease() {
    let mut rig = Rig::new(1, Duration::ZERO);
    for controller in rig.controllers.clone() {
        let (from, to) = (rig.world.host_of(controller), rig.world.host_of(rig.gateway));
        rig.world.set_delay(from, to, 1100 * MILLISECOND..1101 * MILLISECOND);
    }
    rig.run(2000);
    rig.offer(1, 100);
    assert!(rig.seen(0).is_empty());
}

#[test]
fn a_gateway_without_a_lease_refuses_nothing_for_good_on_the_word_of_its_map() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.isolate(&[rig.world.host_of(rig.gateway)]);
    rig.run(1100);
    let echo = call("echo", None);
    for call in [Call { bearer: "new", ..echo }, Call { app: "new", ..echo }, call("new", None)] {
        let ticket = rig.send(call);
        rig.run(1600);
        assert_eq!(rig.calls[ticket].status, Some(503));
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_all_does_not_refuse_a_new_key() {
    call_with_a_new_key_after_a_cut(Rig::new(1, Duration::ZERO), 0);
}

/// Its peers would confirm a lease that was running, so the command that makes the key waits that out.
#[test]
fn a_gateway_that_is_cut_off_from_controllers_alone_does_not_refuse_a_new_key() {
    call_with_a_new_key_after_a_cut(crate::probes::rig_with_peers(&[true, true]).0, 1250);
}

fn call_with_a_new_key_after_a_cut(mut rig: Rig, command_millis: u32) {
    let keys = std::cell::RefCell::new(Default::default());
    rig.set(&[0, 1, 2], |controller| {
        keys.replace(std::mem::take(&mut controller.map.apps.get_mut("app").unwrap().keys));
        controller.map.version += 1;
    });
    rig.run(1000);
    rig.world.isolate(&Vec::from_iter(rig.controllers.iter().map(|&it| rig.world.host_of(it))));
    rig.set(&[0, 1, 2], |controller| {
        controller.map.apps.get_mut("app").unwrap().keys.clone_from(&keys.borrow());
        controller.map.version += 1;
    });
    rig.run(command_millis);
    let ticket = rig.send(call("echo", None));
    rig.run(2100);
    assert_eq!(rig.calls[ticket].status, Some(503), "a key of the present map is refused");
}

#[test]
fn a_call_that_has_waited_for_a_lease_is_judged_by_the_new_map_even_if_that_comes_last() {
    for map_is_late_by in [0, 500] {
        let mut rig = Rig::new(1, Duration::ZERO);
        let host = rig.world.host_of(rig.gateway);
        rig.world.pause(host);
        rig.world.run_for(5000 * MILLISECOND);
        rig.set(&[0, 1, 2], |controller| {
            controller.map.apps.get_mut("app").unwrap().keys.clear();
            controller.map.version += 1;
            controller.withholds_map = true;
        });
        rig.world.resume(host);
        let revoked = rig.send(call("echo", None));
        rig.run(map_is_late_by);
        rig.set(&[0, 1, 2], |controller| controller.withholds_map = false);
        rig.run(1000);
        assert_eq!((rig.calls[revoked].status, rig.seen(0).len()), (Some(401), 0));
    }
}

#[test]
fn a_lease_does_not_return_under_a_map_that_the_registry_has_lost() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1, 2], |controller| controller.map.version = 10);
    rig.run(1000);
    let host = rig.world.host_of(rig.gateway);
    rig.world.pause(host);
    rig.world.run_for(5000 * MILLISECOND);
    rig.set(&[0, 1, 2], |controller| {
        controller.map.apps.get_mut("app").unwrap().keys.clear();
        controller.map.version = 2;
        controller.map.ballot.era += 1;
    });
    rig.world.resume(host);
    let revoked = rig.send(call("echo", None));
    rig.run(500);
    rig.set(&[0, 1, 2], |controller| controller.map.version = 11);
    rig.run(1000);
    assert_eq!((rig.calls[revoked].status, rig.seen(0).len()), (Some(401), 0));
}

/// The first controller has a clone, which the second has heard of. That and the third may be serving another gateway.
#[test]
fn rule_512_controllers_in_different_terms_make_no_majority() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.kill(rig.world.host_of(rig.controllers[2]));
    let hide = rig.send(call("hide", None));
    rig.set(&[1], |controller| controller.term = 1);
    rig.set(&[0, 1], |controller| controller.cleared = BARRIER);
    rig.run(1000);
    let refused = rig.send(call("echo", None));
    rig.run(3000);
    assert_eq!([hide, refused].map(|it| rig.calls[it].status), [None, Some(503)]);

    rig.set(&[0], |controller| controller.term = 1);
    rig.run(200);
    assert_eq!(rig.calls[hide].status, Some(200));
}

#[test]
fn a_gateway_that_was_cut_off_fails_its_health_check_until_its_cache_has_caught_up() {
    let (mut rig, frontier) = (Rig::new(1, MILLISECOND), Arc::new(AtomicU64::new(1)));
    let seen = frontier.clone();
    rig.world.drive(rig.gateway, |it: &mut Gateway, _| it.follow_cache(move || Time(seen.load(Relaxed))));
    let is_stuck = |rig: &mut Rig| {
        rig.run(1000);
        let health = rig.world.drive(rig.gateway, |it: &mut Gateway, io| it.health(io.now()));
        health == Some(Err(Problem::CacheStuck))
    };
    rig.set(&[0, 1, 2], |controller| controller.floor = Time(30_000_000));
    assert!(!is_stuck(&mut rig));
    rig.world.isolate(&[rig.world.host_of(rig.gateway)]);
    rig.run(3000);
    rig.world.heal();
    rig.run(3000);
    assert!(is_stuck(&mut rig));
    frontier.store(29_500_000, Relaxed);
    assert!(!is_stuck(&mut rig));
}

#[test]
fn calls_that_are_running_when_the_controllers_change_wait_for_the_next_lease() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.delay = 50 * MILLISECOND);
    let (node, _) = rig.first_controller().map.with_role(Role::Controller).last().unwrap();
    rig.set(&[0, 1], |controller| {
        controller.map.version += 1;
        controller.map.nodes.remove(&node);
    });
    let paused = rig.world.host_of(rig.controllers[1]);
    rig.world.pause(paused);
    for _ in 0..40 {
        rig.offer(1, 1);
        rig.run(19);
    }
    rig.world.resume(paused);
    rig.run(1500);
    assert!(rig.slowest(0..rig.calls.len()) > 300 * MILLISECOND);
}

/// The executor echoes each, so it holds 2 MiB.
#[test]
fn barriers_that_wait_to_be_cleared_count_towards_their_apps_memory() {
    let (mut rig, arguments) = (Rig::new(1, MILLISECOND), format!("1{}", " ".repeat(1 << 20)));
    let send = |rig: &mut Rig| {
        let ticket = rig.send(hence_gateway::Call { arguments: &arguments, ..call("hide", None) });
        rig.run(20);
        rig.calls[ticket].status
    };
    assert_eq!((0..200).position(|_| send(&mut rig) == Some(429)), Some(128));
    rig.set(&[0, 1, 2], |controller| controller.cleared = BARRIER);
    rig.run(500);
    assert_eq!(send(&mut rig), Some(200));
}

#[test]
fn a_gateway_that_is_cut_off_gives_up_its_barriers_as_soon_as_its_other_calls() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let hide = rig.send(call("hide", None));
    rig.run(100);
    rig.world.isolate(&[rig.world.host_of(rig.gateway)]);
    rig.run(2000);
    assert_eq!(rig.calls[hide].status, None);
    rig.run(600);
    assert_eq!((rig.calls[hide].status, rig.last_problem), (Some(503), Some(Problem::NoLease)));
}
