use follow::{Identity, Uplink};
use wire::map::Role;
use wire::{Io, Machine, Message, Moment, Peer};

use crate::{Disk, Tuning};

/// The ledger role of one node: its part in every ledger.
pub struct LedgerNode {
    uplink: Uplink,
}

impl LedgerNode {
    pub fn new(identity: Identity, _disk: impl Disk + 'static, _tuning: Tuning) -> LedgerNode {
        LedgerNode { uplink: Uplink::new(identity, Role::Ledger) }
    }
}

impl Machine for LedgerNode {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Control(control) = message {
            self.uplink.receive(from, control, io);
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.uplink.poll(io, Default::default)
    }
}
