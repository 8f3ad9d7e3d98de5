//! The ids of the jobs that a job or a timer makes.
//!
//! A restored cluster runs again whatever waited at its moment. A request to the outside has its job's id as its key, so that
//! id must follow from its cause, or the receiver would take the repeat for a new request.
//!
//! Invariant: **two runs give a job one id just if they have the same cause, and ask for the same thing.** The order of unlike
//! things does not count, since it may depend on what is cached, and a key that named another request would have that dropped.

use std::collections::BTreeMap;

use hence_wire::map::Timer;
use hence_wire::message::dispatch::{Action, Step};
use uuid::{Builder, Uuid};

use crate::outgoing::Exchange;
use crate::timer;

/// Names the jobs and callees of one run of one call.
pub struct Lineage {
    pub cause: Uuid,
    /// How often it has asked for each thing.
    counts: BTreeMap<Uuid, u32>,
}

impl Lineage {
    pub fn new(cause: Uuid) -> Lineage {
        Lineage { cause, counts: BTreeMap::new() }
    }

    /// The id of its next job, or the cause of its next callee.
    pub fn name(&mut self, function: &str, arguments: &str) -> Uuid {
        // A receiver sees only the request, and not what is to be done with its response.
        let request = Exchange::of(function, arguments).map(|it| Exchange { then: None, ..it }.to_json());
        let arguments = request.as_deref().unwrap_or(arguments);
        let thing = hash(&[self.cause.as_bytes(), function.as_bytes(), arguments.as_bytes()]);
        let count = self.counts.entry(thing).or_default();
        *count += 1;
        hash(&[thing.as_bytes(), &count.to_le_bytes()])
    }

    pub fn forget_run(&mut self) {
        self.counts.clear();
    }
}

/// The cause of the first call of a step that runs at `date`. In one history, only one run of each has its writes saved.
pub fn cause(step: &Step, namespace: &str, function: &str, timer: Option<&Timer>, date: u64) -> Option<Uuid> {
    match step.action {
        Action::Run { job, .. } => Some(job),
        Action::RunTimer { .. } => {
            let period = timer::next_period(timer?, date)?.to_le_bytes();
            Some(hash(&[namespace.as_bytes(), function.as_bytes(), &step.number.to_le_bytes(), &period]))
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
            Lineage::new(Uuid::nil()).name(crate::outgoing::FUNCTION, &exchange.to_json())
        };
        assert!(key("pay", 1) == key("pay", 2) && key("pay", 1) != key("refund", 1));
    }

    #[test]
    #[should_panic(expected = "a failed try counts")]
    fn known_issue_a_timers_run_has_another_cause_after_a_failed_try() {
        let timer = Timer::Every(1000);
        let (action, _) = timer::State::default().next(&timer);
        let of = |number| {
            let step = Step { action, number, progress: Default::default(), starter: 1, may_be_first: false };
            cause(&step, "app", "f", Some(&timer), 5000)
        };
        assert_eq!(of(3), of(4), "a failed try counts");
    }
}
