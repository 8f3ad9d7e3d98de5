use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use wire::cadence::HEARTBEAT;
use wire::flow::{Overloaded, Resource};
use wire::map::{Map, NodeId, Role};
use wire::message::control::{Amendment, Control, Heartbeat, Pulse, Report};
use wire::{Address, Io, Moment, Peer};

use crate::date::Date;

/// Until the first map comes, there is nothing better to do than ask.
const FIRST_HEARTBEATS: Duration = Duration::from_millis(40);
/// A controller's pulse stands for this many tenths of a heartbeat before another's replaces it, so
/// that two controllers that disagree do not make a node change its mind with every one.
const PULSE_STANDS: u32 = 24;

/// Who a node is, and whom it first asks for the map.
#[derive(Clone, Debug)]
pub struct Identity {
    pub node: NodeId,
    pub pid: u32,
    pub controllers: Vec<Address>,
}

/// A role's tie to the controllers: it sends heartbeats and holds the newest map.
pub struct Uplink {
    identity: Identity,
    role: Role,
    map: Option<Arc<Map>>,
    pulse: Pulse,
    pulse_from: Option<(Peer, Moment)>,
    date: Date,
    period: Duration,
    next_heartbeat: Moment,
}

impl Uplink {
    pub fn new(identity: Identity, role: Role) -> Uplink {
        Uplink {
            identity,
            role,
            map: None,
            pulse: Pulse::default(),
            pulse_from: None,
            date: Date::default(),
            period: FIRST_HEARTBEATS,
            next_heartbeat: Moment(0),
        }
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    /// The answer that says that this role is short of a resource, once the map has its address.
    pub fn overloaded(&self, resource: Resource) -> Option<Overloaded> {
        Some(Overloaded { node: self.map()?.address(self.node(), self.role)?, resource })
    }

    pub fn controllers(&self) -> &[Address] {
        &self.identity.controllers
    }

    /// A numerous role is not sent the versions that change only ledgers or ranges. Any role's map
    /// may be out of date, and after a restart older than one that this node has acted on.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    /// What most wall clocks show, according to most controllers. It may be wrong, and may jump.
    pub fn date(&self, now: Moment) -> Option<Time> {
        self.date.at(now)
    }

    /// For how long [`Uplink::date`] has rested on recent answers from controllers that hear most nodes. It is
    /// zero after a freeze or a cut, during which the clocks may have been set.
    pub fn date_confirmed_for(&self, now: Moment) -> Duration {
        self.date.confirmed_for(now)
    }

    /// The time between heartbeats.
    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn next_heartbeat(&self) -> Moment {
        self.next_heartbeat
    }

    /// Takes a map or a pulse. Returns whether the map changed.
    pub fn receive(&mut self, from: Peer, message: Control, io: &mut dyn Io) -> bool {
        match message {
            Control::Map(map) if map.version > self.map_version() => {
                self.identity.controllers = map.with_role(Role::Controller).map(|(_, at)| at).collect();
                self.period = map.heartbeat(self.role);
                self.map = Some(map);
                if self.role == Role::Gateway {
                    // An operator's command waits to hear that gateways have its map.
                    self.next_heartbeat = io.now();
                }
                return true;
            }
            Control::Pulse(pulse) => {
                let (now, stands) = (io.now(), self.period.max(HEARTBEAT) * PULSE_STANDS / 10);
                self.date.hear(from, &pulse, stands, now);
                if self.map.as_ref().is_some_and(|map| 2 * pulse.down.len() < map.nodes.len()) {
                    self.date.confirm(&pulse, stands, now);
                }
                if self.pulse_from.is_none_or(|(peer, heard)| peer == from || now.since(heard) > stands) {
                    if self.pulse_from.is_none_or(|(peer, _)| peer != from) {
                        // The new guide should learn that it is one without delay.
                        self.next_heartbeat = now;
                    }
                    (self.pulse, self.pulse_from) = (pulse, Some((from, now)));
                }
            }
            _ => {}
        }
        false
    }

    pub fn propose(&self, amendment: Amendment, io: &mut dyn Io) {
        self.broadcast(Control::Propose(amendment), io);
    }

    pub fn broadcast(&self, message: Control, io: &mut dyn Io) {
        for &controller in &self.identity.controllers {
            io.send(Peer::At(controller), message.clone().into());
        }
    }

    /// Sends a heartbeat if one is due, and returns when the next is.
    pub fn poll(&mut self, io: &mut dyn Io, report: impl FnOnce() -> Report) -> Moment {
        if io.now() >= self.next_heartbeat {
            let Identity { node, pid, .. } = self.identity;
            let (role, map_version, wall) = (self.role, self.map_version(), io.wall());
            let guide = match self.pulse_from {
                Some((Peer::At(controller), _)) => Some(controller),
                _ => None,
            };
            let sent = io.now();
            let heartbeat = Heartbeat { node, role, pid, map_version, wall, sent, guide, report: report() };
            self.broadcast(Control::Heartbeat(heartbeat), io);
            self.next_heartbeat = io.now() + self.period;
        }
        self.next_heartbeat
    }

    fn map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }
}
