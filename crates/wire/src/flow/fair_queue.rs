//! Start-time fair queueing ([Goyal, Vin and Cheng](https://doi.org/10.1145/248157.248171)).

use std::collections::VecDeque;

use hence_lattice::Place;
use serde::{Deserialize, Serialize};

/// Names the function that some work is for. The default is the platform's own work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow(u16);

impl Flow {
    /// Two functions seldom have the same flow, and then only share a queue.
    pub fn of(app: &str, function: &str) -> Flow {
        Flow((Place::of(app).0.rotate_left(32) ^ Place::of(function).0) as u16)
    }
}

/// A queue for each flow, which is named by a `K`. The one that has been charged the least goes next.
pub struct FairQueue<T, K = Flow> {
    /// Those that have work, or that have been charged for more than the others.
    queues: Vec<Queue<T, K>>,
    /// What the flow that went last had been charged. One that was idle starts from here, with no credit.
    virtual_time: u64,
}

struct Queue<T, K> {
    flow: K,
    charged: u64,
    items: VecDeque<T>,
}

impl<T, K> Default for FairQueue<T, K> {
    fn default() -> Self {
        FairQueue { queues: Vec::new(), virtual_time: 0 }
    }
}

impl<T, K: Copy + PartialEq> FairQueue<T, K> {
    /// Lists flows with how many items they have. One that is left out has none.
    pub fn lengths(&self) -> impl Iterator<Item = (K, usize)> {
        self.queues.iter().map(|queue| (queue.flow, queue.items.len()))
    }

    /// All its items, a flow at a time.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.queues.iter().flat_map(|queue| &queue.items)
    }

    /// How many items all the flows have.
    pub fn len(&self) -> usize {
        self.lengths().map(|(_, length)| length).sum()
    }

    /// Whether no flow has any.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn queue(&mut self, flow: K) -> &mut Queue<T, K> {
        let place = self.queues.iter().position(|queue| queue.flow == flow).unwrap_or_else(|| {
            self.queues.push(Queue { flow, charged: self.virtual_time, items: VecDeque::new() });
            self.queues.len() - 1
        });
        &mut self.queues[place]
    }

    /// A flow's items, to add to or to reorder. The front one goes first.
    pub fn items(&mut self, flow: K) -> &mut VecDeque<T> {
        &mut self.queue(flow).items
    }

    /// Adds an item behind the others of its flow.
    pub fn push_back(&mut self, flow: K, item: T) {
        self.items(flow).push_back(item);
    }

    /// Puts back an item that is not finished.
    pub fn push_front(&mut self, flow: K, item: T) {
        self.items(flow).push_front(item);
    }

    /// The flow whose turn it is.
    pub fn next_flow(&self) -> Option<K> {
        self.queues.iter().filter(|it| !it.items.is_empty()).min_by_key(|it| it.charged).map(|it| it.flow)
    }

    /// Takes the next item. The caller then charges its flow. If there is none, all charges are forgotten.
    pub fn pop(&mut self) -> Option<T> {
        let Some(flow) = self.next_flow() else {
            self.queues.clear();
            return None;
        };
        self.virtual_time = self.queue(flow).charged;
        self.queues.retain(|queue| !queue.items.is_empty() || queue.charged > self.virtual_time);
        self.items(flow).pop_front()
    }

    /// Counts what a flow has used, in any unit that is the same for all.
    pub fn charge(&mut self, flow: K, cost: u64) {
        self.queue(flow).charged += cost;
    }

    /// Keeps only the items that pass a test.
    pub fn retain(&mut self, test: impl Fn(&T) -> bool) {
        self.queues.iter_mut().for_each(|queue| queue.items.retain(&test));
    }

    /// Takes the newest item of the flow that has the most, to make room.
    pub fn evict(&mut self) -> Option<T> {
        self.queues.iter_mut().max_by_key(|queue| queue.items.len())?.items.pop_back()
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
