//! The names of a ledger's files, and the frames that they are made of.
//!
//! A frame is a length, a tag, a checksum, and then a value in postcard. The tag and the checksum's
//! seed come from the file's name, and no name is used twice. So whatever a reused file still holds
//! is never taken for a frame, and after damage the next frame can be found by its tag, without
//! trusting a length.

use std::fmt;
use std::ops::Range;

use hence_causal::LedgerId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bytes of a frame that come before its value.
pub const FRAME_HEADER: usize = 16;
const LENGTH: Range<usize> = 0..4;
const TAG: Range<usize> = 4..8;
const CHECKSUM: Range<usize> = 8..FRAME_HEADER;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A segment of the log: batches, as they came.
    Log,
    /// Older entries, copied from another node.
    Copy,
    Receipts,
    /// How much of the segment with the same number is known to have been synced.
    Watermark,
}

/// The name of one of a ledger's files. Names of one kind sort oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub ledger: LedgerId,
    pub kind: Kind,
    pub(super) sequence: u64,
    /// The sequence alone could repeat, on a disk that was rolled back.
    pub(super) salt: u32,
}

impl Kind {
    const ALL: [Kind; 4] = [Kind::Log, Kind::Copy, Kind::Receipts, Kind::Watermark];

    fn extension(self) -> &'static str {
        ["log", "copy", "receipts", "synced"][self as usize]
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08}-{:08x}.{}", self.ledger, self.sequence, self.salt, self.kind.extension())
    }
}

impl Name {
    /// Returns `None` for a file that is not a ledger's, or has been set aside.
    pub fn parse(text: &str) -> Option<Name> {
        let (stem, extension) = text.split_once('.')?;
        let mut numbers = stem.split('-');
        let name = Name {
            ledger: numbers.next()?.parse().ok()?,
            kind: Kind::ALL.into_iter().find(|kind| kind.extension() == extension)?,
            sequence: numbers.next()?.parse().ok()?,
            salt: u32::from_str_radix(numbers.next()?, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }

    /// Returns the name of a segment's watermark, or of a watermark's segment.
    pub fn with_kind(self, kind: Kind) -> Name {
        Name { kind, ..self }
    }

    /// Returns how this file's frames are written and read.
    pub fn framing(self) -> Framing {
        Framing::new(self.sequence << 32 | u64::from(self.salt))
    }
}

/// Writes and reads the frames of one file.
#[derive(Clone, Copy)]
pub struct Framing {
    seed: u64,
    tag: [u8; 4],
}

impl Framing {
    pub(super) fn new(seed: u64) -> Framing {
        // A tag is never zero, which is what the unused end of a segment holds.
        Framing { seed, tag: (xxh3_64_with_seed(b"tag", seed) as u32 | 1).to_le_bytes() }
    }

    /// Appends `value` as a frame.
    pub fn append(self, value: &impl Serialize, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.extend_from_slice(&[0; FRAME_HEADER]);
        postcard::to_io(value, &mut *bytes).expect("values serialize, and a Vec takes every write");
        self.write_header(&mut bytes[start..]);
    }

    /// Appends a frame whose value is already encoded.
    pub fn append_encoded(self, body: &[u8], bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.extend_from_slice(&[0; FRAME_HEADER]);
        bytes.extend_from_slice(body);
        self.write_header(&mut bytes[start..]);
    }

    /// Makes a frame's header match the bytes that follow it.
    pub fn write_header(self, frame: &mut [u8]) {
        let (header, body) = frame.split_at_mut(FRAME_HEADER);
        header[LENGTH].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[TAG].copy_from_slice(&self.tag);
        header[CHECKSUM].copy_from_slice(&xxh3_64_with_seed(body, self.seed).to_le_bytes());
    }

    /// Returns where each frame lies and what it holds, as far as the first that is not sound.
    pub fn frames(self, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        let first = self.frame_at(0, bytes);
        std::iter::successors(first, move |(range, _)| self.frame_at(range.end as usize, bytes))
    }

    /// Returns every sound frame, whatever lies between them.
    pub fn frames_past_damage(self, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        let next_from = move |start: usize| {
            let tags = memchr::memmem::find_iter(bytes.get(start + TAG.start..)?, &self.tag);
            tags.into_iter().find_map(|skipped| self.frame_at(start + skipped, bytes))
        };
        std::iter::successors(next_from(0), move |(range, _)| next_from(range.end as usize))
    }

    /// Tells whether a frame that began at `start`, or one that followed on from it, would touch any of the `parts`.
    pub fn may_reach(self, parts: &[Range<u64>], start: u64, bytes: &[u8]) -> bool {
        let next = |&start: &u64| {
            let header = bytes.get(start as usize..)?.first_chunk::<FRAME_HEADER>()?;
            let length = u32::from_le_bytes(*header.first_chunk()?);
            (header[TAG] == self.tag).then_some(start + FRAME_HEADER as u64 + u64::from(length))
        };
        let end = std::iter::successors(Some(start), next).last().unwrap_or(start) + FRAME_HEADER as u64;
        parts.iter().any(|part| part.start < end && start < part.end)
    }

    fn frame_at(self, start: usize, bytes: &[u8]) -> Option<(Range<u64>, &[u8])> {
        let (header, rest) = bytes[start..].split_first_chunk::<FRAME_HEADER>()?;
        let body = rest.get(..u32::from_le_bytes(*header.first_chunk()?) as usize)?;
        let is_sound =
            header[TAG] == self.tag && header[CHECKSUM] == xxh3_64_with_seed(body, self.seed).to_le_bytes();
        is_sound.then_some((start as u64..(start + FRAME_HEADER + body.len()) as u64, body))
    }
}

/// Decodes a frame's value, which must take up all of it.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    postcard::take_from_bytes(body).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}
