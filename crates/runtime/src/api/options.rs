//! Nothing that a method is given is ignored. It would otherwise answer as if it had obeyed a misspelt option, or one that
//! only another method has.

use super::{Native, read, write};
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Key, Ref, Thrown, Type};

impl Native {
    /// With `ctx`, if that is one.
    #[inline]
    pub(super) fn max_arguments(self) -> usize {
        use {read::Method as Read, write::Method as Write};
        match self {
            Native::Query | Native::Memo => 1,
            Native::Mutation | Native::Declare(_) | Native::LookUp { .. } => 2,
            Native::Read(_, Read::Get | Read::GetMany | Read::Size) | Native::Write(_, Write::Delete) => 2,
            Native::Merge(_) | Native::Write(_, Write::Revise | Write::Remove | Write::PutField) => 4,
            Native::Read(..) | Native::Write(..) | Native::Call | Native::Schedule => 3,
            Native::Clear(_) | Native::Send => 3,
            _ => usize::MAX,
        }
    }
}

impl Engine {
    /// The fields of an object of options, which has no others, and may itself be left out.
    pub(super) fn options<const N: usize>(&self, options: Ref, names: [&'static str; N]) -> Attempt<[Js; N]> {
        let mut values = [const { Js::UNDEFINED }; N];
        if options.is_nullish() {
            return Ok(values);
        }
        if options.type_of() != Type::Object || self.vm.is_function(options) {
            return Err(self.must_be(ErrorKind::Type, "the options", "an object"));
        }
        let mut known = [Key::NONE; N];
        for (key, name) in known.iter_mut().zip(names) {
            *key = self.vm.key(name)?;
        }
        let keys = self.vm.keys_in_place(options).map_or_else(|| self.vm.list_keys(options), Ok)?;
        if let Some(other) =
            (0..keys.len()).filter_map(|place| keys.key(place)).find(|it| !known.contains(it))
        {
            return Err(self.unknown_option(&self.vm.display(self.vm.key_name(other)?.get())?, &names));
        }
        for (value, key) in values.iter_mut().zip(known) {
            *value = self.vm.member(options, key)?;
        }
        Ok(values)
    }

    #[cold]
    fn unknown_option(&self, name: &str, known: &[&str]) -> Thrown {
        let only = if known.is_empty() { String::new() } else { format!(", only {}", known.join(" and ")) };
        self.vm.throw_new(ErrorKind::Type, format!("there is no option {name:?} here{only}"))
    }

    /// An option that is true or false, and false if it is left out.
    pub(super) fn flag(&self, name: &str, value: Ref) -> Attempt<bool> {
        match value.type_of() {
            Type::Boolean(flag) => Ok(flag),
            Type::Undefined => Ok(false),
            _ => Err(self.must_be(ErrorKind::Type, name, "true or false")),
        }
    }

    /// Throws for arguments past a method's last, unless they are what `map` or `forEach` adds for a callback.
    #[cold]
    pub(super) fn refuse_surplus(&self, native: Native, surplus: &[Ref]) -> Attempt<()> {
        let is_callback = match surplus {
            [index] => index.as_number().is_some(),
            [_, collection] => collection.type_of() == Type::Object && self.is_collection(*collection)?,
            _ => false,
        };
        // A top level that threw would stop every function, so that is left to the deploy.
        let is_deployed =
            matches!(native, Native::Query | Native::Mutation | Native::Memo | Native::Declare(_))
                && self.app.manifest.get().is_some();
        let Some(first) = surplus.iter().find(|it| !it.is_nullish()).filter(|_| !is_callback && !is_deployed)
        else {
            return Ok(());
        };
        let (most, shown) = (native.max_arguments(), self.show(&[*first])?);
        Err(self.vm.throw_new(
            ErrorKind::Type,
            format!("too many arguments: this takes {most}, and would ignore {shown}"),
        ))
    }

    fn is_collection(&self, object: Ref) -> Attempt<bool> {
        Ok(self.vm.is_function(self.vm.property(object, "forEach")?.get()))
    }
}
