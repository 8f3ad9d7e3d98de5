//! JSON to JavaScript values and back, with the results of `JSON.parse` and `JSON.stringify`.

mod decode;
mod encode;
mod shapes;

use std::cell::{Cell, RefCell};

pub use encode::Unencodable;

/// How deeply arrays and objects may nest. Whatever is written can be read again.
const DEEPEST: usize = 1000;

/// One engine's encoder and decoder.
#[derive(Default)]
pub struct Codec {
    shapes: RefCell<shapes::Shapes>,
    /// Kept between encodings for its capacity.
    buffer: Cell<Vec<u8>>,
}

/// Whether JSON writes this byte of a string as an escape.
#[inline]
fn is_escaped(byte: u8) -> bool {
    (byte < 0x20) | (byte == b'"') | (byte == b'\\')
}

/// How many bytes come before the first that is `special`. It tests sixteen at a time without
/// branching, which compiles to vector instructions.
#[inline]
fn span_until(bytes: &[u8], special: impl Fn(u8) -> bool) -> usize {
    let any = |chunk: &[u8; 16]| chunk.iter().fold(false, |found, byte| found | special(*byte));
    let (chunks, _) = bytes.as_chunks();
    let clear = chunks.iter().position(any);
    if clear.is_none() && bytes.last_chunk().is_some_and(|last| !any(last)) {
        return bytes.len();
    }
    let clear = 16 * clear.unwrap_or(chunks.len());
    bytes[clear..].iter().position(|byte| special(*byte)).map_or(bytes.len(), |more| clear + more)
}
