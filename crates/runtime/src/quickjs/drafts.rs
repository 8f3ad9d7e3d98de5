//! The seal on the top level, and each call's copy-on-write draft of it. See `engine/drafts.c`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use rquickjs_sys as sys;

use super::{Attempt, Js, Vm, ask};

unsafe extern "C" {
    fn hence_take_refusal(runtime: *mut sys::JSRuntime) -> *const c_char;
    fn hence_running_file(context: *mut sys::JSContext) -> sys::JSValue;
    fn hence_seal(context: *mut sys::JSContext) -> c_int;
    fn hence_unseal(context: *mut sys::JSContext);
    fn hence_changed_variables(context: *mut sys::JSContext) -> sys::JSValue;
    fn hence_changing_files(context: *mut sys::JSContext, only_counting: bool) -> sys::JSValue;
    fn hence_count_changes(context: *mut sys::JSContext) -> u32;
    fn hence_has_counted(context: *mut sys::JSContext) -> bool;
    fn hence_has_only_searched(context: *mut sys::JSContext) -> bool;
    fn hence_may_use_seed(context: *mut sys::JSContext) -> bool;
    fn hence_note_draw(context: *mut sys::JSContext) -> c_int;
    fn hence_keep_counters(context: *mut sys::JSContext, draft: *mut Draft);
    fn hence_switch_drafts(context: *mut sys::JSContext, other: *mut Draft);
    fn hence_free_draft(context: *mut sys::JSContext, draft: *mut Draft);
}

/// What one call has changed of the top level. See `engine/drafts.c`. Like a [`Js`], it is dropped before its `Vm`.
#[repr(C)]
pub struct Draft {
    changes: *mut c_void,
    count: u32,
    room: u32,
    last_match: LastMatch,
    context: *mut sys::JSContext,
}

#[repr(C)]
struct LastMatch {
    pattern: *mut c_void,
    input: *mut c_void,
    from: u32,
}

impl Draft {
    /// It must not be in place.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}

impl Drop for Draft {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the context's memory is still there, and a draft that is in place is not in a `Draft`.
        unsafe {
            let holds_memory = !self.changes.is_null() || !self.last_match.input.is_null();
            if holds_memory && !sys::JS_GetContextOpaque(self.context).is_null() {
                hence_free_draft(self.context, self);
            }
        }
    }
}

impl Vm {
    /// Why a change to the top level was refused, if one has been since this was last asked.
    pub fn take_refusal(&self) -> Option<&'static str> {
        // SAFETY: the runtime's memory is still there, and the text is a literal.
        unsafe { hence_take_refusal(self.runtime).as_ref().and_then(|it| CStr::from_ptr(it).to_str().ok()) }
    }

    /// That of the innermost function which is no built-in.
    pub fn running_file(&self) -> Attempt<String> {
        // SAFETY: the context is alive.
        self.file_name(&self.own(unsafe { hence_running_file(self.context) })?)
    }

    fn file_name(&self, name: &Js) -> Attempt<String> {
        Ok(self.display(name.get())?.trim_end_matches("?script").into())
    }

    /// Ends the top level. From now on, what it made is changed only in drafts.
    pub fn seal(&self) -> Attempt<()> {
        // SAFETY: the context is alive.
        ask::check(unsafe { hence_seal(self.context) }).map(drop)
    }

    /// There must be no draft.
    pub fn unseal(&self) {
        // SAFETY: the context is alive.
        unsafe { hence_unseal(self.context) }
    }

    /// An array with the name, and then the module, of each of the app's variables that the draft in place has changed.
    pub fn changed_variables(&self) -> Attempt<Js> {
        // SAFETY: the context is alive.
        self.own(unsafe { hence_changed_variables(self.context) })
    }

    /// The files whose code made the changes in the draft in place, or only those that changed a number into another.
    pub fn changing_files(&self, only_counting: bool) -> Attempt<Vec<String>> {
        // SAFETY: the context is alive.
        let found = self.own(unsafe { hence_changing_files(self.context, only_counting) })?;
        (0..self.length(found.get())?).map(|at| self.file_name(&self.element(found.get(), at)?)).collect()
    }

    /// How many objects and variables the draft in place has copied.
    pub fn count_changes(&self) -> u32 {
        // SAFETY: the context is alive.
        unsafe { hence_count_changes(self.context) }
    }

    /// Whether the draft in place has changed a number into another.
    pub fn has_counted(&self) -> bool {
        // SAFETY: the context is alive.
        unsafe { hence_has_counted(self.context) }
    }

    /// Whether it has changed nothing but regular expressions.
    pub fn has_only_searched(&self) -> bool {
        // SAFETY: the context is alive.
        unsafe { hence_has_only_searched(self.context) }
    }

    /// Whether it has a change by a file that [drew](Vm::note_draw).
    pub fn may_use_seed(&self) -> bool {
        // SAFETY: the context is alive.
        unsafe { hence_may_use_seed(self.context) }
    }

    /// Notes that the running files of the top level draw a random number.
    pub fn note_draw(&self) -> Attempt<()> {
        // SAFETY: the context is alive.
        ask::check(unsafe { hence_note_draw(self.context) }).map(drop)
    }

    /// Undoes a draft's changes, except where they moved a number on.
    pub fn keep_counters(&self, draft: &mut Draft) {
        if !self.is_wrecked() {
            // SAFETY: the context is alive, and made the draft.
            unsafe { hence_keep_counters(self.context, draft) }
        }
    }

    pub fn draft(&self) -> Draft {
        let last_match = LastMatch { pattern: ptr::null_mut(), input: ptr::null_mut(), from: 0 };
        Draft { changes: ptr::null_mut(), count: 0, room: 0, last_match, context: self.context }
    }

    /// Does `work` with the top level as `draft` has it, and notes its changes there.
    #[inline]
    pub fn in_draft<T>(&self, draft: &mut Draft, work: impl FnOnce() -> T) -> T {
        // SAFETY: the context is alive, and made the draft. A wrecked engine is never entered again.
        unsafe { hence_switch_drafts(self.context, draft) };
        let result = work();
        if !self.is_wrecked() {
            unsafe { hence_switch_drafts(self.context, draft) };
        }
        result
    }
}
