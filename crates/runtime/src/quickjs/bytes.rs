//! Buffers and their views.

use std::slice;

use rquickjs_sys as sys;

use super::{Attempt, Js, Ref, Thrown, Vm};

// SAFETY, for each call below: the context is alive, and so is every `Ref`.
impl Vm {
    /// A copy of what an `ArrayBuffer`, a typed array or a `DataView` holds. `None` for any other value.
    pub fn bytes(&self, value: Ref) -> Attempt<Option<Vec<u8>>> {
        let is_view =
            unsafe { sys::JS_GetTypedArrayType(value.raw()) >= 0 || sys::JS_IsDataView(value.raw()) };
        let number = |name| Ok(self.property(value, name)?.get().as_number().unwrap_or(0.0) as usize);
        let (buffer, skipped) = match is_view {
            true => (self.property(value, "buffer")?, number("byteOffset")?),
            false if unsafe { sys::JS_IsArrayBuffer(value.raw()) } => (self.keep(value), 0),
            false => return Ok(None),
        };
        let (wanted, mut length) = (number("byteLength")?, 0);
        // As is one that has been transferred, which the engine would refuse to show.
        if wanted == 0 {
            return Ok(Some(Vec::new()));
        }
        let first = unsafe { sys::JS_GetArrayBuffer(self.context, &raw mut length, buffer.get().raw()) };
        if first.is_null() {
            return Err(Thrown);
        }
        // The properties above may be the app's own getters, so they are not trusted.
        let whole = unsafe { slice::from_raw_parts(first, length as usize) };
        Ok(whole.get(skipped..).and_then(|rest| rest.get(..wanted)).map(<[u8]>::to_vec))
    }

    /// A `Uint8Array`, with a buffer of just that length.
    pub fn byte_array(&self, bytes: &[u8]) -> Attempt<Js> {
        self.own(unsafe { sys::JS_NewUint8ArrayCopy(self.context, bytes.as_ptr(), bytes.len() as _) })
    }

    /// The name of the built-in class that an object was made as, whatever its prototype is now.
    pub fn class_name(&self, object: Ref) -> Attempt<Js> {
        assert!(object.type_of() == super::Type::Object);
        if unsafe { sys::JS_IsProxy(object.raw()) } {
            return self.string("Proxy");
        }
        unsafe {
            let atom = sys::JS_GetClassName(self.runtime, sys::JS_GetClassID(object.raw()));
            let name = self.own(sys::JS_AtomToString(self.context, atom));
            sys::JS_FreeAtom(self.context, atom);
            name
        }
    }
}
