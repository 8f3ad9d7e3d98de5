//! Rule 160: a memo's result is good only for the same contents of all the objects and variables that memos can reach.
//!
//! Those are compared at each lookup, and before each turn of a run. Each state that they are found in has an **epoch**,
//! which is a part of a result's name. The top level leaves epoch 0 in every engine, and any other is random.

use crate::engine::Engine;
use crate::quickjs::Attempt;

/// A package's caches soon stop changing. State that changes more often than this is watched no longer.
const MAX_CHANGES: u32 = 256;

#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// `None` if the state is not watched, so that no result is recalled or kept.
    epoch: Option<u64>,
    changes: u32,
}

impl Engine {
    /// Begins to watch, once the top level has run.
    pub fn watch_reach(&self) {
        self.reach.set(Reach { epoch: self.note_reach().then_some(0), changes: 0 });
    }

    fn note_reach(&self) -> bool {
        let declarations = self.declarations.borrow();
        self.vm
            .note_reach(&Vec::from_iter((0..declarations.memo_count()).map(|it| declarations.memo_body(it))))
    }

    /// That of the present state. A bundle that checks memos has only one, so as to report what they depend on.
    pub(super) fn epoch(&self) -> Attempt<Option<u64>> {
        let Reach { epoch, changes } = self.reach.get();
        if self.app.bundle.checks_memos {
            return Ok(Some(0));
        }
        if epoch.is_none() || self.vm.is_reach_unchanged() {
            return Ok(epoch);
        }
        let fresh = self.with_host(|host| Ok(host.random()))?;
        let epoch = (changes < MAX_CHANGES && self.note_reach()).then_some(fresh);
        self.reach.set(Reach { epoch, changes: changes + 1 });
        Ok(epoch)
    }
}
