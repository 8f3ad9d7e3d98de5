//! Checks of what natives are given. Each throws an error that names the argument.
//!
//! Nothing that a method is given is ignored. It would otherwise answer as if it had obeyed a misspelt option, or one that
//! only another method has.

use std::borrow::Cow;

use hence_lattice::MAX_NAME_BYTES;
use smallvec::SmallVec;

use super::Native;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Key, Ref, Thrown, Type, Vm};
use crate::{BATCH, report};

/// An id, a member or a field.
#[inline]
pub(super) fn name<'a>(vm: &Vm, what: &str, value: Ref<'a>) -> Attempt<Cow<'a, str>> {
    match vm.text(value)? {
        Some(name) if name.len() <= MAX_NAME_BYTES => Ok(name),
        Some(_) => Err(must_be(vm, ErrorKind::Range, what, &format!("at most {MAX_NAME_BYTES} bytes long"))),
        None if value.type_of() == Type::String => Err(must_be(vm, ErrorKind::Type, what, "valid Unicode")),
        None => Err(must_be(vm, ErrorKind::Type, what, "a string")),
    }
}

pub(super) type Ids<'a> = SmallVec<[&'a str; BATCH]>;

/// The ids of an array, if all can be read in place. They last until JavaScript next runs.
#[inline]
pub(super) fn plain_ids<'a>(vm: &Vm, ids: Ref<'a>) -> Attempt<Option<Ids<'a>>> {
    let Some(elements) = ids.elements() else { return Ok(None) };
    let mut plain = Ids::from_elem("", elements.len());
    for (id, element) in plain.iter_mut().zip(elements) {
        vm.check_time()?;
        let Some(text) = element.as_ascii().filter(|id| id.len() <= MAX_NAME_BYTES) else { return Ok(None) };
        *id = text;
    }
    Ok(Some(plain))
}

/// Visits each id of an array, as text and as it was given.
#[inline]
pub(super) fn for_each_id(vm: &Vm, ids: Ref, mut visit: impl FnMut(&str, Ref) -> Attempt<()>) -> Attempt<()> {
    let count = match ids.elements() {
        Some(elements) => elements.len() as u32,
        None if ids.is_array() => vm.length(ids)?,
        None => return Err(must_be(vm, ErrorKind::Type, "the ids", "an array")),
    };
    (0..count).try_for_each(|index| {
        let id = vm.element(ids, index)?;
        visit(&name(vm, "an id", id.get())?, id.get())
    })
}

/// A count of elements. `undefined` and `Infinity` mean all of them.
pub(super) fn limit(vm: &Vm, what: &str, value: Ref) -> Attempt<u64> {
    match value.as_number() {
        Some(limit) if limit >= 0.0 => Ok(limit as u64),
        None if value.is_nullish() => Ok(u64::MAX),
        _ => Err(must_be(vm, ErrorKind::Range, what, "a number, and not negative")),
    }
}

/// The fields of an object of options, which has no others, and may itself be left out.
pub(super) fn options<const N: usize>(vm: &Vm, options: Ref, names: [&'static str; N]) -> Attempt<[Js; N]> {
    let mut values = [const { Js::UNDEFINED }; N];
    if options.is_nullish() {
        return Ok(values);
    }
    if options.type_of() != Type::Object || vm.is_function(options) {
        return Err(must_be(vm, ErrorKind::Type, "the options", "an object"));
    }
    let mut known = [Key::NONE; N];
    for (key, name) in known.iter_mut().zip(names) {
        *key = vm.key(name)?;
    }
    let keys = vm.keys_in_place(options).map_or_else(|| vm.list_keys(options), Ok)?;
    if let Some(other) = (0..keys.len()).filter_map(|place| keys.key(place)).find(|it| !known.contains(it)) {
        return Err(unknown_option(vm, &vm.display(vm.key_name(other)?.get())?, &names));
    }
    for (value, key) in values.iter_mut().zip(known) {
        *value = vm.member(options, key)?;
    }
    Ok(values)
}

#[cold]
fn unknown_option(vm: &Vm, name: &str, known: &[&str]) -> Thrown {
    let only = if known.is_empty() { String::new() } else { format!(", only {}", known.join(" and ")) };
    vm.throw_new(ErrorKind::Type, format!("there is no option {name:?} here{only}"))
}

/// An option that is true or false, and false if it is left out.
pub(super) fn flag(vm: &Vm, name: &str, value: Ref) -> Attempt<bool> {
    match value.type_of() {
        Type::Boolean(flag) => Ok(flag),
        Type::Undefined => Ok(false),
        _ => Err(must_be(vm, ErrorKind::Type, name, "true or false")),
    }
}

fn is_collection(vm: &Vm, object: Ref) -> Attempt<bool> {
    Ok(vm.is_function(vm.property(object, "forEach")?.get()))
}

#[cold]
pub(super) fn must_be(vm: &Vm, kind: ErrorKind, what: &str, wanted: &str) -> Thrown {
    vm.throw_new(kind, format!("{what} must be {wanted}"))
}

/// Throws for arguments past a method's last, unless they are what `map` or `forEach` adds for a callback.
#[cold]
pub(super) fn refuse_surplus(engine: &Engine, native: Native, surplus: &[Ref]) -> Attempt<()> {
    let is_callback = match surplus {
        [index] => index.as_number().is_some(),
        [_, collection] => collection.type_of() == Type::Object && is_collection(&engine.vm, *collection)?,
        _ => false,
    };
    // A top level that threw would stop every function, so that is left to the deploy.
    let is_deployed = matches!(native, Native::Query | Native::Mutation | Native::Memo | Native::Declare(_))
        && engine.app.manifest.get().is_some();
    let Some(first) = surplus.iter().find(|it| !it.is_nullish()).filter(|_| !is_callback && !is_deployed)
    else {
        return Ok(());
    };
    let (most, shown) = (native.max_arguments(), report::show(engine, &[*first])?);
    Err(engine.vm.throw_new(
        ErrorKind::Type,
        format!("too many arguments: this takes {most}, and would ignore {shown}"),
    ))
}
