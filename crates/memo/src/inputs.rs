//! A run's argument and read set, packed into one string.
//!
//! The argument comes first. Each key is then its family and the length of its id, seven bits to a byte
//! so that the whole stays text, and the id. An id that repeats the one before it, or the argument, is left
//! out: a query mostly reads several families under the id that it was given.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use hence_causal::Time;
use hence_lattice::Family;
use hence_wire::dates_read::ALWAYS;

const FAMILY_BYTES: usize = 10;
const HEAD_BYTES: usize = FAMILY_BYTES + 2;
/// Stands in place of a length. Ids are far shorter than this.
const SAME_ID: usize = (1 << 14) - 1;

/// All that one run of a memoized query has depended on so far.
pub struct Inputs {
    text: String,
    argument_end: usize,
    last_id: Range<usize>,
    key_count: u32,
    height: u8,
}

/// A result, with what it was computed from.
#[derive(Clone, Copy)]
pub struct Memo<'a> {
    /// The argument, as the runtime spells it.
    pub argument: &'a str,
    pub(crate) packed_keys: &'a str,
    /// How many keys were read.
    pub key_count: u32,
    /// How deeply memos nested in computing it, itself included.
    pub height: u8,
    /// The result.
    pub json: &'a str,
    /// In the order that the result has them.
    pub holes: &'a [Hole],
    /// Given the dates of its keys, it holds only for requests from the first of these times until the second.
    pub times: (Time, Time),
}

/// A place in a result that has a key's number, where nothing but its holes depends on that key. The number is a
/// counter's or a max's value, or the size of anything else.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Hole {
    /// The key's place in the read set.
    pub key: u32,
    pub start: u32,
    pub length: u32,
}

impl Hole {
    /// The most that a result may have.
    pub const MAX_COUNT: usize = u8::MAX as usize;

    /// A number, if JavaScript writes it as Rust does this integer. No other may be in a hole.
    #[inline]
    pub fn integer(number: f64) -> Option<i64> {
        Some(number as i64).filter(|&integer| number.abs() < 1e15 && integer as f64 == number)
    }
}

impl Inputs {
    /// Begins a run that has read nothing yet.
    pub fn new(argument: &str) -> Inputs {
        let mut text = String::with_capacity(argument.len() + 8 * HEAD_BYTES);
        text.push_str(argument);
        Inputs { text, argument_end: argument.len(), last_id: 0..argument.len(), key_count: 0, height: 1 }
    }

    /// Adds a key to the read set.
    pub fn read(&mut self, family: Family, id: &str) {
        assert!(id.len() < SAME_ID, "the runtime limits the length of ids");
        let is_same = self.text.as_bytes()[self.last_id.clone()] == *id.as_bytes();
        let length = if is_same { SAME_ID } else { id.len() };
        let head = u128::from(family.0) | (length as u128) << (7 * FAMILY_BYTES);
        let head: [u8; HEAD_BYTES] = std::array::from_fn(|at| (head >> (7 * at)) as u8 & 0x7f);
        self.text.push_str(str::from_utf8(&head).expect("seven bits are ASCII"));
        if !is_same {
            self.last_id = self.text.len()..self.text.len() + id.len();
            self.text.push_str(id);
        }
        self.key_count += 1;
    }

    /// Adds all that a nested memo depended on.
    pub fn include(&mut self, nested: Memo) {
        nested.keys().for_each(|(family, id)| self.read(family, id));
        self.height = self.height.max(nested.height + 1);
    }

    /// The place in the read set that the next key will have.
    pub fn key_count(&self) -> u32 {
        self.key_count
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// Pairs these inputs with their result.
    pub fn with<'a>(&'a self, json: &'a str, holes: &'a [Hole]) -> Memo<'a> {
        let (argument, packed_keys) = self.text.split_at(self.argument_end);
        Memo {
            argument,
            packed_keys,
            key_count: self.key_count,
            height: self.height,
            json,
            holes,
            times: (ALWAYS.start, ALWAYS.end),
        }
    }
}

impl<'a> Memo<'a> {
    /// The read set, in the order that it was read.
    #[inline]
    pub fn keys(self) -> impl Iterator<Item = (Family, &'a str)> {
        unpack(self.argument, self.packed_keys)
    }
}

#[inline]
pub(crate) fn unpack<'a>(argument: &'a str, packed_keys: &'a str) -> impl Iterator<Item = (Family, &'a str)> {
    let (mut rest, mut id) = (packed_keys, argument);
    std::iter::from_fn(move || {
        let head: &[u8; HEAD_BYTES] = rest.as_bytes().first_chunk()?;
        let number = |bytes: &[u8]| bytes.iter().rev().fold(0, |sum, &byte| sum << 7 | u64::from(byte));
        let (family, length) = (number(&head[..FAMILY_BYTES]), number(&head[FAMILY_BYTES..]) as usize);
        rest = &rest[HEAD_BYTES..];
        if length != SAME_ID {
            (id, rest) = rest.split_at(length);
        }
        Some((Family(family), id))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_back_as_they_were_read() {
        let long = "é".repeat(512);
        let keys = [(u64::MAX, "a"), (0, "a"), (1 << 63, ""), (7, ""), (8, &long), (9, "a")];
        let keys = keys.map(|(family, id)| (Family(family), id));
        let mut inner = Inputs::new("a");
        keys.iter().for_each(|&(family, id)| inner.read(family, id));
        let mut outer = Inputs::new("b");
        outer.include(inner.with("1", &[]));
        assert!(inner.with("1", &[]).keys().eq(keys) && outer.with("2", &[]).keys().eq(keys));
        assert_eq!(outer.with("2", &[]).height, 2);
    }
}
