//! Frozen objects that are still JSON text.
//!
//! A lazy object is exotic, as a proxy is, and no program can tell it from the frozen object that its text
//! would decode to. The encoder copies its text. A field that is read is found in the text and decoded alone.
//! For anything else, or once many fields have been read, the whole is decoded and asked in its place.

use std::ffi::c_int;
use std::{ptr, slice};

use rquickjs_sys as sys;

use super::escape::out_of_engine;
use super::{Attempt, Js, Ref, Thrown, Type, Vm, embedder};

/// About as many searches of the text as cost one decoding of it.
const MAX_SEARCHES: u32 = 8;

/// A lazy object's state, which its text follows in one block of the engine's memory.
#[repr(C)]
struct Lazy {
    /// The whole object, or `undefined` until that is needed.
    decoded: sys::JSValue,
    /// The first object or array that was read from a field. Every read of that field must give the same one.
    child: sys::JSValue,
    child_name: sys::JSAtom,
    searches: u32,
    length: usize,
}

impl Lazy {
    /// # Safety
    /// `object` is a lazy object.
    unsafe fn of(object: sys::JSValue) -> *mut Lazy {
        unsafe { Ref::new(object).opaque().cast() }
    }

    /// # Safety
    /// The object stays alive for `'a`.
    unsafe fn text<'a>(this: *const Lazy) -> &'a str {
        unsafe { str::from_utf8_unchecked(slice::from_raw_parts(this.add(1).cast(), (*this).length)) }
    }
}

/// Registers the class of lazy objects.
///
/// # Safety
/// The runtime is alive.
pub(super) unsafe fn new_class(runtime: *mut sys::JSRuntime) -> sys::JSClassID {
    static METHODS: sys::JSClassExoticMethods = sys::JSClassExoticMethods {
        get_own_property: Some(own_property),
        get_own_property_names: Some(own_names),
        delete_property: Some(delete),
        define_own_property: Some(define),
        has_property: None,
        get_property: None,
        set_property: None,
    };
    let class = sys::JSClassDef {
        class_name: c"Object".as_ptr(),
        finalizer: Some(finalize),
        gc_mark: Some(mark),
        call: None,
        exotic: ptr::from_ref(&METHODS).cast_mut(),
    };
    let mut id = 0;
    unsafe { sys::JS_NewClass(runtime, sys::JS_NewClassID(runtime, &raw mut id), &raw const class) };
    id
}

impl Vm {
    /// A frozen object with the fields of `json`, which must be an object as the encoder would write it.
    #[inline]
    pub fn lazy(&self, json: &str) -> Attempt<Js> {
        let object = self.cast(self.empty_template(), std::iter::empty(), false)?;
        // SAFETY: the block has room for the state and the text, and the object is new and has no properties.
        unsafe {
            let lazy = sys::js_malloc(self.context, (size_of::<Lazy>() + json.len()) as _).cast::<Lazy>();
            if lazy.is_null() {
                return Err(Thrown);
            }
            let nothing = sys::JS_UNDEFINED;
            lazy.write(Lazy {
                decoded: nothing,
                child: nothing,
                child_name: 0,
                searches: 0,
                length: json.len(),
            });
            lazy.add(1).cast::<u8>().copy_from_nonoverlapping(json.as_ptr(), json.len());
            object.get().make_exotic(self.known.lazy_class, lazy.cast());
        }
        Ok(object)
    }

    /// The text of a lazy object.
    #[inline]
    pub fn lazy_text<'a>(&self, value: Ref<'a>) -> Option<&'a str> {
        // SAFETY: it is a lazy object, which keeps its text.
        value.has_class(self.known.lazy_class).then(|| unsafe { Lazy::text(Lazy::of(value.raw())) })
    }
}

// SAFETY, for each function below: QuickJS calls it during a run, with a lazy object that it keeps alive.

/// Decodes the whole object if that has not been done, and asks it. An exception is -1.
unsafe fn ask_decoded(
    context: *mut sys::JSContext,
    object: sys::JSValue,
    ask: impl FnOnce(sys::JSValue) -> c_int,
) -> c_int {
    unsafe {
        let lazy = Lazy::of(object);
        if sys::JS_IsUndefined((*lazy).decoded) {
            let Ok(decoded) = out_of_engine(|| embedder(context).decode(Lazy::text(lazy))) else { return -1 };
            (*lazy).decoded = decoded.into_raw();
        }
        ask((*lazy).decoded)
    }
}

/// What a search of the text finds for a field, or `None` if the decoded object must be asked.
unsafe fn search(
    context: *mut sys::JSContext,
    lazy: *mut Lazy,
    name: sys::JSAtom,
) -> Option<Attempt<Option<Js>>> {
    unsafe {
        if (*lazy).child_name == name {
            return Some(Ok(Some(Js::share(Ref::new((*lazy).child), context))));
        }
        if (*lazy).searches == MAX_SEARCHES || !sys::JS_IsUndefined((*lazy).decoded) {
            return None;
        }
        (*lazy).searches += 1;
        let key = Js::adopt(Ref::new(sys::JS_AtomToValue(context, name)), context);
        let key = key
            .get()
            .as_ascii()
            .filter(|key| key.bytes().all(|byte| byte >= b' ' && !b"\"\\".contains(&byte)))?;
        let found = out_of_engine(|| embedder(context).decode_field(Lazy::text(lazy), key));
        if let Ok(Some(child)) = &found
            && child.get().type_of() == Type::Object
        {
            if (*lazy).child_name != 0 {
                return None;
            }
            (*lazy).child = child.clone().into_raw();
            (*lazy).child_name = sys::JS_DupAtom(context, name);
        }
        Some(found)
    }
}

unsafe extern "C" fn own_property(
    context: *mut sys::JSContext,
    descriptor: *mut sys::JSPropertyDescriptor,
    object: sys::JSValue,
    name: sys::JSAtom,
) -> c_int {
    unsafe {
        match search(context, Lazy::of(object), name) {
            None => ask_decoded(context, object, |decoded| {
                sys::JS_GetOwnProperty(context, descriptor, decoded, name)
            }),
            Some(Err(Thrown)) => -1,
            Some(Ok(None)) => 0,
            Some(Ok(Some(value))) => {
                if !descriptor.is_null() {
                    descriptor.write(sys::JSPropertyDescriptor {
                        flags: sys::JS_PROP_ENUMERABLE as _,
                        value: value.into_raw(),
                        getter: sys::JS_UNDEFINED,
                        setter: sys::JS_UNDEFINED,
                    });
                }
                1
            }
        }
    }
}

unsafe extern "C" fn own_names(
    context: *mut sys::JSContext,
    names: *mut *mut sys::JSPropertyEnum,
    count: *mut u32,
    object: sys::JSValue,
) -> c_int {
    let flags = sys::JS_GPN_STRING_MASK as _;
    unsafe {
        ask_decoded(context, object, |it| sys::JS_GetOwnPropertyNames(context, names, count, it, flags))
    }
}

unsafe extern "C" fn delete(context: *mut sys::JSContext, object: sys::JSValue, name: sys::JSAtom) -> c_int {
    unsafe { ask_decoded(context, object, |decoded| sys::JS_DeleteProperty(context, decoded, name, 0)) }
}

/// As for any frozen object, this succeeds only if it changes nothing.
unsafe extern "C" fn define(
    context: *mut sys::JSContext,
    object: sys::JSValue,
    name: sys::JSAtom,
    value: sys::JSValue,
    getter: sys::JSValue,
    setter: sys::JSValue,
    flags: c_int,
) -> c_int {
    unsafe {
        let lazy = Lazy::of(object);
        // The decoded object has a copy of the child, which is not the same value.
        let is_child = (*lazy).child_name == name && sys::JS_IsSameValue(context, (*lazy).child, value);
        let flags = if is_child { flags & !(sys::JS_PROP_HAS_VALUE as c_int) } else { flags };
        ask_decoded(context, object, |it| {
            sys::JS_DefineProperty(context, it, name, value, getter, setter, flags)
        })
    }
}

unsafe extern "C" fn mark(runtime: *mut sys::JSRuntime, object: sys::JSValue, visit: sys::JS_MarkFunc) {
    unsafe {
        let lazy = Lazy::of(object);
        sys::JS_MarkValue(runtime, (*lazy).decoded, visit);
        sys::JS_MarkValue(runtime, (*lazy).child, visit);
    }
}

unsafe extern "C" fn finalize(runtime: *mut sys::JSRuntime, object: sys::JSValue) {
    unsafe {
        let lazy = Lazy::of(object);
        sys::JS_FreeValueRT(runtime, (*lazy).decoded);
        if (*lazy).child_name != 0 {
            sys::JS_FreeValueRT(runtime, (*lazy).child);
            sys::JS_FreeAtomRT(runtime, (*lazy).child_name);
        }
        sys::js_free_rt(runtime, lazy.cast());
    }
}
