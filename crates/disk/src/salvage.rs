//! Reading around the sectors that a disk has lost.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::BLOCK_BYTES;

/// A disk that fails every other read fails this many in a row once in billions.
const TRIES: u32 = 32;

/// How long a reader goes on trying blocks that fail. The default is to try each once.
#[derive(Default)]
pub struct Patience {
    /// Only failures use it up. A disk that is slow to fail has been trying again by itself.
    left: Duration,
    /// The blocks that have been read as zeroes.
    pub unread: Vec<Range<u64>>,
}

impl Patience {
    /// Each block is tried many times, until the failures of all have taken `limit`.
    pub fn new(limit: Duration) -> Patience {
        Patience { left: limit, unread: Vec::new() }
    }

    #[allow(clippy::disallowed_methods, reason = "no simulation has a real disk")]
    fn fill(
        &mut self,
        block: &mut [u8],
        at: u64,
        mut read: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        for _ in 0..TRIES {
            let began = Instant::now();
            match read(block) {
                Err(error) if is_read_error(&error) => self.left = self.left.saturating_sub(began.elapsed()),
                outcome => return outcome,
            }
            if self.left.is_zero() {
                break;
            }
        }
        block.fill(0);
        self.unread.push(at..at + block.len() as u64);
        Ok(())
    }
}

/// Whether a read failed because the disk or its file system cannot give those bytes, for now or for good.
pub fn is_read_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::ENODATA | libc::EILSEQ | libc::EBADMSG))
}

/// Has `read` fill `buffer` from `offset`. If the disk fails that, each block is tried again by itself, and
/// those that fail again read as zeroes. The caller's checksums then show exactly what is damaged.
pub fn read_salvaging(
    buffer: &mut [u8],
    offset: u64,
    read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    salvage_patiently(buffer, offset, &mut Patience::default(), read)
}

/// Does as [`read_salvaging`] does, but tries a block again for as long as `patience` lasts.
pub(crate) fn salvage_patiently(
    buffer: &mut [u8],
    offset: u64,
    patience: &mut Patience,
    mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    match read(buffer, offset) {
        Err(error) if is_read_error(&error) => {
            tracing::warn!(%error, offset, "the disk fails a read; what it fails again counts as damage");
        }
        outcome => return outcome,
    }
    let (mut rest, mut at) = (buffer, offset);
    while let Some(block) = rest.split_off_mut(..rest.len().min(BLOCK_BYTES - at as usize % BLOCK_BYTES))
        && !block.is_empty()
    {
        patience.fill(block, at, |block| read(block, at))?;
        at += block.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_block_that_fails_twice_is_given_up_and_other_errors_are_passed_on() {
        let read = |error: i32, mut failures: u32| {
            let mut buffer = vec![9; 3 * BLOCK_BYTES];
            let outcome = read_salvaging(&mut buffer, 100, |bytes, at| {
                bytes.fill(1);
                if (at..at + bytes.len() as u64).contains(&5000) && failures > 0 {
                    failures -= 1;
                    return Err(io::Error::from_raw_os_error(error));
                }
                Ok(())
            });
            outcome.map(|()| Vec::from_iter((100..).zip(buffer).filter(|it| it.1 != 1).map(|it| it.0)))
        };
        assert_eq!(read(libc::EIO, 1).unwrap(), []);
        assert_eq!(read(libc::EIO, 2).unwrap(), Vec::from_iter(BLOCK_BYTES..2 * BLOCK_BYTES));
        assert!(read(libc::ENOMEM, 1).is_err());
    }

    #[test]
    fn rule_420_a_patient_reader_gives_up_only_a_block_that_keeps_failing() {
        let read = |limit: Duration, failures_in_a_row: u32| {
            let (mut buffer, mut patience, mut reads) = (vec![9; 3 * BLOCK_BYTES], Patience::new(limit), 0);
            salvage_patiently(&mut buffer, 0, &mut patience, |bytes, _| {
                reads += 1;
                if reads % (failures_in_a_row + 1) != 0 {
                    return Err(io::Error::from_raw_os_error(libc::EIO));
                }
                bytes.fill(1);
                Ok(())
            })
            .unwrap();
            assert_eq!(
                patience.unread.last().map_or(0, |block| block.end as usize),
                buffer.iter().rposition(|&it| it == 0).map_or(0, |at| at + 1)
            );
            (!patience.unread.is_empty(), reads)
        };
        assert_eq!(read(Duration::MAX, 20), (false, 63));
        assert_eq!(read(Duration::MAX, 1000), (true, 1 + 3 * TRIES));
        assert_eq!(read(Duration::ZERO, 20), (true, 4));
    }
}
