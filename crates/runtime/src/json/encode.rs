//! `JSON.stringify`, straight from the engine's memory into UTF-8.
//!
//! There is one walk, which takes the steps of the [specification] in their order. It reads plain data in place, and
//! asks the engine only for the value that is something else: a getter's, a `Date`, a proxy. So one such value
//! costs the rest of a page nothing. An object that is still text is copied as it is.
//!
//! [specification]: https://tc39.es/ecma262/#sec-serializejsonproperty

use hence_lattice::{Json, MAX_JSON_DEPTH};
use hence_memo::Hole;

use super::{Codec, is_escaped, plain_prefix};
use crate::quickjs::{Attempt, Characters, ErrorKind, Js, Key, Keys, Ref, Thrown, Type, Vm};

/// A lazy object's text is copied if it lies no deeper than this.
const MAX_DEPTH_OF_COPY: usize = 64;
/// How deeply the text of a lazy object may nest, so that no walk which copies it ends up too deep.
pub const MAX_SPLICED_DEPTH: usize = MAX_JSON_DEPTH - MAX_DEPTH_OF_COPY;
/// A getter may begin another encoding, as by a write. No call is billed for their output, so all share this much.
const MAX_NESTED_BYTES: usize = 32 << 20;
const MAX_KEPT_BUFFER: usize = 64 << 10;

pub type Holes = smallvec::SmallVec<[Hole; 2]>;

pub enum Unencodable {
    /// `undefined`, a function or a symbol.
    Nothing,
    TooLarge,
    TooDeep,
    /// It holds this kind of object, whose contents JSON would lose.
    Opaque(&'static str),
    Thrown(Thrown),
}

impl From<Thrown> for Unencodable {
    fn from(thrown: Thrown) -> Unencodable {
        Unencodable::Thrown(thrown)
    }
}

impl Codec {
    /// Returns what `JSON.stringify(value)` would.
    pub fn encode(&self, vm: &Vm, value: Ref, max_bytes: usize) -> Result<Json, Unencodable> {
        self.walk(vm, value, max_bytes, Opaque::Emptied, None)
    }

    /// The same, but it refuses what that would silently make `{}` of, such as a `Map` or a promise.
    pub fn encode_strictly(&self, vm: &Vm, value: Ref, max_bytes: usize) -> Result<Json, Unencodable> {
        self.walk(vm, value, max_bytes, Opaque::Refused, None)
    }

    /// As strict, but an error is written as `JSON.stringify` has it: its message may not be for the client to see.
    pub fn encode_for_client(&self, vm: &Vm, value: Ref, max_bytes: usize) -> Result<Json, Unencodable> {
        self.walk(vm, value, max_bytes, Opaque::EmptiedIfError, None)
    }

    /// As strict, but an error is written as its message and its fields. `Promise.allSettled` gives those, for one.
    /// If there are `holes`, a traced integer is not inspected, but listed there under its trace's index.
    pub fn encode_for_caller(
        &self,
        vm: &Vm,
        value: Ref,
        max_bytes: usize,
        holes: Option<&mut Holes>,
    ) -> Result<Json, Unencodable> {
        self.walk(vm, value, max_bytes, Opaque::RefusedUnlessError, holes)
    }

    fn walk(
        &self,
        vm: &Vm,
        value: Ref,
        max_bytes: usize,
        opaque: Opaque,
        holes: Option<&mut Holes>,
    ) -> Result<Json, Unencodable> {
        let held: usize = self.suspended.borrow().iter().map(Vec::capacity).sum();
        let max_bytes = if held > MAX_NESTED_BYTES { 0 } else { max_bytes };
        let mut walk = Walk {
            vm,
            codec: self,
            out: self.buffer.take(),
            max_bytes,
            opaque,
            holes,
            are_literals_data: None,
        };
        walk.out.clear();
        let json =
            walk.member(Key::NONE, value, &Path::TOP, Place::Top).and_then(|()| walk.reserve(0)).map(|()| {
                debug_assert!(str::from_utf8(&walk.out).is_ok());
                // SAFETY: the walk writes only ASCII, whole `str`s and whole `char`s.
                Json::from(unsafe { str::from_utf8_unchecked(&walk.out) })
            });
        if walk.out.capacity() <= MAX_KEPT_BUFFER {
            self.buffer.set(walk.out);
        }
        json
    }
}

type Written = Result<(), Unencodable>;

/// What becomes of an object whose contents are not among its enumerable properties.
#[derive(Clone, Copy, PartialEq)]
enum Opaque {
    Emptied,
    EmptiedIfError,
    Refused,
    RefusedUnlessError,
}

impl Opaque {
    fn empties(self, object: Ref) -> bool {
        self == Opaque::Emptied || self == Opaque::EmptiedIfError && object.is_error()
    }
}

/// The objects that a value lies in, the innermost first.
struct Path<'a> {
    object: Ref<'a>,
    outer: Option<&'a Path<'a>>,
    depth: usize,
}

impl Path<'_> {
    const TOP: Path<'static> = Path { object: Ref::UNDEFINED, outer: None, depth: 0 };

    #[inline]
    fn contains(&self, object: Ref) -> bool {
        std::iter::successors(Some(self), |path| path.outer).any(|path| path.object.is_identical(object))
    }
}

/// Where a value stands, which decides what precedes it, and what becomes of `undefined`.
#[derive(Clone, Copy)]
enum Place {
    Top,
    Element,
    Field,
}

struct Walk<'a> {
    vm: &'a Vm,
    codec: &'a Codec,
    out: Vec<u8>,
    max_bytes: usize,
    opaque: Opaque,
    holes: Option<&'a mut Holes>,
    /// `None` if JavaScript has run since this was found out.
    are_literals_data: Option<bool>,
}

impl<'a> Walk<'a> {
    #[inline]
    fn reserve(&self, bytes: usize) -> Written {
        self.vm.check_time()?;
        if self.out.len() + bytes > self.max_bytes { Err(Unencodable::TooLarge) } else { Ok(()) }
    }

    /// Asks the engine something that may run JavaScript. Should that never return, the output is not leaked.
    fn ask<T>(&mut self, question: impl FnOnce(&'a Vm) -> Attempt<T>) -> Attempt<T> {
        self.are_literals_data = None;
        self.codec.suspended.borrow_mut().push(std::mem::take(&mut self.out));
        let answer = question(self.vm);
        self.out = self.codec.suspended.borrow_mut().pop().unwrap_or_default();
        answer
    }

    /// Writes a value, or whatever stands for it, along with what precedes it.
    #[inline(always)]
    fn member(&mut self, key: Key, value: Ref, path: &Path, place: Place) -> Written {
        if !matches!(value.type_of(), Type::Object | Type::Other) {
            return self.converted(key, value, path, place);
        }
        self.compound_member(key, value, path, place)
    }

    fn compound_member(&mut self, key: Key, value: Ref, path: &Path, place: Place) -> Written {
        if let Some(json) = self.vm.lazy_text(value)
            && path.depth <= MAX_DEPTH_OF_COPY
            && *self.are_literals_data.get_or_insert_with(|| self.vm.are_literals_data())
        {
            self.prefix(key, place)?;
            self.reserve(json.len())?;
            self.out.extend_from_slice(json.as_bytes());
            return Ok(());
        }
        // A getter within it may take it out of its holder.
        let mut value: Js = self.vm.keep(value);
        if !self.vm.is_data(value.get()) {
            value = self.ask(|vm| vm.to_json(value.get(), key))?;
        }
        self.converted(key, value.get(), path, place)
    }

    /// Writes the comma before a value, and the key of a field.
    #[inline(always)]
    fn prefix(&mut self, key: Key, place: Place) -> Written {
        match place {
            Place::Top => {}
            Place::Element => self.out.push(b','),
            Place::Field if self.codec.labels.write(key, &mut self.out) => {}
            Place::Field => self.new_label(key)?,
        }
        Ok(())
    }

    fn new_label(&mut self, key: Key) -> Written {
        let start = self.out.len();
        self.out.push(b',');
        self.string(self.vm.key_name(key)?.get())?;
        self.out.push(b':');
        self.codec.labels.insert(self.vm, key, &self.out[start..]);
        Ok(())
    }

    /// Writes a value whose `toJSON` has had its say.
    #[inline(always)]
    fn converted(&mut self, key: Key, value: Ref, path: &Path, place: Place) -> Written {
        self.reserve(0)?;
        match (value.type_of(), place) {
            (Type::Undefined, Place::Top) => return Err(Unencodable::Nothing),
            (Type::Undefined, Place::Field) => return Ok(()),
            _ => self.prefix(key, place)?,
        }
        match value.type_of() {
            Type::String => return self.string(value),
            Type::Integer(digit @ 0..=9) => self.out.push(b'0' + digit as u8),
            Type::Integer(number) => {
                self.out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes())
            }
            Type::Object => return self.object(value, path),
            Type::Boolean(true) => self.out.extend_from_slice(b"true"),
            Type::Boolean(false) => self.out.extend_from_slice(b"false"),
            Type::Float => self.float(value)?,
            Type::Null | Type::Undefined => self.out.extend_from_slice(b"null"),
            Type::Other => return Err(self.refuse("BigInt are forbidden in JSON.stringify")),
        }
        Ok(())
    }

    fn refuse(&self, message: &str) -> Unencodable {
        self.vm.throw_new(ErrorKind::Type, message).into()
    }

    fn float(&mut self, value: Ref) -> Written {
        let ((number, trace), start) = (value.float_to_copy(), self.out.len());
        // Times in milliseconds are too large for the engine's integers.
        let integer = Hole::integer(number);
        match integer {
            Some(integer) => self.out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes()),
            None if number.is_finite() => self.out.extend(self.vm.display(value)?.bytes()),
            None => self.out.extend_from_slice(b"null"),
        }
        match (trace, &mut self.holes) {
            (Some(trace), Some(holes)) if integer.is_some() && holes.len() < Hole::MAX_COUNT => {
                holes.push(Hole {
                    key: trace.index(),
                    start: start as u32,
                    length: (self.out.len() - start) as u32,
                })
            }
            _ => _ = value.inspect_float(),
        }
        Ok(())
    }

    fn object(&mut self, object: Ref, outer: &Path) -> Written {
        if outer.contains(object) {
            return Err(self.refuse("circular reference"));
        }
        let (path, start) = (Path { object, outer: Some(outer), depth: outer.depth + 1 }, self.out.len());
        let brackets = if let Some(keys) = self.vm.keys_in_place(object) {
            self.fields(&keys, &path)?
        } else if let Some(elements) = object.elements() {
            self.elements(elements.len(), &path)?
        } else if self.vm.is_raw_json(object) {
            self.out.extend(self.vm.display(self.vm.property(object, "rawJSON")?.get())?.bytes());
            return Ok(());
        } else if self.opaque == Opaque::RefusedUnlessError && object.is_error() {
            self.error_fields(&path)?
        } else if let Some(kind) = self.vm.opaque_kind(object).filter(|_| !self.opaque.empties(object)) {
            return Err(Unencodable::Opaque(kind));
        } else if let Some(length) = self.ask(|vm| vm.array_length(object))? {
            self.elements(length, &path)?
        } else {
            let keys = self.ask(|vm| vm.list_keys(object))?;
            self.fields(&keys, &path)?
        };
        // Every member was written after a comma. The first one's becomes the bracket.
        match self.out.get_mut(start) {
            Some(comma) => *comma = brackets[0],
            None => self.out.push(brackets[0]),
        }
        self.out.push(brackets[1]);
        Ok(())
    }

    /// Writes the fields of the innermost object of a path, and returns its brackets.
    fn fields(&mut self, keys: &Keys, path: &Path) -> Result<[u8; 2], Unencodable> {
        check_depth(path)?;
        for place in 0..keys.len() {
            let Some(key) = keys.key(place) else { continue };
            match keys.value_in_place(path.object, place) {
                Some(value) => self.member(key, value, path, Place::Field)?,
                None => self.member_from_engine(key, path, Place::Field)?,
            }
        }
        Ok(*b"{}")
    }

    /// Does the same for an error, whose message is seldom enumerable.
    fn error_fields(&mut self, path: &Path) -> Result<[u8; 2], Unencodable> {
        let keys = self.ask(|vm| vm.list_keys(path.object))?;
        let brackets = self.fields(&keys, path)?;
        if (0..keys.len()).all(|place| keys.key(place) != Some(Key::MESSAGE)) {
            self.member_from_engine(Key::MESSAGE, path, Place::Field)?;
        }
        Ok(brackets)
    }

    /// Does the same for an array. The output is too large long before an index is.
    fn elements(&mut self, length: usize, path: &Path) -> Result<[u8; 2], Unencodable> {
        check_depth(path)?;
        for index in 0..length {
            let key = Key::index(index as u32);
            match path.object.element_in_place(index) {
                Some(value) => self.member(key, value, path, Place::Element)?,
                None => self.member_from_engine(key, path, Place::Element)?,
            }
        }
        Ok(*b"[]")
    }

    fn member_from_engine(&mut self, key: Key, path: &Path, place: Place) -> Written {
        let value = self.ask(|vm| vm.member(path.object, key))?;
        self.member(key, value.get(), path, place)
    }

    fn string(&mut self, string: Ref) -> Written {
        match string.characters() {
            Some(characters) => self.characters(characters),
            None => self.vm.with_characters(string, |characters| self.characters(characters))?,
        }
    }

    #[inline(always)]
    fn characters(&mut self, characters: Characters) -> Written {
        match characters {
            Characters::Latin1(mut rest) => {
                self.reserve(rest.len())?;
                self.out.push(b'"');
                loop {
                    let plain = plain_prefix::<true>(rest);
                    self.out.extend_from_slice(&rest[..plain]);
                    let Some((byte, after)) = rest[plain..].split_first() else { break };
                    character(&mut self.out, char::from(*byte));
                    rest = after;
                }
            }
            Characters::Utf16(units) => {
                self.reserve(units.len())?;
                self.out.push(b'"');
                wide_characters(&mut self.out, units);
            }
        }
        self.out.push(b'"');
        Ok(())
    }
}

fn check_depth(path: &Path) -> Written {
    if path.depth > MAX_JSON_DEPTH { Err(Unencodable::TooDeep) } else { Ok(()) }
}

/// Text as it stands between the quotes of a JSON string.
pub fn escaped(text: &str) -> String {
    let mut out = Vec::with_capacity(text.len());
    text.chars().for_each(|it| character(&mut out, it));
    String::from_utf8(out).expect("only whole characters are written")
}

/// One emoji makes a whole string wide, so most of such a string is usually ASCII.
fn wide_characters(out: &mut Vec<u8>, units: &[u16]) {
    let is_plain = |unit: &u16| (*unit < 0x80) & !is_escaped(*unit as u8);
    let mut rest = units;
    while !rest.is_empty() {
        if let Some((chunk, after)) = rest.split_first_chunk::<8>()
            && chunk.iter().fold(true, |all, unit| all & is_plain(unit))
        {
            out.extend_from_slice(&chunk.map(|unit| unit as u8));
            rest = after;
            continue;
        }
        let mut taken = 0;
        for decoded in char::decode_utf16(rest.iter().copied()).take(8) {
            taken += decoded.as_ref().map_or(1, |decoded| decoded.len_utf16());
            match decoded {
                Ok(decoded) => character(out, decoded),
                Err(lone) => escape(out, lone.unpaired_surrogate()),
            }
        }
        rest = &rest[taken..];
    }
}

#[inline(always)]
fn character(out: &mut Vec<u8>, character: char) {
    match u8::try_from(character) {
        Ok(byte) if is_escaped(byte) => escape(out, byte.into()),
        Ok(byte) if byte.is_ascii() => out.push(byte),
        _ => out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
    }
}

fn escape(out: &mut Vec<u8>, unit: u16) {
    let letter = match unit {
        0x22 | 0x5c => unit as u8,
        0x08 => b'b',
        0x09 => b't',
        0x0a => b'n',
        0x0c => b'f',
        0x0d => b'r',
        _ => b'u',
    };
    out.extend([b'\\', letter]);
    if letter == b'u' {
        out.extend([12, 8, 4, 0].map(|shift| b"0123456789abcdef"[usize::from(unit >> shift & 15)]));
    }
}
