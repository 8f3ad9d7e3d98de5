//! What is made of a controller's view of the cluster.

use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use lattice::{Place, Span};
use wire::map::{Node, Range, Role};
use wire::message::admin::{Admin, Reply, RoleStatus, Status};
use wire::message::control::{Detail, Missing, RangeReport, Report};
use wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

use super::{CONTROLLERS, Cluster, Description, obstacle_to_serving, write_json};

/// A cluster of one node, whose store has part of the only range.
pub fn status_with_store(is_damaged: bool, missing: &[Span], rereads: u64) -> Status {
    let roles = [Role::Store, Role::Relay, Role::Agent, Role::Gateway];
    let node = Node {
        name: "node".into(),
        zone: "zone".into(),
        dir: String::new(),
        roles: roles.map(|role| (role, Address::from(([127, 0, 0, 1], 1)))).into(),
        url: None,
        draining: false,
        spare: false,
        tenure: 0,
        machine: None,
        has_moved: false,
    };
    let (mut map, span) = (control::found([0; 32], Settings::default(), 1, vec![node]), Span::ALL);
    map.ranges = vec![Range::new(span, vec![1])];
    let copy = RangeReport {
        span,
        durable: None,
        released: None,
        is_damaged,
        bytes: 1000,
        operations_per_second: 0,
    };
    let mut lacking = Box::<Missing>::default();
    lacking.spans = missing.into();
    lacking.rereads = rereads;
    let mut roles = roles.map(|role| RoleStatus {
        node: 1,
        role,
        up: true,
        pid: Some(1),
        map_version: 1,
        report: Report::default(),
    });
    roles[0].report =
        Report { missing: Some(lacking), detail: Detail::Store(vec![copy]), ..Report::default() };
    Status {
        map: map.into(),
        roles: roles.into(),
        executors: Vec::new(),
        frontier: Time(1),
        frontier_age: Duration::ZERO,
        is_provisional: false,
        taken: Moment(0),
    }
}

#[test]
fn a_damaged_copy_serves_its_range_but_an_unfinished_one_does_not() {
    let missing = [Span { first: Place(1 << 60), last: Place(u64::MAX) }];
    let obstacle = |is_damaged| obstacle_to_serving(&status_with_store(is_damaged, &missing, 0), Time::ZERO);
    assert_eq!(obstacle(true), None);
    assert_eq!(obstacle(false).as_deref(), Some("some keys have no store"));
}

/// A controller that has yet to hear every node.
struct JustStarted {
    address: Address,
    answers_in_doubt: u32,
}

impl Machine for JustStarted {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Message::Admin(Admin::Ask { id, .. }) = message else { return };
        let mut status =
            Status { is_provisional: self.answers_in_doubt > 0, ..status_with_store(false, &[], 0) };
        let node = Arc::make_mut(&mut status.map).nodes.get_mut(&1).unwrap();
        node.roles.insert(Role::Controller, self.address);
        self.answers_in_doubt = self.answers_in_doubt.saturating_sub(1);
        io.send(from, Admin::Answer { id, reply: Ok(Reply::Status(status)) }.into());
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

#[test]
fn a_command_asks_again_while_the_status_is_provisional() {
    let folder = tempfile::tempdir().unwrap();
    let cluster =
        Cluster::described(folder.path(), Description::new(None, 1, Default::default(), None)).unwrap();
    let listener = net::Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address();
    let mut driver = net::Driver::new(Some(listener), cluster.membership()).unwrap();
    let waker = driver.waker();
    std::thread::spawn(move || driver.run(&mut JustStarted { address, answers_in_doubt: 1 }));
    write_json(&folder.path().join(CONTROLLERS), &[address]).unwrap();
    assert!(!cluster.status().unwrap().is_provisional);
    waker.stop();
}
