//! Shows the table of memoized results the state as one call sees it.

use hence_cache::Name;
use hence_causal::rules;
use hence_lattice::Tag;
use hence_memo::{Function, Memo, Memos, Visible};
use hence_runtime::{MemoQuestion, Recalled};
use hence_wire::message::wake::ReadSet;

use crate::job::Work;

impl Work {
    /// Answers [`hence_runtime::Host::recall`]. Each key that a result spares the call counts as a hit.
    pub(crate) fn recall_memos(&mut self, question: MemoQuestion, arguments: &[&str], found: &mut Recalled) {
        self.with_memos(question, |memos, function, state, hits, mut reads| {
            memos.recall(function, arguments, state, |at, memo| {
                *hits = hits.saturating_add(memo.key_count);
                if let Some(reads) = &mut reads {
                    memo.keys().for_each(|(family, id)| reads.add(Tag::of(family, id)));
                }
                found(at, memo);
            });
        });
    }

    /// Answers [`hence_runtime::Host::remember`].
    pub(crate) fn remember_memo(&mut self, question: MemoQuestion, memo: Memo) {
        let mut could_have_hit = false;
        self.with_memos(question, |memos, function, state, _, _| {
            could_have_hit = memos.remember(function, memo, state)
        });
        if let Some(call) = self.calls.get_mut(&question.call) {
            call.reruns.has_missed |= could_have_hit;
        }
    }

    fn with_memos(
        &mut self,
        MemoQuestion { call, mark, function }: MemoQuestion,
        work: impl FnOnce(&mut Memos, Function, Visible, &mut u32, Option<&mut ReadSet>),
    ) {
        let Some(call) = self.calls.get_mut(&call) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        let referenced = &job.run.referenced;
        let mut is_written = |name: Name| call.writes.touches(name, mark, referenced);
        let state = Visible {
            cache: &self.cache,
            snapshot: job.scope.view.snapshot(),
            overlay: (mark > 0 || !referenced.is_empty()).then_some(&mut is_written),
        };
        let reads = job.scope.live.filter(|_| rules::holds(790)).map(|_| &mut job.run.reads);
        work(&mut self.memos, (job.scope.code, function), state, &mut job.run.found, reads);
    }
}
