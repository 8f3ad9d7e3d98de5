//! The outcomes of the mutations that a lane has had answered while it sheds.
//!
//! Copies of a mutation cannot be told apart, so any of them may spend the [seniority](crate::refusals) that another has
//! earned. That one must not start again: it is given the outcome when it returns, as if it had waited among the
//! [copies](crate::copies). So a flood of copies also costs the executors nothing.

use std::time::Duration;

use hence_wire::Moment;
use hence_wire::message::invoke::Answer;

use crate::copies::{self, Fingerprint};
use crate::generations::Generations;
use crate::pending::Job;

const GENERATION_BYTES: usize = 4 << 20;
/// No client is expected to pause for longer.
const KEPT_FOR: Duration = Duration::from_secs(30);

struct Kept {
    answer: Answer,
    /// Under any other map the key may mean something else, as after a restore.
    map_version: u64,
    until: Moment,
}

#[derive(Default)]
pub struct Outcomes(Generations<Fingerprint, Kept, GENERATION_BYTES>);

impl Outcomes {
    /// Keeps the answer to a job that counts among the copies of `call`, if it is a mutation's.
    pub fn keep(&mut self, call: Fingerprint, job: &Job, answer: &Answer, now: Moment) {
        let (Some(map), Some(_)) = (&job.map, &job.request.key) else { return };
        let (answer, until) =
            (copies::answer_for(job, answer), now + KEPT_FOR.min(map.settings.receipt_life));
        let bytes = size_of::<Kept>() + hence_wire::codec::size(&answer);
        self.0.remove(&call);
        self.0.insert(call, Kept { answer, map_version: map.version, until }, bytes);
    }

    /// The answer to a job, if a copy of it has had one.
    pub fn find(&self, job: &Job, now: Moment) -> Option<Answer> {
        let map = job
            .map
            .as_ref()
            .filter(|_| !self.0.is_empty() && job.sender.is_some() && job.request.key.is_some())?;
        let kept = self.0.get(&copies::fingerprint(job))?;
        (kept.map_version == map.version && now < kept.until).then(|| copies::answer_for(job, &kept.answer))
    }
}
