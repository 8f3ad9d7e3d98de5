//! JavaScript values, owned and borrowed, and what can be asked of them.

use std::borrow::Cow;
use std::marker::PhantomData;
use std::{ptr, slice};

use rquickjs_sys as sys;

use super::layout::{self, Characters, Fields};
use super::{Attempt, Thrown, Vm};

/// A value that something else keeps alive.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Ref<'a>(sys::JSValue, PhantomData<&'a Js>);

/// A counted reference to a value.
pub struct Js {
    raw: sys::JSValue,
    context: *mut sys::JSContext,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Undefined,
    Null,
    Boolean(bool),
    Integer(i32),
    Float(f64),
    String,
    Object,
    /// A symbol or a big integer.
    Other,
}

pub enum Promise {
    Pending,
    Fulfilled(Js),
    Rejected(Js),
}

impl<'a> Ref<'a> {
    pub const UNDEFINED: Ref<'static> = Ref(sys::JS_UNDEFINED, PhantomData);

    /// # Safety
    /// The value stays alive for `'a`.
    pub(super) unsafe fn new(raw: sys::JSValue) -> Ref<'a> {
        Ref(raw, PhantomData)
    }

    /// # Safety
    /// There are `count` values at `first`, and they stay there for `'a`.
    pub(super) unsafe fn slice(first: *mut sys::JSValue, count: usize) -> &'a [Ref<'a>] {
        if count == 0 { &[] } else { unsafe { slice::from_raw_parts(first.cast(), count) } }
    }

    pub(super) fn raw(self) -> sys::JSValue {
        self.0
    }

    #[inline]
    pub fn type_of(self) -> Type {
        // SAFETY: the tag says which part of the union is set.
        unsafe {
            match self.0.tag as i32 {
                sys::JS_TAG_UNDEFINED => Type::Undefined,
                sys::JS_TAG_NULL => Type::Null,
                sys::JS_TAG_BOOL => Type::Boolean(sys::JS_VALUE_GET_INT(self.0) != 0),
                sys::JS_TAG_INT => Type::Integer(sys::JS_VALUE_GET_INT(self.0)),
                sys::JS_TAG_FLOAT64 => Type::Float(self.0.u.float64),
                sys::JS_TAG_STRING | sys::JS_TAG_STRING_ROPE => Type::String,
                sys::JS_TAG_OBJECT => Type::Object,
                _ => Type::Other,
            }
        }
    }

    #[inline]
    pub fn as_number(self) -> Option<f64> {
        match self.type_of() {
            Type::Integer(number) => Some(number.into()),
            Type::Float(number) => Some(number),
            _ => None,
        }
    }

    pub fn is_nullish(self) -> bool {
        matches!(self.type_of(), Type::Undefined | Type::Null)
    }

    pub fn is_array(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { sys::JS_IsArray(self.0) }
    }

    pub fn is_error(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { sys::JS_IsError(self.0) }
    }
}

impl Js {
    pub const UNDEFINED: Js = Js::immediate(sys::JS_UNDEFINED);
    pub const NULL: Js = Js::immediate(sys::JS_NULL);

    const fn immediate(raw: sys::JSValue) -> Js {
        Js { raw, context: ptr::null_mut() }
    }

    pub fn boolean(value: bool) -> Js {
        Js::immediate(if value { sys::JS_TRUE } else { sys::JS_FALSE })
    }

    #[inline]
    pub fn number(number: f64) -> Js {
        let integer = number as i32;
        Js::immediate(match f64::from(integer).to_bits() == number.to_bits() {
            true => sys::JS_MKVAL(sys::JS_TAG_INT, integer),
            false => sys::__JS_NewFloat64(number),
        })
    }

    #[inline]
    pub fn get(&self) -> Ref<'_> {
        Ref(self.raw, PhantomData)
    }

    /// Gives up the reference without dropping it.
    #[inline]
    pub(super) fn into_raw(self) -> sys::JSValue {
        std::mem::ManuallyDrop::new(self).raw
    }

    pub(super) fn as_module(&self) -> *mut sys::JSModuleDef {
        assert_eq!(self.raw.tag, sys::JS_TAG_MODULE.into());
        // SAFETY: the tag says which part of the union is set.
        unsafe { self.raw.u.ptr.cast() }
    }

    #[inline]
    fn share(raw: sys::JSValue, context: *mut sys::JSContext) -> Js {
        if raw.tag < 0 {
            // SAFETY: negative tags are pointers to counted allocations.
            unsafe { *layout::references(raw.u.ptr) += 1 };
        }
        Js { raw, context }
    }
}

impl Clone for Js {
    fn clone(&self) -> Js {
        Js::share(self.raw, self.context)
    }
}

impl Drop for Js {
    #[inline]
    fn drop(&mut self) {
        if self.raw.tag < 0 {
            // SAFETY: this is one of the value's references, and its `Vm` is alive.
            unsafe {
                match &mut *layout::references(self.raw.u.ptr) {
                    count @ 2.. => *count -= 1,
                    _ => sys::JS_FreeValue(self.context, self.raw),
                }
            }
        }
    }
}

// SAFETY, for each call below: the context is alive, and so is every `Ref`.
impl Vm {
    /// Takes over what QuickJS returned.
    #[inline]
    pub(super) fn own(&self, raw: sys::JSValue) -> Attempt<Js> {
        if raw.tag == sys::JS_TAG_EXCEPTION.into() {
            Err(Thrown)
        } else {
            Ok(Js { raw, context: self.context })
        }
    }

    #[inline]
    pub fn keep(&self, value: Ref) -> Js {
        Js::share(value.0, self.context)
    }

    pub fn catch(&self, _: Thrown) -> Js {
        Js { raw: unsafe { sys::JS_GetException(self.context) }, context: self.context }
    }

    pub fn global(&self) -> Js {
        Js { raw: unsafe { sys::JS_GetGlobalObject(self.context) }, context: self.context }
    }

    pub fn is_function(&self, value: Ref) -> bool {
        unsafe { sys::JS_IsFunction(self.context, value.0) }
    }

    pub fn is_same(&self, a: Ref, b: Ref) -> bool {
        unsafe { sys::JS_IsSameValue(self.context, a.0, b.0) }
    }

    pub fn call(&self, function: Ref, this: Ref, arguments: &[Ref]) -> Attempt<Js> {
        // QuickJS copies the arguments before it changes them.
        let first = arguments.as_ptr().cast_mut().cast();
        self.own(unsafe { sys::JS_Call(self.context, function.0, this.0, arguments.len() as _, first) })
    }

    pub fn property(&self, object: Ref, name: &str) -> Attempt<Js> {
        self.own(unsafe { sys::JS_GetProperty(self.context, object.0, self.atom(name)?.raw()) })
    }

    pub fn delete(&self, object: Ref, name: &str) -> Attempt<()> {
        check(unsafe { sys::JS_DeleteProperty(self.context, object.0, self.atom(name)?.raw(), 0) }).map(drop)
    }

    pub fn length(&self, array: Ref) -> Attempt<u32> {
        Ok(self.property(array, "length")?.get().as_number().unwrap_or(0.0) as u32)
    }

    #[inline]
    pub fn element(&self, array: Ref, index: u32) -> Attempt<Js> {
        match array.elements().and_then(|elements| elements.get(index as usize)) {
            Some(element) => Ok(self.keep(*element)),
            None => self.own(unsafe { sys::JS_GetPropertyUint32(self.context, array.0, index) }),
        }
    }

    /// As `Object.keys`.
    pub fn keys(&self, object: Ref) -> Attempt<Vec<String>> {
        let (mut table, mut count) = (ptr::null_mut(), 0);
        let flags = (sys::JS_GPN_STRING_MASK | sys::JS_GPN_ENUM_ONLY) as _;
        unsafe {
            check(sys::JS_GetOwnPropertyNames(
                self.context,
                &raw mut table,
                &raw mut count,
                object.0,
                flags,
            ))?;
            let key = |index| self.display(self.key_value((*table.add(index)).atom)?.get());
            let keys = (0..count as usize).map(key).collect();
            sys::JS_FreePropertyEnum(self.context, table, count);
            keys
        }
    }

    /// The string or symbol that a live object's key stands for.
    pub fn key_value(&self, key: sys::JSAtom) -> Attempt<Js> {
        self.own(unsafe { sys::JS_AtomToValue(self.context, key) })
    }

    /// `None` unless it is a promise.
    pub fn promise_state(&self, value: Ref) -> Option<Promise> {
        let result =
            || Js { raw: unsafe { sys::JS_PromiseResult(self.context, value.0) }, context: self.context };
        match unsafe { sys::JS_PromiseState(self.context, value.0) } {
            sys::JSPromiseStateEnum_JS_PROMISE_PENDING => Some(Promise::Pending),
            sys::JSPromiseStateEnum_JS_PROMISE_FULFILLED => Some(Promise::Fulfilled(result())),
            sys::JSPromiseStateEnum_JS_PROMISE_REJECTED => Some(Promise::Rejected(result())),
            _ => None,
        }
    }

    /// Of an object as a literal would make it.
    #[inline]
    pub fn plain_fields<'a>(&self, value: Ref<'a>) -> Option<Fields<'a>> {
        value.fields(self.known.object_prototype)
    }

    /// Of an array as a literal would make it, frozen or not.
    #[inline]
    pub fn plain_elements<'a>(&self, value: Ref<'a>) -> Option<&'a [Ref<'a>]> {
        value.plain_elements(self.known.array_prototype)
    }

    /// Whether someone has given all objects or all arrays a `toJSON`.
    pub fn plain_values_have_to_json(&self) -> Attempt<bool> {
        let has =
            |object: Ref| check(unsafe { sys::JS_HasProperty(self.context, object.0, self.known.to_json) });
        Ok(has(self.known.array_prototype)? || has(self.known.object_prototype)?)
    }

    /// A string's text, borrowed if it is ASCII. `None` if it is not a string, or has a lone surrogate.
    #[inline]
    pub fn text<'a>(&self, value: Ref<'a>) -> Attempt<Option<Cow<'a, str>>> {
        match value.characters() {
            Some(Characters::Latin1(bytes)) if bytes.is_ascii() => {
                Ok(Some(Cow::Borrowed(unsafe { str::from_utf8_unchecked(bytes) })))
            }
            _ if value.type_of() == Type::String => {
                self.with_utf8(value, |bytes| str::from_utf8(bytes).ok().map(|text| text.to_owned().into()))
            }
            _ => Ok(None),
        }
    }

    /// As `String(value)`.
    pub fn display(&self, value: Ref) -> Attempt<String> {
        self.with_utf8(value, |bytes| String::from_utf8_lossy(bytes).into_owned())
    }

    fn with_utf8<T>(&self, value: Ref, read: impl FnOnce(&[u8]) -> T) -> Attempt<T> {
        let mut length = 0;
        unsafe {
            let text = sys::JS_ToCStringLen2(self.context, &raw mut length, value.0, false);
            if text.is_null() {
                return Err(Thrown);
            }
            let result = read(slice::from_raw_parts(text.cast(), length as usize));
            sys::JS_FreeCString(self.context, text);
            Ok(result)
        }
    }

    /// As `JSON.stringify(value)`.
    pub fn stringify(&self, value: Ref) -> Attempt<Js> {
        self.own(unsafe {
            sys::JS_JSONStringify(self.context, value.0, sys::JS_UNDEFINED, sys::JS_UNDEFINED)
        })
    }

    /// As `JSON.parse(text)`.
    pub fn parse(&self, text: &str) -> Attempt<Js> {
        let terminated = [text.as_bytes(), &[0]].concat();
        let first = terminated.as_ptr().cast();
        self.own(unsafe { sys::JS_ParseJSON(self.context, first, text.len() as _, c"JSON".as_ptr()) })
    }
}

/// QuickJS answers many questions with -1 for an exception, or else 0 or 1.
pub(super) fn check(status: std::ffi::c_int) -> Attempt<bool> {
    if status < 0 { Err(Thrown) } else { Ok(status > 0) }
}
