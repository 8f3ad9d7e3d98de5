//! Failures that a call cannot catch.
//!
//! A limit that is broken in a step fails the call at the end of that step, whatever its code does with the error. A read
//! that had missed could not catch it, and the outcome must not depend on what was cached. The use of a missing global
//! counts too.

use std::cell::RefCell;

use crate::quickjs::{Attempt, Thrown, Vm};
use crate::report::missing_global;

/// What the developer is to be told.
#[derive(Default)]
pub struct BrokenLimit(RefCell<Option<String>>);

impl BrokenLimit {
    /// Throws, and fails the call at the end of this step even if it catches that.
    #[cold]
    pub fn throw(&self, vm: &Vm, complaint: String) -> Thrown {
        let thrown = vm.throw_error(&complaint);
        self.0.replace(Some(complaint));
        thrown
    }

    /// What [`BrokenLimit::throw`] has been told since this was last asked.
    pub fn take(&self) -> Option<String> {
        self.0.take()
    }

    /// Throws if the running call has broken a limit in this step, and so is bound to fail.
    pub fn check(&self, vm: &Vm) -> Attempt<()> {
        self.note_refusals(vm);
        match vm.has_broken_limit() || self.0.borrow().is_some() {
            true => Err(vm.throw_error("a limit has been broken")),
            false => Ok(()),
        }
    }

    /// Why the running call must fail, whatever it has caught.
    pub fn take_complaint(&self, vm: &Vm) -> Option<String> {
        self.note_refusals(vm);
        self.take()
    }

    /// Takes over what QuickJS has noted: a missing global, or a built-in that it refused.
    fn note_refusals(&self, vm: &Vm) {
        while let Some(name) = vm.take_missed_global() {
            self.0.borrow_mut().get_or_insert_with(|| missing_global(name));
        }
        if let Some((file, variable, owner)) = vm.take_refused_change() {
            self.0.borrow_mut().get_or_insert_with(|| crate::fixed::complaint(&file, &variable, owner));
        }
        if let Some(refusal) = vm.take_refusal() {
            self.0.borrow_mut().get_or_insert_with(|| refusal.into());
        }
    }
}
