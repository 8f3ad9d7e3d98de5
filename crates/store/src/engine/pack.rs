//! Numbers and strings of bytes, one after another, and the checksummed frames that hold them.

use bytes::Bytes;
use twox_hash::XxHash3_64;

use super::{Fault, Result};

/// Each number is a count or a size. Up to this, sums of them cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 60;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 8;
/// What a frame takes beside its body.
pub const FRAME_BYTES: usize = LENGTH_BYTES + CHECKSUM_BYTES;

/// Appends a number, seven bits to a byte.
#[inline]
pub fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Appends some bytes after their length.
#[inline]
pub fn put_chunk(out: &mut Vec<u8>, chunk: &[u8]) {
    put_number(out, chunk.len() as u64);
    out.extend_from_slice(chunk);
}

/// What has not been read yet. As an iterator it reads chunks.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl<'a> Packed<'a> {
    /// Reads what [`put_number`] wrote.
    #[inline]
    pub fn number(&mut self) -> Result<u64> {
        let number;
        (number, self.0) = match self.0 {
            [small @ ..0x80, rest @ ..] => (u64::from(*small), rest),
            [low, high @ ..0x80, rest @ ..] => (u64::from(low & 0x7f) | u64::from(*high) << 7, rest),
            longer => postcard::take_from_bytes(longer).map_err(|_| Fault::Malformed)?,
        };
        if number <= MAX_NUMBER { Ok(number) } else { Err(Fault::Malformed) }
    }

    /// Reads eight little-endian bytes.
    #[inline]
    pub fn word(&mut self) -> Result<u64> {
        let Some((word, rest)) = self.0.split_first_chunk() else { return Err(Fault::Malformed) };
        self.0 = rest;
        Ok(u64::from_le_bytes(*word))
    }

    /// Reads what [`put_chunk`] wrote.
    #[inline]
    pub fn chunk(&mut self) -> Result<&'a [u8]> {
        let length = self.number()? as usize;
        let Some(chunk) = self.0.split_off(..length) else { return Err(Fault::Malformed) };
        Ok(chunk)
    }
}

impl<'a> Iterator for Packed<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        if self.0.is_empty() { None } else { self.chunk().ok() }
    }
}

/// Checks that stored bytes are text.
pub fn text(chunk: &[u8]) -> Result<&str> {
    str::from_utf8(chunk).map_err(|_| Fault::Malformed)
}

/// This library uses AVX2 if the processor has it.
fn checksum(covered: &[u8], offset: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(offset, covered)
}

/// Begins a frame: a length, a body that the caller appends, and a checksum. Returns where it begins.
pub fn begin_frame(out: &mut Vec<u8>) -> usize {
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    out.len() - LENGTH_BYTES
}

/// Ends the frame that begins at `start`. The checksum covers the frame's `offset` in its file, so a
/// sound frame in the wrong place is damage too.
pub fn end_frame(out: &mut Vec<u8>, start: usize, offset: u64) {
    let length = u32::try_from(out.len() - start - LENGTH_BYTES).expect("a frame is under 4 GiB");
    out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = checksum(&out[start..], offset);
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// Takes the frame at `offset` off the front of `bytes`, and returns its body if it is sound.
pub fn take_frame(bytes: &mut Bytes, offset: u64) -> Option<Bytes> {
    let end = LENGTH_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let (covered, rest) = bytes.split_at_checked(end)?;
    if checksum(covered, offset).to_le_bytes() != *rest.first_chunk()? {
        return None;
    }
    let body = bytes.slice(LENGTH_BYTES..end);
    bytes::Buf::advance(bytes, end + CHECKSUM_BYTES);
    Some(body)
}

/// How many bytes there are from `offset` to the start of a sector.
pub fn padding(offset: u64, sector: usize) -> usize {
    (offset.next_multiple_of(sector as u64) - offset) as usize
}

/// Appends two frames that each hold `value` and share no sector, and then the size of one. This is for what
/// cannot be rebuilt from anything else. `offset` is where the first frame will lie in its file.
pub fn put_twice(out: &mut Vec<u8>, value: &impl serde::Serialize, offset: u64, sector: usize) {
    let start = begin_frame(out);
    postcard::to_io(value, &mut *out).expect("a Vec takes every write");
    end_frame(out, start, 0);
    let frame = start..out.len();
    out.resize(frame.end + padding(offset + frame.len() as u64, sector), 0);
    out.extend_from_within(frame.clone());
    out.extend_from_slice(&(frame.len() as u32).to_le_bytes());
}

/// Reads what [`put_twice`] wrote, and says whether both copies were sound.
pub fn take_either<T: serde::de::DeserializeOwned>(bytes: Bytes) -> Option<(T, bool)> {
    let (body, both) = sound_copy(bytes)?;
    Some((postcard::from_bytes(&body).ok()?, both))
}

/// Like [`take_either`], but it leaves the value encoded.
pub fn sound_copy(bytes: Bytes) -> Option<(Bytes, bool)> {
    let second = bytes.split_last_chunk().and_then(|(frames, size)| {
        let start = frames.len().checked_sub(u32::from_le_bytes(*size) as usize)?;
        take_frame(&mut bytes.slice(start..), 0)
    });
    let first = take_frame(&mut bytes.clone(), 0);
    let both = first.is_some() && second.is_some();
    Some((first.or(second)?, both))
}

#[cfg(test)]
mod tests {
    #[test]
    fn frames_have_the_checksums_that_earlier_releases_gave_them() {
        let bytes = Vec::from_iter((0..5000u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        for (length, offset) in
            (0..bytes.len()).flat_map(|length| [(length, 0), (length, 77 << (length % 40))])
        {
            let covered = &bytes[..length];
            assert_eq!(
                super::checksum(covered, offset),
                xxhash_rust::xxh3::xxh3_64_with_seed(covered, offset)
            );
        }
    }
}
