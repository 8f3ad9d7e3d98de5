//! Making JavaScript values.

use std::cell::RefCell;
use std::ffi::{CString, c_int, c_void};
use std::ptr::{self, NonNull};

use rquickjs_sys as sys;
use smallvec::SmallVec;

use super::ask::check;
use super::escape::in_engine;
use super::{Attempt, Js, Ref, Template, Thrown, Vm, layout};

/// Each length has a template of its own, as large as the array.
const MAX_TEMPLATE_ARRAY_LENGTH: usize = 128;

unsafe extern "C" {
    fn hence_new_ascii(context: *mut sys::JSContext, text: *const u8, length: usize) -> sys::JSValue;
    fn hence_new_pending_promise(context: *mut sys::JSContext) -> sys::JSValue;
    fn hence_settle(
        context: *mut sys::JSContext,
        promise: sys::JSValue,
        value: sys::JSValue,
        is_rejected: bool,
    );
    fn hence_promise_all(
        context: *mut sys::JSContext,
        count: c_int,
        promises: *const sys::JSValue,
    ) -> sys::JSValue;
}

/// Parts of the engine that are needed all the time. They are never given back.
pub(super) struct Known {
    pub object_prototype: Ref<'static>,
    pub array_prototype: Ref<'static>,
    empty_template: Template,
    /// Of frozen arrays, by their length. Made as they are needed.
    array_templates: RefCell<Vec<Template>>,
    pub keys: RefCell<Vec<(&'static str, super::Key)>>,
    promise_template: Template,
    promise_class: sys::JSClassID,
    token_class: sys::JSClassID,
    pub lazy_class: sys::JSClassID,
}

impl Known {
    /// # Safety
    /// The context is new, and has all its built-ins.
    pub unsafe fn new(runtime: *mut sys::JSRuntime, context: *mut sys::JSContext) -> Known {
        unsafe {
            let promise = sys::JS_NewSettledPromise(context, false, sys::JS_UNDEFINED);
            let object = sys::JS_NewObject(context);
            let template = |value| {
                Ref::new(value).own_fields().and_then(|it| it.pin()).expect("new objects share shapes")
            };
            let array_prototype = sys::JS_GetPrototype(context, sys::JS_NewArray(context));
            let empty_array = sys::JS_NewObjectProto(context, array_prototype);
            sys::JS_DefinePropertyValueStr(context, empty_array, c"length".as_ptr(), sys::JS_NULL, 0);
            let mut token_class = 0;
            let class = sys::JSClassDef { class_name: c"Object".as_ptr(), ..std::mem::zeroed() };
            sys::JS_NewClass(runtime, sys::JS_NewClassID(runtime, &raw mut token_class), &raw const class);
            Known {
                object_prototype: Ref::new(sys::JS_GetPrototype(context, object)),
                array_prototype: Ref::new(array_prototype),
                array_templates: vec![template(empty_array)].into(),
                empty_template: template(object),
                keys: RefCell::default(),
                promise_template: template(promise),
                promise_class: sys::JS_GetClassID(promise),
                token_class,
                lazy_class: super::lazy::new_class(runtime),
            }
        }
    }
}

/// An interned property name.
pub struct Atom<'a>(sys::JSAtom, &'a Vm);

impl Atom<'_> {
    pub(super) fn raw(&self) -> sys::JSAtom {
        self.0
    }
}

impl Drop for Atom<'_> {
    fn drop(&mut self) {
        // SAFETY: this is one of the atom's references.
        unsafe { sys::JS_FreeAtom(self.1.context, self.0) };
    }
}

/// The elements of an array that is yet to be made.
pub struct ArrayBuilder<'a>(SmallVec<[sys::JSValue; 32]>, &'a Vm);

impl ArrayBuilder<'_> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn push(&mut self, element: Js) {
        self.0.push(element.into_raw());
    }

    #[inline]
    pub fn finish(&mut self) -> Attempt<Js> {
        // SAFETY: the call takes over the elements, even if it fails.
        let array = unsafe { sys::JS_NewArrayFrom(self.1.context, self.0.len() as _, self.0.as_ptr()) };
        self.0.clear();
        self.1.own(array)
    }
}

impl Drop for ArrayBuilder<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|element| drop(self.1.own(*element)));
    }
}

/// A promise that only its holder can settle.
pub struct Pending(Js);

#[derive(Clone, Copy)]
pub enum ErrorKind {
    Type,
    Range,
    Syntax,
    Reference,
}

/// A tree of frozen objects that belongs to no call, and that the collector does not walk.
/// It is leaked, until its `Vm` goes, unless it is handed to [`Vm::release`].
#[derive(Clone, Copy)]
pub struct Frozen {
    root: NonNull<c_void>,
    bytes: usize,
}

// SAFETY, for each call below: the context is alive, and so is every `Ref`. A call that takes over a
// reference is given one by `into_raw`.
impl Vm {
    #[inline]
    pub fn string(&self, text: &str) -> Attempt<Js> {
        if super::value::is_ascii(text.as_bytes()) {
            return self.ascii(text);
        }
        self.own(unsafe { sys::JS_NewStringLen(self.context, text.as_ptr().cast(), text.len() as _) })
    }

    /// As `string`, for text that is all ASCII. Any other would come out garbled.
    #[inline]
    pub fn ascii(&self, text: &str) -> Attempt<Js> {
        debug_assert!(text.is_ascii());
        self.own(unsafe { hence_new_ascii(self.context, text.as_ptr(), text.len()) })
    }

    pub fn atom(&self, name: &str) -> Attempt<Atom<'_>> {
        // `JS_NewAtomLen` can mistake UTF-8 for Latin-1.
        if !name.is_ascii() {
            return self.atom_of(self.string(name)?.get());
        }
        self.own_atom(unsafe { sys::JS_NewAtomLen(self.context, name.as_ptr().cast(), name.len() as _) })
    }

    pub fn atom_of(&self, name: Ref) -> Attempt<Atom<'_>> {
        self.own_atom(unsafe { sys::JS_ValueToAtom(self.context, name.raw()) })
    }

    fn own_atom(&self, atom: sys::JSAtom) -> Attempt<Atom<'_>> {
        if atom == 0 { Err(Thrown) } else { Ok(Atom(atom, self)) }
    }

    pub fn object(&self) -> Attempt<Js> {
        self.own(unsafe { sys::JS_NewObject(self.context) })
    }

    pub fn empty_template(&self) -> Template {
        self.known.empty_template
    }

    /// With one more property. `None` if it has that one already.
    pub fn extend_template(
        &self,
        template: Template,
        name: &Atom,
        writable: bool,
    ) -> Attempt<Option<Template>> {
        let model = self.cast(template, (0..template.len()).map(|_| Js::NULL), true)?;
        self.define(model.get(), name, Js::NULL, writable)?;
        Ok(model
            .get()
            .own_fields()
            .filter(|fields| fields.len() > template.len())
            .and_then(|fields| fields.pin()))
    }

    /// An object with these values for the properties of `template`, which this `Vm` made.
    #[inline]
    pub fn cast(
        &self,
        template: Template,
        values: impl ExactSizeIterator<Item = Js>,
        extensible: bool,
    ) -> Attempt<Js> {
        assert_eq!(values.len(), template.len());
        self.own(unsafe { template.cast(self.context, values.map(Js::into_raw), extensible) }.ok_or(Thrown)?)
    }

    /// Adds an enumerable property. Unless it is `writable` it can be neither changed nor deleted.
    pub fn define(&self, object: Ref, name: &Atom, value: Js, writable: bool) -> Attempt<()> {
        let flags = if writable { sys::JS_PROP_C_W_E } else { sys::JS_PROP_ENUMERABLE };
        let (object, value) = (object.raw(), value.into_raw());
        check(unsafe { sys::JS_DefinePropertyValue(self.context, object, name.0, value, flags as _) })
            .map(drop)
    }

    /// Adds or replaces a property that is not enumerable, as a method is.
    pub fn install(&self, object: Ref, name: &str, value: Js) -> Attempt<()> {
        let (name, flags) = (self.atom(name)?, sys::JS_PROP_WRITABLE | sys::JS_PROP_CONFIGURABLE);
        let (object, value) = (object.raw(), value.into_raw());
        check(unsafe { sys::JS_DefinePropertyValue(self.context, object, name.0, value, flags as _) })
            .map(drop)
    }

    /// Freezes an object whose properties are not writable. Unlike `Object.freeze`, it keeps its shape shared.
    pub fn prevent_extensions(&self, object: Ref) -> Attempt<()> {
        check(unsafe { sys::JS_PreventExtensions(self.context, object.raw()) }).map(drop)
    }

    pub fn frozen_array(&self, elements: impl ExactSizeIterator<Item = Js>) -> Attempt<Js> {
        let length = elements.len();
        if length > MAX_TEMPLATE_ARRAY_LENGTH {
            let array = self.array_of(elements.map(Ok))?;
            return check(unsafe { sys::JS_FreezeObject(self.context, array.get().raw()) }).map(|_| array);
        }
        let mut templates = self.known.array_templates.borrow_mut();
        for index in templates.len() - 1..length {
            let longer = self.extend_template(templates[index], &self.atom(&index.to_string())?, false)?;
            templates.push(longer.expect("each index is new"));
        }
        let values = [Js::number(length as f64)].into_iter().chain(elements).map(Js::into_raw);
        self.own(unsafe { templates[length].cast_array(self.context, values) }.ok_or(Thrown)?)
    }

    #[inline]
    pub fn array(&self) -> ArrayBuilder<'_> {
        ArrayBuilder(SmallVec::new(), self)
    }

    #[inline]
    pub fn array_of(&self, elements: impl IntoIterator<Item = Attempt<Js>>) -> Attempt<Js> {
        let mut array = self.array();
        for element in elements {
            array.push(element?);
        }
        array.finish()
    }

    pub fn set_element(&self, array: Ref, index: u32, value: Js) -> Attempt<()> {
        check(unsafe { sys::JS_SetPropertyUint32(self.context, array.raw(), index, value.into_raw()) })
            .map(drop)
    }

    /// An object that carries a number which JavaScript can neither see nor forge.
    pub fn token(&self, prototype: Ref, number: usize) -> Attempt<Js> {
        let class = self.known.token_class;
        let token = self.own(unsafe { sys::JS_NewObjectProtoClass(self.context, prototype.raw(), class) })?;
        unsafe { sys::JS_SetOpaque(token.get().raw(), ptr::without_provenance_mut(number + 1)) };
        Ok(token)
    }

    /// The template of objects like this new one.
    pub fn template_of(&self, model: Ref) -> Template {
        model.own_fields().and_then(|fields| fields.pin()).expect("new objects share shapes")
    }

    /// As [`Vm::token`], with these values for the properties of `template`.
    #[inline]
    pub fn cast_token<const N: usize>(
        &self,
        template: Template,
        values: [Js; N],
        number: usize,
    ) -> Attempt<Js> {
        let token = self.cast(template, values.into_iter(), true)?;
        unsafe { token.get().set_class(self.known.token_class, ptr::without_provenance_mut(number + 1)) };
        Ok(token)
    }

    #[inline]
    pub fn token_number(&self, value: Ref) -> Option<usize> {
        unsafe { sys::JS_GetOpaque(value.raw(), self.known.token_class) }.addr().checked_sub(1)
    }

    /// A new promise, and the means of settling it.
    pub fn promise(&self) -> Attempt<(Js, Pending)> {
        let promise = self.own(unsafe { hence_new_pending_promise(self.context) })?;
        Ok((promise.clone(), Pending(promise)))
    }

    /// Fulfils a promise with a value that is not a thenable, or rejects it. This runs no JavaScript.
    pub fn settle(&self, promise: Pending, outcome: Result<Js, Js>) {
        let (Ok(value) | Err(value)) = &outcome;
        unsafe { hence_settle(self.context, promise.0.get().raw(), value.get().raw(), outcome.is_err()) };
    }

    /// As `Promise.all(promises)`, unless that could run JavaScript or is bound to fail.
    #[inline]
    pub fn promise_all(&self, promises: &[Ref]) -> Attempt<Option<Js>> {
        // It looks for `then` along each value's chain of prototypes, and both may be long.
        let all = self.own(in_engine(|| unsafe {
            hence_promise_all(self.context, promises.len() as _, promises.as_ptr().cast())
        }))?;
        Ok((all.get().type_of() == super::Type::Object).then_some(all))
    }

    /// As `Promise.resolve(value)`, for a value that is not a thenable.
    #[inline]
    pub fn fulfilled(&self, value: Js) -> Attempt<Js> {
        let Known { promise_template, promise_class, .. } = self.known;
        self.own(
            unsafe { promise_template.cast_promise(self.context, promise_class, || value.into_raw()) }
                .ok_or(Thrown)?,
        )
    }

    /// As `Promise.resolve(value)`.
    pub fn resolved(&self, value: Js) -> Attempt<Js> {
        // This looks up `constructor` and `then`, which may be getters.
        self.own(in_engine(|| unsafe { sys::JS_NewSettledPromise(self.context, false, value.get().raw()) }))
    }

    /// As `new Error(message)`.
    pub fn error(&self, message: &str) -> Attempt<Js> {
        let error = self.own(unsafe { sys::JS_NewError(self.context) })?;
        self.install(error.get(), "message", self.string(message)?).map(|()| error)
    }

    #[cold]
    pub fn throw(&self, value: Js) -> Thrown {
        unsafe { sys::JS_Throw(self.context, value.into_raw()) };
        Thrown
    }

    /// Throws a plain `Error`.
    #[cold]
    pub fn throw_error(&self, message: &str) -> Thrown {
        self.error(message).map_or_else(|thrown| thrown, |error| self.throw(error))
    }

    #[cold]
    pub fn throw_new(&self, kind: ErrorKind, message: impl AsRef<str>) -> Thrown {
        let message = CString::new(message.as_ref().replace('\0', " ")).unwrap_or_default();
        let throw = match kind {
            ErrorKind::Type => sys::JS_ThrowTypeError,
            ErrorKind::Range => sys::JS_ThrowRangeError,
            ErrorKind::Syntax => sys::JS_ThrowSyntaxError,
            ErrorKind::Reference => sys::JS_ThrowReferenceError,
        };
        unsafe { throw(self.context, c"%s".as_ptr(), message.as_ptr()) };
        Thrown
    }

    /// `make` must run no JavaScript, and return a new object or array whose parts will never change.
    pub fn make_frozen(&self, make: impl FnOnce() -> Attempt<Js>) -> Attempt<Frozen> {
        let heap = &self.shared.heap;
        let before = heap.allocated();
        let root = make()?;
        assert!(root.get().type_of() == super::Type::Object);
        let bytes = heap.allocated().saturating_sub(before);
        heap.count_frozen(bytes as isize);
        unsafe {
            layout::hide(root.get());
            Ok(Frozen { root: NonNull::new_unchecked(root.into_raw().u.ptr), bytes })
        }
    }

    /// `frozen` must be this `Vm`'s, and not yet released.
    #[inline]
    pub fn frozen_root(&self, frozen: Frozen) -> Js {
        self.keep(unsafe { Ref::new(sys::JS_MKPTR(sys::JS_TAG_OBJECT, frozen.root.as_ptr())) })
    }

    /// `frozen` must be this `Vm`'s, and not yet released.
    pub fn release(&self, frozen: Frozen) {
        if self.is_wrecked() {
            return;
        }
        let root = sys::JS_MKPTR(sys::JS_TAG_OBJECT, frozen.root.as_ptr());
        let heap = &self.shared.heap;
        let before = heap.in_use();
        unsafe {
            layout::show(self.context, Ref::new(root));
            sys::JS_FreeValue(self.context, root);
        }
        heap.count_frozen(-(frozen.bytes as isize));
        heap.orphans.update(|count| count + u64::from(heap.in_use() > before));
    }

    /// How often a release has left bytes in the heap, which then count for whichever call is running.
    pub fn orphans(&self) -> u64 {
        self.shared.heap.orphans.get()
    }
}
