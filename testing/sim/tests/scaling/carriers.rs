//! Gateways that carry the heartbeats of their machines' agents and cache servers.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Envelope, Fate};
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::{Admin, Command, Edit, Reply};
use hence_wire::message::fleet::Stage;
use hence_wire::{Address, Message, Peer};

use super::{APP, Fleet, SMALL, with_stack};

fn with_fleet(test: fn(&mut Fleet, &Map, &[Address])) {
    with_stack(move || {
        let mut fleet = Fleet::start(SMALL);
        fleet.run_for(Duration::from_secs(3));
        let map = fleet.registry.map();
        test(&mut fleet, &map, &Vec::from_iter(map.with_role(Role::Controller).map(|(_, at)| at)));
    });
}

impl Fleet {
    /// How many of the serving machines' roles a controller takes to be down, and how many executors to be serving.
    fn down_and_serving(&mut self, controller: Address) -> (usize, usize) {
        let operator = self.world.add_probe("operator");
        self.world.send(
            operator,
            Peer::At(controller),
            Admin::Ask { id: 0, command: Box::new(Command::Status) },
        );
        self.run_for(Duration::from_millis(100));
        let Some((_, Message::Admin(Admin::Answer { reply: Ok(Reply::Status(status)), .. }))) =
            self.world.received(operator).pop()
        else {
            panic!("the controller gave no status")
        };
        let down = status.roles.iter().filter(|it| it.role.is_numerous() && !it.up).count();
        (down, status.executors.iter().filter(|it| it.berth.stage == Stage::Serving).count())
    }
}

#[test]
fn controllers_hear_a_machine_through_its_gateway_alone() {
    with_fleet(|fleet, map, controllers| {
        let (senders, controller) = (Rc::<RefCell<BTreeSet<Address>>>::default(), controllers[0]);
        let heard = senders.clone();
        fleet.world.set_filter(move |Envelope { from, to, .. }| {
            heard.borrow_mut().extend((to == controller).then_some(from));
            Fate::Deliver
        });
        fleet.run_for(Duration::from_secs(5));
        assert_eq!(fleet.down_and_serving(controller), (0, fleet.executors));
        let heard = |role| map.with_role(role).filter(|(_, at)| senders.borrow().contains(at)).count();
        assert_eq!([Role::Gateway, Role::Agent, Role::Cache].map(heard), [fleet.executors, 0, 0]);
    });
}

#[test]
fn rule_772_a_gateway_that_is_stuck_takes_no_other_role_down_with_it() {
    with_fleet(|fleet, map, controllers| {
        let (_, stuck) = map.with_role(Role::Gateway).next().unwrap();
        fleet
            .world
            .set_filter(move |it| if [it.from, it.to].contains(&stuck) { Fate::Hold } else { Fate::Deliver });
        for tenth in 0..120 {
            if tenth == 70 {
                assert_eq!(fleet.down_and_serving(controllers[0]).0, 1);
                fleet.world.clear_filter();
            }
            let (down, serving) = fleet.down_and_serving(controllers[0]);
            assert!(down <= 1 && serving == fleet.executors, "{down} down and {serving} serving, at {tenth}");
        }
        assert_eq!(fleet.down_and_serving(controllers[0]).0, 0);
    });
}

#[test]
fn no_executor_is_given_up_when_a_controllers_connections_break() {
    with_fleet(|fleet, map, controllers| {
        for (_, gateway) in map.with_role(Role::Gateway).skip(1) {
            fleet.world.break_connections(fleet.world.host_of(gateway), fleet.world.host_of(controllers[0]));
        }
        (0..30).for_each(|_| assert_eq!(fleet.down_and_serving(controllers[0]).1, fleet.executors));
        assert_eq!(fleet.down_and_serving(controllers[0]).0, 0);
    });
}

#[test]
fn agents_obey_the_next_controller_as_soon_as_the_leader_has_died() {
    with_fleet(|fleet, _, controllers| {
        fleet.world.kill(fleet.world.host_of(controllers[0]));
        let (operator, fewer) = (fleet.world.add_probe("operator"), fleet.executors - 10);
        let edit =
            Edit::Scale { app: APP.into(), min: Some(fewer as u32), max: Some(fewer as u32), idle: None };
        fleet.world.send(
            operator,
            Peer::At(controllers[1]),
            Admin::Ask { id: 0, command: Box::new(Command::Edit(edit)) },
        );
        fleet.run_for(Duration::from_secs(1));
        assert_eq!(fleet.down_and_serving(controllers[1]), (0, fewer));
    });
}
