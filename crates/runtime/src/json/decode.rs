//! `JSON.parse`, which can also freeze what it builds.
//!
//! Freezing an object afterwards would give it a private copy of its shape, as large as the object.
//! Built from read-only properties, frozen objects share their shapes as others do.

use super::shapes::Shapes;
use super::{Codec, DEEPEST, is_escaped, span_until};
use crate::quickjs::{Attempt, ErrorKind, Js, Thrown, Vm};

impl Codec {
    pub fn decode(&self, vm: &Vm, text: &str) -> Attempt<Js> {
        Parser { vm, shapes: &mut self.shapes.borrow_mut(), rest: text, frozen: false }.document()
    }

    /// `text` must not repeat a key in one object. No encoder does.
    pub fn decode_frozen(&self, vm: &Vm, text: &str) -> Attempt<Js> {
        Parser { vm, shapes: &mut self.shapes.borrow_mut(), rest: text, frozen: true }.document()
    }
}

struct Parser<'a> {
    vm: &'a Vm,
    shapes: &'a mut Shapes,
    rest: &'a str,
    frozen: bool,
}

enum Quoted<'a> {
    Plain(&'a str),
    /// With its quotes, for the engine to decode: an escape may be a lone surrogate.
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
        match self.peek() {
            Some(b'"') => match self.quoted()? {
                Quoted::Plain(text) => self.vm.string(text),
                Quoted::Escaped(json) => self.vm.parse(json),
            },
            Some(b'{' | b'[') if depth == DEEPEST => {
                Err(self.vm.throw_new(ErrorKind::Range, format!("JSON is nested more than {DEEPEST} deep")))
            }
            Some(b'{') => self.object(depth + 1),
            Some(b'[') => self.array(depth + 1),
            _ => self.word(),
        }
    }

    #[inline]
    fn quoted(&mut self) -> Attempt<Quoted<'a>> {
        let (bytes, mut at, mut escaped) = (self.rest.as_bytes(), 1, false);
        loop {
            at += span_until(bytes.get(at..).unwrap_or_default(), is_escaped);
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
        let (vm, object) = (self.vm, self.vm.object()?);
        self.members(b'}', |parser| {
            if parser.peek() != Some(b'"') {
                return Err(parser.malformed());
            }
            let name = match parser.quoted()? {
                Quoted::Plain(text) => vm.atom(text)?,
                Quoted::Escaped(json) => vm.atom_of(vm.parse(json)?.get())?,
            };
            parser.expect(b':')?;
            vm.define(object.get(), &name, parser.value(depth)?, !parser.frozen)
        })?;
        if self.frozen {
            vm.prevent_extensions(object.get())?;
        }
        if let Some(fields) = vm.plain_fields(object.get()) {
            self.shapes.notice(vm, fields)?;
        }
        Ok(object)
    }

    fn array(&mut self, depth: usize) -> Attempt<Js> {
        let mut elements = Vec::new();
        self.members(b']', |parser| parser.value(depth).map(|element| elements.push(element)))?;
        self.finish_array(elements)
    }

    // An array's builder is large, and would otherwise be in the frame of every level of nesting.
    #[inline(never)]
    fn finish_array(&self, elements: Vec<Js>) -> Attempt<Js> {
        let array = self.vm.array_of(elements.into_iter().map(Ok))?;
        if self.frozen {
            self.vm.freeze(array.get())?;
        }
        Ok(array)
    }

    #[inline]
    fn members(&mut self, closer: u8, mut member: impl FnMut(&mut Self) -> Attempt<()>) -> Attempt<()> {
        self.take(1);
        if self.eat(closer) {
            return Ok(());
        }
        loop {
            member(self)?;
            if !self.eat(b',') {
                return self.expect(closer);
            }
        }
    }
}
