//! A ledger that is sealed by mistake goes on without the registry, and the proposals that were made
//! meanwhile are safe whenever they land.

use std::cell::Cell;
use std::rc::Rc;

use hence_causal::Stamp;
use hence_ledger::Tuning;
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::map::{End, NodeId};
use hence_wire::message::append::Verdict;
use hence_wire::message::control::Control;
use hence_wire::message::replicate::{Batch, Replicate, Step};

use crate::cluster::{millis, seconds};
use crate::script::Script;

/// Freezes the member at `place`, with request 0 in flight, until its replacement has been proposed.
/// Proposals wait for `release`.
fn suspect_wrongly(script: &mut Script, place: usize) -> [NodeId; 3] {
    let members = script.members();
    script.hold_proposals();
    let (leader, short) = (script.host(members[0]), script.host(members[1]));
    script.world.cut_one_way(&[leader], &[short]);
    let attempt = script.attempt(0);
    script.submit(members[0], attempt);
    script.wait(millis(5));
    let frozen = script.host(members[place]);
    script.world.pause(frozen);
    script.world.break_connections(leader, short);
    script.world.heal();
    script.wait(seconds(1));
    script.world.resume(frozen);
    members
}

/// Lets the first proposal land. It says that the log ends before `stamp`.
fn land(script: &mut Script, stamp: Stamp) {
    script.release();
    script.await_next_epoch();
    let end = script.epoch().ends[0];
    assert!(end != End::OPEN && end.last < stamp.time());
}

#[test]
fn writes_go_on_if_the_registry_stops_just_after_a_false_suspicion() {
    for place in 0..3 {
        let mut script = Script::new(6, Tuning::default());
        suspect_wrongly(&mut script, place);
        script.registry.borrow_mut().down = true;
        let stamps: Vec<_> = (0..20).map(|key| script.write(key)).collect();
        assert_eq!((script.epoch().number, script.replay().keys), (1, Vec::from_iter(0..20)));

        script.registry.borrow_mut().down = false;
        land(&mut script, stamps[19]);
        script.expect_second_epoch_to_carry_on(stamps);
    }
}

#[test]
fn any_one_member_of_an_overtaken_proposal_holds_what_was_saved() {
    for (place, survivor) in (0..3).flat_map(|place| (0..3).map(move |it| (place, it))) {
        let mut script = Script::new(9, Tuning::default());
        let old = suspect_wrongly(&mut script, place);
        let stamps = [0, 1].map(|key| script.write(key));
        land(&mut script, stamps[1]);
        let new = script.members();
        old.into_iter()
            .chain(new)
            .filter(|&node| node != new[survivor])
            .for_each(|node| script.destroy(node));
        script.await_next_epoch();
        (0..).zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
        assert_eq!(script.replay().keys, [0, 1]);
    }
}

#[test]
fn disks_alone_show_that_a_proposal_was_overtaken() {
    for place in 0..3 {
        let mut script = Script::new(6, Tuning::default());
        suspect_wrongly(&mut script, place);
        let stamp = script.write(0);
        script.wait(millis(1));
        let hosts = script.hosts.clone();
        hosts.iter().for_each(|&host| script.world.pause(host));
        script.release();
        script.await_next_epoch();
        (0..6).for_each(|node| script.kill(node));
        (0..6).for_each(|node| script.start(node));
        script.expect_receipt(0, stamp);
        assert_eq!((script.replay().keys, script.audit()), (vec![0], Vec::new()));
    }
}

#[test]
fn an_entry_that_only_the_leader_had_is_not_cut_once_it_has_been_saved() {
    let mut script = Script::new(6, Tuning::default());
    let [leader, second, third] = script.members();
    let [frozen, backups @ ..] = [leader, second, third].map(|node| script.host(node));
    script.hold_proposals();
    script.world.cut_one_way(&[frozen], &backups);
    let attempt = script.attempt(0);
    script.submit(leader, attempt);
    script.wait(millis(5));
    script.world.pause(frozen);
    backups.into_iter().for_each(|backup| script.world.break_connections(frozen, backup));
    script.world.heal();
    script.wait(seconds(1));
    script.world.resume(frozen);
    let stamp = script.write(0);

    // The leader's own proposals have the entry. The backups' first ones do not.
    script.world.set_filter(move |envelope| match envelope.message {
        Message::Control(Control::Propose(_)) if envelope.from == frozen.address(1) => Fate::Hold,
        _ => Fate::Deliver,
    });
    script.await_next_epoch();
    let end = script.epoch().ends[0];
    assert!(end.last < stamp.time() && stamp.time() <= end.reserved, "{end:?} would not cut {stamp:?}");
    script.expect_receipt(0, stamp);
    assert_eq!((script.replay().keys, script.audit()), (vec![0], Vec::new()));
}

#[test]
fn a_seal_that_a_restarted_member_relies_on_is_not_taken_back() {
    let mut script = Script::new(3, Tuning::default());
    let [leader, second, third] = suspect_wrongly(&mut script, 0);
    script.world.set_filter(|envelope| match envelope.message {
        Message::Control(Control::Propose(_)) => Fate::Hold,
        Message::Replicate(Replicate { step: Step::Terms { .. }, .. }) => {
            panic!("a backup has answered a plea")
        }
        _ => Fate::Deliver,
    });
    let frozen = script.host(leader);
    script.world.pause(frozen);
    script.kill(third);
    script.start(third);
    script.wait(millis(200));
    let terms = hence_wire::message::replicate::Terms {
        joint_members: Vec::new(),
        above: script.wall() + seconds(60),
    };
    script.tell(
        second,
        Replicate {
            ledger: 0,
            from: leader,
            step: Step::Resume { epoch: 1, terms, keeps: Default::default() },
        },
    );
    script.world.resume(frozen);
    assert!(matches!(script.request(1), Verdict::NotNow));
    script.release();
    script.write(1);
}

#[test]
fn an_heir_that_gave_up_on_the_last_leader_too_soon_goes_on() {
    let mut script = Script::new(6, Tuning::default());
    let [leader, ..] = script.members();
    let stamp = script.write(0);
    script.hold(|_, step| matches!(step, Step::Handover(_)));
    script.edit(|map| map.nodes.get_mut(&leader).expect("it is in the map").draining = true);
    script.await_next_epoch();
    script.world.set_filter(|envelope| match envelope.message {
        Message::Control(Control::Propose(_)) => Fate::Hold,
        Message::Replicate(Replicate { step: Step::Handover(_), .. }) => Fate::Hold,
        _ => Fate::Deliver,
    });
    script.wait(millis(450));
    assert!(script.members()[0] != leader);
    script.registry.borrow_mut().down = true;
    script.release();
    script.write(1);
    script.expect_receipt(0, stamp);
    assert_eq!(script.epoch().number, 2);
}

/// Leaves `short` with only so many of the batches that follow an unseal request, and lands one proposal then.
/// `None` if there are not that many.
fn land_half_way(place: usize, (short, batches): (NodeId, u32), proposal: usize) -> Option<(Script, NodeId)> {
    let mut script = Script::new(4, Tuning::default());
    let [leader, ..] = suspect_wrongly(&mut script, place);
    script.registry.borrow_mut().shelf = Some(Vec::new());
    let (short, pleaded) = (script.address(short), Rc::new(Cell::new(false)));
    let (has_pleaded, mut delivered) = (pleaded.clone(), 0);
    script.world.set_filter(move |envelope| {
        let Message::Replicate(Replicate { step, .. }) = envelope.message else { return Fate::Deliver };
        pleaded.set(pleaded.get() || matches!(step, Step::Resume { .. }));
        let counts =
            pleaded.get() && envelope.to == short && matches!(step, Step::Batch(Batch { epoch: 1, .. }));
        delivered += u32::from(counts);
        if counts && delivered > batches { Fate::Hold } else { Fate::Deliver }
    });
    assert!(script.world.run_until(seconds(2), |_| has_pleaded.get()));
    script.wait(millis(20));

    let shelf = script.registry.borrow_mut().shelf.take()?;
    let (_, epoch) = shelf.into_iter().nth(proposal)?;
    script.edit(|map| map.ledgers[0] = epoch.clone());
    (0..4).for_each(|node| {
        script.tell(node, Replicate { ledger: 0, from: 99, step: Step::Epoch(epoch.clone()) })
    });
    Some((script, leader))
}

#[test]
fn any_proposal_may_land_at_any_step_of_a_reprieve() {
    let steps = (0..4).flat_map(|short| (0..5).map(move |batches| (short, batches)));
    for (place, step) in (0..3).flat_map(|place| steps.clone().map(move |step| (place, step))) {
        for leader_dies in [false, true] {
            for (mut script, leader) in (0..).map_while(|proposal| land_half_way(place, step, proposal)) {
                if leader_dies {
                    script.destroy(leader);
                }
                script.wait(millis(5));
                script.release();
                let stamps = [0, 1].map(|key| script.write(key));
                assert_eq!(script.audit(), [""; 0], "{:?}", (place, step, leader_dies));
                (0..).zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
                assert_eq!(script.replay().keys, [0, 1]);
                assert!(
                    leader_dies || script.epoch().number == 2,
                    "the logs had parted: {:?}",
                    (place, step)
                );
            }
        }
    }
}
