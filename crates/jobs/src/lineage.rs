//! The ids of the jobs that a job or a timer makes.
//!
//! A restored cluster runs again whatever waited at its moment. A request to the outside has its job's id as its key, so that
//! id must follow from its cause, or the receiver would take the repeat for a new request.
//!
//! Invariant: **two runs give a job one id just if they have the same cause, and ask for the same thing.** The order of unlike
//! things does not count, since it may depend on what is cached, and a key that named another request would have that dropped.
//! Nor does it count which callee asks, unless several ask for the same. They cannot know that, so the step then runs again,
//! **gathered** on one thread, where they share one count. Any order then gives the same set of ids, unless a number goes unused,
//! as when its callee throws. Only then are they told apart by their arguments.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::map::Timer;
use hence_wire::message::dispatch::{Action, Cause, Step};
use uuid::{Builder, Uuid};

use crate::outgoing::Exchange;
use crate::timer;

/// Names the jobs and callees of one run of one call.
pub struct Lineage {
    pub cause: Cause,
    /// How often it has asked for each thing.
    counts: BTreeMap<Uuid, u32>,
    /// The numbers that it and the calls beneath it have taken from each shared count.
    taken: Taken,
    shares_counts: bool,
}

pub type Taken = BTreeMap<Uuid, BTreeSet<u32>>;

#[derive(Debug, PartialEq)]
pub enum Name {
    Id(Uuid),
    /// Other calls ask for this thing too, so the step's first call has its number.
    Shared(Uuid),
}

impl Lineage {
    pub fn new(cause: Cause) -> Lineage {
        Lineage { cause, counts: BTreeMap::new(), taken: Taken::new(), shares_counts: true }
    }

    pub fn is_gathered(&self) -> bool {
        self.cause.repeated.as_ref().is_none_or(|it| !it.is_empty())
    }

    /// Names its next job.
    pub fn name(&mut self, function: &str, arguments: &str) -> Name {
        // A receiver sees only the request, and not what is to be done with its response.
        let request = Exchange::of(function, arguments).map(|it| Exchange { then: None, ..it }.to_json());
        let ([in_step, in_call], count) = self.next(function, request.as_deref().unwrap_or(arguments));
        match self.cause.repeated.as_ref().is_none_or(|it| it.contains(&numbered(in_step, 1))) {
            true if self.shares_counts => Name::Shared(in_step),
            true => Name::Id(numbered(in_call, count)),
            false => Name::Id(numbered(in_step, count)),
        }
    }

    pub fn of_callee(&mut self, function: &str, arguments: &str) -> Lineage {
        let ([_, in_call], count) = self.next(function, arguments);
        let cause = Cause { call: numbered(in_call, count), ..self.cause.clone() };
        Lineage { shares_counts: self.shares_counts, ..Lineage::new(cause) }
    }

    /// Names a thing within its step and within itself, and counts it.
    fn next(&mut self, function: &str, arguments: &str) -> ([Uuid; 2], u32) {
        let things = [self.cause.step, self.cause.call]
            .map(|it| hash(&[it.as_bytes(), function.as_bytes(), arguments.as_bytes()]));
        let count = self.counts.entry(things[0]).or_default();
        *count += 1;
        (things, *count)
    }

    /// The lowest that is not taken.
    pub fn free_number(&self, thing: Uuid) -> u32 {
        let taken = self.taken.get(&thing).into_iter().flatten();
        1 + taken.zip(1..).take_while(|&(&number, place)| number == place).count() as u32
    }

    pub fn take(&mut self, thing: Uuid, number: u32) {
        assert!(self.taken.entry(thing).or_default().insert(number), "two jobs have one number");
    }

    pub fn has_taken_any(&self) -> bool {
        self.taken.values().any(|it| !it.is_empty())
    }

    pub fn has_gap(&self) -> bool {
        self.taken.values().any(|it| it.last().is_some_and(|&last| last as usize > it.len()))
    }

    pub fn stop_sharing(&mut self) {
        self.shares_counts = false;
    }

    /// Returns what each caller above it is to give back.
    #[must_use]
    pub fn forget_run(&mut self) -> Taken {
        self.counts.clear();
        std::mem::take(&mut self.taken)
    }

    pub fn give_back(&mut self, taken: &Taken) {
        for (&thing, numbers) in taken {
            self.taken.entry(thing).or_default().retain(|it| !numbers.contains(it));
        }
    }
}

pub fn numbered(thing: Uuid, number: u32) -> Uuid {
    hash(&[thing.as_bytes(), &number.to_le_bytes()])
}

/// The name of a step that runs at `date`. In one history, only one run of each has its writes saved.
pub fn cause(step: &Step, namespace: &str, function: &str, timer: Option<&Timer>, date: u64) -> Option<Uuid> {
    match step.action {
        Action::Run { job, .. } => Some(job),
        Action::RunTimer { schedule, .. } => {
            let period = timer::next_period(timer?, date)?.to_le_bytes();
            Some(hash(&[
                namespace.as_bytes(),
                function.as_bytes(),
                &schedule.to_le_bytes(),
                &step.progress.rewinds.to_le_bytes(),
                &period,
            ]))
        }
        _ => None,
    }
}

/// A backup may be restored by a later release, so this is part of the disk format.
fn hash(parts: &[&[u8]]) -> Uuid {
    Builder::from_random_bytes(crate::hash(parts).to_le_bytes()).into_uuid()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timers_run_has_the_same_cause_only_within_its_period() {
        let timer = Timer::Every(1000);
        let (action, _) = timer::State::default().next(&timer);
        let step = Step { action, number: 3, progress: Default::default(), starter: 1, may_be_first: false };
        let at = |date| cause(&step, "app", "f", Some(&timer), date).unwrap();
        assert!(at(5000) == at(5999) && at(5999) != at(6000));
    }

    #[test]
    fn a_requests_key_does_not_depend_on_its_responses_arguments() {
        let key = |path: &str, now: u64| {
            let request = serde_json::from_str(&format!(r#"{{"url": "https://a.example/{path}"}}"#)).unwrap();
            let then = Some(("paid".into(), format!(r#"{{"at":{now}}}"#).as_str().into()));
            let exchange = Exchange { request, then, turned_away: None, response: None };
            first_call(Some(Vec::new())).name(crate::outgoing::FUNCTION, &exchange.to_json())
        };
        assert!(key("pay", 1) == key("pay", 2) && key("pay", 1) != key("refund", 1));
    }

    #[test]
    fn a_timers_run_has_the_same_cause_after_failed_tries_but_not_once_the_clocks_are_put_back() {
        let timer = Timer::Every(1000);
        let (action, _) = timer::State::default().next(&timer);
        let of = |number, tries, rewinds| {
            let progress = hence_wire::message::dispatch::Progress { tries, rewinds, ..Default::default() };
            cause(
                &Step { action, number, progress, starter: 1, may_be_first: false },
                "app",
                "f",
                Some(&timer),
                5000,
            )
        };
        assert_eq!(of(3, 0, 0), of(4, 1, 0), "a failed try counts");
        assert_ne!(of(3, 0, 0), of(4, 0, 1));
    }

    fn first_call(repeated: Option<Vec<Uuid>>) -> Lineage {
        Lineage::new(Cause { step: Uuid::nil(), call: Uuid::nil(), repeated })
    }

    fn by_callee(first: &mut Lineage, arguments: &str, job: &str) -> Name {
        first.of_callee("callee", arguments).name(job, "{}")
    }

    fn with_repeated_ping() -> Lineage {
        let Name::Id(id) = first_call(Some(Vec::new())).name("ping", "{}") else { panic!("it is shared") };
        first_call(Some(vec![id]))
    }

    #[test]
    #[should_panic(expected = "their arguments count")]
    fn known_issue_a_repeated_request_has_other_keys_if_a_sender_throws_and_arguments_change() {
        let mut first = with_repeated_ping();
        first.stop_sharing();
        assert_eq!(
            by_callee(&mut first, "1", "ping"),
            by_callee(&mut first, "2", "ping"),
            "their arguments count"
        );
    }

    #[test]
    fn a_request_that_several_callees_send_has_one_count_whatever_their_arguments() {
        let mut first = with_repeated_ping();
        let Name::Shared(thing) = by_callee(&mut first, "1", "ping") else { panic!("it is not shared") };
        assert_eq!(by_callee(&mut first, "2", "ping"), Name::Shared(thing));
        (1..=3).for_each(|number| first.take(thing, number));
        assert_eq!((first.free_number(thing), first.has_gap()), (4, false));
        first.give_back(&[(thing, [2].into())].into());
        assert_eq!((first.free_number(thing), first.has_gap()), (2, true));
    }

    #[test]
    fn a_callees_arguments_count_only_for_what_another_asks_for_too() {
        let mut first = with_repeated_ping();
        first.stop_sharing();
        assert_eq!(
            by_callee(&mut first, "1", "pay"),
            by_callee(&mut first_call(Some(Vec::new())), "2", "pay")
        );
        let ping = |arguments| {
            let mut first = with_repeated_ping();
            first.stop_sharing();
            by_callee(&mut first, arguments, "ping")
        };
        assert_ne!(ping("1"), ping("2"));
    }
}
