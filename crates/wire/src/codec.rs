//! Messages as bytes: a four-byte length, then the message in postcard.

use crate::Message;

/// Opens every connection. The last byte is the version of the wire format.
pub const GREETING: [u8; 6] = *b"hence\x01";

/// Room for a request's writes, its result and their framing.
pub const MAX_FRAME: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    #[error("a frame does not hold a message: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Appends one frame.
pub fn encode(message: &Message, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 4]);
    postcard::to_io(message, &mut *buffer).expect("messages serialize, and a Vec takes every write");
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// The bytes that a part of a message takes in a frame.
pub fn size(part: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(part, postcard::ser_flavors::Size::default()).expect("messages serialize")
}

/// The first message in `bytes` and the length of its frame, or `None` if that is not all here yet.
pub fn decode(bytes: &[u8]) -> Result<Option<(Message, usize)>, BadFrame> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_FRAME {
        return Err(BadFrame::TooLong(length));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((postcard::from_bytes(body)?, 4 + length)))
}
