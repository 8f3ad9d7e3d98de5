//! JSON to JavaScript values and back, with the results of `JSON.parse` and `JSON.stringify`.

mod decode;
mod encode;
mod labels;
mod scan;
mod shapes;

use std::cell::{Cell, RefCell};

use wide::u8x16;

pub use encode::{Holes, MAX_SPLICED_DEPTH, Unencodable, escaped};
pub use scan::field;

use crate::quickjs::Vm;

/// One engine's encoder and decoder.
pub struct Codec {
    shapes: RefCell<shapes::Shapes>,
    labels: labels::Labels,
    /// The output of the encodings that are waiting for JavaScript, the innermost last.
    suspended: RefCell<Vec<Vec<u8>>>,
    /// Kept between encodings for its capacity.
    buffer: Cell<Vec<u8>>,
}

impl Codec {
    pub fn new(vm: &Vm) -> Codec {
        Codec {
            shapes: RefCell::new(shapes::Shapes::new(vm)),
            labels: labels::Labels::new(),
            suspended: RefCell::default(),
            buffer: Cell::default(),
        }
    }
}

/// Whether JSON writes this byte of a string as an escape.
#[inline]
fn is_escaped(byte: u8) -> bool {
    (byte < 0x20) | (byte == b'"') | (byte == b'\\')
}

/// Whether text stands in a JSON string as it is, with no escapes.
#[inline]
pub fn is_plain(text: &str) -> bool {
    plain_prefix::<false>(text.as_bytes()) == text.len()
}

#[inline]
fn chunk_at(bytes: &[u8], at: usize) -> u8x16 {
    u8x16::from_array(*bytes[at..].first_chunk().expect("16 bytes are left"))
}

/// How many bytes at the start need no escape and, if `ASCII_ONLY`, are ASCII.
#[inline]
fn plain_prefix<const ASCII_ONLY: bool>(bytes: &[u8]) -> usize {
    let Some(last) = bytes.len().checked_sub(16) else {
        return bytes
            .iter()
            .take_while(|byte| !is_escaped(**byte) && (!ASCII_ONLY || byte.is_ascii()))
            .count();
    };
    let mut at = 0;
    loop {
        let chunk = chunk_at(bytes, at);
        let is = |byte| chunk.simd_eq(u8x16::splat(byte));
        let escaped = is(b'"') | is(b'\\') | chunk.min(u8x16::splat(0x1f)).simd_eq(chunk);
        let found = if ASCII_ONLY { escaped | chunk } else { escaped }.to_bitmask();
        if found != 0 || at == last {
            return at + found.trailing_zeros().min(16) as usize;
        }
        // The last chunk overlaps the one before it.
        at = last.min(at + 16);
    }
}
