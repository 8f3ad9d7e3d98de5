//! All that an index's function could read of the top level, so that a deploy can tell whether the index has changed.
//!
//! The walk takes the engine's own account of each object, and begins from the function and from the built-in prototypes.
//! It leaves out only a weak entry whose key it has not met, and a global that no code names while none can get the global object.
//! Code could still come by `Function` under a name that it puts together, so `engine/parts.c` watches for that as the function runs.
//!
//! Invariant: **what it cannot read counts as changed whenever any of the app's code has.**

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{Hash, Hasher};

use hence_lattice::Text;
use hence_wire::message::invoke::Module;
use xxhash_rust::xxh3::Xxh3;

use super::Listing;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Characters, Js, Maker, Part, PartKind, Ref, Type};

fn words_of(code: &str) -> impl Iterator<Item = &str> {
    let is_letter = |it: char| it.is_alphanumeric() || !it.is_ascii() || "_$".contains(it);
    code.split(move |it| !is_letter(it) || it.is_whitespace())
}

/// Whether code may get the global object without naming it, and so read any global.
fn opens_globals(code: &str, is_strict: bool) -> bool {
    let opens =
        |word| matches!(word, "eval" | "Function") || (!is_strict && matches!(word, "this" | "super"));
    // Any function's constructor is `Function`.
    words_of(code).any(opens)
        || code.match_indices("constructor").any(|(at, _)| code[..at].ends_with(['.', '"', '\'', '`']))
}

/// # Safety
///
/// `code` has so many bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_opens_globals(code: *const u8, length: usize, is_strict: bool) -> bool {
    // SAFETY: as above.
    opens_globals(&String::from_utf8_lossy(unsafe { std::slice::from_raw_parts(code, length) }), is_strict)
}

/// What one run of the top level has made of it.
pub struct Reach {
    lines: Vec<Line>,
    /// So many of the first are of what the function holds or names. The rest are of what else has been added to built-in objects.
    own_lines: usize,
    /// A hash of all the app's code.
    code: u64,
    has_unknown: bool,
}

/// The hashes of one part: of how it links objects, and of its strings and numbers.
#[derive(Clone, Copy, PartialEq, Hash)]
struct Line {
    links: u64,
    contents: u64,
}

fn hash_of(it: impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    it.hash(&mut hasher);
    hasher.finish()
}

impl Reach {
    /// A hash of what two runs agree on. Polyfills keep random names, which are no constants. `None` if the function's own differ.
    pub fn agreed_with(&self, other: &Reach) -> Option<u64> {
        if self.lines[..self.own_lines] != other.lines[..other.own_lines] {
            return None;
        }
        let links = |reach: &Reach| Vec::from_iter(reach.lines.iter().map(|line| line.links));
        let agreed =
            self.lines.iter().zip(&other.lines).map(|(it, other)| (it.links, (it == other).then_some(it)));
        let hash = match self.has_unknown || links(self) != links(other) {
            true => hash_of((&self.lines[..self.own_lines], self.code)),
            false => hash_of(Vec::from_iter(agreed)),
        };
        // JSON keeps so many bits exactly.
        Some(hash >> 11)
    }
}

/// A part, and the thing that has it.
struct Held {
    holder: usize,
    is_built_in: bool,
    part: Part,
}

struct Walk<'a> {
    engine: &'a Engine,
    /// Of the things that have been met, by identity. The global object has 0.
    numbers: HashMap<usize, usize>,
    unread: VecDeque<Js>,
    /// The parts that do not count, as far as is known yet.
    left_out: Vec<Held>,
    /// In all the code that has been met.
    words: HashSet<String>,
    scripts: HashSet<&'a str>,
    has_global_object: bool,
    takes_all_additions: bool,
    reach: Reach,
}

impl<'a> Walk<'a> {
    /// Gives a thing its number, or a hash of any other value.
    fn meet(&mut self, value: &Js) -> Attempt<Line> {
        let (vm, it) = (&self.engine.vm, value.get());
        if let Some(identity) = it.identity() {
            let next = self.numbers.len();
            let number = *self.numbers.entry(identity).or_insert(next);
            self.unread.extend((number == next).then(|| value.clone()));
            return Ok(Line { links: number as u64 + 1, contents: 0 });
        }
        let contents = match (it.type_of(), it.as_number()) {
            (_, Some(number)) => hash_of(number.to_bits()),
            (kind, None) => vm.with_characters(it, |text| match text {
                Characters::Latin1(text) => hash_of((kind == Type::String, text)),
                Characters::Utf16(text) => hash_of(text),
            })?,
        };
        Ok(Line { links: 0, contents })
    }

    fn counts(&self, Held { holder, is_built_in, part }: &Held) -> Attempt<bool> {
        let is_named =
            || Ok(self.engine.vm.text(part.key.get())?.is_some_and(|it| self.words.contains(&*it)));
        let maker = part.value.get().maker();
        Ok(match part.kind {
            PartKind::WeakEntry => {
                let key = part.key.get();
                key.type_of() != Type::Object
                    || key.identity().is_some_and(|it| self.numbers.contains_key(&it))
            }
            PartKind::Property(_) if *holder == 0 && !self.has_global_object && !is_named()? => false,
            PartKind::Property(_) if *is_built_in && !self.takes_all_additions => {
                maker == Some(Maker::Platform) || (maker != Some(Maker::Package) && is_named()?)
            }
            _ => true,
        })
    }

    fn take(&mut self, Held { holder, is_built_in, part }: Held) -> Attempt<()> {
        let (key, value) = (self.meet(&part.key)?, self.meet(&part.value)?);
        let links = hash_of((holder, part.kind, key.links, value.links));
        self.reach.lines.push(Line { links, contents: hash_of((key.contents, value.contents)) });
        self.has_global_object |= key.links == 1 || value.links == 1;
        // A bare name may run an accessor with the global object as its `this`.
        let is_added = part.value.get().maker().is_some_and(|it| it != Maker::Platform);
        self.has_global_object |= is_built_in && part.kind.is_accessor() && is_added;
        self.reach.has_unknown |= part.kind == PartKind::Unknown;
        if part.kind == PartKind::Source {
            self.read_code(
                &self.engine.vm.display(part.value.get())?,
                part.key.get().type_of() == Type::Boolean(true),
            );
        }
        Ok(())
    }

    fn read_code(&mut self, code: &str, is_strict: bool) {
        for word in words_of(code) {
            if !self.words.contains(word) {
                self.words.insert(word.into());
            }
        }
        self.has_global_object |= opens_globals(code, is_strict);
        // The bundler's loaders. What an ES module imports is not known here.
        self.reach.has_unknown |= code.contains("import.meta") || code.contains("__require(");
        for (at, _) in code.match_indices("__script(") {
            let name = serde_json::Deserializer::from_str(&code[at + "__script(".len()..])
                .into_iter::<String>()
                .next();
            let modules: &'a [Module] = &self.engine.app.bundle.modules;
            let script = name.and_then(Result::ok).and_then(|name| modules.iter().find(|it| it.name == name));
            if let Some(script) = script.filter(|it| self.scripts.insert(&it.name)) {
                self.reach.lines.push(Line { links: 0, contents: hash_of(&script.code) });
                self.read_code(&script.code, false);
            }
        }
    }

    fn read(&mut self, thing: Ref) -> Attempt<()> {
        let holder = thing.identity().map_or(usize::MAX, |it| self.numbers[&it]);
        let is_built_in = thing.maker() == Some(Maker::Platform);
        let parts = self.engine.vm.parts(thing)?;
        parts.into_iter().try_for_each(|part| self.offer(Held { holder, is_built_in, part }))
    }

    fn offer(&mut self, held: Held) -> Attempt<()> {
        if self.counts(&held)? {
            return self.take(held);
        }
        self.left_out.push(held);
        Ok(())
    }

    /// Goes on until nothing that is left out has come to count.
    fn finish(&mut self) -> Attempt<()> {
        loop {
            while let Some(thing) = self.unread.pop_front() {
                self.read(thing.get())?;
            }
            let before = self.reach.lines.len();
            std::mem::take(&mut self.left_out).into_iter().try_for_each(|held| self.offer(held))?;
            if self.reach.lines.len() == before {
                return Ok(());
            }
        }
    }
}

pub fn reach(engine: &Engine, function: &Js) -> Attempt<Reach> {
    let code = hash_of(Vec::from_iter(engine.app.bundle.modules.iter().map(|it| (&it.name, &it.code))));
    let mut walk = Walk {
        engine,
        numbers: HashMap::new(),
        unread: VecDeque::new(),
        left_out: Vec::new(),
        words: HashSet::new(),
        scripts: HashSet::new(),
        has_global_object: false,
        takes_all_additions: false,
        reach: Reach { lines: Vec::new(), own_lines: 0, code, has_unknown: false },
    };
    walk.meet(&engine.vm.global())?;
    walk.meet(function)?;
    walk.read(Js::NULL.get())?;
    walk.finish()?;
    (walk.reach.own_lines, walk.takes_all_additions) = (walk.reach.lines.len(), true);
    walk.finish().map(|()| walk.reach)
}

pub fn indexes_with_functions(engine: &Engine) -> Vec<(Text, Js)> {
    let all = &engine.declarations.borrow().indexes.all;
    Vec::from_iter(all.iter().filter_map(|index| match &index.listing {
        Listing::Function(function) => Some((index.name.clone(), function.clone())),
        Listing::Changes(_) => None,
    }))
}
