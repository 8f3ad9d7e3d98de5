//! Shows the table of memoized results the state as one call sees it.

use hence_cache::Name;
use hence_causal::rules;
use hence_lattice::Tag;
use hence_memo::{Function, Memo, Memos, Offer, Visible};
use hence_runtime::{MemoQuestion, Recalled};
use hence_wire::dates_read::ALWAYS;
use hence_wire::map::CodeId;
use hence_wire::message::invoke::Scope;
use hence_wire::message::wake::ReadSet;
use rand::RngExt;

use crate::work::Work;

impl Work {
    /// Answers [`hence_runtime::Host::recall`]. Each key that a result spares the call counts as a hit.
    pub(crate) fn recall_memos(&mut self, question: MemoQuestion, arguments: &[&str], found: &mut Recalled) {
        let salt = self.calls.get(&question.call).and_then(|call| self.jobs.get(&call.job)?.run.memo_salt);
        self.recall_under(None, question, arguments, found);
        if salt.is_some() {
            self.recall_under(salt, question, arguments, found);
        }
    }

    fn recall_under(
        &mut self,
        salt: Option<u128>,
        question: MemoQuestion,
        arguments: &[&str],
        found: &mut Recalled,
    ) {
        self.with_memos(question, salt, |memos, function, state, hits, reads, scope| {
            memos.recall(function, arguments, state, |at, memo| {
                let (times, tags) =
                    (memo.times.0..memo.times.1, || memo.keys().map(|(family, id)| Tag::of(family, id)));
                if !times.contains(&scope.now) && rules::holds(920) {
                    return;
                } else if times != ALWAYS {
                    tags().for_each(|tag| reads.dates.note(tag, times.clone()));
                }
                *hits = hits.saturating_add(memo.key_count);
                if scope.notes_reads() && rules::holds(790) {
                    tags().for_each(|tag| reads.add(tag));
                }
                found(at, memo);
            });
        });
    }

    /// Answers [`hence_runtime::Host::remember`].
    pub(crate) fn remember_memo(&mut self, question: MemoQuestion, mut memo: Memo) {
        let Some(job) = self.calls.get(&question.call).and_then(|call| self.jobs.get(&call.job)) else {
            return;
        };
        memo.times = {
            let times = job.run.reads.dates.of(memo.keys().map(|(family, id)| Tag::of(family, id)));
            (times.start, times.end)
        };
        let referenced = &job.run.referenced;
        let is_private = rules::holds(37)
            && !referenced.is_empty()
            && memo.keys().any(|(family, id)| referenced.touches((Tag::of(family, id), family, id)));
        // A slow request's snapshot falls behind the table's, and it would never get to reuse what it computes.
        if is_private || self.offer(None, question, memo) == Offer::Superseded {
            let job = self.jobs.get_mut(&self.calls[&question.call].job).expect("it was there above");
            let salt = *job.run.memo_salt.get_or_insert_with(|| self.random.random());
            // The cache's numbers lack the session's records.
            memo.holes = &[];
            self.offer(Some(salt), question, memo);
        }
    }

    fn offer(&mut self, salt: Option<u128>, question: MemoQuestion, memo: Memo) -> Offer {
        let mut offer = Offer::Unfit;
        self.with_memos(question, salt, |memos, function, state, _, _, _| {
            offer = memos.remember(function, memo, state)
        });
        if let Some(call) = self.calls.get_mut(&question.call) {
            call.reruns.has_missed |= offer == Offer::Kept;
        }
        offer
    }

    /// With a run's `salt`, results are that run's alone, and so may depend on its session's records.
    fn with_memos(
        &mut self,
        MemoQuestion { call, mark, function }: MemoQuestion,
        salt: Option<u128>,
        work: impl FnOnce(&mut Memos, Function, Visible, &mut u32, &mut ReadSet, &Scope),
    ) {
        let Some(call) = self.calls.get_mut(&call) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        call.has_used_memos = true;
        let referenced = &job.run.referenced;
        let mut is_written =
            |name: Name| call.writes.has_written(name, mark) || salt.is_none() && referenced.touches(name);
        let state = Visible {
            cache: &self.cache,
            snapshot: job.scope.view.snapshot(),
            overlay: (mark > 0 || !referenced.is_empty()).then_some(&mut is_written),
        };
        work(
            &mut self.memos,
            (CodeId(job.scope.code.0 ^ salt.unwrap_or(0)), function),
            state,
            &mut job.run.tally.found,
            &mut job.run.reads,
            &job.scope,
        );
    }
}
