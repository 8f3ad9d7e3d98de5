//! Removes with `onlySeen`, when the client's token is old.
//!
//! Stores may by then have let one of a member's concurrent inserts stand in for the others, so a reference cannot
//! single one out (rule 8). The remove looks at the member's inserts instead, and covers a plain snapshot: the highest
//! in which the token has seen them all. Writes cannot wait, so a call that lacks them runs again once they have come.

use causal::{View, rules};
use lattice::{Key, Op, Selector, Tag, Value, Write};
use wire::message::read::Want;

use crate::Executor;
use crate::job::{CallId, Wake, Work};

/// A function may name other keys in each run, as with `ctx.uuid()`. After this many reruns its guess stands, and
/// covers just the token's snapshot.
const MAX_RERUNS: u8 = 8;

/// Whether a call has had to guess what a remove covers.
#[derive(Clone, Copy, PartialEq)]
pub enum Guess {
    None,
    /// It goes on, so as to ask for all that it lacks, but its run will not count.
    Made,
    /// Its run is over, and it begins again when its misses are answered.
    Awaiting,
}

impl Work {
    /// If this is such a remove, trades its references for a snapshot that covers no more of the member's inserts.
    pub(crate) fn settle_old_references(&mut self, call_id: CallId, write: &mut Write) {
        let (Op::RemoveSeen(member, seen), [id]) = (&mut write.op, &write.ids[..]) else { return };
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        let (run, snapshot) = (&mut job.run, job.scope.view.snapshot());
        if seen.references().is_empty() || seen.snapshot() >= run.distinct_since || !rules::holds(8) {
            return;
        }
        let name = (Tag::of(write.family, id), write.family, id.as_str());
        let selector = Selector::Element(member.clone());
        let cached = self.cache.value(name, snapshot, Some(std::slice::from_ref(&selector)));
        let known = [cached.as_ref(), run.fetched.get(name).map(|(value, _)| value)]
            .into_iter()
            .flatten()
            .find(|it| it.answers(&selector));
        let mut through = seen.snapshot();
        if let Some(Value::Set(members)) = known {
            through = members.get(member).map_or(through, |adds| adds.seen_through(seen, snapshot));
        } else if call.guessed_runs < MAX_RERUNS {
            run.wants.add(Want { key: Key { family: write.family, id: id.clone() }, selector });
            if run.missing.last() != Some(&call_id) {
                run.missing.push(call_id);
                self.missed.push(call.job);
            }
            call.guess = Guess::Made;
        }
        **seen = View::at(through);
    }
}

impl Executor {
    /// Drops the run of a call that has guessed, and has it begin again.
    pub(crate) fn run_again_after_guess(&mut self, id: CallId) {
        self.forget_run(id);
        let Some(call) = self.work.calls.get_mut(&id) else { return };
        call.guessed_runs += 1;
        match self.work.jobs.get(&call.job).is_some_and(|job| job.run.missing.contains(&id)) {
            true => call.guess = Guess::Awaiting,
            false => self.work.wake(id, Wake::Start),
        }
    }
}
