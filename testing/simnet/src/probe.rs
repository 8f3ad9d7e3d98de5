use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::{Host, World};

/// A machine that a test plays by hand, as a client or a server. It only collects what comes.
#[derive(Default)]
pub struct Probe {
    pub received: Vec<(Peer, Message)>,
    pub lost: Vec<Peer>,
}

impl Machine for Probe {
    fn receive(&mut self, from: Peer, message: Message, _: &mut dyn Io) {
        self.received.push((from, message));
    }

    fn lost(&mut self, peer: Peer, _: &mut dyn Io) {
        self.lost.push(peer);
    }

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

impl World {
    /// Starts a probe on a host of its own.
    pub fn add_probe(&mut self, name: &str) -> Address {
        let host = self.add_host(name);
        self.start(host, host.address(1), Probe::default());
        host.address(1)
    }

    /// Where a machine runs, or last ran.
    pub fn host_of(&self, machine: Address) -> Host {
        self.ports[self.port_at[&machine]].host
    }

    pub fn send(&mut self, probe: Address, to: Peer, message: impl Into<Message>) {
        self.drive(probe, |_: &mut Probe, io| io.send(to, message.into())).expect("the probe is up");
    }

    /// Closes the probe's connection to a peer, if it has one, so that what it sends next goes on a new one.
    pub fn hang_up(&mut self, probe: Address, peer: Peer) {
        self.drive(probe, |_: &mut Probe, io| io.close(peer)).expect("the probe is up");
    }

    /// Takes what the probe has received so far.
    pub fn received(&mut self, probe: Address) -> Vec<(Peer, Message)> {
        self.empty_probe(probe, |probe| &mut probe.received)
    }

    /// Takes the peers that the probe has lost so far.
    pub fn lost(&mut self, probe: Address) -> Vec<Peer> {
        self.empty_probe(probe, |probe| &mut probe.lost)
    }

    fn empty_probe<T>(&mut self, probe: Address, list: fn(&mut Probe) -> &mut Vec<T>) -> Vec<T> {
        let machine = self.machines[self.port_at[&probe]].as_deref_mut().expect("the probe is up");
        std::mem::take(list((machine as &mut dyn std::any::Any).downcast_mut().expect("a probe")))
    }
}
