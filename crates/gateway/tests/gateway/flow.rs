//! Windows and queues: bottlenecks behind the executors, and waits that are no bottleneck at all.

use std::collections::VecDeque;
use std::time::Duration;

use hence_gateway::{Call, Gateway, Problem};
use hence_wire::flow::{Overloaded, Resource};
use hence_wire::message::invoke::Refusal;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{BUSY, CULPRIT, Controller, Executor, STUCK};

/// One executor that takes all it is sent, as a real one does when requests wait for their misses.
fn rig(cost: Duration, delay: Duration) -> Rig {
    let mut rig = Rig::new(1, cost);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| {
        it.room = usize::MAX;
        it.delay = delay;
        it.bottleneck = Resource::Reads;
    });
    rig
}

#[test]
fn a_bottleneck_behind_the_executors_is_kept_busy_and_no_more() {
    for (offered, is_unaware) in [6, 8, 25].into_iter().flat_map(|rate| [(rate, false), (rate, true)]) {
        let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
        rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.is_unaware = is_unaware);
        rig.offer(offered, 3000);
        let flood = rig.offer(offered, 2000);
        rig.offer(3, 500);
        let after = rig.offer(3, 500);
        rig.run(10);
        let served: Vec<_> = rig.calls[flood].iter().filter(|sent| sent.status == Some(200)).collect();
        assert!(served.len() > 9500 && served.iter().all(|sent| sent.took < 250 * MILLISECOND));
        assert!(rig.slowest(after) < 5 * MILLISECOND);
    }
}

#[test]
fn responses_that_wait_for_http_threads_count_as_queueing_for_the_gateways_cpu() {
    let mut rig = rig(Duration::ZERO, 2 * MILLISECOND);
    rig.offer(20, 1000);
    assert!(rig.last_problem.is_none());
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.set_http_lag(40 * MILLISECOND));
    rig.offer(20, 1000);
    let Some(Problem::Overloaded(cause)) = rig.last_problem else { panic!("{:?}", rig.last_problem) };
    assert!(cause.resource == Resource::Cpu && cause.node != rig.executors[0]);
}

#[test]
fn writes_that_are_stuck_hold_up_no_others() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let mut others = Vec::new();
    for _ in 0..4000 {
        rig.send(Call { arguments: STUCK, ..call("key", None) });
        others.extend([rig.send(call("key", None)), rig.send(call("echo", None))]);
        rig.run(1);
    }
    rig.run(100);
    assert!(others.into_iter().all(|ticket| rig.slowest(ticket..ticket + 1) < 60 * MILLISECOND));
}

#[test]
fn a_function_that_is_slow_by_nature_is_not_held_back() {
    let mut rig = rig(Duration::ZERO, 300 * MILLISECOND);
    let (first, later) = (rig.offer(1, 4000), rig.offer(1, 4000));
    rig.run(400);
    rig.slowest(first);
    assert!(rig.slowest(later) < 360 * MILLISECOND);
}

#[test]
fn queries_whose_clients_have_gone_make_way() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let stuck = Call { arguments: STUCK, ..call("echo", None) };
    let gone: Vec<_> = (0..200).map(|_| rig.send(stuck) as u64).collect();
    rig.run(200);
    let wanted = rig.send(call("echo", None));
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
        gone.iter().for_each(|&it| gateway.abandon(it, io.now()))
    });
    rig.run(120);
    rig.slowest(wanted..wanted + 1);
    assert!(rig.seen(0).len() < 150);
}

#[test]
fn queues_shorten_for_clients_that_hang_up_soon() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    let mut offered = VecDeque::new();
    for _ in 0..5000 {
        offered.push_back(rig.offer(10, 1));
        if offered.len() > 160 {
            let gone = offered.pop_front().into_iter().flatten();
            rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
                gone.for_each(|ticket| gateway.abandon(ticket as u64, io.now()))
            });
        }
    }
    let served: Vec<_> = rig.calls[30_000..].iter().filter(|sent| sent.status == Some(200)).collect();
    assert!(served.len() > 9500 && served.iter().all(|sent| sent.took < 80 * MILLISECOND));
}

#[test]
fn a_clients_deadline_is_passed_on_and_kept() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let stuck = Call { arguments: STUCK, timeout: Some(50 * MILLISECOND), ..call("echo", None) };
    (0..1000).for_each(|_| _ = rig.send(stuck));
    rig.run(1000);
    assert!(rig.calls.iter().all(|sent| sent.status == Some(504) && sent.took < 60 * MILLISECOND));
    assert!(
        rig.seen(0).len() < 100 && rig.seen(0).iter().all(|request| request.time_left <= 50 * MILLISECOND)
    );
}

#[test]
fn a_call_whose_time_ends_while_an_overload_keeps_it_from_running_gets_429() {
    for function in ["key", "echo"] {
        let mut rig = rig(Duration::ZERO, Duration::ZERO);
        rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.refusal = Some(BUSY));
        let hurried = Call { timeout: Some(500 * MILLISECOND), ..call(function, None) };
        (0..100).for_each(|_| _ = rig.send(hurried));
        rig.run(600);
        assert_eq!(rig.calls.iter().filter(|sent| sent.status == Some(429)).count(), 100);
    }
}

/// A window starts wide, so these are sent before any answer has told of the queue.
#[test]
fn calls_that_are_sent_into_an_overload_get_429_when_their_time_ends() {
    let mut rig = rig(10 * MILLISECOND, Duration::ZERO);
    (0..100).for_each(|_| _ = rig.send(Call { timeout: Some(200 * MILLISECOND), ..call("key", None) }));
    rig.run(300);
    assert!(rig.calls.iter().all(|sent| matches!(sent.status, Some(200 | 429))), "some have timed out");
    assert_eq!(rig.calls[99].status, Some(429));
}

/// Its client must learn that it needs more time, which a 429 would not tell it.
#[test]
fn a_call_that_had_most_of_its_time_to_run_gets_504_in_an_overload_too() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    rig.offer(10, 2000);
    let slow = Call { arguments: STUCK, timeout: Some(200 * MILLISECOND), ..call("echo", None) };
    let mut tickets = Vec::new();
    for _ in 0..20 {
        tickets.push(rig.send(slow));
        rig.offer(10, 20);
    }
    rig.offer(10, 300);
    tickets.retain(|&ticket| rig.calls[ticket].took >= 200 * MILLISECOND);
    assert!(tickets.len() > 5 && tickets.iter().all(|&ticket| rig.calls[ticket].status == Some(504)));
}

#[test]
fn a_refusal_names_the_resource_and_the_node() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    rig.offer(15, 2000);
    let cause = Overloaded { node: CULPRIT, resource: Resource::Reads };
    assert_eq!(rig.last_problem, Some(Problem::Overloaded(cause)));
}

/// Only answers say what calls have waited for, and writes that wait for a stalled disk have none yet.
#[test]
fn calls_abandoned_behind_stalled_writes_are_not_put_down_to_cpu() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.send(call("key", None));
    rig.run(100);
    (0..1000).for_each(|_| _ = rig.send(Call { arguments: STUCK, ..call("key", None) }));
    let queued = rig.send(call("key", None)) as u64;
    rig.run(1500);
    assert_eq!(rig.last_problem, None, "a stall refuses nobody who still waits");
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| gateway.abandon(queued, io.now()));
    rig.run(200);
    let is_for_cpu =
        matches!(rig.last_problem, Some(Problem::Overloaded(it)) if it.resource == Resource::Cpu);
    assert!(!is_for_cpu, "an idle executor is blamed");
}

#[test]
fn the_onset_of_a_mild_overload_keeps_slow_calls_for_under_200_ms() {
    let mut rig = rig(MILLISECOND / 5, 68 * MILLISECOND);
    rig.offer(4, 2000);
    let onset = rig.offer(6, 2000);
    rig.run(500);
    let longest = rig.calls[onset].iter().map(|sent| sent.took).max().unwrap();
    assert!(longest < 200 * MILLISECOND, "the longest wait is {longest:?}");
}

/// Served in order, none of these would take 200 ms.
#[test]
fn a_burst_that_would_have_passed_is_served_whole() {
    for (rate, millis) in [(8, 320), (6, 900), (7, 450), (10, 180), (15, 90), (50, 20)] {
        let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
        let burst = rig.offer(rate, millis);
        rig.run(500);
        assert!(rig.slowest(burst) < 200 * MILLISECOND);
    }
}

#[test]
fn a_queue_that_grows_only_until_the_window_has_opened_is_not_an_overload() {
    let mut rig = rig(Duration::ZERO, 100 * MILLISECOND);
    let step = rig.offer(20, 1500);
    rig.run(500);
    rig.slowest(step);
}

#[test]
fn a_client_that_half_closes_is_served_after_a_short_wait() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    let burst = rig.offer(200, 1);
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
        burst.clone().for_each(|ticket| gateway.abandon(ticket as u64, io.now()))
    });
    rig.run(200);
    rig.slowest(burst);
}

#[test]
fn an_outage_is_not_an_overload() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    let host = rig.world.host_of(rig.executors[0]);
    rig.offer(2, 1000);
    rig.world.pause(host);
    rig.offer(2, 2500);
    rig.world.resume(host);
    let all = 0..rig.offer(2, 3000).end;
    rig.run(10);
    rig.slowest(all);
}

#[test]
fn nobody_is_kept_waiting_while_executors_are_being_added() {
    let mut rig = Rig::new(6, MILLISECOND);
    let executors = rig.executors.clone();
    for count in 1..=6 {
        rig.set(&[0, 1, 2], |controller| _ = controller.rosters.insert("app", executors[..count].to_vec()));
        rig.run(if count == 1 { 300 } else { 0 });
        for _ in 0..500 {
            (0..5).for_each(|_| _ = rig.send(call("echo", None)));
            rig.run(1);
        }
    }
    rig.run(100);
    assert!(
        rig.calls.iter().all(|sent| matches!(sent.status, Some(200 | 429)) && sent.took < 200 * MILLISECOND)
    );
    // The executors have time for 10,000 of the calls as they come.
    assert!(rig.calls.iter().filter(|sent| sent.status == Some(200)).count() > 9500);
    rig.slowest(rig.calls.len() - 1500..rig.calls.len());
}

#[test]
fn clients_that_wait_for_their_answers_may_drift_into_one_lane() {
    let mut rig = rig(2 * MILLISECOND, Duration::ZERO);
    for millis in 0..6000 {
        let waiting = rig.calls.iter().filter(|sent| sent.status.is_none()).count();
        for _ in waiting..500 {
            let has_drifted = rig.calls.len() * 37 % 5000 < millis;
            rig.send(call(if has_drifted { "echo" } else { "key" }, None));
        }
        rig.run(1);
    }
    rig.run(1100);
    rig.slowest(0..rig.calls.len());
}

#[test]
fn an_executor_that_is_overloaded_is_asked_less_and_less() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.refusal = Some(BUSY));
    rig.offer(1, 1000);
    let refusals = rig.world.inspect::<Executor>(rig.executors[0]).unwrap().refusals;
    assert!(refusals < 50, "{refusals}");
}

#[test]
fn any_reply_but_that_of_an_overload_ends_the_back_off() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    for refusal in [BUSY, Refusal::StorageFull] {
        rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.refusal = Some(refusal));
        rig.offer(1, 100);
    }
    rig.run(50);
    assert!(rig.calls.iter().all(|sent| sent.status == Some(Problem::StorageFull.status())));
}

#[test]
fn clients_that_hang_up_hasten_the_shedding_unless_there_was_a_stall() {
    for stalls in [false, true] {
        let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
        let host = rig.world.host_of(rig.executors[0]);
        rig.offer(2, 1500);
        let mut offered = VecDeque::new();
        for millis in 0..700 {
            match millis {
                0 if stalls => rig.world.pause(host),
                240 => rig.world.resume(host),
                _ => {}
            }
            offered.push_back(rig.offer(if stalls { 4 } else { 10 }, 1));
            if offered.len() > 200 {
                let gone = offered.pop_front().into_iter().flatten();
                rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
                    gone.for_each(|ticket| gateway.abandon(ticket as u64, io.now()))
                });
            }
        }
        let last = rig.send(call("echo", None));
        let burst = rig.offer(200, 1);
        let is_shedding = rig.calls[last..burst.end].iter().any(|sent| sent.status == Some(429));
        assert_eq!(is_shedding, !stalls);
    }
}

#[test]
fn a_queue_that_no_executor_sees_is_kept_short_too() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.is_unaware = true);
    rig.offer(10, 2000);
    let flood = rig.offer(10, 1000);
    rig.run(200);
    let served: Vec<_> = rig.calls[flood].iter().filter(|sent| sent.status == Some(200)).collect();
    assert!(served.len() > 4700 && served.iter().all(|sent| sent.took < 100 * MILLISECOND));
}

#[test]
fn clients_that_wait_for_their_answers_are_neither_starved_nor_refused_as_they_come_and_go() {
    let mut rig = rig(MILLISECOND, Duration::ZERO);
    for millis in 0..20_000 {
        // Every third second there are more of them than ever before.
        let clients = if millis / 1000 % 3 == 0 { 200 + millis / 1000 * 5 } else { 150 };
        let waiting = rig.calls.iter().rev().take(5000).filter(|sent| sent.status.is_none()).count();
        (waiting..clients).for_each(|_| _ = rig.send(call("echo", None)));
        rig.run(1);
    }
    rig.run(1000);
    assert!(rig.slowest(0..rig.calls.len()) < 2000 * MILLISECOND);
}

#[test]
fn a_few_reads_that_can_be_answered_are_not_held_up_by_many_that_are_stuck() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let mut others = Vec::new();
    for millis in 0..3000 {
        if millis % 8 == 0 {
            others.push(rig.send(call("echo", None)));
        } else if millis % 2 == 0 {
            rig.send(Call { arguments: STUCK, ..call("echo", None) });
        }
        rig.run(1);
    }
    rig.run(200);
    assert!(others.into_iter().all(|ticket| rig.slowest(ticket..ticket + 1) < 200 * MILLISECOND));
}

#[test]
fn one_functions_refusals_do_not_make_anothers_queue_seem_to_grow() {
    let mut rig = rig(MILLISECOND, Duration::ZERO);
    let (mut waiting, mut patient) = (Vec::new(), Vec::new());
    for _ in 0..4000 {
        waiting.retain(|&ticket: &usize| rig.calls[ticket].status.is_none());
        while waiting.len() < 200 {
            waiting.push(rig.send(call("key", None)));
            patient.extend(waiting.last().copied());
        }
        rig.offer(3, 1);
    }
    rig.run(1000);
    assert!(patient.into_iter().all(|ticket| rig.calls[ticket].status == Some(200)));
}

#[test]
fn a_queued_calls_headers_count_against_its_apps_memory() {
    let mut rig = Rig::new(0, Duration::ZERO);
    let long = "x".repeat(15 << 10);
    (0..10_000).for_each(|_| _ = rig.send(Call { key: Some(&long), ..call("key", Some(&long)) }));
    rig.run(1);
    let held = rig.calls.iter().filter(|sent| sent.status.is_none()).count();
    assert!((200 << 20..=256 << 20).contains(&(held * 2 * long.len())), "{held}");
}

#[test]
fn large_calls_wait_in_their_queue_and_leave_the_link_to_small_ones() {
    send_large_calls_and_then_a_small_one("echo", "open", 0);
}

#[test]
fn large_mutations_leave_the_link_to_small_ones() {
    send_large_calls_and_then_a_small_one("throw", "key", 0);
}

/// A mutation waits for its lease's probe, which queries do not. A real link takes longer than that to carry
/// 200 MB, but a simulated one does not, so it is held up meanwhile.
#[test]
fn a_small_mutation_overtakes_large_queries() {
    send_large_calls_and_then_a_small_one("echo", "key", 15);
}

fn send_large_calls_and_then_a_small_one(of_large: &str, of_small: &str, held_millis: u32) {
    let mut rig = Rig::new(1, Duration::ZERO);
    let large = format!("\"{}\"", "x".repeat(4_000_000));
    // The window has widened by the time that the large calls come.
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.delay = 20 * MILLISECOND);
    rig.offer(5, 500);
    rig.run(100);
    let (first, seen) = (rig.calls.len(), rig.seen(0).len());
    (0..50).for_each(|_| _ = rig.send(Call { arguments: &large, ..call(of_large, None) }));
    let (small, host) = (rig.send(call(of_small, None)), rig.world.host_of(rig.executors[0]));
    rig.world.pause(host);
    rig.run(held_millis);
    rig.world.resume(host);
    rig.run(5000);
    rig.slowest(first..small + 1);
    assert_eq!(rig.seen(0).len() - seen, 51);
    assert!(rig.seen(0)[seen..seen + 10].iter().any(|request| request.function == of_small));
}

#[test]
fn an_idle_functions_lane_is_dropped_while_a_later_ones_call_goes_on() {
    let mut rig = Rig::new(1, 100 * MILLISECOND);
    let lanes = |rig: &Rig| rig.world.inspect::<Controller>(rig.controllers[0]).unwrap().gauges["lanes"];
    rig.send(call("key", None));
    let mut counts = Vec::new();
    for _ in 0..80 {
        rig.send(call("echo", None));
        rig.run(100);
        counts.push(lanes(&rig));
    }
    rig.run(6000);
    counts.push(lanes(&rig));
    counts.dedup();
    assert!(counts.ends_with(&[2.0, 1.0, 0.0]), "{counts:?}");
    assert!(rig.calls.iter().all(|call| call.status == Some(200)));
}
