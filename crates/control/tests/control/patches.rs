//! Maps that are sent as patches.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use hence_control::HistoryCheck;
use hence_follow::Uplink;
use hence_simnet::Fate;
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::Edit;
use hence_wire::message::control::Control;
use hence_wire::message::patch::{Encoded, Patch};
use hence_wire::{Machine, Message, Peer, codec};

use crate::cluster::{Cluster, ms, node};
use crate::stand_ins::Listener;

impl Cluster {
    fn join_relays(&mut self, numbers: std::ops::Range<u32>) {
        for name in numbers.map(|number| format!("relay-{number}")) {
            let address = self.world.add_host(&name).address(1);
            let relay =
                hence_wire::map::Node { dir: "/long".repeat(100), ..node(&name, &[(Role::Relay, address)]) };
            self.edit(0, Edit::Join(relay)).unwrap();
        }
    }

    /// The size of each map and patch that the first gateway is sent from now on.
    fn note_maps(&mut self) -> Rc<RefCell<Vec<usize>>> {
        let (sizes, gateway) = (Rc::<RefCell<Vec<usize>>>::default(), self.gateways[0]);
        let noted = sizes.clone();
        self.world.set_filter(move |it| {
            if it.to == gateway && matches!(it.message, Message::Control(Control::Map(_) | Control::Patch(_)))
            {
                noted.borrow_mut().push(codec::size(it.message));
            }
            Fate::Deliver
        });
        sizes
    }

    fn listener(&self) -> Listener {
        Listener { uplink: Uplink::new(self.identity(8), Role::Gateway), rosters: Vec::new() }
    }

    fn replace_first_gateway(&mut self, machine: impl Machine + 'static) {
        let host = self.world.host_of(self.gateways[0]);
        self.world.kill(host);
        self.world.start(host, self.gateways[0], machine);
    }

    #[track_caller]
    fn assert_first_gateway_catches_up(&mut self) {
        self.world.run_for(ms(600));
        assert_eq!(**self.gateway(0).uplink.map().unwrap(), self.registry.map());
    }
}

#[test]
fn a_role_is_sent_one_whole_map_and_then_a_few_hundred_bytes_for_a_change() {
    let mut cluster = Cluster::start();
    cluster.join_relays(0..40);
    let sizes = cluster.note_maps();
    cluster.replace_first_gateway(cluster.listener());
    cluster.assert_first_gateway_catches_up();
    assert!(matches!(sizes.take()[..], [size] if size > 16_000));

    cluster.join_relays(40..41);
    cluster.assert_first_gateway_catches_up();
    assert!(matches!(sizes.take()[..], [size] if size < 300));
}

#[test]
fn rule_771_a_role_whose_map_only_has_the_expected_version_gets_a_whole_one() {
    let mut cluster = Cluster::start();
    let mut twin = cluster.registry.map();
    twin.nodes.get_mut(&4).unwrap().zone = "b".into();
    cluster.replace_first_gateway(cluster.listener());
    cluster.world.drive(cluster.gateways[0], |listener: &mut Listener, io| {
        listener.receive(Peer::Caller(0), Control::Map(twin.into()).into(), io)
    });
    cluster.world.run_for(ms(600));
    cluster.join_relays(0..1);
    cluster.assert_first_gateway_catches_up();
}

#[test]
fn a_patch_that_leads_to_another_history_stops_a_node_as_the_whole_map_would() {
    let mut cluster = Cluster::start();
    let mut first = cluster.registry.map();
    first.nodes.get_mut(&1).unwrap().roles.insert(Role::Controller, cluster.client);
    let [saved, other] = [1, 2].map(|start| {
        let mut map = Map { version: first.version + 1, ..first.clone() };
        map.starts.push(map.starts.latest() + start);
        Arc::new(map)
    });
    let first = Arc::new(first);
    let step = Encoded::new(first.clone()).step_to(&Encoded::new(other.clone()));
    cluster.replace_first_gateway(HistoryCheck::new(cluster.listener(), 8, Some(saved)));
    cluster.world.drive(cluster.gateways[0], |node: &mut HistoryCheck<Listener>, io| {
        for message in [Control::Map(first), Control::Patch(Patch::new(vec![step], other))] {
            node.receive(Peer::Caller(0), message.into(), io);
        }
    });
    cluster.world.run_for(ms(20));
    let heard = cluster.world.received(cluster.client);
    assert!(heard.iter().any(|(_, it)| matches!(it, Message::Control(Control::LostHistory { node: 8 }))));
}

#[test]
fn an_added_ledger_that_ran_on_alone_is_no_sign_of_a_lost_history() {
    use hence_causal::{LedgerEnd, Time};
    let mut cluster = Cluster::start();
    let mut saved = cluster.registry.map();
    saved.nodes.get_mut(&1).unwrap().roles.insert(Role::Controller, cluster.client);
    saved.grow_ledgers(2);
    (saved.ledgers[1].number, saved.ledgers[1].start) = (2, Time(900));
    let mut restarted = Map { version: saved.version + 1, ..saved.clone() };
    restarted.starts.push(saved.starts.latest() + 1);
    restarted.starts.note_end(LedgerEnd { ledger: 0, epoch: 1, last: Time(10), reserved: Time(20) }, 1);
    cluster.replace_first_gateway(HistoryCheck::new(cluster.listener(), 8, Some(saved.into())));
    cluster.world.drive(cluster.gateways[0], |node: &mut HistoryCheck<Listener>, io| {
        node.receive(Peer::Caller(0), Control::Map(restarted.into()).into(), io)
    });
    cluster.world.run_for(ms(20));
    let heard = cluster.world.received(cluster.client);
    assert!(!heard.iter().any(|(_, it)| matches!(it, Message::Control(Control::LostHistory { .. }))));
}
