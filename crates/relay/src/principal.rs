//! A relay's side of its node's [`Broker`](crate::Broker).
//!
//! The map lists relays and not brokers, so a gateway first asks the relay, and is referred. No renewal waits for the relay after that.

use hence_follow::Uplink;
use hence_wire::cadence::MISSED;
use hence_wire::map::{Map, Role};
use hence_wire::message::brokerage::{Brokerage, Terms};
use hence_wire::{Address, Io, Moment, Peer};

#[derive(Default)]
pub struct Principal {
    broker: Option<Address>,
    /// When the broker is next told the terms, and by which version of the map it last was.
    due: Moment,
    version: u64,
    /// A broker that nobody has been referred to is left alone.
    has_referred: bool,
    pub clients: u32,
}

impl Principal {
    pub fn of(broker: Address) -> Principal {
        Principal { broker: Some(broker), ..Principal::default() }
    }

    pub fn receive(&mut self, from: Peer, message: Brokerage, io: &mut dyn Io) {
        match (message, self.broker) {
            (Brokerage::Clients(clients), _) => self.clients = clients,
            (Brokerage::Ask { .. } | Brokerage::Report(_), Some(broker)) => {
                self.has_referred = true;
                io.send(from, Brokerage::Referral(broker).into());
            }
            _ => {}
        }
    }

    pub fn poll(&mut self, map: &Map, uplink: &Uplink, io: &mut dyn Io) {
        let is_due = map.version != self.version || self.has_referred && io.now() >= self.due;
        let Some(broker) = self.broker.filter(|_| is_due && (self.has_referred || uplink.has_brokers()))
        else {
            return;
        };
        (self.due, self.version) = (io.now() + uplink.period(), map.version);
        let terms = Terms {
            settings: map.settings.clone(),
            controllers: uplink.controllers().into(),
            council: map.council(),
            grace: MISSED * map.heartbeat(Role::Gateway, uplink.guests().census),
        };
        io.send(Peer::At(broker), Brokerage::Terms(terms.into()).into());
    }
}
