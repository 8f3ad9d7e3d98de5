//! Making objects, arrays and promises whole, from a template, and not a property at a time.

use rquickjs_sys as sys;

use super::{
    CLASS_ARRAY, CLASS_OBJECT, EXOTIC, EXTENSIBLE, Object, PromiseState, Template, add_object, close,
    references,
};

impl Template {
    /// Of a pinned template.
    #[inline]
    pub fn len(self) -> usize {
        // SAFETY: it is pinned.
        unsafe { (*self.0).count as usize }
    }

    /// A new object, which takes over `values`. `None` if there is no memory, with an exception pending.
    ///
    /// # Safety
    /// The template is pinned in `context`, and there is a value for each of its properties.
    #[inline]
    pub(in crate::quickjs) unsafe fn cast(
        self,
        context: *mut sys::JSContext,
        values: impl Iterator<Item = sys::JSValue>,
        extensible: bool,
    ) -> Option<sys::JSValue> {
        unsafe {
            let object = allocate::<Object>(context, 1)?;
            let Some(slots) = allocate::<sys::JSValue>(context, (*self.0).capacity as usize) else {
                sys::js_free(context, object.cast());
                return None;
            };
            values.enumerate().for_each(|(index, value)| slots.add(index).write(value));
            let flags = if extensible { EXTENSIBLE } else { 0 };
            object.write(Object { flags, class: CLASS_OBJECT, shape: self.0, slots, ..std::mem::zeroed() });
            *references(self.0.cast()) += 1;
            *references(object.cast()) = 1;
            // The byte before the count tells the collector what this is: an object, not yet visited.
            references(object.cast()).cast::<u8>().sub(1).write(0);
            add_object(context, object);
            Some(sys::JS_MKPTR(sys::JS_TAG_OBJECT, object.cast()))
        }
    }

    /// A frozen array, which keeps its length and then its elements as read-only properties.
    ///
    /// # Safety
    /// As for `cast`, and the template has those properties.
    pub(in crate::quickjs) unsafe fn cast_array(
        self,
        context: *mut sys::JSContext,
        values: impl Iterator<Item = sys::JSValue>,
    ) -> Option<sys::JSValue> {
        unsafe {
            let array = self.cast(context, values, false)?;
            let object = array.u.ptr.cast::<Object>();
            ((*object).class, (*object).flags) = (CLASS_ARRAY, EXOTIC);
            Some(array)
        }
    }

    /// A fulfilled promise, which takes over `result`. `Promise.resolve` would make two functions,
    /// call one, and throw both away.
    ///
    /// # Safety
    /// The template is that of a new promise in `context`, and `class` is its class.
    #[inline]
    pub(in crate::quickjs) unsafe fn cast_promise(
        self,
        context: *mut sys::JSContext,
        class: sys::JSClassID,
        result: impl FnOnce() -> sys::JSValue,
    ) -> Option<sys::JSValue> {
        unsafe {
            let state = allocate::<PromiseState>(context, 1)?;
            let Some(promise) = self.cast(context, std::iter::empty(), true) else {
                sys::js_free(context, state.cast());
                return None;
            };
            let fulfilled = sys::JSPromiseStateEnum_JS_PROMISE_FULFILLED;
            state.write(PromiseState { state: fulfilled, result: result(), ..std::mem::zeroed() });
            close(&raw mut (*state).reactions[0]);
            close(&raw mut (*state).reactions[1]);
            let object = promise.u.ptr.cast::<Object>();
            ((*object).class, (*object).opaque) = (class as u16, state.cast());
            Some(promise)
        }
    }
}

#[inline]
unsafe fn allocate<T>(context: *mut sys::JSContext, count: usize) -> Option<*mut T> {
    let memory = unsafe { sys::js_malloc(context, (count * size_of::<T>()) as _) };
    (!memory.is_null()).then_some(memory.cast())
}
