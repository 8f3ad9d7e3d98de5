//! The steps that are ready to run, shared fairly between functions.
//!
//! Each function that requests name has a queue, which holds the steps of all those requests' calls. The
//! queue that has had the least CPU time goes next. So a flood of one function, or one request's thousand
//! calls, waits only behind itself.

use std::time::Duration;

use hence_lattice::Text;
use hence_wire::flow::FairQueue;
use hence_wire::message::invoke::Load;

use crate::call::CallId;

/// A mutation's time counts this many times, since it also makes work for ledgers, stores and caches.
/// Without this, writes would crowd out reads under overload.
const MUTATION_WEIGHT: u32 = 8;
/// Scheduled jobs share one queue, which gets one part of the time for this many that clients' requests get.
const PARTS_FOR_CLIENTS: u32 = 9;
/// A longer step was more likely descheduled than expensive.
const MAX_SAMPLE: Duration = Duration::from_millis(10);
/// Every step counts for something, so that queues take turns even on a coarse clock.
const MIN_SAMPLE: Duration = Duration::from_micros(1);

/// A reason to enter a function.
pub enum Wake {
    /// Decide where it runs, and start it.
    Place(CallId),
    Start(CallId),
    Resume(CallId),
    /// Show it the first of its callees that have ended.
    Settle(CallId),
}

/// Names one function's queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId(usize);

struct Function {
    name: Text,
    weight: u32,
    /// A moving average of the time of its steps.
    step: Duration,
}

#[derive(Default)]
pub struct RunQueue {
    functions: Vec<Function>,
    background: Option<QueueId>,
    wakes: FairQueue<Wake, QueueId>,
    /// A moving average of the time of all steps.
    step: Duration,
}

impl RunQueue {
    /// Returns the queue of a function that the app declares.
    pub fn queue_for(&mut self, name: &Text, is_mutation: bool) -> QueueId {
        let index = self.functions.iter().position(|function| function.name == *name).unwrap_or_else(|| {
            self.functions.push(Function { name: name.clone(), weight: 1, step: Duration::ZERO });
            self.functions.len() - 1
        });
        self.functions[index].weight = if is_mutation { MUTATION_WEIGHT } else { 1 };
        QueueId(index)
    }

    /// Returns the queue of all scheduled jobs.
    pub fn background(&mut self) -> QueueId {
        // No request can name a function like this.
        let id = self.background.unwrap_or_else(|| self.queue_for(&"\0".into(), true));
        *self.background.insert(id)
    }

    /// How many times a queue's time counts. That of jobs depends on the shares of the others that have work.
    fn weight(&self, id: QueueId) -> u32 {
        let own = self.functions[id.0].weight;
        if self.background != Some(id) {
            return own;
        }
        let others = self.wakes.lengths().filter(|&(other, length)| other != id && length > 0);
        let shares = others.map(|(other, _)| MUTATION_WEIGHT / self.functions[other.0].weight).sum();
        (PARTS_FOR_CLIENTS * MUTATION_WEIGHT).checked_div(shares).map_or(own, |weight| weight.max(1))
    }

    /// Adds a step behind all others of its function.
    pub fn push_back(&mut self, id: QueueId, wake: Wake) {
        self.wakes.push_back(id, wake);
    }

    /// Adds a step before all others of its function.
    pub fn push_front(&mut self, id: QueueId, wake: Wake) {
        self.wakes.push_front(id, wake);
    }

    /// Adds steps before the calls that have not begun. Otherwise a request would wait through the whole
    /// queue again for each of its trips, and just when the queue is longest: while the cache is cold.
    pub fn push_resumed(&mut self, id: QueueId, resumed: impl ExactSizeIterator<Item = Wake>) {
        let (wakes, count) = (self.wakes.items(id), resumed.len());
        let begun = wakes.iter().take_while(|wake| !matches!(wake, Wake::Place(_))).count();
        wakes.rotate_left(begun);
        wakes.extend(resumed);
        wakes.rotate_right(begun + count);
    }

    /// Takes the next step to run, unless it is expected to take longer than `time`.
    pub fn pop(&mut self, time: Duration) -> Option<(QueueId, Wake)> {
        let id = self.wakes.next_flow().filter(|id| self.functions[id.0].step <= time)?;
        Some((id, self.wakes.pop()?))
    }

    /// Charges a queue for a step that it has run.
    pub fn charge(&mut self, id: QueueId, took: Duration) {
        let weight = self.weight(id);
        let (function, took) = (&mut self.functions[id.0], took.clamp(MIN_SAMPLE, MAX_SAMPLE));
        self.wakes.charge(id, (took * weight).as_micros() as u64);
        function.step = (function.step * 15 + took) / 16;
        self.step = (self.step * 63 + took) / 64;
    }

    pub fn is_empty(&self) -> bool {
        self.wakes.is_empty()
    }

    /// Lists queues, with how long their steps should take to run.
    fn backlogs(&self) -> impl Iterator<Item = (QueueId, Duration)> {
        self.wakes.lengths().map(|(id, length)| (id, self.functions[id.0].step * length as u32))
    }

    /// How long one queue's steps should take to run.
    pub fn backlog(&self, id: QueueId) -> Duration {
        self.backlogs().find(|&(other, _)| other == id).map_or(Duration::ZERO, |(_, backlog)| backlog)
    }

    /// What gateways are told with each reply.
    pub fn load(&self) -> Load {
        Load { backlog: self.backlogs().map(|(_, backlog)| backlog).sum(), step: self.step }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two queries have a thousand steps each. The first step takes `first`, and the others `rest`.
    /// Returns how many of the first 200 were of the query that began.
    fn share(first: Duration, rest: Duration) -> usize {
        let mut ready = RunQueue::default();
        let ids = ["one", "other"].map(|name| ready.queue_for(&name.into(), false));
        (0..2000).for_each(|step| ready.push_back(ids[step % 2], Wake::Start(Default::default())));
        let is_of_first = |&step: &usize| {
            let (id, _) = ready.pop(Duration::MAX).expect("steps are left");
            ready.charge(id, if step == 0 { first } else { rest });
            id == ids[0]
        };
        (0..200).filter(is_of_first).count()
    }

    #[test]
    fn jobs_get_a_tenth_of_the_time_whatever_clients_call() {
        for are_mutations in [&[false][..], &[true], &[false, false, true, true]] {
            let mut ready = RunQueue::default();
            let mut ids = vec![ready.background()];
            ids.extend(
                (0..).zip(are_mutations).map(|(name, &it)| ready.queue_for(&format!("{name}").into(), it)),
            );
            ids.iter()
                .cycle()
                .take(5000)
                .for_each(|&id| ready.push_back(id, Wake::Start(Default::default())));
            let run =
                |_| ready.pop(Duration::MAX).map(|(id, _)| id).inspect(|&id| ready.charge(id, MAX_SAMPLE));
            let of_jobs = (0..1000).filter_map(run).filter(|&id| id == ids[0]).count();
            assert!((90..=110).contains(&of_jobs), "{of_jobs} beside {are_mutations:?}");
        }
    }

    #[test]
    fn a_function_is_not_starved_for_a_step_in_which_the_thread_was_descheduled() {
        assert!(share(Duration::from_millis(500), Duration::from_millis(1)) > 90);
    }

    #[test]
    fn functions_take_turns_when_the_clock_is_too_coarse_to_time_their_steps() {
        assert_eq!(share(Duration::ZERO, Duration::ZERO), 100);
    }
}
