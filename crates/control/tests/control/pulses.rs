//! What a controller's pulses say of the stores, on which one of them may drop rows.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use hence_causal::Time;
use hence_control::Controller;
use hence_follow::Uplink;
use hence_lattice::Span;
use hence_simnet::{Fate, Host};
use hence_wire::map::{Range, Role};
use hence_wire::message::control::{Control, Detail, RangeReport, Report};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::cluster::{Cluster, ms, node};

/// Says that it has a whole copy of everything.
struct Store(Uplink);

impl Machine for Store {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Control(message) = message {
            self.0.receive(from, message, io);
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let synced = Some(io.wall());
        let range = RangeReport {
            span: Span::ALL,
            durable: synced,
            released: synced,
            is_damaged: false,
            bytes: 0,
            operations_per_second: 0,
        };
        self.0.poll(io, || Report { detail: Detail::Store(vec![range]), ..Report::default() })
    }
}

fn add_stores(cluster: &mut Cluster) -> [Host; 3] {
    let (hosts, nodes) = (["s1", "s2", "s3"].map(|name| cluster.world.add_host(name)), 10..13);
    let mut map = cluster.registry.map();
    for (id, host) in nodes.clone().zip(hosts) {
        map.nodes.insert(id, node(cluster.world.name(host), &[(Role::Store, host.address(1))]));
        cluster.world.start(host, host.address(1), Store(Uplink::new(cluster.identity(id), Role::Store)));
    }
    (map.version, map.ranges) = (map.version + 1, vec![Range::new(Span::ALL, nodes.collect())]);
    let swap = hence_registry::Request::Swap {
        expected: map.version - 1,
        map: Arc::new(map),
        new_code: None,
        deadline: None,
    };
    cluster.registry.client().submit(swap, Moment(0));
    hosts
}

/// What it had worked out is still in its memory, and their last heartbeats lie in its sockets.
#[test]
fn rule_330_a_controller_that_thaws_does_not_vouch_for_stores_that_were_lost_meanwhile() {
    let mut cluster = Cluster::start();
    let stores = add_stores(&mut cluster);
    let synced = Rc::new(Cell::new(Time::ZERO));
    let noted = synced.clone();
    cluster.world.set_filter(move |envelope| {
        if let Message::Control(Control::Pulse(pulse)) = envelope.message {
            noted.update(|time| time.max(pulse.synced).max(pulse.synced_twice));
        }
        Fate::Deliver
    });
    cluster.world.run_for(ms(5000));
    cluster.controllers.into_iter().for_each(|host| cluster.world.pause(host));
    cluster.world.run_for(ms(1000));
    assert!(synced.take() > Time::ZERO);

    stores.into_iter().for_each(|host| cluster.world.cut_power(host));
    cluster.world.run_for(ms(10_000));
    cluster.controllers.into_iter().for_each(|host| cluster.world.resume(host));
    // One has a turn before it reads them, and the others after.
    cluster.world.drive(cluster.controller(0), |controller: &mut Controller, io| controller.poll(io));
    cluster.world.run_for(ms(5000));
    assert_eq!(synced.take(), Time::ZERO);

    for (id, host) in (10..).zip(stores) {
        cluster.world.start(host, host.address(1), Store(Uplink::new(cluster.identity(id), Role::Store)));
    }
    cluster.world.run_for(ms(1000));
    assert!(synced.take() > Time::ZERO);
}
