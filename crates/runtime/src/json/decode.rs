//! `JSON.parse`, which can also freeze what it builds.
//!
//! Freezing an object afterwards would give it a private copy of its shape, as large as the object.
//! Built from read-only properties, frozen objects share their shapes as others do.

use hence_lattice::MAX_JSON_DEPTH;
use smallvec::SmallVec;

use super::shapes::Shapes;
use super::{Codec, plain_prefix};
use crate::quickjs::{Attempt, ErrorKind, Js, Thrown, Vm};

impl Codec {
    pub fn decode(&self, vm: &Vm, text: &str) -> Attempt<Js> {
        Parser { vm, shapes: &mut self.shapes.borrow_mut(), rest: text, frozen: false }.document()
    }

    /// `text` must not repeat a key in one object. No encoder does.
    pub fn decode_frozen(&self, vm: &Vm, text: &str) -> Attempt<Js> {
        match ascii_string(text) {
            Some(string) if string.len() + 2 == text.len() => vm.ascii(string),
            _ => Parser { vm, shapes: &mut self.shapes.borrow_mut(), rest: text, frozen: true }.document(),
        }
    }
}

/// What is between the quotes, if `json` begins with a string that is ASCII and has no escapes.
#[inline]
fn ascii_string(json: &str) -> Option<&str> {
    let rest = json.strip_prefix('"')?;
    let length = plain_prefix::<true>(rest.as_bytes());
    (rest.as_bytes().get(length) == Some(&b'"')).then(|| &rest[..length])
}

/// `None` if it has a rare escape, which is left to the engine: a `\u` may be half a character.
fn unescape(quoted: &str) -> Option<String> {
    let (mut text, mut rest) = (String::with_capacity(quoted.len()), &quoted[1..quoted.len() - 1]);
    while let Some((plain, escape)) = rest.split_once('\\') {
        text.push_str(plain);
        text.push(match *escape.as_bytes().first()? {
            byte @ (b'"' | b'\\' | b'/') => byte.into(),
            b'n' => '\n',
            b'r' => '\r',
            b't' => '\t',
            _ => return None,
        });
        rest = &escape[1..];
    }
    Some(text + rest)
}

struct Parser<'a> {
    vm: &'a Vm,
    shapes: &'a mut Shapes,
    rest: &'a str,
    frozen: bool,
}

type Members = SmallVec<[Js; 6]>;

enum Quoted<'a> {
    Plain(&'a str),
    /// With its quotes.
    Escaped(&'a str),
}

impl<'a> Parser<'a> {
    fn document(&mut self) -> Attempt<Js> {
        let value = self.value(0)?;
        if self.peek().is_none() { Ok(value) } else { Err(self.malformed()) }
    }

    fn malformed(&self) -> Thrown {
        self.vm.throw_new(ErrorKind::Syntax, "malformed JSON")
    }

    #[inline]
    fn peek(&mut self) -> Option<u8> {
        if self.rest.as_bytes().first().is_some_and(|byte| *byte <= b' ') {
            self.rest = self.rest.trim_ascii_start();
        }
        self.rest.as_bytes().first().copied()
    }

    #[inline]
    fn take(&mut self, length: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(length);
        taken
    }

    #[inline]
    fn eat(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.take(found.into());
        found
    }

    #[inline]
    fn expect(&mut self, byte: u8) -> Attempt<()> {
        if self.eat(byte) { Ok(()) } else { Err(self.malformed()) }
    }

    fn value(&mut self, depth: usize) -> Attempt<Js> {
        self.vm.check_time()?;
        match self.peek() {
            Some(b'"') => self.string(),
            Some(b'{' | b'[') if depth == MAX_JSON_DEPTH => Err(self
                .vm
                .throw_new(ErrorKind::Range, format!("JSON is nested more than {MAX_JSON_DEPTH} deep"))),
            Some(b'{') => self.object(depth + 1),
            Some(b'[') => self.array(depth + 1),
            _ => self.word(),
        }
    }

    #[inline]
    fn string(&mut self) -> Attempt<Js> {
        if let Some(text) = ascii_string(self.rest) {
            self.take(text.len() + 2);
            return self.vm.ascii(text);
        }
        match self.quoted()? {
            Quoted::Plain(text) => self.vm.string(text),
            Quoted::Escaped(json) => {
                unescape(json).map_or_else(|| self.vm.parse(json), |text| self.vm.string(&text))
            }
        }
    }

    fn quoted(&mut self) -> Attempt<Quoted<'a>> {
        let (bytes, mut at, mut escaped) = (self.rest.as_bytes(), 1, false);
        loop {
            at += plain_prefix::<false>(bytes.get(at..).unwrap_or_default());
            match bytes.get(at) {
                Some(b'"') if escaped => return Ok(Quoted::Escaped(self.take(at + 1))),
                Some(b'"') => return Ok(Quoted::Plain(&self.take(at + 1)[1..at])),
                Some(b'\\') => (at, escaped) = (at + 2, true),
                _ => return Err(self.malformed()),
            }
        }
    }

    fn word(&mut self) -> Attempt<Js> {
        let in_word = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'+' | b'.');
        match self.take(self.rest.bytes().take_while(in_word).count()) {
            "null" => Ok(Js::NULL),
            "true" => Ok(Js::boolean(true)),
            "false" => Ok(Js::boolean(false)),
            number if number.ends_with(|last: char| last.is_ascii_digit()) => {
                number.parse().map(Js::number).map_err(|_| self.malformed())
            }
            _ => Err(self.malformed()),
        }
    }

    fn object(&mut self, depth: usize) -> Attempt<Js> {
        let (mut place, mut values) = (Shapes::root(self.frozen), Members::new());
        let mut more = self.open(b'}');
        while more {
            if let Some((next, length)) = self.shapes.follow(place, self.rest) {
                self.take(length);
                place = next;
            } else {
                let before = self.rest;
                let next = match self.key()? {
                    Quoted::Plain(name) => self.shapes.grow(self.vm, place, name, self.frozen)?,
                    Quoted::Escaped(_) => None,
                };
                let Some(next) = next else {
                    self.rest = before;
                    break;
                };
                place = next;
            }
            values.push(self.value(depth)?);
            more = self.more(b'}')?;
        }
        let object = self.vm.cast(self.shapes.template(place), values.drain(..), more || !self.frozen)?;
        if more { self.rest_of_object(object, depth) } else { Ok(object) }
    }

    /// Adds properties one at a time.
    fn rest_of_object(&mut self, object: Js, depth: usize) -> Attempt<Js> {
        let vm = self.vm;
        loop {
            let name = match self.key()? {
                Quoted::Plain(text) => vm.atom(text)?,
                Quoted::Escaped(json) => vm.atom_of(vm.parse(json)?.get())?,
            };
            vm.define(object.get(), &name, self.value(depth)?, !self.frozen)?;
            if !self.more(b'}')? {
                break;
            }
        }
        if self.frozen {
            vm.prevent_extensions(object.get())?;
        }
        Ok(object)
    }

    fn key(&mut self) -> Attempt<Quoted<'a>> {
        if self.peek() != Some(b'"') {
            return Err(self.malformed());
        }
        let name = self.quoted()?;
        self.expect(b':').map(|()| name)
    }

    fn array(&mut self, depth: usize) -> Attempt<Js> {
        let mut elements = Members::new();
        let mut more = self.open(b']');
        while more {
            elements.push(self.value(depth)?);
            more = self.more(b']')?;
        }
        self.finish_array(&mut elements)
    }

    // An array's builder is large, and would otherwise be in the frame of every level of nesting.
    #[inline(never)]
    fn finish_array(&self, elements: &mut Members) -> Attempt<Js> {
        let elements = elements.drain(..);
        if self.frozen { self.vm.frozen_array(elements) } else { self.vm.array_of(elements.map(Ok)) }
    }

    /// Steps into an object or an array, and says whether it has any members.
    #[inline]
    fn open(&mut self, closer: u8) -> bool {
        self.take(1);
        !self.eat(closer)
    }

    /// After a member, says whether there is another.
    #[inline]
    fn more(&mut self, closer: u8) -> Attempt<bool> {
        if self.eat(b',') { Ok(true) } else { self.expect(closer).map(|()| false) }
    }
}
