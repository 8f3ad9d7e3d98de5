//! One run of all a waiting call's queries.
//!
//! Invariant: they all read one view. The first to be answered chooses it, and only then do the others start.

use std::fmt::Write;

use hence_causal::{Time, View, rules};
use hence_lattice::Tag;
use hence_wire::Moment;
use hence_wire::message::invoke::{LiveView, Outcome, Request, Stats};
use hence_wire::message::wake::ReadSet;

use super::effort::Effort;
use super::keys::Keys;
use super::question::Question;
use crate::http::Reply;
use crate::routing::ABANDONED_WAIT;
use crate::{Problem, Response, Served};

/// As many as one user may have in a lane.
pub const MAX_RUNNING: usize = 16;
/// For all of a batch together.
const MAX_RESULT_BYTES: usize = 16 << 20;
/// A query that has missed too many keys may find more of them cached. So a run tries such queries again, this often in all.
const MAX_WARMER_TRIES: usize = 2;

/// What a query's outcome rests on.
pub struct Basis {
    pub view: View,
    pub now: Time,
    pub reads: ReadSet,
}

#[derive(Default)]
pub struct Run {
    /// Its snapshot is at least this.
    at_least: Time,
    /// Whether its later queries take their time from its view. They then find no key expired above its snapshot.
    catches_up: bool,
    /// With the token of the query whose `ctx.now()` was the latest.
    view: Option<(View, String)>,
    latest_now: Time,
    started: usize,
    running: usize,
    /// The queries that are to run again, and how many an overload has refused in all.
    refused: Vec<usize>,
    refusals: usize,
    warmer_tries: usize,
    /// Each query that has an outcome which its client lacks, and that outcome's digest.
    changed: Vec<(usize, Response, String)>,
    changed_bytes: usize,
    keys: Keys,
    pub effort: Effort,
    pub stats: Stats,
    failure: Option<Problem>,
    /// Its queries may have run on different views or code, so it does not count.
    pub is_torn: bool,
    /// It is torn because one found a key expired above its snapshot, where a renewal may lie.
    pub is_behind_dates: bool,
    /// One of its queries read too much, so no write will say when it no longer does.
    pub lacks_reads: bool,
    /// When the first of the keys that it read expires. No write will say so.
    pub expires: Option<Time>,
    /// If its client has hung up, when it is to start no more queries.
    unwanted_at: Option<Moment>,
}

/// What a run comes to.
pub enum Verdict {
    Changed(Served),
    /// With the 204 to give if that stays so.
    Unchanged {
        served: Served,
        snapshot: Time,
        tags: Vec<Tag>,
    },
}

/// A hash of just what the client is shown, so it is the same on all gateways and tells nothing more.
fn digest_of(reply: &Reply) -> String {
    let hash = blake3::Hasher::new().update(&reply.status.to_le_bytes()).update(&reply.body).finalize();
    hash.to_hex()[..32].into()
}

impl Run {
    pub fn new(at_least: Time) -> Run {
        Run { at_least, ..Run::default() }
    }

    /// One to follow a run that [was behind](Run::is_behind_dates), on a snapshot that has reached this date.
    pub fn catching_up(date: Time) -> Run {
        Run { catches_up: true, ..Run::new(date) }
    }

    /// Takes the next query that may start.
    pub fn next_query(&mut self, question: &Question) -> Option<usize> {
        let is_wide = self.view.is_some() && self.unwanted_at.is_none();
        let room = if is_wide { MAX_RUNNING.saturating_sub(self.refusals).max(1) } else { 1 };
        (self.has_more_to_start(question) && self.running < room).then(|| {
            self.running += 1;
            self.refused.pop().unwrap_or_else(|| {
                self.started += 1;
                self.started - 1
            })
        })
    }

    fn has_more_to_start(&self, question: &Question) -> bool {
        (self.started < question.queries.len() || !self.refused.is_empty())
            && self.failure.is_none()
            && !self.is_torn
    }

    /// The size of the results and the keys that it keeps.
    pub fn kept_bytes(&self) -> usize {
        self.changed_bytes + self.keys.bytes()
    }

    /// Has it end with a problem, unless it has one already.
    pub fn fail(&mut self, problem: Problem) {
        self.failure.get_or_insert(problem);
        (self.changed, self.changed_bytes, self.keys) = Default::default();
    }

    /// Its client has hung up, as one does after each of its own writes. It may still be listening, so the run goes on
    /// for a moment, one query at a time.
    pub fn abandon(&mut self, now: Moment) {
        self.unwanted_at.get_or_insert(now + ABANDONED_WAIT);
    }

    /// Fails if that moment is over.
    pub fn stop_if_unwanted(&mut self, question: &Question, now: Moment) {
        if self.unwanted_at.is_some_and(|at| at <= now) && self.has_more_to_start(question) {
            self.fail(Problem::TimedOut);
        }
    }

    pub fn is_over(&self, question: &Question) -> bool {
        self.running == 0 && !self.has_more_to_start(question)
    }

    /// Gives its view to a request whose token has been raised to the floor.
    pub fn prepare(&self, request: &mut Request) {
        if let Some((view, _)) = self.view.as_ref().filter(|_| rules::holds(796)) {
            request.token = view.clone();
            request.live = Some(LiveView::Exact { sets_time: self.catches_up });
        } else {
            request.token.raise(self.at_least);
            if self.catches_up {
                request.token.raise(request.session_time);
            }
            request.live = Some(LiveView::Newest);
        }
    }

    /// Takes a query's response.
    pub fn take(&mut self, question: &Question, query: usize, mut response: Response, basis: Option<Basis>) {
        self.running -= 1;
        self.effort.queries += 1;
        self.effort.bytes += question.bytes_of(query);
        // A fault may have caused that, so the batch fails. Its client, which can try other gateways, is told whose it was.
        if question.is_batch && matches!(response, Err(Problem::TimedOut)) {
            self.fail(Problem::QueriesTimedOut(Vec::new()));
            if let Some(Problem::QueriesTimedOut(queries)) = &mut self.failure {
                queries.push(query);
            }
        }
        if self.failure.is_some() {
            return;
        }
        // To end now would waste the queries that have run. This one comes back as a retry, and so gets its turn.
        if matches!(response, Err(Problem::Overloaded(_) | Problem::Busy))
            && self.view.is_some()
            && self.refusals < MAX_RUNNING + self.started
        {
            self.refusals += 1;
            return self.refused.push(query);
        }
        if let (Ok(served), Some(Basis { view, now, reads })) = (&response, basis) {
            self.count(served.stats);
            let (first, token) = self.view.get_or_insert_with(|| (view.clone(), served.token.clone()));
            if now > self.latest_now {
                (self.latest_now, *token) = (now, served.token.clone());
            }
            self.is_behind_dates |=
                !self.catches_up && reads.dates.last_end() > view.snapshot() && rules::holds(922);
            self.is_torn |= *first != view && rules::holds(796) || self.is_behind_dates;
            self.expires = self.expires.into_iter().chain(reads.dates.next_end()).min();
            match reads.into_tags() {
                Some(tags) => {
                    self.effort.keys += tags.len();
                    if let Err(problem) = self.keys.add(tags) {
                        return self.fail(problem);
                    }
                }
                None => (response, self.lacks_reads) = (Err(Problem::TooManyKeys), true),
            }
        }
        if let Err(problem) = &response
            && !self.takes_as_outcome(problem, question)
        {
            return self.fail(problem.clone());
        }
        let reply = Reply::to_call(&response, None);
        let digest = digest_of(&reply);
        self.effort.bytes += reply.body.len();
        if question.queries[query].unless.as_ref() != Some(&digest) {
            if matches!(response, Err(Problem::TooManyMisses(_))) && self.warmer_tries < MAX_WARMER_TRIES {
                self.warmer_tries += 1;
                return self.refused.push(query);
            }
            self.changed_bytes += reply.body.len();
            self.changed.push((query, response, digest));
        }
        if self.changed_bytes > MAX_RESULT_BYTES {
            self.fail(Problem::ResultsTooLarge);
        }
    }

    /// Whether a problem is one query's own, and so must not keep the others' results from their client.
    fn takes_as_outcome(&mut self, problem: &Problem, question: &Question) -> bool {
        let Problem::TooManyMisses(cpu) = problem else {
            return question.is_batch && !problem.is_retryable();
        };
        self.stats.cpu += *cpu;
        self.lacks_reads = true;
        question.queries.len() > 1
    }

    fn count(&mut self, stats: Stats) {
        self.stats.calls += stats.calls;
        self.stats.executors = self.stats.executors.max(stats.executors);
        self.stats.hits = self.stats.hits.saturating_add(stats.hits);
        self.stats.misses = self.stats.misses.saturating_add(stats.misses);
        self.stats.cpu += stats.cpu;
    }

    /// `session` is the client's own token, which stands for the run's if every query was refused.
    pub fn conclude(
        mut self,
        question: &Question,
        session: Result<String, Problem>,
    ) -> Result<Verdict, Problem> {
        assert!(self.is_over(question) && !self.is_torn, "only a whole run on one view may be shown");
        if let Some(problem) = self.failure {
            return Err(problem);
        }
        let tags = self.keys.into_tags()?;
        let (view, token) = self.view.unwrap_or((View::at(self.at_least), session?));
        if self.changed.is_empty() {
            let digest = question.queries[0].unless.clone().filter(|_| !question.is_batch);
            let served = Served { digest, is_unchanged: true, stats: self.stats, ..Served::empty(token) };
            return Ok(Verdict::Unchanged { served, snapshot: view.snapshot(), tags });
        }
        if !question.is_batch {
            let (_, response, digest) = self.changed.remove(0);
            return Ok(Verdict::Changed(Served { digest: Some(digest), ..response? }));
        }
        self.changed.sort_by_key(|&(query, ..)| query);
        let (mut changed, mut body) = (self.changed.iter().peekable(), String::new());
        for query in 0..question.queries.len() {
            body.push(if query == 0 { '[' } else { ',' });
            let Some((_, response, digest)) = changed.next_if(|&&(of, ..)| of == query) else {
                body.push_str("null");
                continue;
            };
            let reply = Reply::to_call(response, None);
            let name = if reply.status == 200 { "result" } else { "error" };
            write!(body, r#"{{"digest":"{digest}","{name}":{}}}"#, String::from_utf8_lossy(&reply.body))
                .expect("a string takes every write");
        }
        body.push(']');
        let outcome = Outcome::Returned(body.as_str().into());
        Ok(Verdict::Changed(Served { outcome, stats: self.stats, ..Served::empty(token) }))
    }
}
