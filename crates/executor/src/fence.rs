//! How late a run's writes may be saved. An attempt that comes later is refused, and its function runs again at a new time.
//!
//! A record's writes are judged against their keys' dates at its request's time, so a mere write to a life that has ended
//! meanwhile ends with that life. These invariants need more. They hold for the dates that the run could see.
//!
//! - **Nothing that a run has read from one life of a key is written into the next.** A run that reads a key and changes it is
//!   saved before that life ends.
//! - **A renewal that is saved keeps the value, and no reader has found that gone.** It too is saved before the life ends.
//! - **No write outlasts its own date by joining a later life.** If its key has that date already, the key's next life turns
//!   it away. Otherwise the run is saved before that date, or its writes join only data that had no date.
//!
//! A function may always take longer than that, so a run that is late [looks](Work::after_fence) at what has become of its keys.
//! If others have renewed them it may count after all. If one has expired in two runs, the next has a [lead](crate::ahead).
//!
//! Any run that gives a date is also saved within [`MAX_LATENESS`] of it, as a later record would not be judged at its own time.

use hence_causal::{Time, View};
use hence_lattice::{Family, Key, MAX_LATENESS, Write};
use hence_wire::message::append::{Attempt, Commit, Purpose};
use hence_wire::{Moment, SecretSet};

use crate::call::JobId;
use crate::dating;
use crate::job::Stage;
use crate::lives::Found;
use crate::restarts::Cause;
use crate::run::Run;
use crate::verdicts::Next;
use crate::work::Work;

#[derive(Default)]
pub struct Fence {
    /// After this time the run cannot count.
    limit: Option<Time>,
    /// Times after which it may still count.
    dates: Vec<(Key, Time, Whose)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Whose {
    /// That of a key which the run renews. Others may have done so since.
    Renewed,
    /// That of a key which it has read. A clear could pass for such a renewal, so a [punctual](crate::restarts::Restarts::is_punctual)
    /// run does not go by one.
    Read,
    /// The run's own, for a key that had none. Its writes have then expired, unless the key still holds something.
    Runs,
}

impl Fence {
    /// That of a run at `now`.
    pub fn of(writes: &[Write], run: &Run, now: Time) -> Fence {
        let mut fence = Fence::default();
        let Some(lives) = &run.lives else { return fence };
        let mut add = |(family, id): (Family, &str), time, whose: Option<Whose>| match whose {
            Some(whose) => fence.dates.push((Key { family, id: id.into() }, time, whose)),
            None => fence.lower(time),
        };
        for name in dating::rewritten_keys(writes, &run.reads.dates) {
            if let Some(until) = lives.of(name).and_then(|life| life.until()).filter(|&until| now < until) {
                add(name, until, Some(Whose::Read));
            }
        }
        for (name, key) in dating::dated_keys(writes) {
            add(name, key.at.max(now) + MAX_LATENESS, None);
            let life = lives.of(name).filter(|_| !key.is_cleared).unwrap_or_default();
            match life.until().filter(|&until| now < until) {
                Some(until) if until < key.at => add(name, until, Some(Whose::Renewed)),
                None if key.is_changed && !key.is_cleared && now < key.at => {
                    add(name, key.at, Some(Whose::Runs))
                }
                _ => {}
            }
        }
        fence
    }

    pub fn lower(&mut self, time: Time) {
        self.limit = Some(self.limit.map_or(time, |limit| limit.min(time)));
    }

    /// The time above which the run's writes must not be stamped.
    pub fn time(&self) -> Option<Time> {
        self.limit.into_iter().chain(self.dates.iter().map(|&(_, time, _)| time)).min()
    }
}

impl Work {
    /// What a job does when its ledger has reached `time`, which is past its fence. While it reads its keys, it sends the same
    /// attempt again, and so comes back here.
    pub(crate) fn after_fence(&mut self, id: JobId, time: Time, now: Moment) -> Next {
        let restart = Next::Restart(Cause::PastFence, View::at(time));
        let fence = self.jobs.get(&id).map(|job| &job.run.terms.fence);
        let Some(fence) = fence.filter(|fence| fence.limit.is_none_or(|limit| time < limit)) else {
            return restart;
        };
        let snapshot = self.later_snapshot(id, time);
        let passed = Vec::from_iter(fence.dates.iter().filter(|it| it.1 <= snapshot).map(|it| it.0.clone()));
        let lives = self.later_lives(id, &passed, snapshot);
        let Some(job) = self.jobs.get_mut(&id) else { return restart };
        let (fence, Stage::Committing(submission)) = (&mut job.run.terms.fence, &mut job.stage) else {
            return restart;
        };
        let Some(lives) = lives else {
            submission.turned_down(now);
            return Next::Wait;
        };
        let (mut expired, mut must_run_again) = (SecretSet::default(), false);
        let passed = fence.dates.iter_mut().filter(|it| it.1 <= snapshot);
        for ((key, date, whose), Found { life, is_empty }) in passed.zip(lives) {
            // The date of a life that has gone on from the run's time.
            let until = life.until().filter(|&until| until > snapshot && life.ended() <= job.scope.now);
            // Otherwise its writes must stay: a later date may yet be saved first, and keep what they overwrite.
            let has_nothing_left = is_empty || life.is_over(snapshot) || life.ended() > job.scope.now;
            match (*whose, until) {
                (Whose::Runs, None) if has_nothing_left => _ = expired.insert(key.clone()),
                (Whose::Runs, None) => {}
                (Whose::Runs, Some(_)) => must_run_again = true,
                (_, Some(until)) => {
                    *date = until;
                    must_run_again |= *whose == Whose::Read && job.restarts.is_punctual();
                }
                (_, None) => (job.restarts.lead, must_run_again) = (job.run.terms.next_lead, true),
            }
        }
        if must_run_again {
            return restart;
        }
        fence.dates.retain(|it| it.1 > snapshot);
        let mut attempt = Attempt::clone(submission.own_attempt());
        let Purpose::Commit(commit) = &mut attempt.purpose else { return restart };
        leave_out(&expired, commit);
        commit.fence = fence.time();
        Next::Replace(attempt)
    }
}

/// Removes all that changes these keys. Their dates stay, and empty them.
fn leave_out(keys: &SecretSet<Key>, Commit { writes, upkeep, .. }: &mut Commit) {
    for Write { family, ids, .. } in writes.iter_mut().filter(|write| write.op.changes_contents()) {
        ids.retain(|id| !keys.contains(&Key { family: *family, id: id.clone() }));
    }
    let kept_before = |place| writes.iter().take(place).filter(|write| !write.ids.is_empty()).count();
    *upkeep = kept_before(upkeep.start)..kept_before(upkeep.end);
    writes.retain(|write| !write.ids.is_empty());
}
