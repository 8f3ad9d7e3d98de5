//! Mirrors of the few private QuickJS structures that this crate looks into.
//!
//! The public interface copies every string that it shows, allocates a list to name an object's
//! properties, and has no way to ask for a poll or to hide objects from the collector. These mirrors
//! hold for the exact version in `Cargo.toml`, on 64-bit little-endian machines. The tests of JSON,
//! of memos and of limits fail if one is wrong.

use std::ffi::c_void;
use std::ptr::NonNull;
use std::slice;

use rquickjs_sys as sys;

use super::Ref;

const _: () = assert!(size_of::<usize>() == 8 && cfg!(target_endian = "little"));

const CLASS_OBJECT: u16 = 1;
const CLASS_ARRAY: u16 = 2;
const EXTENSIBLE: u16 = 1 << 1;
const EXOTIC: u16 = 1 << 3;
const FAST_ARRAY: u16 = 1 << 4;
/// Marks an atom that is an array index.
const INDEX_ATOM: u32 = 1 << 31;

/// A node of a circular list. Everything that the collector knows of begins with one.
#[repr(C)]
struct Link {
    previous: *mut Link,
    next: *mut Link,
}

#[repr(C)]
struct Runtime {
    allocator: sys::JSMallocFunctions,
    allocations: usize,
    allocated: usize,
}

#[repr(C)]
struct Context {
    link: Link,
    skipped: [u64; 66],
    polls_in: i32,
}

#[repr(C)]
struct Object {
    link: Link,
    flags: u16,
    class: u16,
    shape: *mut Shape,
    /// One for each of the shape's properties.
    slots: *mut sys::JSValue,
    weak_references: *mut c_void,
    /// Its meaning depends on the class. For a promise it points to a `PromiseState`.
    opaque: *mut c_void,
    elements: *mut sys::JSValue,
    length: u32,
}

/// Followed by a hash table of `table_mask + 1` words, and then by its properties.
#[repr(C)]
struct Shape {
    link: Link,
    /// The lowest bit says that objects may share it.
    flags: u32,
    hash: u32,
    table_mask: u32,
    capacity: u32,
    count: u32,
    deleted: u32,
    next_in_table: *mut Shape,
    prototype: *mut c_void,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Property {
    /// The flags are the top six bits.
    flags: u32,
    /// Zero if the property was deleted.
    atom: sys::JSAtom,
}

/// Followed by its characters, unless it borrows them.
#[repr(C)]
struct StringHeader {
    /// The top bit says that characters are 16 bits wide.
    length: u32,
    /// Bits 28 and 29 are zero unless the characters are borrowed.
    kind: u32,
    next_atom: u32,
    weak_references: *mut c_void,
}

#[repr(C)]
struct PromiseState {
    state: sys::JSPromiseStateEnum,
    reactions: [Link; 2],
    handled: bool,
    result: sys::JSValue,
}

/// # Safety
/// The runtime is alive.
pub unsafe fn allocated(runtime: *mut sys::JSRuntime) -> usize {
    unsafe { (*runtime.cast::<Runtime>()).allocated }
}

/// The count of references to whatever is allocated at `address`.
pub fn references(address: *mut c_void) -> *mut i32 {
    address.cast::<i32>().wrapping_sub(1)
}

/// A context's countdown to its next poll.
#[derive(Clone, Copy)]
pub struct Alarm(NonNull<i32>);

impl Alarm {
    pub fn of(context: *mut sys::JSContext) -> Alarm {
        let countdown = context.wrapping_byte_add(std::mem::offset_of!(Context, polls_in));
        Alarm(NonNull::new(countdown.cast()).expect("an offset is not null"))
    }

    pub fn address(self) -> *mut i32 {
        self.0.as_ptr()
    }

    pub fn from_address(address: *mut i32) -> Option<Alarm> {
        NonNull::new(address).map(Alarm)
    }

    /// # Safety
    /// The context is alive, and belongs to this thread.
    pub unsafe fn raise(self) {
        unsafe { self.0.write_volatile(0) };
    }
}

/// The shape of objects that have the same prototype and keys, added in the same order. One that
/// has been pinned lasts, unchanged, as long as its engine.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Mould(*mut Shape);

impl Mould {
    /// Of a pinned mould.
    #[inline]
    pub fn len(self) -> usize {
        // SAFETY: it is pinned.
        unsafe { (*self.0).count as usize }
    }

    /// A new object, which takes over `values`. `None` if there is no memory, with an exception pending.
    ///
    /// # Safety
    /// The mould is pinned in `context`, and there is a value for each of its properties.
    #[inline]
    pub(super) unsafe fn cast(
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
            enlist(context, object.cast());
            Some(sys::JS_MKPTR(sys::JS_TAG_OBJECT, object.cast()))
        }
    }

    /// A frozen array, which keeps its length and then its elements as read-only properties.
    ///
    /// # Safety
    /// As for `cast`, and the mould has those properties.
    pub(super) unsafe fn cast_array(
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
    /// The mould is that of a new promise in `context`, and `class` is its class.
    #[inline]
    pub(super) unsafe fn cast_promise(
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

/// Puts `link` on the collector's list, which the context is itself on.
#[inline]
unsafe fn enlist(context: *mut sys::JSContext, link: *mut Link) {
    unsafe {
        let previous = context.cast::<Link>();
        let next = std::mem::replace(&mut (*previous).next, link);
        (*next).previous = link;
        link.write(Link { previous, next });
    }
}

/// Makes `link` a list of itself alone.
unsafe fn close(link: *mut Link) {
    unsafe { link.write(Link { previous: link, next: link }) };
}

/// Takes a tree of frozen objects off the collector's list, which it would otherwise walk in full at
/// each collection. The collector then counts the tree's references as coming from outside.
///
/// # Safety
/// `root` is alive, has no cycles, and is kept alive until `show`.
pub unsafe fn hide(root: Ref) {
    unsafe fn unlink(link: *mut Link) {
        unsafe {
            let Link { previous, next } = link.read();
            ((*previous).next, (*next).previous) = (next, previous);
            close(link);
        }
    }
    let Some(object) = root.object() else { return };
    unsafe {
        unlink(object.cast());
        if *references((*object).shape.cast()) == 1 {
            unlink((*object).shape.cast());
        }
        root.for_each_child(|child| hide(child));
    }
}

/// Undoes `hide`. JavaScript may hold on to any part of the tree, which must then be collectable.
///
/// # Safety
/// `root` is alive in `context`, and no collection is under way.
pub unsafe fn show(context: *mut sys::JSContext, root: Ref) {
    let relink = |link: *mut Link| unsafe { ((*link).next == link).then(|| enlist(context, link)).is_some() };
    if let Some(object) = root.object().filter(|object| relink(object.cast())) {
        unsafe {
            relink((*object).shape.cast());
            root.for_each_child(|child| show(context, child));
        }
    }
}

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
    /// Not pinned, so good only for comparing with those that are.
    pub fn mould(self) -> Mould {
        Mould(self.shape)
    }

    /// `None` if only this object may have its shape.
    pub fn pin(self) -> Option<Mould> {
        // SAFETY: the object keeps its shape alive. A shared shape is copied before it is changed.
        unsafe {
            ((*self.shape).flags & 1 == 1).then(|| {
                *references(self.shape.cast()) += 1;
                Mould(self.shape)
            })
        }
    }

    pub fn len(self) -> usize {
        self.properties.len()
    }

    /// The key of a property that is a plain, enumerable value.
    pub fn key(self, index: usize) -> Option<sys::JSAtom> {
        let property = self.properties[index];
        let enumerable = (property.flags >> 26) & sys::JS_PROP_ENUMERABLE != 0;
        (enumerable && self.value(index).is_some()).then_some(property.atom)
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
    fn object(self) -> Option<*mut Object> {
        // SAFETY: the tag says which part of the union is set.
        (self.raw().tag == sys::JS_TAG_OBJECT.into()).then(|| unsafe { self.raw().u.ptr.cast() })
    }

    #[inline]
    pub(super) fn own_fields(self) -> Option<Fields<'a>> {
        // SAFETY: the object is alive, and so is its shape.
        self.object().map(|object| unsafe {
            let shape = (*object).shape;
            let properties = shape.add(1).cast::<u32>().add((*shape).table_mask as usize + 1);
            let properties = slice::from_raw_parts(properties.cast(), (*shape).count as usize);
            Fields { shape, properties, slots: (*object).slots }
        })
    }

    #[inline]
    pub(super) fn has_prototype(self, prototype: Ref) -> bool {
        // SAFETY: the object is alive, and so is its shape.
        self.object().is_some_and(|object| unsafe { (*(*object).shape).prototype == prototype.raw().u.ptr })
    }

    #[inline]
    fn is_instance(self, class: u16, prototype: Ref) -> bool {
        // SAFETY: the object is alive.
        self.object().is_some_and(|object| unsafe { (*object).class == class })
            && self.has_prototype(prototype)
    }

    /// Of an ordinary object with this prototype.
    #[inline]
    pub(super) fn fields(self, prototype: Ref) -> Option<Fields<'a>> {
        self.own_fields().filter(|_| self.is_instance(CLASS_OBJECT, prototype))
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
    pub(super) fn plain_elements(self, prototype: Ref) -> Option<&'a [Ref<'a>]> {
        let fields = self.own_fields().filter(|_| self.is_instance(CLASS_ARRAY, prototype))?;
        if let Some(elements) = self.elements() {
            return (fields.len() == 1).then_some(elements);
        }
        let length = fields.len() - 1;
        let in_order = (0..length).all(|index| fields.key(index + 1) == Some(index as u32 | INDEX_ATOM));
        let whole = fields.value(0)?.as_number() == Some(length as f64);
        // SAFETY: each of these slots was just seen to hold a value.
        (in_order && whole).then(|| unsafe { Ref::slice(fields.slots.add(1), length) })
    }

    fn for_each_child(self, visit: impl FnMut(Ref)) {
        let Some(fields) = self.own_fields() else { return };
        let values = (0..fields.len()).filter_map(|index| fields.value(index));
        values.chain(self.elements().unwrap_or_default().iter().copied()).for_each(visit);
    }

    /// Of a string that holds its own characters, in one piece.
    #[inline]
    pub fn characters(self) -> Option<Characters<'a>> {
        if self.raw().tag != sys::JS_TAG_STRING.into() {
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
