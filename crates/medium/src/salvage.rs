//! Reading around the sectors that a disk has lost.

use std::io;

use crate::BLOCK_BYTES;

/// Whether a read failed because the disk or its file system cannot give those bytes, for now or for good.
pub fn is_read_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::ENODATA | libc::EILSEQ | libc::EBADMSG))
}

/// Has `read` fill `buffer` from `offset`. If the disk fails that, each block is tried again by itself, and
/// those that fail again read as zeroes. The caller's checksums then show exactly what is damaged.
pub fn read_salvaging(
    buffer: &mut [u8],
    offset: u64,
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
        match read(block, at) {
            Err(error) if is_read_error(&error) => block.fill(0),
            outcome => outcome?,
        }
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
}
