//! Finding the parts of JSON without decoding it. The text must be as the encoder writes it: with no
//! white space, and no escape that is not needed.

use super::{Codec, plain_prefix};
use crate::quickjs::{Attempt, Js, Vm};

impl Codec {
    /// As [`Codec::decode_frozen`], but objects stay text until something looks into them.
    #[inline]
    pub fn decode_lazily(&self, vm: &Vm, json: &str) -> Attempt<Js> {
        match json.as_bytes().first() {
            Some(b'{') => vm.lazy(json),
            Some(b'[') => self.decode_array_lazily(vm, json),
            Some(b'n') => Ok(Js::NULL),
            _ => self.decode_frozen(vm, json),
        }
    }

    fn decode_array_lazily(&self, vm: &Vm, json: &str) -> Attempt<Js> {
        let (mut elements, mut at) = (Vec::new(), 1);
        while at + 1 < json.len() {
            let element = &json[at..end_of_value(json.as_bytes(), at)];
            elements.push(match element.starts_with('{') {
                true => vm.lazy(element)?,
                false => self.decode_frozen(vm, element)?,
            });
            at += element.len() + 1;
        }
        vm.frozen_array(elements.into_iter())
    }
}

/// The value of an object's field, whose name is given as it stands between its quotes.
#[inline]
pub fn field<'a>(object: &'a str, name: &str) -> Option<&'a str> {
    let (bytes, mut at) = (object.as_bytes(), 1);
    if bytes.first() != Some(&b'{') {
        return None;
    }
    while bytes.get(at) == Some(&b'"') {
        let start = end_of_string(bytes, at) + 1;
        let end = end_of_value(bytes, start);
        if bytes.get(at + 1..start - 2) == Some(name.as_bytes()) {
            return object.get(start..end);
        }
        at = end + 1;
    }
    None
}

/// Where the string that begins at `start` ends, past its closing quote.
#[inline]
fn end_of_string(bytes: &[u8], start: usize) -> usize {
    let mut at = start + 1;
    loop {
        at += plain_prefix::<false>(bytes.get(at..).unwrap_or_default());
        match bytes.get(at) {
            Some(b'\\') => at += 2,
            _ => return at + 1,
        }
    }
}

/// Where the member or element that begins at `start` ends: at the comma or bracket that follows it.
#[inline]
fn end_of_value(bytes: &[u8], start: usize) -> usize {
    let (mut at, mut depth) = (start, 0);
    while let Some(byte) = bytes.get(at) {
        match byte {
            b'"' => at = end_of_string(bytes, at) - 1,
            b'{' | b'[' => depth += 1,
            b',' | b'}' | b']' if depth == 0 => break,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    at.min(bytes.len())
}
