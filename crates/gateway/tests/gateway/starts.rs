//! Tokens that name the cluster's starts, and gateways that have missed one.

use std::time::Duration;

use hence_causal::{Signer, StartId, Starts, View};
use hence_follow::Identity;
use hence_gateway::{Call, Gateway};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{BARRIER, SAVED};

fn token_of(start: StartId) -> String {
    let (mut starts, mut token) = (Starts::default(), String::new());
    starts.push(start);
    Signer::new(&[7; 32]).within(starts).sign(&View::default(), &mut token);
    token
}

#[test]
fn a_token_of_a_start_that_the_cluster_never_had_is_refused() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let lost = rig.send(Call { session: Some(&token_of(5)), ..call("echo", None) });
    rig.run(300);
    assert_eq!((rig.calls[lost].status, rig.seen(0).len()), (Some(400), 0));
    assert_eq!(rig.last_problem.unwrap().describe().1, "lost_history");
}

#[test]
fn rule_501_a_gateway_that_has_missed_a_start_does_not_take_its_tokens_for_lost() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1, 2], |controller| {
        controller.withholds_map = true;
        controller.map.version += 1;
        controller.map.ballot.era += 1;
        controller.map.starts.push(5);
    });
    let newer = rig.send(Call { session: Some(&token_of(5)), ..call("echo", None) });
    rig.run(500);
    assert_eq!(rig.calls[newer].status, None);
    rig.set(&[0, 1, 2], |controller| controller.withholds_map = false);
    rig.run(900);
    assert_eq!(rig.calls[newer].status, Some(200));
}

#[test]
fn rule_500_a_token_is_signed_only_under_a_lease() {
    for (cut_millis, status) in [(1500, 200), (4000, 503)] {
        let mut rig = Rig::new(1, 1200 * MILLISECOND);
        let slow = rig.send(call("echo", None));
        rig.world.isolate(&Vec::from_iter(rig.controllers.iter().map(|&it| rig.world.host_of(it))));
        rig.run(cut_millis);
        assert_ne!(rig.calls[slow].status, Some(200));
        rig.world.heal();
        rig.run(1000);
        assert_eq!(rig.calls[slow].status, Some(status));
    }
}

#[test]
fn a_gateway_that_has_not_heard_the_date_starts_no_call() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.set(&[0, 1, 2], |controller| controller.withholds_date = true);
    let host = rig.world.add_host("booted");
    let identity = Identity {
        node: 9,
        tenure: 0,
        guest: None,
        joins_again: false,
        pid: 0,
        controllers: rig.controllers.clone(),
    };
    rig.gateway = host.address(1);
    rig.world.start(host, rig.gateway, Gateway::new(identity));
    rig.run(100);
    let early = rig.send(call("echo", None));
    rig.run(100);
    assert_eq!(rig.seen(0).len(), 0);
    rig.set(&[0, 1, 2], |controller| controller.withholds_date = false);
    rig.run(900);
    assert_eq!(rig.calls[early].status, Some(200));
}

#[test]
fn controllers_that_do_not_hear_a_ledger_are_told_of_its_writes_until_the_next_start() {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.send(Call { arguments: SAVED, ..call("echo", None) });
    rig.run(600);
    rig.set(&[0, 1, 2], |controller| {
        assert_eq!(controller.saved, BARRIER);
        controller.map.starts.push(5);
        controller.map.version += 1;
    });
    rig.run(1000);
    rig.set(&[0, 1, 2], |controller| assert_eq!(controller.saved, hence_causal::Time::ZERO));
}

/// The stand-in executor's cache knows of no record.
#[test]
fn a_token_has_reached_as_far_as_the_one_that_it_replaces() {
    let (mut rig, mut sent) = (Rig::new(1, Duration::ZERO), String::new());
    let (signer, time) = (Signer::new(&[7; 32]), hence_causal::Time(9));
    let reached = hence_causal::Reached { frontier: time, saved: [time; _] };
    signer.sign_after(reached, &View::at(time), time, &mut sent);
    rig.send(Call { session: Some(&sent), ..call("echo", None) });
    rig.world.run_for(Duration::from_millis(10));
    let response = rig.world.drive(rig.gateway, |it: &mut hence_gateway::Gateway, _| it.next_response());
    let token = response.flatten().unwrap().1.unwrap().token;
    assert_eq!(signer.read_all(token.as_bytes()).unwrap().1, reached);
}
