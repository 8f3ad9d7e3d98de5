//! Start-time fair queueing ([Goyal, Vin and Cheng](https://doi.org/10.1145/248157.248171)).

use std::collections::VecDeque;

use lattice::Place;
use serde::{Deserialize, Serialize};

/// Names the function that some work is for. The default is the platform's own work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow(u16);

impl Flow {
    /// Two functions seldom have the same flow, and then only share a queue.
    pub fn of(app: &str, function: &str) -> Flow {
        Flow((Place::of(app).0.rotate_left(32) ^ Place::of(function).0) as u16)
    }
}

/// A queue for each flow. The one that has been charged the least goes next.
pub struct FairQueue<T> {
    /// Those that have work, or that have been charged for more than the others.
    queues: Vec<Queue<T>>,
    /// What the flow that went last had been charged. One that was idle starts from here, with no credit.
    virtual_time: u64,
    len: usize,
}

struct Queue<T> {
    flow: Flow,
    charged: u64,
    items: VecDeque<T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue { queues: Vec::new(), virtual_time: 0, len: 0 }
    }
}

impl<T> FairQueue<T> {
    /// How many items all the flows have.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether no flow has any.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn queue(&mut self, flow: Flow) -> &mut Queue<T> {
        let place = self.queues.iter().position(|queue| queue.flow == flow).unwrap_or_else(|| {
            self.queues.push(Queue { flow, charged: self.virtual_time, items: VecDeque::new() });
            self.queues.len() - 1
        });
        &mut self.queues[place]
    }

    /// Adds an item behind the others of its flow.
    pub fn push_back(&mut self, flow: Flow, item: T) {
        self.len += 1;
        self.queue(flow).items.push_back(item);
    }

    /// Puts back an item that is not finished.
    pub fn push_front(&mut self, flow: Flow, item: T) {
        self.len += 1;
        self.queue(flow).items.push_front(item);
    }

    /// Takes the next item. The caller then charges its flow.
    pub fn pop(&mut self) -> Option<T> {
        let Some(next) = self.queues.iter_mut().filter(|it| !it.items.is_empty()).min_by_key(|it| it.charged)
        else {
            self.queues.clear();
            return None;
        };
        self.virtual_time = next.charged;
        self.len -= 1;
        let item = next.items.pop_front();
        self.queues.retain(|queue| !queue.items.is_empty() || queue.charged > self.virtual_time);
        item
    }

    /// Counts what a flow has used, in any unit that is the same for all.
    pub fn charge(&mut self, flow: Flow, cost: u64) {
        self.queue(flow).charged += cost;
    }

    /// Takes the newest item of the flow that has the most, to make room.
    pub fn evict(&mut self) -> Option<T> {
        let item = self.queues.iter_mut().max_by_key(|queue| queue.items.len())?.items.pop_back()?;
        self.len -= 1;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_get_equal_shares_by_cost_and_a_newcomer_has_no_credit() {
        let mut queue = FairQueue::default();
        let serve = |queue: &mut FairQueue<u16>, count| {
            let mut serve_one = || queue.pop().inspect(|&cost| queue.charge(Flow(cost), cost.into()));
            (0..count).filter_map(|_| serve_one()).collect::<Vec<_>>()
        };
        (0..100).for_each(|_| queue.push_back(Flow(3), 3));
        serve(&mut queue, 50);
        (0..10).for_each(|_| queue.push_back(Flow(1), 1));
        assert_eq!(serve(&mut queue, 8), [1, 1, 1, 3, 1, 1, 1, 3]);
        assert_eq!((queue.evict(), queue.len()), (Some(3), 51));
    }
}
