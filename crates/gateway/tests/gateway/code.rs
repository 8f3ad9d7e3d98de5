use wire::map::CodeId;
use wire::message::invoke::Invoke;
use wire::{Message, Peer};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::Executor;

#[test]
fn code_that_the_map_has_dropped_is_served_while_a_request_names_it() {
    let mut rig = Rig::new(1, MILLISECOND);
    let probe = rig.world.add_probe("a new executor");
    let deploy_and_ask = |rig: &mut Rig, code| {
        rig.set(&[0, 1, 2], |controller| {
            controller.map.version += 1;
            controller.map.apps.values_mut().for_each(|app| app.code = CodeId(code));
        });
        rig.run(1000);
        rig.world.send(probe, Peer::At(rig.gateway), Invoke::AskCode(CodeId(1)));
        rig.run(10);
        matches!(rig.world.received(probe).pop(), Some((_, Message::Invoke(Invoke::Code(_, Some(_))))))
    };
    rig.send(call("stall", None));
    assert!(deploy_and_ask(&mut rig, 2));
    rig.run(31_000);
    assert!(!deploy_and_ask(&mut rig, 3), "the request has timed out");
}

#[test]
fn rule_260_an_outdated_request_waits_for_the_next_deploy_and_runs_with_its_code() {
    let mut rig = Rig::new(1, MILLISECOND);
    let executor = rig.executors[0];
    rig.world.drive(executor, |executor: &mut Executor, _| executor.outdated = Some(CodeId(1)));
    let ticket = rig.send(call("key", None));
    rig.run(1000);
    assert_eq!(rig.calls[ticket].status, None);
    rig.set(&[0, 1, 2], |controller| {
        controller.map.version += 1;
        controller.map.apps.values_mut().for_each(|app| app.code = CodeId(2));
    });
    rig.run(1000);
    assert_eq!(rig.calls[ticket].status, Some(200));
    assert_eq!(Vec::from_iter(rig.seen(0).iter().map(|request| request.code)), [CodeId(2)]);
}
