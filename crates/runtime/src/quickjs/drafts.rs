//! The seal on the top level, and each call's copy-on-write draft of it. See `engine/drafts.c`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use rquickjs_sys as sys;

use super::{Attempt, Vm, ask};
use crate::fixed::Owner;

unsafe extern "C" {
    fn hence_take_refusal(runtime: *mut sys::JSRuntime) -> *const c_char;
    fn hence_seal(context: *mut sys::JSContext) -> c_int;
    fn hence_unseal(context: *mut sys::JSContext);
    fn hence_allow(runtime: *mut sys::JSRuntime, files: *const c_char);
    fn hence_judge_end(context: *mut sys::JSContext);
    fn hence_take_refused_change(runtime: *mut sys::JSRuntime) -> *const Refused;
    fn hence_switch_drafts(context: *mut sys::JSContext, other: *mut Draft);
    fn hence_free_draft(context: *mut sys::JSContext, draft: *mut Draft);
}

#[repr(C)]
struct Refused {
    file: [u8; 1024],
    variable: [u8; 1024],
    owner: Owner,
}

/// What one call has changed of the top level. See `engine/drafts.c`. Like a [`Js`](super::Js), it is dropped before its `Vm`.
#[repr(C)]
pub struct Draft {
    changes: *mut c_void,
    count: u32,
    room: u32,
    doubts: [*mut c_void; 2],
    is_loading: bool,
    has_callbacks_variables: bool,
    last_match: LastMatch,
    context: *mut sys::JSContext,
}

#[repr(C)]
struct LastMatch {
    pattern: *mut c_void,
    input: *mut c_void,
    from: u32,
}

impl Drop for Draft {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the context's memory is still there, and a draft that is in place is not in a `Draft`.
        unsafe {
            let holds_memory =
                [self.changes, self.last_match.input, self.doubts[0], self.doubts[1]] != [ptr::null_mut(); 4];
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

    /// Lets calls change the top level from the files whose names begin with one of these lines.
    pub fn allow(&self, files: &str) {
        // SAFETY: the context is alive, and the copy is freed with it.
        unsafe {
            hence_allow(self.runtime, sys::js_strndup(self.context, files.as_ptr().cast(), files.len() as _))
        }
    }

    /// Refuses the changes that a call leaves behind. Its draft must be in place.
    #[inline]
    pub fn judge_end(&self) {
        // SAFETY: the context is alive.
        unsafe { hence_judge_end(self.context) }
    }

    /// The file, the variable and the owner of the first change that was refused since this was last asked. Either name may be empty.
    #[inline]
    pub fn take_refused_change(&self) -> Option<(String, String, Owner)> {
        // SAFETY: the runtime's memory is still there, and the answer is this thread's until it asks again.
        let refused = unsafe { hence_take_refused_change(self.runtime).as_ref() }?;
        let text = |name| CStr::from_bytes_until_nul(name).unwrap_or_default().to_string_lossy().into();
        Some((text(&refused.file), text(&refused.variable), refused.owner))
    }

    pub fn draft(&self) -> Draft {
        let last_match = LastMatch { pattern: ptr::null_mut(), input: ptr::null_mut(), from: 0 };
        Draft {
            changes: ptr::null_mut(),
            count: 0,
            room: 0,
            doubts: [ptr::null_mut(); 2],
            is_loading: false,
            has_callbacks_variables: false,
            last_match,
            context: self.context,
        }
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
