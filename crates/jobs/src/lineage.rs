//! The ids of the jobs that a job or a timer makes.
//!
//! A restored cluster runs again whatever waited at its moment. A request to the outside has its job's id as its key, so that
//! id must follow from its cause, or the receiver would take the repeat for a new request.
//!
//! Invariant: **two runs give a job one id just if they have the same cause, and ask for the same thing.** The order of unlike
//! things does not count, since it may depend on what is cached, and a key that named another request would have that dropped.
//! Nor does it count which callee asks, unless several ask for the same. They cannot know that, so the step then runs again.

use std::collections::BTreeMap;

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
}

impl Lineage {
    pub fn new(cause: Cause) -> Lineage {
        Lineage { cause, counts: BTreeMap::new() }
    }

    /// The id of its next job.
    pub fn name(&mut self, function: &str, arguments: &str) -> Uuid {
        // A receiver sees only the request, and not what is to be done with its response.
        let request = Exchange::of(function, arguments).map(|it| Exchange { then: None, ..it }.to_json());
        let [in_step, in_call] = self.next(function, request.as_deref().unwrap_or(arguments));
        if self.cause.repeated.as_ref().is_none_or(|it| it.contains(&in_step)) { in_call } else { in_step }
    }

    pub fn of_callee(&mut self, function: &str, arguments: &str) -> Lineage {
        let [_, call] = self.next(function, arguments);
        Lineage::new(Cause { call, ..self.cause.clone() })
    }

    /// Names its next such thing within its step, and within itself.
    fn next(&mut self, function: &str, arguments: &str) -> [Uuid; 2] {
        let things = [self.cause.step, self.cause.call]
            .map(|it| hash(&[it.as_bytes(), function.as_bytes(), arguments.as_bytes()]));
        let count = self.counts.entry(things[0]).or_default();
        *count += 1;
        things.map(|thing| hash(&[thing.as_bytes(), &count.to_le_bytes()]))
    }

    pub fn forget_run(&mut self) {
        self.counts.clear();
    }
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

    fn by_callee(repeated: &[Uuid], arguments: &str, job: &str) -> Uuid {
        first_call(Some(repeated.into())).of_callee("callee", arguments).name(job, "{}")
    }

    #[test]
    #[should_panic(expected = "their arguments count")]
    fn known_issue_a_request_that_several_callees_send_has_other_keys_if_their_arguments_change() {
        let repeated = [by_callee(&[], "1", "ping")];
        let keys = |arguments: [&str; 2]| arguments.map(|it| by_callee(&repeated, it, "ping"));
        assert_eq!(keys(["1", "2"]), keys(["3", "4"]), "their arguments count");
    }

    #[test]
    fn a_callees_arguments_count_only_for_what_another_asks_for_too() {
        let repeated = [by_callee(&[], "1", "ping")];
        assert_eq!(by_callee(&repeated, "1", "pay"), by_callee(&[], "2", "pay"));
        assert_ne!(by_callee(&repeated, "1", "ping"), by_callee(&repeated, "2", "ping"));
    }
}
