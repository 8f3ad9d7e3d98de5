//! Whatever a call is judged by is as new as its lease: its date, its age and its route.

use std::time::Duration;

use hence_causal::Time;
use hence_gateway::{Call, Gateway, Routed};
use hence_simnet::GENESIS;
use hence_wire::auth::Access;
use hence_wire::map::{Function, Map};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Refusal, Request};
use hence_wire::{Machine, Peer};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::STUCK;

const PAUSE: Duration = Duration::from_secs(20);

fn true_date(rig: &Rig) -> Time {
    GENESIS + rig.world.now()
}

/// Pauses the gateway so that its clocks miss that. It gets leases afterwards, but no pulses.
fn pause_unseen(rig: &mut Rig) {
    rig.set(&[0, 1, 2], |controller| controller.withholds_pulses = true);
    let host = rig.world.host_of(rig.gateway);
    rig.world.pause(host);
    rig.world.run_for(PAUSE);
    rig.world.resume_unaware(host);
    rig.run(500);
}

fn keyed(arguments: &str) -> Call<&str> {
    Call { key: Some("order 1"), arguments, ..call("key", None) }
}

fn sent(request: &Request) -> Time {
    let Some(IdempotencyKey::Client { sent, .. }) = request.key else { panic!("it has no client's key") };
    sent
}

/// JWTs are judged by the same date.
#[test]
fn a_call_after_an_unseen_pause_has_the_true_date() {
    let mut rig = Rig::new(1, Duration::ZERO);
    pause_unseen(&mut rig);
    let (date, ticket) = (true_date(&rig), rig.send(call("echo", None)));
    rig.run(100);
    assert_eq!(rig.calls[ticket].status, Some(200));
    assert!(hence_wire::clock::distance(rig.seen(0)[0].date, date) < 100 * MILLISECOND);
}

#[test]
fn rule_85_a_call_that_its_ledger_finds_late_after_an_unseen_pause_does_not_pass_for_new() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let came = true_date(&rig);
    rig.send(keyed(STUCK));
    rig.run(10);
    pause_unseen(&mut rig);
    let (id, executor) = (rig.seen(0).last().unwrap().id, Peer::At(rig.executors[0]));
    let reply = Invoke::Reply { id, reply: Err(Refusal::Late(true_date(&rig))), load: Default::default() };
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| gateway.receive(executor, reply.into(), io));
    rig.run(100);
    assert!(rig.seen(0).len() > 1 && rig.seen(0).iter().all(|request| sent(request) <= came + MILLISECOND));
}

#[test]
fn rule_85_a_call_that_is_read_soon_after_an_unseen_pause_may_be_from_before_it() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let floor = true_date(&rig) + PAUSE;
    pause_unseen(&mut rig);
    rig.set(&[0, 1, 2], |controller| controller.floor = floor);
    for _ in 0..2 {
        rig.run(300);
        rig.send(keyed("1"));
        rig.run(3000);
    }
    let [soon, later] = rig.seen(0) else { panic!("there were two calls") };
    assert!(sent(soon) < floor - PAUSE / 2);
    assert_eq!(sent(later), floor);
}

/// `app` has an open route for every file at `example.com`. `other` has the same, but no host.
fn rig_with_routes() -> Rig {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1, 2], |controller| {
        controller.map.version = 2;
        for app in controller.map.apps.values_mut() {
            app.manifest.functions.insert("GET /files/:name".into(), route(Access::Anyone));
        }
        controller.map.apps.get_mut("app").unwrap().hosts.insert("example.com".into());
    });
    rig.run(1000);
    rig
}

fn route(access: Access) -> Function {
    Function { access, ..Function::default() }
}

fn add_route(map: &mut Map, name: &str, access: Access) {
    map.apps.get_mut("app").unwrap().manifest.functions.insert(name.into(), route(access));
}

#[test]
fn a_route_that_was_found_by_an_old_map_runs_only_if_the_present_one_leads_there() {
    let move_host = |map: &mut Map| {
        let hosts = std::mem::take(&mut map.apps.get_mut("app").unwrap().hosts);
        map.apps.get_mut("other").unwrap().hosts = hosts;
    };
    let changes = [
        (move_host as fn(&mut Map), 503),
        (|map| add_route(map, "GET /files/payroll", Access::Key), 503),
        (|map| add_route(map, "GET /files/:name", Access::Unchecked), 503),
        (|map| add_route(map, "GET /files/another", Access::Key), 200),
    ];
    for (change, status) in changes {
        let mut rig = rig_with_routes();
        rig.set(&[0, 1, 2], |controller| {
            controller.map.version += 1;
            change(&mut controller.map);
        });
        rig.run(1000);
        let route = Routed {
            sent: None,
            host: "example.com",
            method: "GET",
            path: "/files/payroll",
            map_version: 2,
            is_unchecked: false,
        };
        let ticket = rig.send(Call { bearer: "", route: Some(route), ..call("GET /files/:name", None) });
        rig.run(100);
        assert_eq!(rig.calls[ticket].status, Some(status));
    }
}

/// As when a floating address has moved to a controller that listens on every address.
#[test]
fn a_controller_that_answers_at_two_addresses_is_no_majority_of_three() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1], |controller| controller.process = Some(7));
    rig.world.isolate(&[rig.world.host_of(rig.controllers[2])]);
    rig.run(2000);
    let ticket = rig.send(call("echo", None));
    rig.run(2000);
    assert_eq!(rig.calls[ticket].status, Some(503));
}
