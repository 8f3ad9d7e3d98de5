//! The records that a moving cache has yet to be sent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Record;

/// A queue of records in order, which are taken a tick at a time. So a long gap makes no larger messages than a cache
/// gets anyway, and its frontier moves with each.
#[derive(Default)]
pub struct Unsent {
    records: VecDeque<Arc<Record>>,
    bytes: usize,
    /// Every record up to here has been queued.
    frontier: Time,
}

impl Unsent {
    /// An empty queue, for a cache that has every change up to `frontier`.
    pub fn new(frontier: Time) -> Unsent {
        Unsent { frontier, ..Unsent::default() }
    }

    /// The weight of the records in it, which is zero only if there are none.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Queues the records up to `frontier`, but for those that it has had.
    pub fn extend<'a>(&mut self, frontier: Time, records: impl IntoIterator<Item = &'a Arc<Record>>) {
        for record in records.into_iter().filter(|record| record.stamp().time() > self.frontier) {
            self.bytes += record.weight();
            self.records.push_back(record.clone());
        }
        self.frontier = self.frontier.max(frontier);
    }

    /// Takes the records of the oldest tick, and returns them with the frontier that they bring a cache to.
    pub fn take_tick(&mut self, tick: Duration) -> (Time, Vec<Arc<Record>>) {
        let time = |record: &Arc<Record>| record.stamp().time();
        let tick = tick.as_micros().max(1) as u64;
        let end =
            self.records.front().map_or(self.frontier, |first| Time(time(first).0.next_multiple_of(tick)));
        let count = self.records.partition_point(|record| time(record) <= end);
        let records = Vec::from_iter(self.records.drain(..count));
        self.bytes -= records.iter().map(|record| record.weight()).sum::<usize>();
        (if self.records.is_empty() { self.frontier } else { end }, records)
    }
}
