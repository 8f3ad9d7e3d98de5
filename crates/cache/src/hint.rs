//! What readers tell the writer of an entry, in the one byte that they may write.
//!
//! Updates race and may be lost, and an executor may write anything. Only eviction is the worse for that.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// Set by a read, and cleared by a change. The other bits count reads.
const READ: u8 = 0x80;
/// The first read of an entry is that of the request that missed it, which says nothing of others.
const WORTH_KEEPING: u8 = 2;
/// An entry that has been read this often outlasts three rounds of eviction.
const MAX_READS: u8 = 4;

/// Most reads find that there is nothing to add, and leave the line shared between processors.
#[inline]
pub fn note_read(hint: &AtomicU8) {
    let old = hint.load(Relaxed);
    let new = READ | ((old & !READ) + 1).min(MAX_READS);
    if new != old {
        hint.store(new, Relaxed);
    }
}

/// Whether it has been read since this was last asked.
pub fn take_read(hint: &AtomicU8) -> bool {
    let old = hint.load(Relaxed);
    hint.store(old & !READ, Relaxed);
    old & READ != 0
}

/// Spends one of the reads that an entry has saved up. Returns false if it has none.
pub fn spend_read(hint: &AtomicU8) -> bool {
    let old = hint.load(Relaxed);
    hint.store(old & READ | ((old & !READ).clamp(WORTH_KEEPING, MAX_READS) - 1), Relaxed);
    old & !READ >= WORTH_KEEPING
}
