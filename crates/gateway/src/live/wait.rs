//! What a gateway keeps of one waiting call.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::Moment;

use super::effort::Effort;
use super::places::{Owner, Pass};
use super::question::Question;
use super::quota::{Holder, Quota};
use super::rest::Rest;
use super::run::{MAX_RUNNING, Run};
use crate::call::Directory;
use crate::credentials::Credential;
use crate::{Problem, Served};

/// What a wait takes here and in its cache server, besides its question, and for each key that it has read.
const WAIT_BYTES: usize = 1024;
const KEY_BYTES: usize = 96;

pub enum State {
    /// It is at its app's [entrance](super::entrance), and is refused if it still is then.
    New(Moment),
    Running(Box<Run>),
    /// With when it is to run again.
    Asleep(Moment),
    Queued,
}

impl State {
    pub fn run(&mut self) -> &mut Run {
        let State::Running(run) = self else { unreachable!("a run outlasts its calls") };
        run
    }
}

pub struct Wait {
    pub question: Question,
    pub state: State,
    /// When its time is up.
    pub until: Moment,
    /// Its entry among the timers, if that is not [`Moment::NEVER`].
    pub timer: Moment,
    /// The latest write that it has been woken for.
    pub woken_for: Time,
    pub torn_runs: u32,
    /// Its run's places: at the entrance if that is its first, and else among the reruns.
    pub pass: Option<Pass>,
    /// Whether its client hung up before its first run.
    pub is_abandoned: bool,
    pub last: Option<LastRun>,
    pub rest: Rest,
    /// Whose quota it counts against, besides its app's, and by how much.
    pub end_user: Owner,
    bytes: usize,
    result_bytes: usize,
}

/// What is kept of a run that found nothing new.
pub struct LastRun {
    pub unchanged: Served,
    pub snapshot: Time,
    pub effort: Effort,
    /// Tells whether the next has read the same keys, which only its cost depends on.
    pub sum_of_tags: u64,
}

impl Wait {
    /// Fails if its credential is no good.
    pub fn new(question: Question, directory: &Directory, date: Time, now: Moment) -> Result<Wait, Problem> {
        let (.., credential) = directory.authenticate(&question.caller(), None)?;
        Ok(Wait {
            end_user: credential.caller(None, date)?.scope().map(Text::from),
            bytes: 0,
            result_bytes: 0,
            until: now + question.wait,
            question,
            state: State::New(now + super::entrance::MAX_WAIT),
            pass: None,
            is_abandoned: false,
            timer: Moment::NEVER,
            woken_for: Time::ZERO,
            torn_runs: 0,
            last: None,
            rest: Rest::until(now),
        })
    }

    /// When its time is up or its JWT expires. Fails if its credential is no longer good.
    pub fn end(&self, directory: &Directory, date: Time, now: Moment) -> Result<Moment, Problem> {
        let (.., credential) = directory.authenticate(&self.question.caller(), None)?;
        credential.caller(None, date)?;
        let Credential::Jwt(verified) = credential else { return Ok(self.until) };
        Ok(self.until.min(now + verified.expires().since(date)))
    }

    /// What its last run took.
    pub fn cpu(&self) -> Duration {
        self.last.as_ref().map_or(Duration::ZERO, |last| last.unchanged.stats.cpu)
    }

    /// What that took of the gateway's own machine.
    pub fn effort(&self) -> Duration {
        self.last.as_ref().map_or(Duration::ZERO, |last| last.effort.time())
    }

    /// The same of as many of its queries as run at once.
    pub fn effort_at_once(&self) -> Duration {
        self.effort() * self.queries_at_once() as u32 / self.question.queries.len() as u32
    }

    pub fn queries_at_once(&self) -> usize {
        self.question.queries.len().min(MAX_RUNNING)
    }

    pub fn hash(&self) -> u64 {
        self.question.hash(self.end_user.as_deref())
    }

    /// Counts the memory that it takes with a read set of so many keys, in place of what it took before.
    pub fn hold(&mut self, keys: usize, quota: &mut Quota) -> Result<(), Problem> {
        let bytes = WAIT_BYTES + self.question.bytes + KEY_BYTES * keys;
        quota.waits.resize(holder(&self.end_user, &self.question), &mut self.bytes, bytes)
    }

    /// Counts the results and keys that its run keeps. That fails if there is no room for them.
    pub fn hold_results(&mut self, quota: &mut Quota) {
        let run = self.state.run();
        let bytes = run.kept_bytes();
        if let Err(problem) =
            quota.results.resize(holder(&self.end_user, &self.question), &mut self.result_bytes, bytes)
        {
            run.fail(problem);
        }
    }

    pub fn release(&self, quota: &mut Quota) {
        quota.waits.release(holder(&self.end_user, &self.question), self.bytes);
        quota.results.release(holder(&self.end_user, &self.question), self.result_bytes);
    }
}

fn holder<'a>(user: &'a Owner, question: &Question) -> Holder<'a> {
    (user.as_ref(), question.caller().source.filter(|_| user.as_deref() == Some("")))
}
