//! What can be asked of JavaScript values.

use std::borrow::Cow;
use std::slice;

use rquickjs_sys as sys;

use super::escape::in_engine;
use super::{Attempt, Js, Ref, Thrown, Type, Vm};

pub enum Promise {
    Pending,
    Fulfilled(Js),
    Rejected(Js),
}

// SAFETY, for each call below: the context is alive, and so is every `Ref`.
impl Vm {
    /// Takes over what QuickJS returned.
    #[inline]
    pub(super) fn own(&self, raw: sys::JSValue) -> Attempt<Js> {
        if raw.tag == i64::from(sys::JS_TAG_EXCEPTION) { Err(Thrown) } else { Ok(self.adopt(raw)) }
    }

    #[inline]
    fn adopt(&self, raw: sys::JSValue) -> Js {
        Js::adopt(unsafe { Ref::new(raw) }, self.context)
    }

    #[inline]
    pub fn keep(&self, value: Ref) -> Js {
        Js::share(value, self.context)
    }

    pub fn catch(&self, _: Thrown) -> Js {
        self.adopt(unsafe { sys::JS_GetException(self.context) })
    }

    pub fn global(&self) -> Js {
        self.adopt(unsafe { sys::JS_GetGlobalObject(self.context) })
    }

    pub fn is_function(&self, value: Ref) -> bool {
        unsafe { sys::JS_IsFunction(self.context, value.raw()) }
    }

    pub fn is_same(&self, a: Ref, b: Ref) -> bool {
        unsafe { sys::JS_IsSameValue(self.context, a.raw(), b.raw()) }
    }

    pub fn call(&self, function: Ref, this: Ref, arguments: &[Ref]) -> Attempt<Js> {
        // QuickJS copies the arguments before it changes them.
        let first = arguments.as_ptr().cast_mut().cast();
        self.own(in_engine(|| unsafe {
            sys::JS_Call(self.context, function.raw(), this.raw(), arguments.len() as _, first)
        }))
    }

    pub fn property(&self, object: Ref, name: &str) -> Attempt<Js> {
        let name = self.atom(name)?;
        self.own(in_engine(|| unsafe { sys::JS_GetProperty(self.context, object.raw(), name.raw()) }))
    }

    pub fn delete(&self, object: Ref, name: &str) -> Attempt<()> {
        check(unsafe { sys::JS_DeleteProperty(self.context, object.raw(), self.atom(name)?.raw(), 0) })
            .map(drop)
    }

    pub fn length(&self, array: Ref) -> Attempt<u32> {
        Ok(self.property(array, "length")?.get().as_number().unwrap_or(0.0) as u32)
    }

    #[inline]
    pub fn element(&self, array: Ref, index: u32) -> Attempt<Js> {
        self.check_time()?;
        match array.elements().and_then(|elements| elements.get(index as usize)) {
            Some(element) => Ok(self.keep(*element)),
            None => {
                self.own(in_engine(|| unsafe { sys::JS_GetPropertyUint32(self.context, array.raw(), index) }))
            }
        }
    }

    /// As `Object.keys`.
    pub fn keys(&self, object: Ref) -> Attempt<Vec<String>> {
        let keys = self.list_keys(object)?;
        let name = |key| {
            self.check_time()?;
            self.display(self.key_name(key)?.get())
        };
        (0..keys.len()).filter_map(|place| keys.key(place)).map(name).collect()
    }

    /// `None` unless it is a promise.
    pub fn promise_state(&self, value: Ref) -> Option<Promise> {
        let result = || self.adopt(unsafe { sys::JS_PromiseResult(self.context, value.raw()) });
        match unsafe { sys::JS_PromiseState(self.context, value.raw()) } {
            sys::JSPromiseStateEnum_JS_PROMISE_PENDING => Some(Promise::Pending),
            sys::JSPromiseStateEnum_JS_PROMISE_FULFILLED => Some(Promise::Fulfilled(result())),
            sys::JSPromiseStateEnum_JS_PROMISE_REJECTED => Some(Promise::Rejected(result())),
            _ => None,
        }
    }

    /// Of an array as a literal would make it, frozen or not.
    #[inline]
    pub fn plain_elements<'a>(&self, value: Ref<'a>) -> Option<&'a [Ref<'a>]> {
        value.plain_elements(self.known.array_prototype)
    }

    /// A string's text, borrowed if it is ASCII. `None` if it is not a string, or has a lone surrogate.
    #[inline]
    pub fn text<'a>(&self, value: Ref<'a>) -> Attempt<Option<Cow<'a, str>>> {
        self.check_time()?;
        match value.as_ascii() {
            Some(text) => Ok(Some(Cow::Borrowed(text))),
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
            let text = in_engine(|| sys::JS_ToCStringLen2(self.context, &raw mut length, value.raw(), false));
            if text.is_null() {
                return Err(Thrown);
            }
            let result = read(slice::from_raw_parts(text.cast(), length as usize));
            sys::JS_FreeCString(self.context, text);
            Ok(result)
        }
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
