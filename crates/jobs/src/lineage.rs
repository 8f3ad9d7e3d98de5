//! The ids of the jobs that a job or a timer makes.
//!
//! A restored cluster runs again whatever waited at its moment. A request to the outside has its job's id as its key, so that
//! id must follow from its cause, or the receiver would take the repeat for a new request.
//!
//! Invariant: **two runs give a job one id just if they have the same cause, and ask for the same thing.** The order of unlike
//! things does not count, since it may depend on what is cached, and a key that named another request would have that dropped.
//! Nor does it count which callee asks, unless several ask for the same. They cannot know that, so the step then runs again,
//! **gathered** on one thread, where they share one count. Their order still matters if a number goes unused, as when its callee
//! throws, or if they differ in what is no part of a name. Then the step runs once more, with its callees **in turn**.
//! If it has no time for all that, its next try tells its callees apart by their arguments.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::map::Timer;
use hence_wire::message::dispatch::{Action, Cause, Counting, Step};
use uuid::{Builder, Uuid};

use crate::outgoing::Exchange;
use crate::timer;

/// Names the jobs of one run of one call.
pub struct Lineage {
    pub cause: Cause,
    /// How often it has asked for each thing.
    counts: BTreeMap<Uuid, u32>,
    /// The numbers that it and the calls beneath it have taken from each shared count.
    taken: Taken,
    /// What the first of those asked for each thing, in full, and whether another has asked otherwise.
    in_full: BTreeMap<Uuid, Uuid>,
    is_mixed: bool,
    /// Whether its mutations run one at a time.
    pub is_in_turn: bool,
}

pub type Taken = BTreeMap<Uuid, BTreeSet<u32>>;

#[derive(Debug, PartialEq)]
pub enum Name {
    Id(Uuid),
    /// Other calls may ask for this thing too, so the step's first call has its number.
    Shared(Uuid),
}

impl Lineage {
    pub fn new(cause: Cause) -> Lineage {
        Lineage {
            cause,
            counts: BTreeMap::new(),
            taken: Taken::new(),
            in_full: BTreeMap::new(),
            is_mixed: false,
            is_in_turn: false,
        }
    }

    pub fn is_gathered(&self) -> bool {
        self.cause.counting == Counting::Gathered
    }

    /// Names its next job.
    pub fn name(&mut self, function: &str, arguments: &str) -> Name {
        // A receiver sees only the request, and not what is to be done with its response.
        let request = Exchange::of(function, arguments).map(|it| Exchange { then: None, ..it }.to_json());
        let (thing, id) = self.next(function, request.as_deref().unwrap_or(arguments));
        match self.is_gathered() {
            true => Name::Shared(thing),
            false => Name::Id(id),
        }
    }

    pub fn of_callee(&mut self, function: &str, arguments: &str) -> Lineage {
        let call = if self.cause.counting == Counting::ByCall {
            self.next(function, arguments).1
        } else {
            self.cause.call
        };
        Lineage { is_in_turn: self.is_in_turn, ..Lineage::new(Cause { call, ..self.cause.clone() }) }
    }

    /// Names a thing, and this asking for it.
    fn next(&mut self, function: &str, arguments: &str) -> (Uuid, Uuid) {
        let thing = hash(&[self.cause.call.as_bytes(), function.as_bytes(), arguments.as_bytes()]);
        let count = self.counts.entry(thing).or_default();
        *count += 1;
        (thing, numbered(thing, *count))
    }

    /// The lowest that is not taken.
    pub fn free_number(&self, thing: Uuid) -> u32 {
        let taken = self.taken.get(&thing).into_iter().flatten();
        1 + taken.zip(1..).take_while(|&(&number, place)| number == place).count() as u32
    }

    pub fn take(&mut self, thing: Uuid, number: u32) {
        assert!(self.taken.entry(thing).or_default().insert(number), "two jobs have one number");
    }

    /// Notes all that a call has asked for under a shared name.
    pub fn note(&mut self, thing: Uuid, arguments: &str, at: Option<u64>) {
        let in_full = hash(&[arguments.as_bytes(), &at.unwrap_or(0).to_le_bytes()]);
        self.is_mixed |= *self.in_full.entry(thing).or_insert(in_full) != in_full;
    }

    /// Whether callees that had run in another order might have named their jobs otherwise.
    pub fn depends_on_order(&self) -> bool {
        self.is_mixed || self.taken.values().any(|it| it.last().is_some_and(|&last| last as usize > it.len()))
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
            first_call(Counting::Alone).name(crate::outgoing::FUNCTION, &exchange.to_json())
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

    fn first_call(counting: Counting) -> Lineage {
        Lineage::new(Cause { call: Uuid::nil(), counting })
    }

    #[test]
    #[should_panic(expected = "its arguments count")]
    fn known_issue_a_job_with_a_date_in_its_arguments_gives_its_requests_other_keys() {
        let cause = |arguments| first_call(Counting::Alone).name("charge", arguments);
        assert_eq!(cause(r#"{"begun":1}"#), cause(r#"{"begun":2}"#), "its arguments count");
    }

    #[test]
    fn a_request_that_several_callees_send_has_one_count() {
        let Name::Id(id) = first_call(Counting::Alone).name("ping", "{}") else { panic!("it is shared") };
        let mut first = first_call(Counting::Gathered);
        let Name::Shared(thing) = first.of_callee("callee", "{}").name("ping", "{}") else {
            panic!("it is not shared")
        };
        assert_eq!(first.of_callee("callee", "{}").name("ping", "{}"), Name::Shared(thing));
        assert_eq!(numbered(thing, 1), id, "a request that is alone has another key once it is gathered");
        (1..=3).for_each(|number| first.take(thing, number));
        assert_eq!((first.free_number(thing), first.depends_on_order()), (4, false));
        first.give_back(&[(thing, [2].into())].into());
        assert_eq!((first.free_number(thing), first.depends_on_order()), (2, true));
    }
}
