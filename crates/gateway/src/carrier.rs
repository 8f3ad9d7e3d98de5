//! In a fleet, a gateway stands between the controllers and the agent and cache server of its node.
//!
//! What those regularly say leaves in the packets of its renewals, and they are given its own map and pulse. So controllers spend no
//! packet on a machine beyond its lease, and send it each map once. None of this is needed for any answer to be right: heartbeats are
//! hints, and a role that gets no reply here [goes to the controllers](hence_follow::Uplink).

use std::collections::BTreeMap;

use hence_causal::Time;
use hence_follow::Uplink;
use hence_wire::guest::GuestSample;
use hence_wire::map::Role;
use hence_wire::message::control::{Control, Heartbeat, Pulse};
use hence_wire::message::fleet::{Fleet, Roll};
use hence_wire::{Io, Peer};

#[derive(Default)]
pub struct Carrier {
    roles: BTreeMap<Role, Peer>,
    /// The agent's last. A controller needs one on each new connection.
    roll: Option<Roll>,
    /// The controller that the last assignment came from.
    leader: Option<Peer>,
}

impl Carrier {
    pub fn heartbeat(&mut self, from: Peer, heartbeat: Heartbeat, uplink: &mut Uplink, io: &mut dyn Io) {
        let Some(map) = uplink.map().filter(|_| heartbeat.node == uplink.node()) else { return };
        self.roles.insert(heartbeat.role, from);
        if heartbeat.map_version < map.version {
            io.send(from, Control::Map(map.clone()).into());
        }
        // Its dates rest on this role's own round trips.
        let pulse = Pulse { date: Time::ZERO, date_bounds: None, ..uplink.pulse().clone() };
        let guests = Some(GuestSample { census: uplink.guests().census, ..GuestSample::default() });
        io.send(from, Control::Pulse(Pulse { guests, ..pulse }).into());
        uplink.tell_all(Control::Carried(heartbeat).into(), false, io);
    }

    /// Passes a new map on.
    pub fn follow(&mut self, uplink: &Uplink, io: &mut dyn Io) {
        let Some(map) = uplink.map() else { return };
        self.roles.values().for_each(|&role| io.send(role, Control::Map(map.clone()).into()));
    }

    /// Forgets the node's other roles if the fleet is so small that they speak for themselves.
    pub fn retire_if_unneeded(&mut self, uplink: &Uplink) {
        if !uplink.has_carrier() {
            *self = Carrier::default();
        }
    }

    /// Passes on what the agent and the controllers say to each other. Only a roll that has changed is in a hurry.
    pub fn pass_on(&mut self, from: Peer, message: Fleet, uplink: &mut Uplink, io: &mut dyn Io) {
        let Some(&agent) = self.roles.get(&Role::Agent) else { return };
        match (&message, from) {
            (Fleet::Assign { .. }, Peer::At(_)) => {
                self.leader = Some(from);
                io.send(agent, message.into());
            }
            (Fleet::Roll(roll), _) if from == agent => {
                let has_changed = self.roll.replace(roll.clone()).as_ref() != Some(roll);
                uplink.tell_all(message.into(), has_changed, io);
            }
            (Fleet::Load { .. }, _) if from == agent => uplink.tell_all(message.into(), false, io),
            _ => {}
        }
    }

    pub fn lost(&mut self, peer: Peer, uplink: &mut Uplink, io: &mut dyn Io) {
        self.roll.take_if(|_| self.roles.get(&Role::Agent) == Some(&peer));
        self.roles.retain(|_, role| *role != peer);
        let (Peer::At(address), Some(&agent)) = (peer, self.roles.get(&Role::Agent)) else { return };
        if self.leader.take_if(|leader| *leader == peer).is_some() {
            io.send(agent, Fleet::LeaderLost.into());
        }
        if let Some(roll) = self.roll.as_ref().filter(|_| uplink.controllers().contains(&address)) {
            uplink.defer(address, Fleet::Roll(roll.clone()).into());
        }
    }
}
