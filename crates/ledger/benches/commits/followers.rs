//! Stand-ins for the store and the relay of each storage machine. They decode their records, and drop them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_follow::Follower;
use hence_lattice::spans::Spans;
use hence_wire::shards::Shard;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::Shared;

const ZONES: usize = 3;
const RANGES_A_STORE: usize = 12;

pub struct Reader {
    shared: Arc<Mutex<Shared>>,
    follower: Follower,
}

/// Each zone has a copy of every range, dealt out in an order of its own, and a relay of every shard.
pub fn of_machines(machines: usize, shared: &Arc<Mutex<Shared>>) -> Vec<Reader> {
    let (in_zone, mut random) = (machines / ZONES, hence_simnet::Random::new(1));
    let parts = |count| (0..count).map(move |index| Shard { index, count }.span());
    let mut all: Vec<Spans> = Vec::new();
    for _ in 0..ZONES {
        let mut ranges = Vec::from_iter(parts(in_zone * RANGES_A_STORE));
        ranges.sort_by_cached_key(|_| random.bits());
        all.extend(ranges.chunks(RANGES_A_STORE).map(|held| held.iter().copied().collect()));
        all.extend(parts(in_zone).map(Spans::from));
    }
    let reader = |spans: Spans| Reader {
        shared: shared.clone(),
        follower: Follower::new(None, spans.iter().collect()),
    };
    all.into_iter().map(reader).collect()
}

impl Machine for Reader {
    fn receive(&mut self, _: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Publish(message) = message {
            self.follower.receive(message, io);
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.follower.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        assert!(!self.follower.trimmed(), "the followers have too few cores to keep up");
        let lag = self.follower.advance().map(|advance| io.wall().0.saturating_sub(advance.frontier.0));
        let mut shared = self.shared.lock().unwrap();
        shared.lags.extend(lag.map(Duration::from_micros));
        self.follower.poll(&shared.map, io)
    }
}
