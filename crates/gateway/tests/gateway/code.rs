use hence_wire::map::CodeId;
use hence_wire::message::invoke::Invoke;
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
