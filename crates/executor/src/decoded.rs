//! The JavaScript forms of large cached values, by the rows that they were decoded from.
//!
//! A row never changes, so nothing here can be stale. What is no longer read ages out: there are two
//! generations, and the older is dropped whenever the newer is full.

use cache::RowId;
use lattice::{Kind, Part};
use runtime::DecodedSlot;
use wire::Table;

const GENERATION_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Kept {
    slot: DecodedSlot,
    /// The length of the most JSON that has been read from the row, and what that weighs when decoded.
    json_bytes: usize,
    weight: usize,
}

#[derive(Default)]
pub struct Decoded {
    newer: Table<RowId, Kept>,
    older: Table<RowId, Kept>,
    newer_bytes: usize,
}

impl Decoded {
    /// Where to keep the decoded form of this part of a row, if it is worth keeping.
    #[inline]
    pub fn slot(&mut self, row: RowId, kind: Kind, part: &Part) -> Option<&DecodedSlot> {
        // A map's row has many values, and a slot holds one.
        let json_bytes = DecodedSlot::json_bytes(part).filter(|_| kind != Kind::Map)?;
        if self.newer_bytes > GENERATION_BYTES {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        let kept = self.newer.entry(row).or_insert_with(|| {
            let kept = self.older.remove(&row).unwrap_or_default();
            self.newer_bytes += kept.weight;
            kept
        });
        if json_bytes > kept.json_bytes {
            self.newer_bytes -= kept.weight;
            (kept.json_bytes, kept.weight) = (json_bytes, DecodedSlot::weight(part));
            self.newer_bytes += kept.weight;
        }
        Some(&kept.slot)
    }
}
