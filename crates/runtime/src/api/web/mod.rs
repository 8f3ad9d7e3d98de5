//! The web's globals: `crypto`, `TextEncoder`, `TextDecoder`, `URL`, `URLSearchParams` and `structuredClone`.
//!
//! Each group is a script with the classes, over natives that do the work.
//!
//! - No native keeps anything. All state is in JavaScript objects, so drafts isolate it as they do the app's own.
//! - A group is installed only if the app's code has one of its names. Any other app pays for a search of its text.
//!   One that computes such a name finds the global missing, which fails loudly.

mod crypto;
mod keys;
mod text;
mod url;

use super::Native;
use super::check::must_be;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Characters, ErrorKind, Js, Ref};

pub type Method = fn(&Arguments) -> Attempt<Js>;

/// A native cannot be interrupted, so with more input than this it runs only where it holds nobody up.
const MAX_QUICK_BYTES: usize = 4 << 20;

struct Group {
    globals: &'static [&'static str],
    /// An expression for a function, which takes the natives and returns the globals.
    script: &'static str,
    natives: &'static [(&'static str, Method)],
}

const CLONE: Group = Group {
    globals: &["structuredClone"],
    script: include_str!("clone.js"),
    natives: &[("classOf", |it| it.engine.vm.class_name(it.get(0)))],
};

const GROUPS: [Group; 4] = [crypto::GROUP, text::GROUP, url::GROUP, CLONE];

/// Whether an app has this global as long as its code names it.
pub fn is_web_global(name: &str) -> bool {
    GROUPS.iter().any(|group| group.globals.contains(&name))
}

pub(super) fn install(engine: &Engine) -> Attempt<()> {
    let vm = &engine.vm;
    let is_named = |name: &&str| engine.app.has_word(name);
    for group in GROUPS.iter().filter(|group| group.globals.iter().any(is_named)) {
        let natives = vm.object()?;
        for &(name, method) in group.natives {
            engine.natives.install(vm, natives.get(), name, Native::Web(method))?;
        }
        // It counts as a package's code, and not as the app's own.
        let script = vm.run_script(&format!("node_modules/({})", group.globals[0]), group.script)?;
        let made = vm.call(script.get(), Ref::UNDEFINED, &[natives.get()])?;
        for name in group.globals {
            vm.install(vm.global().get(), name, vm.property(made.get(), name)?)?;
        }
    }
    Ok(())
}

/// What a native is called with.
pub struct Arguments<'a> {
    pub engine: &'a Engine,
    pub values: &'a [Ref<'a>],
}

impl Arguments<'_> {
    pub(super) fn get(&self, index: usize) -> Ref<'_> {
        self.values.get(index).copied().unwrap_or(Ref::UNDEFINED)
    }

    fn count(&self, index: usize) -> usize {
        self.get(index).as_number().unwrap_or(0.0) as usize
    }

    fn is_true(&self, index: usize) -> bool {
        self.get(index).type_of() == crate::quickjs::Type::Boolean(true)
    }

    /// As a string, with U+FFFD for each lone surrogate.
    pub(super) fn text(&self, index: usize) -> Attempt<String> {
        self.text_of(self.get(index))
    }

    fn text_of(&self, value: Ref) -> Attempt<String> {
        self.engine.vm.with_characters(value, |characters| match characters {
            Characters::Latin1(text) => {
                self.admit(text.len()).map(|()| encoding_rs::mem::decode_latin1(text).into_owned())
            }
            Characters::Utf16(text) => self.admit(3 * text.len()).map(|()| String::from_utf16_lossy(text)),
        })?
    }

    fn bytes(&self, index: usize) -> Attempt<Vec<u8>> {
        self.bytes_of(self.get(index))
    }

    fn bytes_of(&self, value: Ref) -> Attempt<Vec<u8>> {
        let bytes = self.engine.vm.bytes(value)?.ok_or_else(|| {
            must_be(
                &self.engine.vm,
                ErrorKind::Type,
                "the data",
                "an ArrayBuffer, a typed array or a DataView",
            )
        })?;
        self.admit(bytes.len()).map(|()| bytes)
    }

    /// Each element of an array, as `read` makes it.
    fn list<T>(&self, index: usize, read: impl Fn(Ref) -> Attempt<T>) -> Attempt<Vec<T>> {
        let (vm, array) = (&self.engine.vm, self.get(index));
        (0..vm.length(array)?).map(|at| read(vm.element(array, at)?.get())).collect()
    }

    /// Throws unless the call has the time and the room to work on so many bytes here.
    pub(super) fn admit(&self, bytes: usize) -> Attempt<()> {
        let vm = &self.engine.vm;
        if bytes > MAX_QUICK_BYTES {
            vm.give_up_slice()?;
        }
        vm.check_time()?;
        vm.charge(bytes).map(|()| vm.refund(bytes))
    }
}
