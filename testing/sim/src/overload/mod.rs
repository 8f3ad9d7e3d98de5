//! Overloads of the whole cluster, in which work takes time and queues fill.
//!
//! The machines are the production ones. An executor pays what `app.js` says for each function, a
//! store pays for each key that it reads, and everyone pays for each message. Times are simulated, so
//! they are the same in every run. `--nocapture` prints each second, with p99s.

mod claimed_sends;
mod commits;
mod dense_dates;
mod guard_changes;
mod lagging_caches;
mod large_responses;
mod rig;
mod slow_machines;
mod stolen_time;
mod timed_jobs;
mod wide_fleet;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Envelope, Fate};
use hence_wire::flow::Resource;
use hence_wire::map::Role;
use hence_wire::message::invoke::Invoke;
use hence_wire::message::miss::Miss;
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::message::watch::Watch;
use hence_wire::{Message, Settings, Table};
use rig::{
    CAPACITY, MACHINES, MESSAGE_COST, MILLISECOND, NEAR, READ_LIMIT, Rig, SECOND, Tally, Traffic, usual,
};

const USERS: Range<u64> = 0..1500;

/// Runs a scenario with the machines side by side, and with round trips of 2 ms between them.
fn simulate(scenario: impl Fn(Duration) + Sync) {
    for round_trip in [NEAR, 2 * MILLISECOND] {
        println!("Round trips of {round_trip:?}:");
        on_a_large_stack(|| scenario(round_trip));
    }
}

/// The function runtime needs more stack than a test's thread has.
fn on_a_large_stack(scenario: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(crate::STACK_BYTES);
        thread.spawn_scoped(scope, scenario).expect("a thread starts");
    });
}

fn burst(round_trip: Duration, times: f64, users: Range<u64>) {
    let mut rig = Rig::warm(round_trip, USERS);
    let start = rig.offer(&usual(0.7, USERS), SECOND).start;
    let (onset, rest) =
        (rig.offer(&usual(times, users.clone()), 2 * SECOND), rig.offer(&usual(times, users), 4 * SECOND));
    rig.offer(&usual(0.7, USERS), SECOND);
    let after = rig.offer(&usual(0.7, USERS), SECOND);
    rig.finish(start);

    let whole = onset.start..rest.end;
    assert!(rig.all(&whole).answered_a_second() > 0.95 * CAPACITY, "{}", rig.all(&whole));
    assert!(rig.all(&whole).answered_a_second() < 1.2 * CAPACITY, "functions are not paid for");
    assert!(rig.pages(&whole).answered_a_second() > 0.75 * CAPACITY, "{}", rig.pages(&whole));
    assert!(rig.pages(&whole).p99() < 100 * MILLISECOND, "{}", rig.pages(&whole));
    assert!(rig.pages(&rest).refusals_p99() < 100 * MILLISECOND, "{}", rig.pages(&rest));
    rig.all(&after).assert_within_limits();
}

#[test]
fn twice_the_capacity_is_half_served_and_half_refused() {
    simulate(|round_trip| burst(round_trip, 2.0, USERS));
}

#[test]
fn five_times_the_capacity_costs_no_throughput() {
    simulate(|round_trip| burst(round_trip, 5.0, USERS));
}

#[test]
fn a_burst_into_half_warm_caches_is_over_when_it_ends() {
    simulate(|round_trip| burst(round_trip, 2.0, 0..2 * USERS.end));
}

/// A burst makes the queues shed, and the retries of 6,000 clients keep them so. To serve each once takes about a second.
#[test]
fn a_client_that_keeps_retrying_gets_its_turn() {
    simulate(|round_trip| {
        for function in ["react", "page"] {
            let (mut rig, users) = (Rig::warm(round_trip, 0..6000), 0..6000);
            let start = rig.offer(&[Traffic(function, 5.0 * CAPACITY, USERS)], SECOND).end;
            let longest = rig.persist(function, users, 12 * SECOND);
            let span = start..rig.cluster.world.now();
            rig.finish(start);
            println!("The longest wait was {longest:?}");
            assert!(rig.all(&span).answered_a_second() > 0.95 * CAPACITY, "{}", rig.all(&span));
            assert!(longest < 3 * SECOND, "{longest:?}");
        }
    });
}

/// The stores need nearly three seconds to fill the caches, so this is an overload of them.
#[test]
fn a_step_from_no_executors_and_cold_caches_keeps_nobody_waiting() {
    simulate(|round_trip| {
        let (mut rig, users) = (Rig::cold(round_trip), 0..6000);
        rig.cluster.scale_to(MACHINES as u32);
        let step = rig.offer(&usual(0.7, users.clone()), 5 * SECOND);
        let after = rig.offer(&usual(0.7, users), SECOND);
        rig.finish(step.start);
        assert!(rig.all(&step).longest() < 200 * MILLISECOND, "{:?}", rig.all(&step).longest());
        rig.all(&(step.end - 2 * SECOND..step.end)).assert_all_answered();
        rig.all(&after).assert_within_limits();
    });
}

#[test]
fn a_crowd_of_new_users_keeps_the_stores_busy_and_nobody_waiting() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let traffic = [usual(0.4, USERS), vec![Traffic("page", 6000.0, USERS.end..1 << 40)]].concat();
        let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 7 * SECOND));
        rig.finish(onset.start);
        let longest = rig.all(&(onset.start..rest.end)).longest();
        assert!(longest < 500 * MILLISECOND, "{longest:?}");
        assert!(rig.pages(&rest).p99() < 100 * MILLISECOND, "{}", rig.pages(&rest));
        let cold = rig.tally(&rest, |request| !USERS.contains(&request.user));
        assert!(cold.answered_a_second() > 1200.0, "{cold}");
        rig.tally(&rest, |request| request.function == "react").assert_all_answered();
    });
}

/// The stores are a little over half busy. A miss takes long, but waits in no queue.
#[test]
fn distance_is_not_taken_for_a_queue() {
    simulate(|round_trip| {
        for round_trip in [round_trip, 2 * round_trip] {
            let mut rig = Rig::warm(round_trip, USERS);
            let traffic = [usual(0.4, USERS), vec![Traffic("page", 1300.0, USERS.end..1 << 40)]].concat();
            let span = rig.offer(&traffic, 8 * SECOND);
            rig.finish(span.start);
            rig.all(&span).assert_all_answered();
            let four_hops = 4 * round_trip;
            assert!(rig.pages(&span).p99() < four_hops + 25 * MILLISECOND, "{}", rig.pages(&span));
        }
    });
}

/// Every backup takes 30 ms to sync a batch. A commit takes long, but waits in no queue.
#[test]
fn slow_disks_under_all_ledgers_are_not_taken_for_a_queue() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        rig.cluster.world.set_cost(|message| match message {
            Message::Replicate(Replicate { step: Step::Batch(_), .. }) => 30 * MILLISECOND,
            _ => MESSAGE_COST,
        });
        let writes = [Traffic("react", 0.5 * CAPACITY, USERS)];
        let (onset, rest) = (rig.offer(&writes, 2 * SECOND), rig.offer(&writes, 2 * SECOND));
        rig.finish(onset.start);
        rig.all(&onset).assert_all_answered();
        rig.all(&rest).assert_within(200 * MILLISECOND);
        assert!(rig.all(&rest).p99() > 30 * MILLISECOND, "the disks must be slow: {}", rig.all(&rest));
    });
}

/// Offers more new users than `role` can serve, at this cost of messages. Over that `share` of the refusals must name it.
fn assert_named(role: Role, resource: Resource, share: f64, cost: fn(&Message) -> Duration) {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, 0..0);
        rig.cluster.world.set_cost(cost);
        let span = rig.offer(&[Traffic("page", 3500.0, 0..1 << 40)], 3 * SECOND);
        rig.finish(span.start);
        let has_role = |address| rig.cluster.nodes.iter().any(|node| node.roles.get(&role) == Some(&address));
        let right = rig.shortages.iter().filter(|cause| cause.resource == resource && has_role(cause.node));
        let (right, all) = (right.count(), rig.shortages.len());
        println!("{right} of {all} refusals name a {role:?}");
        assert!(all > 1000 && right as f64 > share * all as f64, "{right} of {all}");
    });
}

fn slow_gateways(message: &Message) -> Duration {
    if let Message::Invoke(Invoke::Reply { .. }) = message { 2 * MILLISECOND } else { MESSAGE_COST }
}

#[test]
fn a_refusal_names_the_store_that_is_short() {
    assert_named(Role::Store, Resource::Reads, 0.9, |_| MESSAGE_COST);
}

/// A relay takes 2 ms for each request to watch. One for each miss would be more than it could serve.
fn slow_watches(message: &Message) -> Duration {
    if let Message::Watch(Watch::Add { .. }) = message { 2 * MILLISECOND } else { MESSAGE_COST }
}

#[test]
fn a_refusal_names_the_store_even_if_relays_are_short_too() {
    assert_named(Role::Store, Resource::Reads, 0.9, slow_watches);
}

#[test]
fn a_relay_that_is_short_causes_no_refusal() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, 0..0);
        rig.cluster.world.set_cost(slow_watches);
        let span = rig.offer(&[Traffic("page", 1300.0, 0..1 << 40)], 3 * SECOND);
        rig.finish(span.start);
        rig.pages(&span).assert_within(4 * round_trip + 25 * MILLISECOND);
    });
}

/// The stores can serve the new users only if the others are cached, for which their keys must be watched.
#[test]
fn caches_fill_while_a_relay_is_short() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, 0..0);
        rig.cluster.world.set_cost(slow_watches);
        let traffic = [Traffic("page", 1300.0, 0..1 << 40), Traffic("page", 3000.0, 0..300)];
        let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 2 * SECOND));
        rig.finish(onset.start);
        rig.pages(&onset).assert_all_answered();
        rig.pages(&rest).assert_within(4 * round_trip + 25 * MILLISECOND);
    });
}

/// One try is a second's work for the stores, and no cache can keep its keys. A stall leaves a backlog of tries.
#[test]
fn a_large_cold_read_is_answered_though_its_tries_overlap() {
    simulate(|round_trip| {
        let (request_limit, cache_bytes) = (700 * MILLISECOND, Some(16 << 10));
        let mut rig =
            Rig::with_settings(round_trip, Settings { request_limit, cache_bytes, ..Settings::default() });
        rig.cluster.scale_to(MACHINES as u32);
        rig.offer(&[], SECOND);
        let stores = rig.cluster.nodes_with(Role::Store);
        let stores = Vec::from_iter(stores.into_iter().map(|node| rig.cluster.nodes[node].host));
        let try_often = |rig: &mut Rig, tries| {
            let start = rig.cluster.world.now();
            for user in 0..tries {
                rig.arrive("audit", user);
                rig.offer(&[], 200 * MILLISECOND);
            }
            start..rig.cluster.world.now()
        };
        let alone = try_often(&mut rig, 1);
        stores.iter().for_each(|&host| rig.cluster.world.pause(host));
        try_often(&mut rig, 6);
        stores.iter().for_each(|&host| rig.cluster.world.resume(host));
        try_often(&mut rig, 12);
        let later = try_often(&mut rig, 12);
        rig.finish(alone.start);
        rig.all(&later).assert_all_answered();
        rig.all(&alone).assert_within(300 * MILLISECOND);
    });
}

/// More such tries, at stores that are half as quick. One alone is answered.
#[test]
fn tries_of_a_large_cold_read_do_not_starve_each_other_at_slow_stores() {
    let mut rig = Rig::with_plan(NEAR, |plan| {
        (plan.settings.request_limit, plan.settings.cache_bytes) = (700 * MILLISECOND, Some(16 << 10));
        plan.key_cost *= 2;
    });
    rig.warm_up(0..0);
    let start = rig.cluster.world.now();
    rig.arrive("audit", 0);
    let alone = start..rig.offer(&[], SECOND).end;
    rig.all(&alone).assert_all_answered();
    let tries = [Traffic("audit", 30.0, 0..3)];
    let (_, later) = (rig.offer(&tries, 4 * SECOND), rig.offer(&tries, 3 * SECOND));
    rig.finish(start);
    assert!(rig.all(&later).answered_a_second() >= 1.0, "the stores are busy with tries that have ended");
}

#[test]
fn a_refusal_names_the_cache_server_that_is_short() {
    assert_named(Role::Cache, Resource::Reads, 0.9, |message| match message {
        Message::Miss(Miss::Read { .. }) => MILLISECOND,
        _ => MESSAGE_COST,
    });
}

#[test]
fn a_refusal_names_the_gateway_that_is_short() {
    assert_named(Role::Gateway, Resource::Cpu, 0.9, slow_gateways);
}

#[test]
fn a_lost_machines_users_move_to_cold_caches_without_a_refusal() {
    simulate(|round_trip| {
        let (users, traffic) = (0..4500, usual(0.6, 0..4500));
        let mut rig = Rig::warm(round_trip, users);
        let start = rig.offer(&traffic, SECOND).start;
        rig.serving(0).into_iter().for_each(|host| rig.cluster.world.kill(host));
        rig.take_out(0);
        let (moving, after) = (rig.offer(&traffic, 3 * SECOND), rig.offer(&traffic, SECOND));
        rig.finish(start);
        rig.all(&moving).assert_all_answered();
        rig.all(&after).assert_within_limits();
    });
}

/// Each storage machine runs for two fifths of the time, and catches up whenever it does.
#[test]
fn a_node_that_stutters_is_not_taken_for_a_queue() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let traffic = [usual(0.5, USERS), vec![Traffic("page", 150.0, USERS.end..1 << 40)]].concat();
        let (start, relays) = (rig.cluster.world.now(), rig.cluster.nodes_with(Role::Relay));
        let hosts: Vec<_> = relays.into_iter().map(|node| rig.cluster.nodes[node].host).collect();
        for _ in 0..80 {
            hosts.iter().for_each(|&host| rig.cluster.world.pause(host));
            rig.offer(&traffic, 30 * MILLISECOND);
            hosts.iter().for_each(|&host| rig.cluster.world.resume(host));
            rig.offer(&traffic, 20 * MILLISECOND);
        }
        rig.finish(start);
        rig.pages(&(start..rig.cluster.world.now())).assert_all_answered();
    });
}

/// One relay of each zone takes up to 80 ms for a turn. It still ticks, so the machines that it feeds stay with it.
/// A request whose floor is above its cache's frontier waits two ticks for that, and so the limit for reads is missed.
#[test]
fn misses_do_not_wait_for_a_slow_relay() {
    simulate(|round_trip| {
        let mut rig = Rig::cold(round_trip);
        rig.cluster.scale_to(MACHINES as u32);
        rig.offer(&usual(0.1, USERS), SECOND);
        for node in rig.cluster.nodes_with(Role::Relay).into_iter().take(3) {
            rig.cluster.set_pace(node, Some((Role::Relay, 80 * MILLISECOND)));
        }
        let traffic = [Traffic("page", 300.0, USERS.end..1 << 40)];
        let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 3 * SECOND));
        rig.finish(onset.start);
        rig.pages(&rest).assert_within(READ_LIMIT + 2 * Settings::default().tick);
    });
}

/// The relays in use go on ticking, and hear nothing. Until they are left, nothing can be cached.
#[test]
fn a_deaf_relay_is_left() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, 0..0);
        let (mut deaf, stores_answer) = (Table::default(), Rc::new(Cell::new(true)));
        let may_read = stores_answer.clone();
        rig.cluster.world.set_filter(move |Envelope { from, to, message }| {
            if let Message::Watch(Watch::Add { .. }) = message {
                deaf.entry(from).or_insert(to);
            }
            let is_read = matches!(message, Message::Read(_));
            if deaf.get(&from) == Some(&to) || (is_read && !may_read.get()) {
                Fate::Hold
            } else {
                Fate::Deliver
            }
        });
        let traffic = [Traffic("page", 300.0, 0..30)];
        let onset = rig.offer(&traffic, 2 * SECOND);
        stores_answer.set(false);
        let without_stores = rig.offer(&traffic, SECOND);
        rig.finish(onset.start);
        rig.pages(&(onset.start..without_stores.end)).assert_within_limits();
    });
}

/// The rest of its machine goes on, and the app may have no second executor.
#[test]
fn an_only_executor_leaves_a_frozen_cache_server() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::cold(round_trip), [Traffic("page", 20.0, 0..1 << 40)]);
        rig.cluster.scale_to(1);
        let server = Rc::new(Cell::new(None));
        let seen = server.clone();
        rig.cluster.world.set_filter(move |envelope| {
            if let Message::Miss(Miss::Read { .. }) = envelope.message {
                seen.set(Some(envelope.to));
            }
            Fate::Deliver
        });
        let start = rig.offer(&traffic, 2 * SECOND).start;
        let server = server.get().expect("a page has missed");
        rig.cluster.world.set_filter(move |it| if it.from == server { Fate::Hold } else { Fate::Deliver });
        rig.offer(&traffic, 5 * SECOND);
        let after = rig.offer(&traffic, SECOND);
        rig.finish(start);
        rig.pages(&after).assert_all_answered();
    });
}

#[test]
fn an_only_executor_leaves_a_second_frozen_cache_server() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::cold(round_trip), [Traffic("page", 20.0, 0..1 << 40)]);
        rig.cluster.scale_to(1);
        let (start, mut frozen) = (rig.cluster.world.now(), Vec::new());
        let server = Rc::new(Cell::new(None));
        for _ in 0..3 {
            let (seen, held) = (server.clone(), frozen.clone());
            rig.cluster.world.set_filter(move |envelope| {
                if let Message::Miss(Miss::Read { .. }) = envelope.message {
                    seen.set(Some(envelope.to));
                }
                if held.contains(&envelope.from) { Fate::Hold } else { Fate::Deliver }
            });
            rig.offer(&traffic, 5 * SECOND);
            frozen.push(server.get().expect("a page has missed"));
        }
        let after = rig.offer(&traffic, SECOND);
        rig.finish(start);
        rig.pages(&after).assert_all_answered();
    });
}

/// Every cache server is silent for as long as one with half a core may be, if it sends an answer of 60 MiB.
#[test]
fn cache_servers_that_are_all_taken_for_frozen_for_a_moment_fail_no_read() {
    let (mut rig, traffic) = (Rig::cold(NEAR), [Traffic("page", 200.0, 0..1 << 40)]);
    let start = rig.offer(&traffic, SECOND).start;
    let hold = |it: Envelope| if let Message::Miss(_) = it.message { Fate::Hold } else { Fate::Deliver };
    rig.cluster.world.set_filter(hold);
    let busy = rig.offer(&traffic, 400 * MILLISECOND);
    rig.cluster.world.clear_filter();
    rig.finish(start);
    rig.pages(&busy).assert_all_answered();
}

/// Each read takes a cache server as long as one of 60 MiB does with half a core.
#[test]
#[should_panic(expected = "a busy cache server is taken for frozen")]
fn known_issue_large_reads_fail_if_each_keeps_a_cache_server_silent() {
    let (mut rig, traffic) = (Rig::cold(NEAR), [Traffic("page", 2.0, 0..1 << 40)]);
    let start = rig.offer(&traffic, 2 * SECOND).start;
    rig.cluster.world.set_cost(|message| match message {
        Message::Miss(Miss::Read { .. }) => 400 * MILLISECOND,
        _ => MESSAGE_COST,
    });
    let busy = rig.offer(&traffic, 5 * SECOND);
    rig.offer(&[], 30 * SECOND);
    rig.finish(start);
    assert_eq!(rig.pages(&busy).failed, 0, "a busy cache server is taken for frozen");
}

#[test]
fn stalls_of_any_node_cause_no_refusal() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::warm(round_trip, USERS), usual(0.5, USERS));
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
/// Returns what became of the pages after the onset.
fn flood(round_trip: Duration, function: &'static str, rate: f64) -> Tally {
    let mut rig = Rig::warm(round_trip, USERS);
    let pages =
        [Traffic("page", 0.25 * CAPACITY, USERS), Traffic("page", 0.025 * CAPACITY, USERS.end..1 << 40)];
    let traffic = [&pages[..], &[Traffic(function, rate, USERS)]].concat();
    let (onset, rest) = (rig.offer(&traffic, SECOND), rig.offer(&traffic, 3 * SECOND));
    rig.finish(onset.start);
    rig.pages(&(onset.start..rest.end)).assert_all_answered();
    let flood = rig.tally(&rest, |request| request.function == function);
    assert!(flood.answered_a_second() > 0.1 * rate, "{flood}");
    rig.pages(&rest)
}

#[test]
fn a_flood_of_writes_does_not_crowd_out_reads() {
    simulate(|round_trip| flood(round_trip, "react", 15_000.0).assert_within_limits());
}

/// A cold page waits for one of the flood's steps before each of its own three. With round trips of 2 ms that
/// misses the limit for reads by half a millisecond, and the test only keeps the miss from growing.
#[test]
fn a_flood_of_a_dear_function_does_not_hold_up_others() {
    simulate(|round_trip| {
        let miss = if round_trip == NEAR { Duration::ZERO } else { MILLISECOND };
        flood(round_trip, "compute", 3000.0).assert_within(READ_LIMIT + miss);
    });
}

#[test]
fn huge_fan_outs_do_not_hold_up_others() {
    simulate(|round_trip| flood(round_trip, "fanOut", 100.0).assert_within_limits());
}

#[test]
fn a_flood_of_misses_does_not_hold_up_others_misses() {
    simulate(|round_trip| flood(round_trip, "scan", 800.0).assert_within_limits());
}

#[test]
fn nor_does_a_flood_of_a_few_misses_each() {
    simulate(|round_trip| flood(round_trip, "peek", 6000.0).assert_within_limits());
}
