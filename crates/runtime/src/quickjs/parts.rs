//! All that an object or a symbol holds, as `engine/parts.c` reads it.

use std::ffi::{c_int, c_void};

use rquickjs_sys as sys;

use super::{Attempt, Js, Ref, Type, Vm, call_native};

unsafe extern "C" {
    fn hence_parts(context: *mut sys::JSContext, value: sys::JSValue, native: *const c_void) -> sys::JSValue;
    fn hence_maker(object: sys::JSValue) -> c_int;
    fn hence_begin_index_run(runtime: *mut sys::JSRuntime);
    fn hence_end_index_run(runtime: *mut sys::JSRuntime) -> bool;
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum PartKind {
    /// With its flags. An accessor is two parts.
    Property(i32),
    /// A prototype, an element, a closure's variable or the like.
    Inside,
    WeakEntry,
    /// A function's text. The key says whether it is strict.
    Source,
    /// Something that cannot be read, such as an iterator's place.
    Unknown,
}

impl PartKind {
    pub fn is_accessor(self) -> bool {
        matches!(self, PartKind::Property(flags) if flags as u32 & sys::JS_PROP_TMASK == sys::JS_PROP_GETSET)
    }
}

pub struct Part {
    pub kind: PartKind,
    pub key: Js,
    pub value: Js,
}

/// Whose code made an object.
#[derive(PartialEq)]
pub enum Maker {
    Platform,
    /// For itself, and not for the app.
    Package,
    App,
}

impl Ref<'_> {
    /// What tells an object or a symbol from all others, for as long as it lives.
    pub fn identity(self) -> Option<usize> {
        let sys::JSValue { u, tag } = self.raw();
        // SAFETY: values with these tags are pointers.
        matches!(tag as i32, sys::JS_TAG_OBJECT | sys::JS_TAG_SYMBOL).then(|| unsafe { u.ptr }.addr())
    }

    /// `None` unless it is an object.
    pub fn maker(self) -> Option<Maker> {
        // SAFETY: the object is alive.
        (self.type_of() == Type::Object).then(|| match unsafe { hence_maker(self.raw()) } {
            0 => Maker::Platform,
            1 => Maker::Package,
            _ => Maker::App,
        })
    }
}

impl Vm {
    /// Runs an index's function, and says whether it has compiled code where a walk of its parts would not expect that.
    pub fn watching_compilers<T>(&self, run: impl FnOnce() -> T) -> (T, bool) {
        // SAFETY: the runtime is alive, and the frame that it notes is only compared.
        unsafe { hence_begin_index_run(self.runtime) };
        (run(), unsafe { hence_end_index_run(self.runtime) })
    }

    /// Of an object or a symbol, once the top level is sealed. Those of `null` are the built-in prototypes. It runs no JavaScript.
    pub fn parts(&self, value: Ref) -> Attempt<Vec<Part>> {
        // SAFETY: the call only borrows `value`, and only compares the address.
        let list =
            self.own(unsafe { hence_parts(self.context, value.raw(), call_native as *const c_void) })?;
        let part = |first| {
            let kind = match self.element(list.get(), first)?.get().as_number().unwrap_or_default() as i32 {
                flags @ 0.. => PartKind::Property(flags),
                -1 => PartKind::Inside,
                -2 => PartKind::WeakEntry,
                -3 => PartKind::Source,
                _ => PartKind::Unknown,
            };
            Ok(Part {
                kind,
                key: self.element(list.get(), first + 1)?,
                value: self.element(list.get(), first + 2)?,
            })
        };
        (0..self.length(list.get())?).step_by(3).map(part).collect()
    }
}
