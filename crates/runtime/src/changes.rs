//! Whether a call's answer may rest on changes to the top level, which the next call will not see.

use std::cell::Cell;

use crate::engine::Engine;

/// What a call has done to the top level.
#[derive(Clone, Copy, Default, Hash)]
pub struct Changed {
    /// By its own code, or by a run of a memo.
    pub here: bool,
    pub in_memo: bool,
    /// It has had the kept result of a memo that made changes.
    pub elsewhere: bool,
    /// A callee may have given it a value from a counter.
    pub by_callee: bool,
    /// It has changed a number into another.
    pub has_counted: bool,
    /// It has done that, or changed what a file made that drew a random number.
    pub may_use_seed: bool,
    /// The most objects and variables that it or a memo has changed.
    pub most: u32,
}

impl Changed {
    pub fn is_any(&self) -> bool {
        self.here || self.elsewhere || self.by_callee
    }
}

/// Which calls use the draft that is in place, and have none of their own. Only in a [trial](crate::trial) do any.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Sharing {
    #[default]
    None,
    AllButMemos,
    All,
}

/// Of the call whose step this is.
#[derive(Default)]
pub struct Changes {
    pub changed: Cell<Changed>,
    pub sharing: Cell<Sharing>,
}

impl Changes {
    /// The draft in place is not empty.
    #[cold]
    pub fn note(&self, engine: &Engine, is_over: bool) {
        if engine.vm.has_only_searched() {
            return;
        }
        let has_counted = is_over && engine.vm.has_counted();
        let may_use_seed = has_counted || is_over && engine.vm.may_use_seed();
        self.changed.update(|it| Changed {
            here: true,
            in_memo: it.in_memo || engine.memo.is_running(),
            has_counted: it.has_counted || has_counted,
            may_use_seed: it.may_use_seed || may_use_seed,
            most: it.most.max(engine.vm.count_changes()),
            ..it
        });
        if may_use_seed && engine.top_level.seeded_file().is_some() {
            engine.memo.depend_on_chance();
        }
    }

    pub fn note_elsewhere(&self) {
        self.changed.update(|it| Changed { elsewhere: true, ..it });
    }

    pub fn is_trial(&self) -> bool {
        self.sharing.get() != Sharing::None
    }

    pub fn shares_draft(&self, is_memo: bool) -> bool {
        self.sharing.get() == Sharing::All || self.is_trial() && !is_memo
    }
}
