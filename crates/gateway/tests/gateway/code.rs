use hence_gateway::Call;
use hence_wire::map::{CodeId, RetiredMutation};
use hence_wire::message::invoke::{Invoke, Request};
use hence_wire::{Message, Peer};

use crate::rig::{MILLISECOND, Rig, call};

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

/// What an executor is sent for a call with a key, if a restore has brought back a query in the place of a mutation.
fn request_to_a_restored_query() -> Request {
    let mut rig = Rig::new(1, MILLISECOND);
    rig.set(&[0, 1, 2], |controller| {
        controller.map.version += 1;
        let retired = &mut controller.map.apps.get_mut("app").unwrap().retired;
        retired.mutations.insert("echo".into(), RetiredMutation { guard: Some("a".into()), version: 1 });
    });
    rig.run(1000);
    rig.send(Call { key: Some("k"), ..call("echo", None) });
    rig.run(100);
    rig.seen(0)[0].clone()
}

#[test]
fn a_query_is_served_though_a_mutation_of_its_name_is_retired() {
    assert!(request_to_a_restored_query().retired.is_none());
}

#[test]
#[should_panic(expected = "a retry would miss its receipt")]
fn known_issue_a_mutation_that_a_restore_has_undone_is_answered_by_the_query_of_its_name() {
    assert!(request_to_a_restored_query().key.is_some(), "a retry would miss its receipt");
}
