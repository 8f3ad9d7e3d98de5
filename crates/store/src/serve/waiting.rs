//! A fair queue of reads, bounded both in number and in bytes.

use hence_wire::flow::{FairQueue, Flow};

pub struct Waiting<T> {
    /// Each with what it weighed when it came.
    queue: FairQueue<(usize, T)>,
    bytes: usize,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Waiting { queue: FairQueue::default(), bytes: 0 }
    }
}

impl<T> Waiting<T> {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.queue.iter().map(|(_, item)| item)
    }

    pub fn push_back(&mut self, flow: Flow, bytes: usize, item: T) {
        self.bytes += bytes;
        self.queue.push_back(flow, (bytes, item));
    }

    /// Puts back one that is not finished.
    pub fn push_front(&mut self, flow: Flow, bytes: usize, item: T) {
        self.bytes += bytes;
        self.queue.push_front(flow, (bytes, item));
    }

    /// Takes the next. The caller then charges its flow.
    pub fn pop(&mut self) -> Option<T> {
        self.queue.pop().map(|it| self.release(it))
    }

    pub fn charge(&mut self, flow: Flow, cost: u64) {
        self.queue.charge(flow, cost);
    }

    /// Takes out the first that passes a test.
    pub fn remove(&mut self, test: impl Fn(&T) -> bool) -> Option<T> {
        let found = self.flows().into_iter().find_map(|flow| {
            let items = self.queue.items(flow);
            items.remove(items.iter().position(|(_, item)| test(item))?)
        });
        found.map(|it| self.release(it))
    }

    /// If it is over a bound, takes the newest of the flow that has the most. For bytes it spares each flow's only one, or
    /// a heavy read could never be answered.
    pub fn evict(&mut self, max_count: usize, max_bytes: usize) -> Option<T> {
        if self.queue.len() > max_count {
            return self.queue.evict().map(|it| self.release(it));
        }
        if self.bytes <= max_bytes {
            return None;
        }
        let flows = self.flows();
        let spare = |flow| (self.queue.items(flow).iter().skip(1).map(|it| it.0).sum::<usize>(), flow);
        let (_, flow) = flows.into_iter().map(spare).filter(|it| it.0 > 0).max_by_key(|it| it.0)?;
        self.queue.items(flow).pop_back().map(|it| self.release(it))
    }

    fn flows(&self) -> Vec<Flow> {
        self.queue.lengths().map(|(flow, _)| flow).collect()
    }

    fn release(&mut self, (bytes, item): (usize, T)) -> T {
        self.bytes -= bytes;
        item
    }
}
