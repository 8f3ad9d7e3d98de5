//! A gateway as the delegate of its group, and as another member.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::message::floors::{FloorReport, Floors, Round};
use hence_wire::{Address, Message, Peer};

use crate::rig::{Rig, call};
use crate::stand_ins::{BARRIER, Controller};

impl Rig {
    pub fn begin_round(&mut self, controller: usize, round: Round, others: &[Address]) {
        self.world.drive(self.controllers[controller], |controller: &mut Controller, io| {
            io.send(controller.gateway.unwrap(), Floors::Begin { round, others: others.into() }.into())
        });
    }

    pub fn first_controller(&self) -> &Controller {
        self.world.inspect(self.controllers[0]).unwrap()
    }

    fn reported_floors(&self) -> Vec<Vec<Time>> {
        self.first_controller().reports.iter().map(|all| all.iter().map(|it| it.floor).collect()).collect()
    }

    fn round(&self, cleared: Time) -> Round {
        Round { floor: BARRIER, council: self.first_controller().map.council(), cleared, ..Round::default() }
    }

    /// Has another gateway bring it a controller's round.
    fn carry(&mut self, controller: Address, round: Round) -> FloorReport {
        let delegate = self.world.add_probe("delegate");
        self.world.send(delegate, Peer::At(self.gateway), Floors::Raise { controller, round });
        self.run(10);
        match self.world.received(delegate)[..] {
            [(_, Message::Floors(Floors::Raised { report, .. }))] => report,
            ref other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_delegate_passes_on_what_each_member_has_said_and_nothing_of_a_silent_one() {
    for silent in [0, 1] {
        let mut rig = Rig::new(1, Duration::ZERO);
        let others = Vec::from_iter((0..=silent).map(|_| rig.world.add_probe("member")));
        rig.begin_round(0, rig.round(Time::ZERO), &others);
        rig.run(10);
        let [(delegate, Message::Floors(Floors::Raise { controller, .. }))] =
            rig.world.received(others[0])[..]
        else {
            panic!("the member was not asked")
        };
        let report = FloorReport { holder: 1, floor: Time(5), awaited: None };
        rig.world.send(others[0], delegate, Floors::Raised { controller, report });
        rig.run(10);
        assert_eq!(rig.reported_floors().len(), 1 - silent);
        rig.run(200);
        assert_eq!(rig.reported_floors(), [[BARRIER, Time(5)]]);
    }
}

#[test]
fn what_is_carried_clears_a_barrier_only_for_a_majority_of_one_council_and_term() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let (hide, round) = (rig.send(call("hide", None)), rig.round(BARRIER));
    let (first, second, stranger) = (rig.controllers[0], rig.controllers[1], rig.gateway);
    for (controller, round) in [
        (first, round),
        (first, round),
        (stranger, round),
        (second, Round { term: 1, ..round }),
        (second, Round { council: 1, ..round }),
    ] {
        rig.carry(controller, round);
        assert_eq!(rig.calls[hide].status, None, "{round:?}");
    }
    rig.carry(second, round);
    assert_eq!(rig.calls[hide].status, Some(200));
}

#[test]
fn while_rounds_go_on_a_barrier_costs_no_message_of_its_own() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let round = Round { floor: Time::ZERO, has_sequel: true, ..rig.round(Time::ZERO) };
    assert_eq!(rig.carry(rig.controllers[0], round).awaited, None);
    let hide = rig.send(call("hide", None));
    rig.run(20);
    assert_eq!(rig.carry(rig.controllers[0], round).awaited, Some(BARRIER));
    assert_eq!(rig.first_controller().awaited, None);

    // The sequel is lost, and renewals do in its place.
    rig.set(&[0, 1], |controller| controller.cleared = BARRIER);
    rig.run(110);
    assert_eq!(rig.calls[hide].status, Some(200));
}
