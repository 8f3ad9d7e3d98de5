//! Rule 160: a memo's result is good only for the same contents of all the objects and variables that memos can reach.
//!
//! Those are compared at each lookup, and before each turn of a run. Each state that they are found in has an **epoch**,
//! which is a part of a result's name. The top level leaves epoch 0 in every engine, unless it looked at the clock or drew
//! a random number. Any other is random.
//!
//! Watching is the platform's work, so a call is not billed for it (rule 164). Where nothing is watched, no result is
//! recalled or kept.

use crate::engine::Engine;
use crate::quickjs::Attempt;

/// When a shared engine stops watching: to compare more values at each lookup would cost more than most memos save, and
/// a package's caches soon stop changing. A call that cannot do without its results gets an engine of its own.
const MAX_VALUES: usize = 50_000;
const MAX_CHANGES: u32 = 256;
/// A call that has been watched for this many times its limit of CPU time is watched no more, so an endless one ends.
const MAX_UNBILLED: u32 = 3;

#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// `None` if the engine does not watch.
    epoch: Option<u64>,
    changes: u32,
    is_shared: bool,
}

impl Engine {
    /// Begins to watch, once the top level has run.
    pub fn watch_reach(&self, is_shared: bool, has_read_clock: bool) {
        let first = if has_read_clock || self.has_drawn.get() { self.draw() } else { 0 };
        self.reach.set(Reach { epoch: self.note_reach(is_shared).then_some(first), changes: 0, is_shared });
    }

    /// Whether it has stopped watching, and an engine of a call's own might not.
    pub(super) fn may_watch_alone(&self) -> bool {
        matches!(self.reach.get(), Reach { epoch: None, is_shared: true, .. })
    }

    fn note_reach(&self, is_shared: bool) -> bool {
        let declarations = self.declarations.borrow();
        let bodies = Vec::from_iter((0..declarations.memo_count()).map(|it| declarations.memo_body(it)));
        self.vm.note_reach(&bodies, if is_shared { MAX_VALUES } else { usize::MAX })
    }

    /// That of the present state. A bundle that checks memos has only one, so as to report what they depend on.
    pub(super) fn epoch(&self) -> Attempt<Option<u64>> {
        let Reach { epoch, changes, is_shared } = self.reach.get();
        if self.app.bundle.checks_memos {
            return Ok(Some(0));
        }
        if self.vm.unbilled() > self.app.limits.cpu.saturating_mul(MAX_UNBILLED) {
            return Ok(None);
        }
        if epoch.is_none() || self.vm.without_billing(|| self.vm.is_reach_unchanged()) {
            return Ok(epoch);
        }
        let fresh = self.with_host(|host| Ok(host.random()))?;
        let may_watch = !is_shared || changes < MAX_CHANGES;
        let epoch = (may_watch && self.vm.without_billing(|| self.note_reach(is_shared))).then_some(fresh);
        self.reach.set(Reach { epoch, changes: changes + 1, is_shared });
        Ok(epoch)
    }
}
