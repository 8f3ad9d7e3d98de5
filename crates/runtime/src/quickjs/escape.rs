//! The way out of a built-in that will not stop.
//!
//! Some of QuickJS's loops neither poll nor allocate: `new Array(1e9).join()` is one. The timer's
//! signal handler leaves such a loop by jumping back to where the run began. That wrecks the engine,
//! which may have been in the middle of anything, so it is never entered again and is freed whole.
//!
//! The jump is made only from QuickJS's own code, never from a native or the allocator, so nothing
//! outside the engine is left half changed or locked. The Rust frames that it passes are waiting
//! for the engine to return. They own only its values and small buffers, which are leaked.

use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, compiler_fence};

unsafe extern "C" {
    fn hence_run_escapably(run: unsafe extern "C" fn(*mut c_void, *mut c_void), work: *mut c_void) -> bool;
    fn hence_escape(landing: *mut c_void) -> !;
}

thread_local! {
    static LANDING: AtomicPtr<c_void> = const { AtomicPtr::new(ptr::null_mut()) };
    static IN_ENGINE: AtomicBool = const { AtomicBool::new(false) };
}

/// `None` if `work` was left by [`escape`].
pub fn escapably<T, Work: FnOnce() -> T>(work: Work) -> Option<T> {
    unsafe extern "C" fn run<T, Work: FnOnce() -> T>(slots: *mut c_void, landing: *mut c_void) {
        // SAFETY: these are the slots below.
        let (work, result) = unsafe { &mut *slots.cast::<(Option<Work>, Option<T>)>() };
        LANDING.with(|it| it.store(landing, Relaxed));
        *result = work.take().map(|work| work());
    }
    let mut slots = (Some(work), None);
    // SAFETY: `run` is given the slots that it expects.
    let finished = unsafe { hence_run_escapably(run::<T, Work>, (&raw mut slots).cast()) };
    LANDING.with(|it| it.store(ptr::null_mut(), Relaxed));
    IN_ENGINE.with(|it| it.store(false, Relaxed));
    slots.1.filter(|_| finished)
}

/// Returns only if this is not a safe moment. For the signal handler.
pub fn escape() {
    let landing = LANDING.with(|it| it.load(Relaxed));
    if !landing.is_null() && IN_ENGINE.with(|it| it.load(Relaxed)) {
        // SAFETY: `escapably` has not returned, and see the top of this file.
        unsafe { hence_escape(landing) }
    }
}

/// Around a call into QuickJS that may run JavaScript.
#[inline]
pub fn in_engine<T>(call: impl FnOnce() -> T) -> T {
    with_flag(true, call)
}

/// Around whatever QuickJS calls back.
#[inline]
pub fn out_of_engine<T>(callback: impl FnOnce() -> T) -> T {
    with_flag(false, callback)
}

#[inline]
fn with_flag<T>(in_engine: bool, work: impl FnOnce() -> T) -> T {
    let set = |value| {
        compiler_fence(SeqCst);
        IN_ENGINE.with(|it| it.store(value, Relaxed));
        compiler_fence(SeqCst);
    };
    let before = IN_ENGINE.with(|it| it.load(Relaxed));
    set(in_engine);
    let result = work();
    set(before);
    result
}
