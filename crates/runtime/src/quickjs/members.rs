//! An object's members, as `JSON.stringify` lists and converts them.
//!
//! A getter or a `toJSON` may change anything, the object that is being listed included. So a list of keys is
//! a snapshot, and a value is read in place only while the object still has the shape that was listed.

use std::ffi::{c_int, c_void};
use std::{ptr, slice};

use rquickjs_sys as sys;

use super::ask::check;
use super::escape::in_engine;
use super::layout::INDEX_ATOM;
use super::{Attempt, Characters, Fields, Js, Ref, Vm};

unsafe extern "C" {
    fn hence_is_data(object: sys::JSValue) -> bool;
    fn hence_to_json(context: *mut sys::JSContext, value: sys::JSValue, key: sys::JSAtom) -> sys::JSValue;
    fn hence_is_raw_json(value: sys::JSValue) -> bool;
    fn hence_opaque_kind(context: *mut sys::JSContext, value: sys::JSValue) -> *const std::ffi::c_char;
    fn hence_array_length(context: *mut sys::JSContext, value: sys::JSValue, length: *mut i64) -> c_int;
    fn hence_share_keys(context: *mut sys::JSContext, object: sys::JSValue) -> *mut c_void;
    fn hence_free_shape(context: *mut sys::JSContext, shape: *mut c_void);
    fn hence_characters(string: sys::JSValue, length: *mut usize, is_wide: *mut bool) -> *const c_void;
}

/// The name of a property, or an index. Something else keeps it alive.
#[derive(Clone, Copy, PartialEq)]
pub struct Key(sys::JSAtom);

impl Key {
    /// The key of a value that is nobody's member.
    pub const NONE: Key = Key(0);
    pub const MESSAGE: Key = Key(sys::JS_ATOM_message as sys::JSAtom);

    /// `index` must be below 2^31.
    pub fn index(index: u32) -> Key {
        Key(index | INDEX_ATOM)
    }

    /// Keys that were made one after another have numbers that differ in their low bits.
    pub fn number(self) -> usize {
        self.0 as usize
    }
}

/// The keys that `Object.keys` gave at one moment.
pub struct Keys<'a> {
    vm: &'a Vm,
    source: Source<'a>,
}

enum Source<'a> {
    /// A reference to the shape that the object had, and that shape's properties.
    Shape(*mut c_void, Fields<'a>),
    List(*mut sys::JSPropertyEnum, u32),
}

impl Keys<'_> {
    /// How many places there are. Some may have no key.
    #[inline]
    pub fn len(&self) -> usize {
        match self.source {
            Source::Shape(_, fields) => fields.len(),
            Source::List(_, count) => count as usize,
        }
    }

    /// The key at a place, if it has one.
    #[inline]
    pub fn key(&self, place: usize) -> Option<Key> {
        match self.source {
            Source::Shape(_, fields) => fields.enumerable_key(place).map(Key),
            // SAFETY: the list has `count` entries.
            Source::List(list, count) => {
                (place < count as usize).then(|| Key(unsafe { (*list.add(place)).atom }))
            }
        }
    }

    /// The object's value for the key at a place, if it is plain to see. It lasts until JavaScript next runs.
    #[inline]
    pub fn value_in_place<'b>(&self, object: Ref<'b>, place: usize) -> Option<Ref<'b>> {
        let Source::Shape(_, listed) = self.source else { return None };
        object.own_fields_if_like(listed)?.value(place)
    }
}

impl Drop for Keys<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: each gives back what it was made with.
        match self.source {
            Source::Shape(shape, _) => unsafe { hence_free_shape(self.vm.context, shape) },
            Source::List(list, count) => unsafe { sys::JS_FreePropertyEnum(self.vm.context, list, count) },
        }
    }
}

// SAFETY, for each call below: the context is alive, and so is every `Ref` and `Key`.
impl Vm {
    /// Whether it is an ordinary object or an array, and plainly has no `toJSON`. It runs no JavaScript.
    #[inline]
    pub fn is_data(&self, value: Ref) -> bool {
        value.type_of() == super::Type::Object && unsafe { hence_is_data(value.raw()) }
    }

    /// Whether literals are data, which they are unless someone has given all objects or all arrays a `toJSON`.
    pub fn are_literals_data(&self) -> bool {
        self.is_data(self.known.object_prototype) && self.is_data(self.known.array_prototype)
    }

    /// What stands for a value in JSON: the result of its `toJSON`, the primitive in its box, or `undefined`.
    pub fn to_json(&self, value: Ref, key: Key) -> Attempt<Js> {
        self.own(in_engine(|| unsafe { hence_to_json(self.context, value.raw(), key.0) }))
    }

    /// Whether `JSON.rawJSON` made it.
    pub fn is_raw_json(&self, value: Ref) -> bool {
        unsafe { hence_is_raw_json(value.raw()) }
    }

    /// Such as "a Map", for an object whose contents are not among its properties.
    pub fn opaque_kind(&self, value: Ref) -> Option<&'static str> {
        let kind = unsafe { hence_opaque_kind(self.context, value.raw()) };
        // SAFETY: it is a literal.
        (!kind.is_null()).then(|| unsafe { std::ffi::CStr::from_ptr(kind) }.to_str().unwrap_or_default())
    }

    /// The length of an array, or of a proxy for one.
    pub fn array_length(&self, value: Ref) -> Attempt<Option<usize>> {
        let mut length = 0;
        let is_array =
            check(in_engine(|| unsafe { hence_array_length(self.context, value.raw(), &raw mut length) }))?;
        Ok(is_array.then_some(length as usize))
    }

    /// The keys of an ordinary object, if its shape has them in order. It runs no JavaScript.
    #[inline]
    pub fn keys_in_place<'a>(&'a self, object: Ref<'a>) -> Option<Keys<'a>> {
        let fields = object.own_fields()?;
        let shape = unsafe { hence_share_keys(self.context, object.raw()) };
        (!shape.is_null()).then(|| Keys { vm: self, source: Source::Shape(shape, fields) })
    }

    /// The keys of any object.
    pub fn list_keys(&self, object: Ref) -> Attempt<Keys<'_>> {
        let (mut list, mut count) = (ptr::null_mut(), 0);
        let flags = (sys::JS_GPN_STRING_MASK | sys::JS_GPN_ENUM_ONLY) as _;
        check(in_engine(|| unsafe {
            sys::JS_GetOwnPropertyNames(self.context, &raw mut list, &raw mut count, object.raw(), flags)
        }))?;
        Ok(Keys { vm: self, source: Source::List(list, count) })
    }

    /// The key for a name that natives often need. It is kept for good.
    #[inline]
    pub fn key(&self, name: &'static str) -> Attempt<Key> {
        if let Some(&(_, key)) = self.known.keys.borrow().iter().find(|(known, _)| ptr::eq(*known, name)) {
            return Ok(key);
        }
        let key = Key(std::mem::ManuallyDrop::new(self.atom(name)?).raw());
        self.known.keys.borrow_mut().push((name, key));
        Ok(key)
    }

    /// As `object[key]`.
    pub fn member(&self, object: Ref, key: Key) -> Attempt<Js> {
        self.own(in_engine(|| unsafe { sys::JS_GetProperty(self.context, object.raw(), key.0) }))
    }

    /// The string that a key stands for.
    pub fn key_name(&self, key: Key) -> Attempt<Js> {
        self.own(unsafe { sys::JS_AtomToString(self.context, key.0) })
    }

    /// Keeps `new` alive in place of `old`, which this has kept so far unless it is [`Key::NONE`].
    pub fn keep_key(&self, new: Key, old: Key) {
        unsafe {
            sys::JS_DupAtom(self.context, new.0);
            sys::JS_FreeAtom(self.context, old.0);
        }
    }

    /// Shows the characters of any string. One that is in several pieces is joined first.
    pub fn with_characters<T>(&self, string: Ref, read: impl FnOnce(Characters) -> T) -> Attempt<T> {
        let whole = self.own(in_engine(|| unsafe { sys::JS_ToString(self.context, string.raw()) }))?;
        let (mut length, mut is_wide) = (0, false);
        Ok(read(unsafe {
            let first = hence_characters(whole.get().raw(), &raw mut length, &raw mut is_wide);
            match is_wide {
                true => Characters::Utf16(slice::from_raw_parts(first.cast(), length)),
                false => Characters::Latin1(slice::from_raw_parts(first.cast(), length)),
            }
        }))
    }
}
