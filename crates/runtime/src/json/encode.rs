//! `JSON.stringify`, straight from the engine's memory into UTF-8.
//!
//! The walk here handles plain data and runs no JavaScript. At anything else (a getter, a `Date`, a
//! proxy, a cycle) it gives up, and the engine's own `JSON.stringify` starts again from the top.
//! An object that is still text is copied as it is.

use lattice::{Json, MAX_JSON_DEPTH};

use super::shapes::Shapes;
use super::{Codec, is_escaped, plain_prefix};
use crate::quickjs::{Characters, Ref, Thrown, Type, Vm};

/// Anything deeper may be a cycle.
const DEEPEST_WALK: usize = 64;
/// How deeply the text of a lazy object may nest, so that no walk which copies it ends up too deep.
pub const MAX_SPLICED_DEPTH: usize = MAX_JSON_DEPTH - DEEPEST_WALK;
const MOST_SKIPPED: usize = 1 << 20;
const LARGEST_KEPT_BUFFER: usize = 64 << 10;

pub enum Unencodable {
    /// `undefined`, a function or a symbol.
    Nothing,
    TooLarge,
    TooDeep,
    Thrown(Thrown),
}

impl From<Thrown> for Unencodable {
    fn from(thrown: Thrown) -> Unencodable {
        Unencodable::Thrown(thrown)
    }
}

/// Why a walk ended early.
enum Stop {
    NotPlain,
    TooLarge,
    Thrown,
}

impl From<Thrown> for Stop {
    fn from(_: Thrown) -> Stop {
        Stop::Thrown
    }
}

impl Codec {
    pub fn encode(&self, vm: &Vm, value: Ref, most_bytes: usize) -> Result<Json, Unencodable> {
        if value.type_of() == Type::Undefined {
            return Err(Unencodable::Nothing);
        }
        if value.type_of() != Type::Object || !vm.plain_values_have_to_json()? {
            match self.encode_plain(vm, value, most_bytes) {
                Ok(json) => return Ok(json),
                Err(Stop::NotPlain) => {}
                Err(Stop::TooLarge) => return Err(Unencodable::TooLarge),
                Err(Stop::Thrown) => return Err(Thrown.into()),
            }
        }
        let text = vm.stringify(value)?;
        match vm.text(text.get())? {
            None => Err(Unencodable::Nothing),
            Some(text) if text.len() > most_bytes => Err(Unencodable::TooLarge),
            Some(text) if Json::depth(&text) > MAX_JSON_DEPTH => Err(Unencodable::TooDeep),
            Some(text) => Ok(Json::from(&*text)),
        }
    }

    fn encode_plain(&self, vm: &Vm, value: Ref, most_bytes: usize) -> Result<Json, Stop> {
        let mut walk = Walk {
            vm,
            shapes: &mut self.shapes.borrow_mut(),
            out: self.buffer.take(),
            most_bytes,
            skipped: 0,
        };
        walk.out.clear();
        let json = walk.value(value, 0).and_then(|()| walk.reserve(0)).map(|()| {
            debug_assert!(str::from_utf8(&walk.out).is_ok());
            // SAFETY: the walk writes only ASCII, whole `str`s and whole `char`s.
            Json::from(unsafe { str::from_utf8_unchecked(&walk.out) })
        });
        if walk.out.capacity() <= LARGEST_KEPT_BUFFER {
            self.buffer.set(walk.out);
        }
        json
    }
}

struct Walk<'a> {
    vm: &'a Vm,
    shapes: &'a mut Shapes,
    out: Vec<u8>,
    most_bytes: usize,
    /// The bytes of the keys of undefined fields. They take time but no room.
    skipped: usize,
}

impl Walk<'_> {
    #[inline]
    fn reserve(&self, bytes: usize) -> Result<(), Stop> {
        self.vm.check_time()?;
        if self.out.len() + bytes > self.most_bytes { Err(Stop::TooLarge) } else { Ok(()) }
    }

    fn value(&mut self, value: Ref, depth: usize) -> Result<(), Stop> {
        match value.type_of() {
            Type::String => return self.string(value),
            Type::Integer(digit @ 0..=9) => self.out.push(b'0' + digit as u8),
            Type::Integer(number) => {
                self.out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes())
            }
            Type::Object if depth < DEEPEST_WALK => return self.object(value, depth + 1),
            Type::Boolean(true) => self.out.extend_from_slice(b"true"),
            Type::Boolean(false) => self.out.extend_from_slice(b"false"),
            // Times in milliseconds are too large for the engine's integers.
            Type::Float(number) if number.abs() < 1e15 && (number as i64) as f64 == number => {
                self.out.extend_from_slice(itoa::Buffer::new().format(number as i64).as_bytes());
            }
            Type::Float(number) if number.is_finite() => self.out.extend(self.vm.display(value)?.bytes()),
            Type::Null | Type::Undefined | Type::Float(_) => self.out.extend_from_slice(b"null"),
            Type::Object | Type::Other => return Err(Stop::NotPlain),
        }
        Ok(())
    }

    fn object(&mut self, object: Ref, depth: usize) -> Result<(), Stop> {
        let start = self.out.len();
        let brackets = if let Some(fields) = self.vm.plain_fields(object) {
            let labels = self.shapes.labels(self.vm, fields)?.ok_or(Stop::NotPlain)?;
            for (index, label) in labels.iter().enumerate() {
                let value = fields.value(index).ok_or(Stop::NotPlain)?;
                if value.type_of() != Type::Undefined {
                    self.reserve(label.len())?;
                    label.write(&mut self.out);
                    self.value(value, depth)?;
                } else {
                    self.skipped += label.len();
                    if self.skipped > MOST_SKIPPED {
                        return Err(Stop::NotPlain);
                    }
                }
            }
            b"{}"
        } else if let Some(json) = self.vm.lazy_text(object) {
            self.reserve(json.len())?;
            self.out.extend_from_slice(json.as_bytes());
            return Ok(());
        } else {
            for element in self.vm.plain_elements(object).ok_or(Stop::NotPlain)? {
                self.reserve(1)?;
                self.out.push(b',');
                self.value(*element, depth)?;
            }
            b"[]"
        };
        // Every member was written after a comma. The first one's becomes the bracket.
        match self.out.get_mut(start) {
            Some(comma) => *comma = brackets[0],
            None => self.out.push(brackets[0]),
        }
        self.out.push(brackets[1]);
        Ok(())
    }

    fn string(&mut self, string: Ref) -> Result<(), Stop> {
        match string.characters() {
            Some(Characters::Latin1(mut rest)) => {
                self.reserve(rest.len())?;
                self.out.push(b'"');
                loop {
                    let plain = plain_prefix::<true>(rest);
                    self.out.extend_from_slice(&rest[..plain]);
                    let Some((byte, after)) = rest[plain..].split_first() else { break };
                    character(&mut self.out, char::from(*byte));
                    rest = after;
                }
                self.out.push(b'"');
            }
            Some(Characters::Utf16(units)) => {
                self.reserve(units.len())?;
                self.out.push(b'"');
                wide_characters(&mut self.out, units);
                self.out.push(b'"');
            }
            None => {
                let text = self.vm.text(string)?.ok_or(Stop::NotPlain)?;
                self.reserve(text.len())?;
                quote(&mut self.out, text.as_bytes());
            }
        }
        Ok(())
    }
}

/// Text as it stands between the quotes of a JSON string.
pub fn escaped(text: &str) -> String {
    let mut quoted = Vec::new();
    quote(&mut quoted, text.as_bytes());
    String::from_utf8_lossy(&quoted[1..quoted.len() - 1]).into_owned()
}

/// Writes UTF-8 text as a JSON string.
pub fn quote(out: &mut Vec<u8>, mut rest: &[u8]) {
    out.push(b'"');
    loop {
        let plain = plain_prefix::<false>(rest);
        out.extend_from_slice(&rest[..plain]);
        let Some((byte, after)) = rest[plain..].split_first() else { return out.push(b'"') };
        escape(out, (*byte).into());
        rest = after;
    }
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
