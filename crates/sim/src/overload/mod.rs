//! Overloads of the whole cluster, in which work takes time and queues fill.
//!
//! The machines are the production ones. An executor pays what `app.js` says for each function, a
//! store pays for each key that it reads, and everyone pays for each message. Times are simulated, so
//! they are the same in every run. `--nocapture` prints each second, with p99s.

mod rig;

use std::ops::Range;
use std::time::Duration;

use rig::{CAPACITY, MACHINES, MILLISECOND, Request, Rig, SECOND, Traffic, usual};
use wire::map::Role;

const USERS: Range<u64> = 0..1500;

/// The function runtime needs more stack than a test's thread has.
fn simulate(scenario: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(crate::STACK_BYTES);
        thread.spawn_scoped(scope, scenario).expect("a thread starts");
    });
}

fn burst(times: f64, users: Range<u64>) {
    let mut rig = Rig::warm(USERS);
    let start = rig.offer(&usual(0.7, USERS), SECOND).start;
    let (onset, rest) =
        (rig.offer(&usual(times, users.clone()), 2 * SECOND), rig.offer(&usual(times, users), 4 * SECOND));
    rig.offer(&usual(0.7, USERS), SECOND);
    let after = rig.offer(&usual(0.7, USERS), SECOND);
    rig.finish(start);

    let whole = onset.start..rest.end;
    assert!(rig.all(&whole).answered_a_second() > 0.95 * CAPACITY, "{}", rig.all(&whole));
    assert!(rig.pages(&whole).answered_a_second() > 0.75 * CAPACITY, "{}", rig.pages(&whole));
    assert!(rig.pages(&whole).p99() < 100 * MILLISECOND, "{}", rig.pages(&whole));
    assert!(rig.pages(&rest).refusals_p99() < 100 * MILLISECOND, "{}", rig.pages(&rest));
    rig.all(&after).assert_within_limits();
}

#[test]
fn twice_the_capacity_is_half_served_and_half_refused() {
    simulate(|| burst(2.0, USERS));
}

#[test]
fn five_times_the_capacity_costs_no_throughput() {
    simulate(|| burst(5.0, USERS));
}

#[test]
fn a_burst_into_half_warm_caches_is_over_when_it_ends() {
    simulate(|| burst(2.0, 0..2 * USERS.end));
}

/// The stores need nearly three seconds to fill the caches, and what has queued meanwhile must be run too.
#[test]
fn a_step_from_no_executors_and_cold_caches_is_not_refused() {
    simulate(|| {
        let (mut rig, users) = (Rig::cold(), 0..6000);
        rig.cluster.scale_to(MACHINES as u32);
        let step = rig.offer(&usual(0.7, users.clone()), 5 * SECOND);
        let after = rig.offer(&usual(0.7, users), SECOND);
        rig.finish(step.start);
        rig.all(&step).assert_all_answered();
        rig.all(&after).assert_within_limits();
    });
}

#[test]
fn warm_users_are_served_while_cold_ones_come_in_at_the_stores_pace() {
    simulate(|| {
        let mut rig = Rig::warm(USERS);
        let traffic = [usual(0.4, USERS), vec![Traffic("page", 6000.0, USERS.end..1 << 40)]].concat();
        let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 7 * SECOND));
        rig.finish(onset.start);
        rig.tally(&rest, |request| USERS.contains(&request.user)).assert_within_limits();
        let cold = rig.tally(&rest, |request| !USERS.contains(&request.user));
        assert!(cold.answered_a_second() > 1200.0, "{cold}");
    });
}

#[test]
fn a_lost_machines_users_move_to_cold_caches_without_a_refusal() {
    simulate(|| {
        let (users, traffic) = (0..4500, usual(0.6, 0..4500));
        let mut rig = Rig::warm(users);
        let start = rig.offer(&traffic, SECOND).start;
        rig.serving(0).into_iter().for_each(|host| rig.cluster.world.kill(host));
        rig.take_out(0);
        let (moving, after) = (rig.offer(&traffic, 3 * SECOND), rig.offer(&traffic, SECOND));
        rig.finish(start);
        rig.all(&moving).assert_all_answered();
        rig.all(&after).assert_within_limits();
    });
}

#[test]
fn stalls_of_any_node_cause_no_refusal() {
    simulate(|| {
        let (mut rig, traffic) = (Rig::warm(USERS), usual(0.5, USERS));
        let start = rig.cluster.world.now();
        let executor = rig.cluster.executors()[0];
        let everyone = rig.cluster.hosts_but(&[]);
        let single =
            [executor, rig.host_with(Role::Gateway), rig.host_with(Role::Agent), rig.host_with(Role::Store)];
        let mut calm = Vec::new();
        for hosts in single.map(|host| vec![host]).into_iter().chain([everyone]) {
            for stall in [50, 200, 500, 500] {
                hosts.iter().for_each(|&host| rig.cluster.world.pause(host));
                rig.offer(&traffic, stall * MILLISECOND);
                hosts.iter().for_each(|&host| rig.cluster.world.resume(host));
                rig.offer(&traffic, (stall + 100) * MILLISECOND);
            }
            calm.push(rig.offer(&traffic, SECOND));
        }
        rig.finish(start);
        rig.all(&(start..rig.cluster.world.now())).assert_all_answered();
        calm.iter().for_each(|span| rig.pages(span).assert_within_limits());
    });
}

/// Floods one function while pages are read, a tenth of them by users who are not cached.
/// Returns the rig and the span after the onset.
fn flood(function: &'static str, rate: f64) -> (Rig, Range<Duration>) {
    let mut rig = Rig::warm(USERS);
    let pages =
        [Traffic("page", 0.25 * CAPACITY, USERS), Traffic("page", 0.025 * CAPACITY, USERS.end..1 << 40)];
    let traffic = [&pages[..], &[Traffic(function, rate, USERS)]].concat();
    let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 3 * SECOND));
    rig.finish(onset.start);
    rig.pages(&(onset.start..rest.end)).assert_all_answered();
    let flood = rig.tally(&rest, |request| request.function == function);
    assert!(flood.answered_a_second() > 0.1 * rate, "{flood}");
    (rig, rest)
}

fn flood_of_executors(function: &'static str, rate: f64) {
    let (rig, span) = flood(function, rate);
    rig.pages(&span).assert_within_limits();
}

#[test]
fn a_flood_of_writes_does_not_crowd_out_reads() {
    simulate(|| flood_of_executors("react", 15_000.0));
}

#[test]
fn a_flood_of_a_dear_function_does_not_hold_up_others() {
    simulate(|| flood_of_executors("compute", 3000.0));
}

#[test]
fn huge_fan_outs_do_not_hold_up_others() {
    simulate(|| flood_of_executors("fanOut", 100.0));
}

/// Stores read in order of arrival, so others' misses do wait behind the flood's, but not behind many.
#[test]
fn a_flood_of_misses_leaves_only_a_short_queue_at_the_stores() {
    simulate(|| {
        let (rig, span) = flood("scan", 800.0);
        let is_cached = |request: &Request| request.function == "page" && USERS.contains(&request.user);
        rig.tally(&span, is_cached).assert_within_limits();
        let last = rig.pages(&(span.end - SECOND..span.end));
        assert!(last.p99() < 200 * MILLISECOND, "{last}");
    });
}
