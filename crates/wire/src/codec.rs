//! Messages as bytes: a four-byte length, then the message in postcard.

use std::sync::LazyLock;

use crate::{Message, shape};

/// Opens a greeting. The last byte is the version of the greeting and of the framing.
const MAGIC: [u8; 6] = *b"hence\x02";

/// Returns the fingerprint of this build's messages. Builds talk only if theirs are the same.
pub fn fingerprint() -> u64 {
    static FINGERPRINT: LazyLock<u64> = LazyLock::new(shape::fingerprint::<Message>);
    *FINGERPRINT
}

/// Returns what each end of a connection sends first.
pub fn greeting() -> Vec<u8> {
    [&MAGIC[..], &fingerprint().to_be_bytes()].concat()
}

/// Why the other end of a connection is refused.
#[derive(Debug, thiserror::Error)]
pub enum BadGreeting {
    #[error("it is not a node of Hence, or only one end uses TLS")]
    NotHence,
    /// It has the other build's fingerprint, if that build's greeting gives one as ours does.
    #[error(
        "it runs another build of hence, whose messages ({}) differ from this one's ({:016x})",
        .0.map_or("of another version".into(), |theirs| format!("{theirs:016x}")),
        fingerprint()
    )]
    OtherBuild(Option<u64>),
}

/// Checks the start of a connection. Returns what follows the greeting, or `None` if that is not all here yet.
pub fn after_greeting(bytes: &[u8]) -> Result<Option<&[u8]>, BadGreeting> {
    let Some((magic, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    if *magic != MAGIC {
        return Err(if magic.starts_with(b"hence") {
            BadGreeting::OtherBuild(None)
        } else {
            BadGreeting::NotHence
        });
    }
    let Some((theirs, rest)) = rest.split_first_chunk() else { return Ok(None) };
    match u64::from_be_bytes(*theirs) {
        theirs if theirs == fingerprint() => Ok(Some(rest)),
        theirs => Err(BadGreeting::OtherBuild(Some(theirs))),
    }
}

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
