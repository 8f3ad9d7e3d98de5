//! Harm to a simulated disk that goes beyond one flipped bit.

use crate::replica::{FRAME_HEADER, Name};

/// What happens to a file, from one of its frames on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    /// The frames pass their checksums and do not decode, as if another build had written them.
    Undecodable,
    /// A bit flips in the frame's length.
    Length,
    /// The rest of the file reads as zeros.
    Zeroed,
    /// The file ends before the frame.
    Truncated,
    /// The whole file is gone.
    Missing,
}

impl Damage {
    /// Every kind of damage.
    pub const ALL: [Damage; 5] =
        [Damage::Undecodable, Damage::Length, Damage::Zeroed, Damage::Truncated, Damage::Missing];

    /// Returns what is left of a file. `frame` counts back from the last, and wraps round.
    pub(super) fn apply(self, name: Name, mut bytes: Vec<u8>, frame: usize) -> Option<Vec<u8>> {
        let frames: Vec<_> =
            name.framing().frames(&bytes).map(|(at, _)| at.start as usize..at.end as usize).collect();
        let Some(last) = frames.len().checked_sub(1) else { return Some(bytes) };
        let harmed = &frames[last - frame % frames.len()..];
        let start = harmed[0].start;
        match self {
            Damage::Undecodable => {
                for frame in harmed {
                    bytes[frame.start + FRAME_HEADER..frame.end].fill(0xff);
                    name.framing().write_header(&mut bytes[frame.clone()]);
                }
            }
            Damage::Length => bytes[start + frame % 4] ^= 4,
            Damage::Zeroed => bytes[start..].fill(0),
            Damage::Truncated => bytes.truncate(start),
            Damage::Missing => return None,
        }
        Some(bytes)
    }
}
