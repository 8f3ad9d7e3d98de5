//! Numbers and strings of bytes, one after another, that can be passed over without decoding them.

use super::malformed;
use crate::engine::{Bytes, Result};

/// Each is a count or a size. Below this, sums of them cannot overflow.
const LARGEST_NUMBER: u64 = 1 << 60;

pub fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn put_chunk(out: &mut Vec<u8>, chunk: &[u8]) {
    put_number(out, chunk.len() as u64);
    out.extend_from_slice(chunk);
}

/// What has not been read yet. As an iterator it reads chunks.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl Packed<'_> {
    #[inline]
    pub fn number(&mut self) -> Result<u64> {
        let number;
        (number, self.0) = postcard::take_from_bytes(self.0).map_err(|_| malformed())?;
        if number <= LARGEST_NUMBER { Ok(number) } else { Err(malformed()) }
    }
}

impl<'a> Iterator for Packed<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let chunk;
        (chunk, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(chunk)
    }
}

/// What is left of a row after its first numbers.
#[derive(Default)]
pub struct Rest(Option<(Bytes, usize)>);

impl Rest {
    pub fn of(row: &Bytes, unread: Packed) -> Rest {
        Rest(Some((row.clone(), row.len() - unread.0.len())))
    }

    pub fn packed(&self) -> Packed<'_> {
        Packed(self.0.as_ref().map_or(&[], |(row, read)| &row[*read..]))
    }
}

pub fn text(chunk: &[u8]) -> Result<&str> {
    str::from_utf8(chunk).map_err(|_| malformed())
}
