//! What all of an app's engines share: its code, its manifest and its limits.

use std::cell::OnceCell;

use hence_wire::map::Manifest;
use hence_wire::message::invoke::{Bundle, Module};

use crate::Limits;

pub struct App {
    pub name: String,
    pub bundle: Bundle,
    /// All that the app may use. It is empty only during the run of the top level that decides it.
    pub manifest: OnceCell<Manifest>,
    pub limits: Limits,
}

impl App {
    pub fn is_mutation(&self, function: &str) -> bool {
        self.manifest.get().and_then(|it| it.functions.get(function)).is_some_and(|it| it.mutation)
    }

    pub fn reads_stream(&self, function: &str) -> bool {
        function == hence_wire::index::READ_CHANGES
            && self.manifest.get().is_some_and(|it| !it.indexes.is_empty())
    }

    /// Whether its code has this name anywhere, other than as a part of a longer one.
    pub fn has_word(&self, word: &str) -> bool {
        let is_letter = |it: char| it.is_ascii_alphanumeric() || it == '_';
        self.bundle.modules.iter().any(|Module { code, .. }| {
            let begins = |at: usize| word.starts_with('.') || !code[..at].ends_with(is_letter);
            memchr::memmem::find_iter(code.as_bytes(), word)
                .any(|at| begins(at) && !code[at + word.len()..].starts_with(is_letter))
        })
    }

    /// Those that can be imported. The others are CommonJS scripts.
    pub fn modules(&self) -> impl Iterator<Item = &Module> {
        self.bundle.modules.iter().filter(|module| !module.name.ends_with("?script"))
    }
}
