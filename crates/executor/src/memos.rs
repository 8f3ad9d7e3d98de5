//! Shows the table of memoized results the state as one call sees it.

use cache::{Name, Reader};
use causal::Time;
use hence_memo::{Function, Memo, Memos, Visible};
use lattice::Tag;
use runtime::{MemoQuestion, Recalled};

use crate::job::Work;
use crate::overlay::{OwnWrites, Referenced};

struct CallState<'a> {
    cache: &'a Reader,
    snapshot: Time,
    referenced: &'a Referenced,
    writes: &'a mut OwnWrites,
    /// How many of `writes` had been made when the result was asked for.
    mark: u32,
}

impl Visible for CallState<'_> {
    fn snapshot(&self) -> Time {
        self.snapshot
    }

    fn frontier(&self) -> Time {
        self.cache.frontier()
    }

    #[inline]
    fn prefetch(&self, tags: &[Tag]) {
        self.cache.prefetch_heads(tags);
    }

    #[inline]
    fn is_unchanged(&self, (tag, family, id): Name, a: Time, b: Time) -> bool {
        self.cache.is_unchanged(tag, family, id, a, b)
    }

    fn has_overlay(&self) -> bool {
        self.mark > 0 || !self.referenced.is_empty()
    }

    fn is_overlaid(&mut self, name: Name) -> bool {
        self.writes.touches(name, self.mark, self.referenced)
    }
}

impl Work {
    /// Answers [`runtime::Host::recall`]. Each key that a result spares the call counts as a hit.
    pub(crate) fn recall_memos(&mut self, question: MemoQuestion, arguments: &[&str], found: &mut Recalled) {
        self.with_memos(question, |memos, function, state, hits| {
            memos.recall(function, arguments, state, |at, memo| {
                *hits = hits.saturating_add(memo.key_count);
                found(at, memo);
            });
        });
    }

    /// Answers [`runtime::Host::remember`].
    pub(crate) fn remember_memo(&mut self, question: MemoQuestion, memo: Memo) {
        self.with_memos(question, |memos, function, state, _| memos.remember(function, memo, state));
    }

    fn with_memos(
        &mut self,
        MemoQuestion { call, mark, function }: MemoQuestion,
        work: impl FnOnce(&mut Memos, Function, &mut CallState, &mut u32),
    ) {
        let Some(call) = self.calls.get_mut(&call) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        let mut state = CallState {
            cache: &self.cache,
            snapshot: job.scope.view.snapshot(),
            referenced: &job.run.referenced,
            writes: &mut call.writes,
            mark,
        };
        work(&mut self.memos, (job.scope.code, function), &mut state, &mut job.run.found);
    }
}
