//! JavaScript values, owned and borrowed.

use std::ffi::c_void;
use std::marker::PhantomData;
use std::num::NonZeroUsize;
use std::{ptr, slice};

use rquickjs_sys as sys;

use super::layout::{self, Characters};

const TOP_BYTE: usize = 0xff << super::tracing::SHIFT;

/// A value that something else keeps alive. It is laid out as QuickJS's own, but with no union, so
/// that Rust passes it in registers.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Ref<'a> {
    payload: *mut c_void,
    tag: i64,
    owner: PhantomData<&'a Js>,
}

/// A counted reference to a value. It is two words, as is an `Attempt` at one: with a third, they
/// would be passed through memory.
pub struct Js {
    payload: *mut c_void,
    /// The tag in the low byte, and above it the address of the context that can free the value. The top byte is the tag's.
    word: NonZeroUsize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Undefined,
    Null,
    Boolean(bool),
    Integer(i32),
    /// [`Ref::as_number`] gives its value.
    Float,
    String,
    Object,
    /// A symbol or a big integer.
    Other,
}

/// The standard library's goes a byte at a time through text as short as an id.
#[inline]
pub(super) fn is_ascii(bytes: &[u8]) -> bool {
    match (
        bytes.len(),
        bytes.first_chunk().zip(bytes.last_chunk()),
        bytes.first_chunk().zip(bytes.last_chunk()),
    ) {
        (..=32, Some((first, last)), _) => {
            (u128::from_ne_bytes(*first) | u128::from_ne_bytes(*last)) & u128::from_ne_bytes([0x80; 16]) == 0
        }
        (..=8, _, Some((first, last))) => {
            (u32::from_ne_bytes(*first) | u32::from_ne_bytes(*last)) & 0x8080_8080 == 0
        }
        _ => bytes.is_ascii(),
    }
}

impl<'a> Ref<'a> {
    pub const UNDEFINED: Ref<'static> =
        Ref { payload: ptr::null_mut(), tag: sys::JS_TAG_UNDEFINED as i64, owner: PhantomData };

    /// # Safety
    /// The value stays alive for `'a`.
    #[inline]
    pub(super) unsafe fn new(raw: sys::JSValue) -> Ref<'a> {
        Ref { payload: unsafe { raw.u.ptr }, tag: raw.tag, owner: PhantomData }
    }

    /// # Safety
    /// There are `count` values at `first`, and they stay there for `'a`.
    pub(super) unsafe fn slice(first: *mut sys::JSValue, count: usize) -> &'a [Ref<'a>] {
        if count == 0 { &[] } else { unsafe { slice::from_raw_parts(first.cast(), count) } }
    }

    #[inline]
    pub(super) fn raw(self) -> sys::JSValue {
        sys::JSValue { u: sys::JSValueUnion { ptr: self.payload }, tag: self.tag }
    }

    #[inline]
    pub fn type_of(self) -> Type {
        let bits = self.payload.addr();
        match self.tag as i32 {
            sys::JS_TAG_UNDEFINED => Type::Undefined,
            sys::JS_TAG_NULL => Type::Null,
            sys::JS_TAG_BOOL => Type::Boolean(bits as i32 != 0),
            sys::JS_TAG_INT => Type::Integer(bits as i32),
            sys::JS_TAG_FLOAT64 => Type::Float,
            sys::JS_TAG_STRING | sys::JS_TAG_STRING_ROPE => Type::String,
            sys::JS_TAG_OBJECT => Type::Object,
            _ => Type::Other,
        }
    }

    #[inline]
    pub fn as_number(self) -> Option<f64> {
        match self.type_of() {
            Type::Integer(number) => Some(number.into()),
            Type::Float => Some(self.inspect_float()),
            _ => None,
        }
    }

    /// Of a string that is all ASCII, and in one piece.
    #[inline]
    pub fn as_ascii(self) -> Option<&'a str> {
        match self.characters()? {
            // SAFETY: ASCII is UTF-8.
            Characters::Latin1(bytes) if is_ascii(bytes) => Some(unsafe { str::from_utf8_unchecked(bytes) }),
            _ => None,
        }
    }

    /// Whether both are the same object.
    #[inline]
    pub fn is_identical(self, other: Ref) -> bool {
        (self.payload, self.tag) == (other.payload, other.tag)
    }

    pub fn is_nullish(self) -> bool {
        matches!(self.type_of(), Type::Undefined | Type::Null)
    }

    pub fn is_array(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { sys::JS_IsArray(self.raw()) }
    }

    pub fn is_error(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { sys::JS_IsError(self.raw()) }
    }
}

impl Js {
    pub const UNDEFINED: Js = Js::immediate(sys::JS_TAG_UNDEFINED as i64, 0);
    pub const NULL: Js = Js::immediate(sys::JS_TAG_NULL as i64, 0);

    /// A value that is never freed, and so needs no context.
    #[inline]
    pub(super) const fn immediate(tag: i64, bits: u64) -> Js {
        let word = NonZeroUsize::new(1 << 8 | tag as usize).expect("a bit is set");
        Js { payload: ptr::without_provenance_mut(bits as usize), word }
    }

    /// Takes over a reference.
    #[inline]
    pub(super) fn adopt(value: Ref, context: *mut sys::JSContext) -> Js {
        let word = context.expose_provenance() << 8 | value.tag as usize & (TOP_BYTE | 0xff);
        Js { payload: value.payload, word: NonZeroUsize::new(word).expect("the context is not null") }
    }

    #[inline]
    pub fn boolean(value: bool) -> Js {
        Js::immediate(sys::JS_TAG_BOOL as i64, value.into())
    }

    #[inline]
    pub fn number(number: f64) -> Js {
        let integer = number as i32;
        match f64::from(integer).to_bits() == number.to_bits() {
            true => Js::immediate(sys::JS_TAG_INT as i64, (integer as u32).into()),
            false => Js::immediate(sys::JS_TAG_FLOAT64 as i64, number.to_bits()),
        }
    }

    #[inline]
    pub fn get(&self) -> Ref<'_> {
        let tag = i64::from(self.word.get() as i8) | (self.word.get() & TOP_BYTE) as i64;
        Ref { payload: self.payload, tag, owner: PhantomData }
    }

    /// Gives up the reference without dropping it.
    #[inline]
    pub(super) fn into_raw(self) -> sys::JSValue {
        std::mem::ManuallyDrop::new(self).get().raw()
    }

    pub(super) fn as_module(&self) -> *mut sys::JSModuleDef {
        assert_eq!(self.get().tag, i64::from(sys::JS_TAG_MODULE));
        self.payload.cast()
    }

    #[inline]
    fn context(&self) -> *mut sys::JSContext {
        ptr::with_exposed_provenance_mut((self.word.get() & !TOP_BYTE) >> 8)
    }

    #[inline]
    pub(super) fn share(value: Ref, context: *mut sys::JSContext) -> Js {
        if value.tag < 0 {
            // SAFETY: negative tags are pointers to counted allocations.
            unsafe { *layout::references(value.payload) += 1 };
        }
        Js::adopt(value, context)
    }
}

impl Clone for Js {
    fn clone(&self) -> Js {
        Js::share(self.get(), self.context())
    }
}

impl Drop for Js {
    #[inline]
    fn drop(&mut self) {
        if self.get().tag < 0 {
            // SAFETY: this is one of the value's references, and its `Vm` is alive.
            unsafe {
                match &mut *layout::references(self.payload) {
                    count @ 2.. => *count -= 1,
                    // The engine is wrecked.
                    _ if sys::JS_GetContextOpaque(self.context()).is_null() => {}
                    _ => sys::JS_FreeValue(self.context(), self.get().raw()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_byte_that_is_not_ascii_is_seen_anywhere() {
        for length in 0..40 {
            let with = |place| Vec::from_iter((0..length).map(|at| if at == place { 0x80 } else { 0x7f }));
            assert!((0..=length).all(|place| super::is_ascii(&with(place)) == (place == length)));
        }
    }
}
