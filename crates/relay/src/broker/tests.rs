//! The moments that random faults seldom hit: a gateway that comes between a broker's report and the grants for an earlier one.

use hence_wire::Settings;
use hence_wire::cadence::{HEARTBEAT, MISSED};

use super::*;
use hence_simnet::Outbox;

const CONTROLLER: Address = Address::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

struct Rig {
    broker: Book,
    terms: Terms,
    io: Outbox,
}

impl Rig {
    fn new() -> Rig {
        let (settings, controllers) = (Settings::default(), vec![CONTROLLER]);
        let terms = Terms { settings, controllers, council: 0, grace: MISSED * HEARTBEAT };
        Rig { broker: Book::default(), terms, io: Outbox::default() }
    }

    fn ask(&mut self, holder: u64, floor: u64, version: u64) {
        self.ask_for(Duration::ZERO, holder, floor, version);
    }

    fn ask_for(&mut self, length: Duration, holder: u64, floor: u64, version: u64) {
        let standing = Standing { holder, floor: Time(floor), map: (0, version), awaited: None };
        let ask =
            Brokerage::Ask { standing, asked: self.io.now, length: Since(length), lenders: Since::default() };
        self.broker.receive(Peer::Caller(holder), ask, &self.terms, self.io.now);
    }

    /// Lets a period pass. Returns the renewal that it sends, unless it gives its lease back.
    fn cycle(&mut self) -> Option<Renewal> {
        self.io.now = self.io.now + self.terms.settings.broker_period();
        self.broker.poll(&self.terms, &mut self.io);
        match self.io.sent.pop() {
            Some((_, Message::Control(Control::Renew(renewal)))) => Some(renewal),
            Some((_, Message::Brokerage(Brokerage::GiveBack { .. }))) => None,
            other => panic!("it sent {other:?}"),
        }
    }

    /// Answers a renewal, and returns what each gateway is sent.
    fn grant(&mut self, renewal: Option<Renewal>, floor: u64, map_version: u64) -> Vec<(Peer, Grant)> {
        let Renewal { asked, clientele, .. } = renewal.unwrap();
        let length = self.terms.settings.lease_for(clientele.unwrap().length);
        let grant = Grant { asked, length, floor: Time(floor), map_version, ..Grant::default() };
        self.broker.grant(CONTROLLER, grant, 1, self.io.now);
        self.broker.poll(&self.terms, &mut self.io);
        let passed = self.io.sent.drain(..).map(|(to, message)| match message {
            Message::Brokerage(Brokerage::Grants(grants)) => (to, grants[0].1),
            other => panic!("it sent {other:?}"),
        });
        passed.collect()
    }
}

#[test]
fn rule_965_a_grant_goes_only_to_gateways_that_asked_before_the_broker_did() {
    let mut rig = Rig::new();
    rig.ask(1, 0, 1);
    let renewal = rig.cycle();
    rig.ask(1, 0, 1);
    rig.ask(2, 0, 1);
    let passed = Vec::from_iter(rig.grant(renewal, 10, 1).into_iter().map(|(to, grant)| (to, grant.asked)));
    assert_eq!(passed, [(Peer::Caller(1), Moment(0))]);
}

#[test]
fn rule_966_a_silent_gateway_holds_the_report_back_until_its_lease_has_run_out() {
    let mut rig = Rig::new();
    rig.ask(1, 0, 1);
    let wait = outlasting(rig.terms.settings.brokered_lease());
    while rig.io.now.since(Moment(0)) < wait {
        rig.ask(2, 10, 2);
        let renewal = rig.cycle();
        let expected = if rig.io.now.since(Moment(0)) < wait { (Time(0), false) } else { (Time(10), true) };
        assert_eq!(renewal.map(|it| (it.floor, it.map == (0, 2))), Some(expected));
        rig.grant(renewal, 10, 2);
    }
    rig.broker.receive(Peer::Caller(2), Brokerage::GiveBack { holder: 2 }, &rig.terms, rig.io.now);
    assert!(rig.cycle().is_none());
}

#[test]
fn each_gateway_gets_the_length_that_it_asked_for_and_is_waited_for_until_its_longest_has_run_out() {
    let mut rig = Rig::new();
    let (short, long) = (rig.terms.settings.brokered_lease(), rig.terms.settings.lease);
    rig.ask_for(10 * long, 1, 0, 1);
    rig.ask(2, 0, 1);
    let mut renewal = rig.cycle();
    assert_eq!(Vec::from_iter(rig.grant(renewal, 10, 1).into_iter().map(|(_, it)| it.length)), [long, short]);
    rig.ask(1, 0, 1);
    while renewal.unwrap().floor == Time(0) {
        rig.ask(2, 10, 1);
        renewal = rig.cycle();
        rig.grant(renewal, 10, 1);
    }
    assert_eq!(rig.io.now.since(Moment(0)), outlasting(long));
}

#[test]
fn a_gateway_that_has_turned_to_another_broker_is_not_counted_twice() {
    let mut rig = Rig::new();
    rig.ask(1, 0, 1);
    rig.ask(2, 0, 1);
    let standing = Standing { holder: 2, floor: Time(0), map: (0, 1), awaited: None };
    rig.broker.receive(Peer::Caller(2), Brokerage::Report(standing), &rig.terms, rig.io.now);
    assert_eq!(rig.cycle().and_then(|it| it.clientele).map(|it| it.gateways), Some(1));
}

#[test]
fn rule_967_a_newcomer_is_held_to_what_was_reported_though_a_controller_lags() {
    let mut rig = Rig::new();
    rig.ask(1, 20, 2);
    let renewal = rig.cycle();
    rig.grant(renewal, 20, 2);
    assert_eq!(rig.cycle().map(|it| (it.floor, it.map)), Some((Time(20), (0, 2))));
    rig.ask(2, 0, 1);
    let renewal = rig.cycle();
    let [(_, grant)] = rig.grant(renewal, 5, 1)[..] else { panic!("one gateway has asked") };
    assert_eq!((grant.floor, grant.least, grant.map_version), (Time(20), (0, 2), 2));
}

#[test]
fn a_gateway_that_never_gets_the_map_holds_up_no_revocation_for_long() {
    let mut rig = Rig::new();
    let (mut renewal, mut passed) = (None, Vec::new());
    for _ in 0..40 {
        rig.ask(1, 0, 1);
        rig.ask(2, 0, 2);
        renewal = rig.cycle();
        passed = Vec::from_iter(rig.grant(renewal, 0, 2).into_iter().map(|(_, grant)| grant.least));
    }
    // It has run out, and what it is sent as a newcomer is of no use without that map.
    assert_eq!((renewal.unwrap().map, passed), ((0, 2), vec![(0, 2); 2]));
}
