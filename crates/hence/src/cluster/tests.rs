//! What is made of a controller's view of the cluster.

use std::time::Duration;

use causal::Time;
use lattice::{Place, Span};
use wire::map::{Node, Range, Role};
use wire::message::admin::{RoleStatus, Status};
use wire::message::control::{Detail, Missing, RangeReport, Report};
use wire::{Address, Settings};

use super::obstacle_to_serving;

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
        taken: wire::Moment(0),
    }
}

#[test]
fn a_damaged_copy_serves_its_range_but_an_unfinished_one_does_not() {
    let missing = [Span { first: Place(1 << 60), last: Place(u64::MAX) }];
    let obstacle = |is_damaged| obstacle_to_serving(&status_with_store(is_damaged, &missing, 0), Time::ZERO);
    assert_eq!(obstacle(true), None);
    assert_eq!(obstacle(false).as_deref(), Some("some keys have no store"));
}
