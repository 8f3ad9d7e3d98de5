//! What is made of a controller's view of the cluster.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Place, Span};
use hence_wire::map::{Node, Range, Role};
use hence_wire::message::admin::{Admin, Command, Declined, Edit, Reply, RoleStatus, Status};
use hence_wire::message::control::{Detail, Missing, RangeReport, Report};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

use super::controllers::time_for;
use super::{Cluster, Description, obstacle_to_serving};

/// A cluster of one node, whose store has part of the only range.
pub fn status_with_store(is_damaged: bool, missing: &[Span], rereads: u64) -> Status {
    let roles = [Role::Store, Role::Relay, Role::Agent, Role::Gateway];
    let node = Node {
        name: "node".into(),
        zone: "zone".into(),
        roles: roles.map(|role| (role, Address::from(([127, 0, 0, 1], 1)))).into(),
        ..Node::default()
    };
    let (mut map, span) = (hence_control::found([0; 32], Settings::default(), 1, vec![node]), Span::ALL);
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
        date: Some(Time(1)),
        guests_roles: 0,
        map: map.into(),
        roles: roles.into(),
        executors: Vec::new(),
        backup: Default::default(),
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

/// A controller that answers as it is told, given the command and a status.
struct Scripted<F>(Status, F);

impl<F: FnMut(Command, Status) -> Result<Reply, Declined>> Machine for Scripted<F> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Message::Admin(Admin::Ask { id, command }) = message else { return };
        io.send(from, Admin::Answer { id, reply: self.1(*command, self.0.clone()) }.into());
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

/// Runs a command against such a controller.
pub fn with_controller<T>(
    answer: impl FnMut(Command, Status) -> Result<Reply, Declined> + Send + 'static,
    command: impl FnOnce(&Cluster) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let folder = tempfile::tempdir()?;
    let cluster = Cluster::described(folder.path(), Description::new(None, 1, Default::default(), None))?;
    let (listener, mut status) =
        (hence_net::Listener::bind(([127, 0, 0, 1], 0).into())?, status_with_store(false, &[], 0));
    Arc::make_mut(&mut status.map)
        .nodes
        .get_mut(&1)
        .unwrap()
        .roles
        .insert(Role::Controller, listener.address());
    cluster.registry()?.create(&status.map)?;
    cluster.remember(&status.map);
    let mut driver = hence_net::Driver::new(Some(listener), cluster.membership())?;
    let waker = driver.waker();
    std::thread::spawn(move || driver.run(&mut Scripted(status, answer)));
    let outcome = command(&cluster);
    waker.stop();
    outcome
}

/// The status that a command gets from a controller whose first answer is spoilt, as when it has just started.
fn status_after(spoil: fn(Status) -> Result<Status, Declined>) -> anyhow::Result<Status> {
    let mut spoil = Some(spoil);
    with_controller(move |_, status| spoil.take().unwrap_or(Ok)(status).map(Reply::Status), Cluster::status)
}

#[test]
fn a_command_asks_again_while_the_status_is_provisional() {
    assert!(!status_after(|status| Ok(Status { is_provisional: true, ..status })).unwrap().is_provisional);
}

#[test]
fn a_command_asks_the_controllers_again_after_it_has_waited_for_the_registry() {
    status_after(|_| Err(Declined::NotNow("waiting for the map".into()))).unwrap();
}

#[test]
fn a_revocation_is_not_given_up_before_a_long_lease_has_been_outwaited() {
    let settings = Settings { lease: Duration::from_secs(60), ..Settings::default() };
    for revocation in [
        Edit::RevokeKey { app: "app".into(), label: "key".into() },
        Edit::Auth { app: "app".into(), auth: None },
        Edit::Secret { app: "app".into(), name: "TOKEN".into(), value: None },
        Edit::PauseJobs { app: "app".into(), paused: true },
    ] {
        assert!(time_for(&revocation, &settings) > settings.lease * 5 / 4, "{revocation:?}");
    }
}

#[test]
fn a_tick_of_minutes_is_refused_however_long_requests_may_take() {
    let [tick, request_limit, history] = [600, 700, 800].map(Duration::from_secs);
    let settings = Settings { tick, suspect_after: 3 * tick, request_limit, history, ..Settings::default() };
    assert!(super::tuning::Tuning::default().applied_to(settings).is_err());
}

#[test]
fn a_tick_that_no_request_could_outwait_is_refused() {
    let is_taken = |tick| {
        let settings = Settings { tick, suspect_after: 3 * tick, ..Settings::default() };
        super::tuning::Tuning::default().applied_to(settings).is_ok()
    };
    assert_eq!([3, 600].map(|seconds| is_taken(Duration::from_secs(seconds))), [true, false]);
}
