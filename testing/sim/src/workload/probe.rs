//! Writes that must succeed once faults are over, however wrong the wall clocks are or have been.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::message::invoke::Outcome;
use serde_json::Value;

use super::program::{Function, Program};
use super::{Workload, uuid_v7};
use crate::history::History;

/// How far `ctx.now()` may be from the dates that the cluster may have followed.
const NOW_WITHIN: Duration = Duration::from_secs(2);
/// A date this little before one that a forgotten key had may count as used.
const USED_DATES: Duration = Duration::from_secs(120);

impl Workload {
    /// Sends a mutation with each kind of key: none, one without a date, and one dated by most
    /// computers' clocks. Returns the requests.
    pub fn probe(&mut self, now: Duration, history: &mut History) -> Vec<usize> {
        let first = history.requests.len();
        // Clocks that were set back show dates again, and keys that had those may have been forgotten.
        let is_unused = |date: &Time| {
            !self.habits.keys_expire || self.dates.range(*date..*date + USED_DATES).next().is_none()
        };
        let date = self.clocks.common_date(now).filter(is_unused);
        self.dates.extend(date);
        let dated = date.map(|date| Some(uuid_v7(date, first + 2)));
        for key in [None, Some(format!("key-{}", first + 1))].into_iter().chain(dated) {
            let request = history.requests.len();
            let program = Program {
                function: Function::Mutation,
                request,
                guard: None,
                shift: None,
                steps: Vec::new(),
            };
            self.open_request(None, program, key, now, history);
        }
        self.probes.extend(first..history.requests.len());
        (first..history.requests.len()).collect()
    }

    /// Each probe must have been applied, at a date that the cluster may have followed.
    pub fn check_probes(&self, probes: &[usize], history: &History) -> Result<(), String> {
        for &probe in probes {
            let request = &history.requests[probe];
            let Some(answer) = history.answers.iter().rfind(|answer| answer.run.request == probe) else {
                return Err(format!("a write with the key {:?} is refused", request.key));
            };
            let Outcome::Returned(result) = &answer.outcome else { return Err("a probe threw".into()) };
            let now = serde_json::from_str(result).ok().and_then(|all: Value| all["now"].as_u64());
            let now = Time::from_millis(now.unwrap_or_default());
            let (earliest, _) = self.clocks.followed_dates(history.sends[request.first_send].at);
            let (_, latest) = self.clocks.followed_dates(answer.at);
            if !(earliest - NOW_WITHIN..latest + NOW_WITHIN).contains(&now) {
                return Err(format!("ctx.now() is {now:?} when the date is from {earliest:?} to {latest:?}"));
            }
        }
        Ok(())
    }
}
