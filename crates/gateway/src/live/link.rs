//! The connection to the cache server that knows when to wake this gateway's waits, and whether it still does.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::wake::{Wait, gateway_secret};
use hence_wire::{Address, Io, Moment, Peer};

const PROBE_EVERY: Duration = Duration::from_millis(500);
/// A cache that takes longer to reach the gateway's floor is stuck. A change of relay takes far less.
const MAX_LAG: Duration = Duration::from_secs(3);
/// No wait runs again while the server has yet to take so many bytes of read sets, and none goes to sleep at the second number.
const BEHIND: usize = 256 << 10;
const FULL: usize = 32 << 20;

#[derive(Default)]
pub struct Link {
    server: Option<Address>,
    /// How many of the gateway's waits have been asleep.
    waits: usize,
    failures: usize,
    next_probe: Moment,
    /// A floor that the cache has yet to say it has reached, and when the gateway had it.
    awaited: Option<(Time, Moment)>,
}

/// The gateway's own machine's. One that has none takes those of its zone in turn, and then the others.
fn choose(map: &Map, gateway: NodeId, guests: &[Address], failures: usize) -> Option<Address> {
    map.address(gateway, Role::Cache).or_else(|| {
        let mut all = Vec::from_iter(map.with_role(Role::Cache));
        let scatter = |node| hence_lattice::Place::of(&format!("{gateway} {node}"));
        all.sort_by_cached_key(|&(node, _)| (map.zone(node) != map.zone(gateway), scatter(node)));
        let all = Vec::from_iter(guests.iter().copied().chain(all.into_iter().map(|(_, address)| address)));
        Some(all[failures.checked_rem(all.len())?])
    })
}

impl Link {
    /// Connects, unless it is connected. `None` if the cluster has no cache server.
    pub fn open(&mut self, map: &Map, gateway: NodeId, guests: &[Address], io: &mut dyn Io) -> Option<()> {
        if self.server.is_none() {
            self.server = choose(map, gateway, guests, self.failures);
            self.send(Wait::Open(gateway_secret(map)), io);
        }
        self.server.map(drop)
    }

    pub fn send(&self, message: Wait, io: &mut dyn Io) {
        if let Some(server) = self.server {
            io.send(Peer::At(server), message.into());
        }
    }

    fn backlog(&self, io: &dyn Io) -> usize {
        self.server.map_or(0, |server| io.backlog(Peer::At(server)))
    }

    pub fn is_behind(&self, io: &dyn Io) -> bool {
        self.backlog(io) >= BEHIND
    }

    pub fn is_full(&self, io: &dyn Io) -> bool {
        self.backlog(io) >= FULL
    }

    /// Takes the end of any connection. Returns whether it was this one.
    pub fn lost(&mut self, peer: Address) -> bool {
        let is_lost = self.server.take_if(|server| *server == peer).is_some();
        self.failures += usize::from(is_lost);
        is_lost
    }

    pub fn fed(&mut self, frontier: Time) {
        self.awaited.take_if(|(floor, _)| *floor <= frontier);
    }

    /// Counts a wait that is going to sleep for the first time.
    pub fn count_in(&mut self) {
        self.waits += 1;
    }

    /// Ends such a wait. After the last, nothing is expected of the server.
    pub fn end(&mut self, id: u64, io: &mut dyn Io) {
        self.waits -= 1;
        self.awaited.take_if(|_| self.waits == 0);
        self.send(Wait::End(id), io);
    }

    /// Probes the server, and returns when it will again. `None` if that is stuck, and has been hung up on.
    pub fn poll(&mut self, floor: Time, io: &mut dyn Io) -> Option<Moment> {
        if self.waits == 0 {
            return Some(Moment::NEVER);
        }
        let now = io.now();
        if self.awaited.take_if(|(_, since)| now.since(*since) >= MAX_LAG && rules::holds(799)).is_some() {
            self.server.take().into_iter().for_each(|server| io.close(Peer::At(server)));
            self.failures += 1;
            return None;
        }
        if now >= self.next_probe {
            self.next_probe = now + PROBE_EVERY;
            self.awaited.get_or_insert((floor, now));
            self.send(Wait::Probe, io);
        }
        Some(self.next_probe)
    }
}
