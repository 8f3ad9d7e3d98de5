//! Lets the queries that wait for one slow run of a memo all use its result.
//!
//! A memo whose keys keep changing holds only in the snapshot that it was run on. If each query kept the snapshot that it came
//! with, each would run the memo again. So the slow queries of a function that uses memos wait in a **line** for the slow lane. The
//! first moves up to the newest snapshot, and all that are in the line by then follow it there.
//!
//! Invariant: **a query's snapshot only rises,** so it is never staler for having waited.
//!
//! If the followers are slow too, they have nothing to share. The line then closes, and they wait at their gateways as others do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::flow::Resource;
use hence_wire::{Io, Moment, TableSet};

use crate::call::CallId;
use crate::ending::Ending;
use crate::job::RootKind;
use crate::remote::Remote;
use crate::work::Work;

const MAX_WAITING: usize = 1024;
/// A line closes after so many slow runs in a row. Another executor's newer result can spoil a few.
const MAX_SLOW_RUNS: u8 = 6;
const CLOSED_FOR: Duration = Duration::from_secs(10);

/// Under this, a slow lane keeps a result that another executor's newer one has displaced, for the other calls that read just that snapshot.
pub fn salt_of(snapshot: Time) -> u128 {
    u128::from(snapshot.0).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<CallId>,
    /// The last query that moved to the newest snapshot, and that snapshot.
    leader: Option<(CallId, Time)>,
    slow_runs: u8,
    closed_until: Moment,
}

#[derive(Default)]
pub struct SharedRuns {
    /// By function.
    lines: BTreeMap<Text, Line>,
    /// All that are in any line.
    waiting: TableSet<CallId>,
}

impl SharedRuns {
    /// Puts a call that has used up its slice in its function's line. Returns false if it has none to wait in.
    pub fn join(&mut self, id: CallId, work: &mut Work, now: Moment) -> bool {
        let Some((call, job)) =
            work.calls.get_mut(&id).and_then(|it| work.jobs.get(&it.job).map(|job| (it, job)))
        else {
            return false;
        };
        let is_query = matches!(job.root.kind, RootKind::Request { key: None, .. }) && job.step.is_none();
        if !is_query || call.caller.is_some() || job.scope.live.is_some() {
            return false;
        }
        if call.has_used_memos {
            self.lines.entry(call.function.clone()).or_default();
        }
        let is_open = |line: &&mut Line| now >= line.closed_until && line.waiting.len() < MAX_WAITING;
        let Some(line) = self.lines.get_mut(&call.function).filter(is_open) else { return false };
        call.is_elsewhere = true;
        line.waiting.push_back(id);
        self.waiting.insert(id)
    }

    pub fn has(&self, id: CallId) -> bool {
        !self.waiting.is_empty() && self.waiting.contains(&id)
    }

    /// Notes that a call is back from the slow lane. Returns whether it was spared a run by the one that it followed.
    pub fn returned(&mut self, function: &Text, id: CallId, was_slow: bool, now: Moment) -> bool {
        let Some(line) = self.lines.get_mut(function).filter(|line| now >= line.closed_until) else {
            return false;
        };
        line.slow_runs = if was_slow && !line.waiting.is_empty() { line.slow_runs + 1 } else { 0 };
        if line.slow_runs >= MAX_SLOW_RUNS {
            (line.slow_runs, line.closed_until) = (0, now + CLOSED_FOR);
        }
        !was_slow && line.leader.is_none_or(|(leader, _)| leader != id)
    }

    /// Sends on the calls that the slow lane has room for, and refuses those of closed lines.
    #[must_use]
    pub fn release(&mut self, remote: &mut Remote, work: &mut Work, io: &mut dyn Io) -> Vec<Ending> {
        let mut endings = Vec::new();
        for line in self.lines.values_mut() {
            while let Some(&id) = line.waiting.front() {
                let is_closed = io.now() < line.closed_until;
                let call = work.calls.get(&id);
                if !is_closed && call.is_some_and(|call| remote.slow_lane_is_full_for(call, work, io.now())) {
                    break;
                }
                line.waiting.pop_front();
                self.waiting.remove(&id);
                let Some((job_id, job)) = call.and_then(|it| Some((it.job, work.jobs.get_mut(&it.job)?)))
                else {
                    continue;
                };
                if is_closed {
                    endings.push(Ending::Refused(job_id, remote.overloaded(Resource::SlowLane)));
                    continue;
                }
                let own = job.scope.view.snapshot();
                line.leader.take_if(|&mut (_, shared)| shared < own);
                let (_, shared) = *line.leader.get_or_insert((id, own.max(work.cache.frontier())));
                job.scope.view.raise(shared);
                job.scope.now = job.scope.now.max(shared);
                endings.extend(remote.send_to_slow_lane(id, work, io));
            }
        }
        endings
    }
}
