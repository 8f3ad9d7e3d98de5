//! The thread that writes a machine's [offloaded](hence_wire::Io::offload) links. It takes no time unless a test says so.
//! It then works through the flushes in order, and what it has not come to is lost with the process.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hence_wire::Address;

use crate::World;
use crate::network::{Parcel, Pipe};
use crate::schedule::Event;

#[derive(Default)]
pub struct Offload {
    pub pipes: BTreeSet<Pipe>,
    flush_time: Range<Duration>,
    flushes: VecDeque<Flush>,
}

struct Flush {
    made: u64,
    written: u64,
    parcels: Vec<(Pipe, Parcel)>,
}

impl Offload {
    pub fn lag(&self, now: u64) -> Duration {
        Duration::from_micros(self.flushes.front().map_or(0, |flush| now - flush.made))
    }

    /// The pipes that it has yet to write something to.
    pub fn unwritten(&self) -> impl Iterator<Item = Pipe> {
        self.flushes.iter().flat_map(|flush| &flush.parcels).map(|(pipe, _)| *pipe)
    }
}

impl World {
    /// Makes each flush to a machine's offloaded links take time, as a starved thread does, until the machine dies.
    pub fn set_offload_time(&mut self, machine: Address, time: Range<Duration>) {
        if let Some(&port) = self.port_at.get(&machine) {
            self.ports[port].offload.flush_time = time;
        }
    }

    pub(crate) fn send_outbox(&mut self, port: usize) {
        let mut outbox = std::mem::take(&mut self.ports[port].outbox);
        let Offload { pipes, flush_time, flushes } = &mut self.ports[port].offload;
        let is_slow = !flush_time.end.is_zero() || !flushes.is_empty();
        let parcels = Vec::from_iter(outbox.extract_if(.., |(pipe, _)| is_slow && pipes.contains(pipe)));
        if !parcels.is_empty() {
            let (made, time) = (self.schedule.now, self.random.span(flush_time));
            let written =
                flushes.back().map_or(made, |last| last.written.max(made)) + time.as_micros() as u64;
            flushes.push_back(Flush { made, written, parcels });
            self.schedule.add(written, Event::TurnEnd(port));
        }
        self.write(&mut outbox);
        self.ports[port].outbox = outbox;
    }

    pub(crate) fn send_offloaded(&mut self, port: usize) {
        let now = self.schedule.now;
        while let Some(mut flush) = self.ports[port].offload.flushes.pop_front_if(|it| it.written <= now) {
            self.write(&mut flush.parcels);
        }
    }
}
