//! Reading objects, arrays and strings in place, with no copy made and no code run.

use std::ffi::c_void;
use std::slice;

use rquickjs_sys as sys;

use super::{
    CLASS_ARRAY, EXOTIC, FAST_ARRAY, INDEX_ATOM, Object, Property, Shape, StringHeader, Template, references,
};
use crate::quickjs::Ref;

pub enum Characters<'a> {
    Latin1(&'a [u8]),
    Utf16(&'a [u16]),
}

/// The own properties of an object.
#[derive(Clone, Copy)]
pub struct Fields<'a> {
    shape: *mut Shape,
    properties: &'a [Property],
    slots: *mut sys::JSValue,
}

impl<'a> Fields<'a> {
    /// `None` if only this object may have its shape.
    pub fn pin(self) -> Option<Template> {
        // SAFETY: the object keeps its shape alive. A shared shape is copied before it is changed.
        unsafe {
            ((*self.shape).flags & 1 == 1).then(|| {
                *references(self.shape.cast()) += 1;
                Template(self.shape)
            })
        }
    }

    pub fn len(self) -> usize {
        self.properties.len()
    }

    /// The key of a property that is enumerable.
    #[inline]
    pub(in crate::quickjs) fn enumerable_key(self, index: usize) -> Option<sys::JSAtom> {
        let property = self.properties[index];
        ((property.flags >> 26) & sys::JS_PROP_ENUMERABLE != 0).then_some(property.atom)
    }

    /// The element of an array that keeps them as properties, after its length, unless they are out of order.
    #[inline]
    fn element(self, index: usize) -> Option<Ref<'a>> {
        let is_in_order = self.properties.get(index + 1)?.atom == index as u32 | INDEX_ATOM;
        is_in_order.then(|| self.value(index + 1))?
    }

    /// `None` for an accessor or a deleted property.
    #[inline]
    pub fn value(self, index: usize) -> Option<Ref<'a>> {
        let property = self.properties[index];
        let plain = property.atom != 0 && (property.flags >> 26) & sys::JS_PROP_TMASK == 0;
        // SAFETY: there is a slot for each property, and a plain one holds a value.
        plain.then(|| unsafe { Ref::new(*self.slots.add(index)) })
    }
}

impl<'a> Ref<'a> {
    #[inline]
    pub(super) fn object(self) -> Option<*mut Object> {
        // SAFETY: the tag says which part of the union is set.
        (self.raw().tag == i64::from(sys::JS_TAG_OBJECT)).then(|| unsafe { self.raw().u.ptr.cast() })
    }

    #[inline]
    pub(in crate::quickjs) fn own_fields(self) -> Option<Fields<'a>> {
        // SAFETY: the object is alive, and so is its shape.
        self.object().map(|object| unsafe {
            let shape = (*object).shape;
            let properties = shape.add(1).cast::<u32>().add((*shape).table_mask as usize + 1);
            let properties = slice::from_raw_parts(properties.cast(), (*shape).count as usize);
            Fields { shape, properties, slots: (*object).slots }
        })
    }

    #[inline]
    pub(in crate::quickjs) fn has_prototype(self, prototype: Ref) -> bool {
        // SAFETY: the object is alive, and so is its shape.
        self.object().is_some_and(|object| unsafe { (*(*object).shape).prototype == prototype.raw().u.ptr })
    }

    #[inline]
    fn is_instance(self, class: u16, prototype: Ref) -> bool {
        // SAFETY: the object is alive.
        self.object().is_some_and(|object| unsafe { (*object).class == class })
            && self.has_prototype(prototype)
    }

    #[inline]
    pub(in crate::quickjs) fn has_class(self, class: sys::JSClassID) -> bool {
        // SAFETY: the object is alive.
        self.object().is_some_and(|object| unsafe { u32::from((*object).class) == class })
    }

    /// What an object of one of our own classes points to.
    ///
    /// # Safety
    /// It is such an object.
    #[inline]
    pub(in crate::quickjs) unsafe fn opaque(self) -> *mut c_void {
        unsafe { (*self.raw().u.ptr.cast::<Object>()).opaque }
    }

    /// Turns an ordinary object into one of our own classes.
    ///
    /// # Safety
    /// It is a new object, and `opaque` is what that class expects.
    #[inline]
    pub(in crate::quickjs) unsafe fn set_class(self, class: sys::JSClassID, opaque: *mut c_void) {
        let object = unsafe { &mut *self.raw().u.ptr.cast::<Object>() };
        object.class = class as u16;
        object.opaque = opaque;
    }

    /// As [`Ref::set_class`], for an exotic class.
    ///
    /// # Safety
    /// The same.
    #[inline]
    pub(in crate::quickjs) unsafe fn make_exotic(self, class: sys::JSClassID, opaque: *mut c_void) {
        unsafe {
            self.set_class(class, opaque);
            (*self.raw().u.ptr.cast::<Object>()).flags |= EXOTIC;
        }
    }

    /// Its properties as they are now, if it still has the shape of those `listed`.
    #[inline]
    pub(in crate::quickjs) fn own_fields_if_like(self, listed: Fields<'_>) -> Option<Fields<'a>> {
        // SAFETY: the object is alive, and keeps its shape alive.
        self.object().filter(|object| unsafe { (**object).shape } == listed.shape).map(|object| unsafe {
            let properties = slice::from_raw_parts(listed.properties.as_ptr(), listed.len());
            Fields { shape: listed.shape, properties, slots: (*object).slots }
        })
    }

    /// An array's element, if it is plain to see. It lasts until JavaScript next runs.
    #[inline]
    pub fn element_in_place(self, index: usize) -> Option<Ref<'a>> {
        match self.elements() {
            Some(elements) => elements.get(index).copied(),
            None => self.own_fields()?.element(index),
        }
    }

    /// Of an array that is stored as one, and has no holes.
    #[inline]
    pub fn elements(self) -> Option<&'a [Ref<'a>]> {
        // SAFETY: the object is alive. An array's first slot is its length.
        unsafe {
            let array =
                self.object().filter(|it| (**it).class == CLASS_ARRAY && (**it).flags & FAST_ARRAY != 0)?;
            let whole = Ref::new(*(*array).slots).as_number() == Some((*array).length.into());
            whole.then(|| Ref::slice((*array).elements, (*array).length as usize))
        }
    }

    /// Of an array with this prototype, no holes and no other properties. A frozen one keeps its
    /// elements as properties, after its length.
    #[inline]
    pub(in crate::quickjs) fn plain_elements(self, prototype: Ref) -> Option<&'a [Ref<'a>]> {
        let fields = self.own_fields().filter(|_| self.is_instance(CLASS_ARRAY, prototype))?;
        if let Some(elements) = self.elements() {
            return (fields.len() == 1).then_some(elements);
        }
        let length = fields.len() - 1;
        let in_order = (0..length).all(|index| fields.element(index).is_some());
        let whole = fields.value(0)?.as_number() == Some(length as f64);
        // SAFETY: each of these slots was just seen to hold a value.
        (in_order && whole).then(|| unsafe { Ref::slice(fields.slots.add(1), length) })
    }

    pub(super) fn for_each_child(self, visit: impl FnMut(Ref)) {
        let Some(fields) = self.own_fields() else { return };
        let values = (0..fields.len()).filter_map(|index| fields.value(index));
        values.chain(self.elements().unwrap_or_default().iter().copied()).for_each(visit);
    }

    /// Of a string that holds its own characters, in one piece.
    #[inline]
    pub fn characters(self) -> Option<Characters<'a>> {
        if self.raw().tag != i64::from(sys::JS_TAG_STRING) {
            return None;
        }
        // SAFETY: the string is alive, and does not change while there is a reference to it.
        unsafe {
            let header = self.raw().u.ptr.cast::<StringHeader>();
            let (length, wide) = (((*header).length & !(1 << 31)) as usize, (*header).length >> 31 == 1);
            ((*header).kind >> 28 & 3 == 0).then(|| match wide {
                true => Characters::Utf16(slice::from_raw_parts(header.add(1).cast(), length)),
                false => Characters::Latin1(slice::from_raw_parts(header.add(1).cast(), length)),
            })
        }
    }
}
