//! As much of etcd's write-ahead log as tells whether a member has ever followed a leader.
//!
//! A file is a run of frames, and then zeros. A frame is a length, a record in protocol buffers, and padding.

use std::io::{self, Read};
use std::path::Path;

/// The file with which a member's log begins.
pub const FIRST_FILE: &str = "0000000000000000-0000000000000000.wal";
/// A founder writes a few hundred bytes for each member.
const LONGEST_FOUNDING: u64 = 64 << 10;
const ENTRY: u64 = 2;
/// That of the entries with which a founder lists the members. Leaders have later ones.
const FOUNDING_TERM: u64 = 1;

/// Whether the file surely has no entry from any leader.
pub fn has_only_founding(file: &Path) -> io::Result<bool> {
    let mut bytes = Vec::new();
    std::fs::File::open(file)?.take(LONGEST_FOUNDING).read_to_end(&mut bytes)?;
    Ok(last_term(&bytes).is_some_and(|term| term <= FOUNDING_TERM))
}

/// The highest term of any entry, or `None` unless the log ends within these bytes and is understood.
fn last_term(mut bytes: &[u8]) -> Option<u64> {
    let mut term = 0;
    loop {
        let (head, rest) = bytes.split_first_chunk()?;
        let head = u64::from_le_bytes(*head);
        if head == 0 {
            return rest.iter().all(|&byte| byte == 0).then_some(term);
        }
        let (length, padding) = (head & u64::from(u32::MAX), head >> 56 & 7);
        let mut record = rest.get(..length as usize)?;
        if field(&mut record, 0x08)? == ENTRY {
            let (_checksum, _length) = (field(&mut record, 0x10)?, field(&mut record, 0x1a)?);
            let _kind = field(&mut record, 0x08)?;
            term = term.max(field(&mut record, 0x10)?);
        }
        bytes = rest.get((length + padding) as usize..)?;
    }
}

/// Takes the number that follows `tag`, which must come next.
fn field(bytes: &mut &[u8], tag: u8) -> Option<u64> {
    let rest = bytes.strip_prefix(&[tag])?;
    let (digits, rest) = rest.split_at(rest.iter().take(10).position(|&byte| byte < 0x80)? + 1);
    *bytes = rest;
    Some(digits.iter().rfold(0, |number, &digit| number << 7 | u64::from(digit & 0x7f)))
}
