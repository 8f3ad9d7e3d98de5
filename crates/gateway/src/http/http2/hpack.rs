//! The compression of headers (RFC 7541). Requests may use all of it. Responses use only the fixed names, so they need no state.

use std::collections::VecDeque;

use super::huffman;

/// The size of a client's table, which is the protocol's default.
pub const TABLE_BYTES: usize = 4096;
/// What a field counts for, beside its name and value.
pub const FIELD_BYTES: usize = 32;
/// Begins a block, and tells the client to keep no table.
pub const NO_TABLE: u8 = 0x20;

#[rustfmt::skip]
const FIXED: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""), ("cache-control", ""),
    ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""), ("date", ""), ("etag", ""),
    ("expect", ""), ("expires", ""), ("from", ""), ("host", ""), ("if-match", ""), ("if-modified-since", ""),
    ("if-none-match", ""), ("if-range", ""), ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""),
    ("location", ""), ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""), ("via", ""),
    ("www-authenticate", ""),
];

/// What a connection's client has asked to be remembered.
pub struct Decoder {
    /// The newest is first. Each is a name and then a value, with the name's length.
    table: VecDeque<(Box<[u8]>, usize)>,
    bytes: usize,
    limit: usize,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder { table: VecDeque::new(), bytes: 0, limit: TABLE_BYTES }
    }
}

impl Decoder {
    /// Gives `take` each name and value in a block. `None` if the block is broken, and the table with it.
    pub fn decode(&mut self, mut block: &[u8], mut take: impl FnMut(&[u8], &[u8])) -> Option<()> {
        let (block, mut text, mut is_first) = (&mut block, Vec::with_capacity(256), true);
        while let Some(&kind) = block.first() {
            if kind & 0xe0 == 0x20 {
                self.limit = integer(block, 5).filter(|&limit| is_first && limit <= TABLE_BYTES)?;
                self.evict();
                continue;
            }
            is_first = false;
            if kind & 0x80 != 0 {
                let (name, value) = self.field(integer(block, 7)?)?;
                take(name, value);
                continue;
            }
            let is_kept = kind & 0x40 != 0;
            text.clear();
            match integer(block, if is_kept { 6 } else { 4 })? {
                0 => string(block, &mut text)?,
                index => text.extend_from_slice(self.field(index)?.0),
            }
            let name_length = text.len();
            string(block, &mut text)?;
            take(&text[..name_length], &text[name_length..]);
            if is_kept {
                self.bytes += text.len() + FIELD_BYTES;
                self.table.push_front((text[..].into(), name_length));
                self.evict();
            }
        }
        Some(())
    }

    fn field(&self, index: usize) -> Option<(&[u8], &[u8])> {
        match FIXED.get(index.checked_sub(1)?) {
            Some((name, value)) => Some((name.as_bytes(), value.as_bytes())),
            None => self.table.get(index - 1 - FIXED.len()).map(|(text, name)| text.split_at(*name)),
        }
    }

    fn evict(&mut self) {
        while let Some((text, _)) = self.table.pop_back_if(|_| self.bytes > self.limit) {
            self.bytes -= text.len() + FIELD_BYTES;
        }
    }
}

fn integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut number = usize::from(*block.split_off_first()?) & full;
    if number < full {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn string(block: &mut &[u8], text: &mut Vec<u8>) -> Option<()> {
    let (is_coded, length) = (block.first()? & 0x80 != 0, integer(block, 7)?);
    let bytes = block.split_off(..length)?;
    if is_coded {
        return huffman::decode(bytes, text);
    }
    text.extend_from_slice(bytes);
    Some(())
}

pub fn put_status(status: u16, block: &mut Vec<u8>) {
    match status {
        200 => block.push(0x88),
        _ => put(":status", &[itoa::Buffer::new().format(status)], block),
    }
}

/// Appends a field, whose value is in pieces. Its name may have capitals.
pub fn put(name: &str, value: &[&str], block: &mut Vec<u8>) {
    let index = match name {
        ":status" => 8,
        "Access-Control-Allow-Origin" => 20,
        "Content-Length" => 28,
        "Content-Type" => 31,
        "Date" => 33,
        _ => 0,
    };
    put_integer(index, 4, block);
    if index == 0 {
        put_integer(name.len(), 7, block);
        block.extend(name.bytes().map(|byte| byte.to_ascii_lowercase()));
    }
    put_integer(value.iter().map(|piece| piece.len()).sum(), 7, block);
    value.iter().for_each(|piece| block.extend_from_slice(piece.as_bytes()));
}

fn put_integer(number: usize, prefix_bits: u32, block: &mut Vec<u8>) {
    let full = (1 << prefix_bits) - 1;
    block.push(number.min(full) as u8);
    let Some(mut rest) = number.checked_sub(full) else { return };
    while rest >= 0x80 {
        block.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    block.push(rest as u8);
}
