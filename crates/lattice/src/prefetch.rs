/// A few lines are enough to get the processor's own prefetcher going.
const MAX_BYTES: usize = 384;
const LINE: usize = 64;

/// Starts bringing `value` into the processor's cache, and returns at once. A read from main memory
/// takes as long as hundreds of instructions, but a dozen can be under way together.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_first(value, MAX_BYTES);
}

/// Does the same for up to 8 KB, of a value that will not be read in order, or not at once.
#[inline]
pub fn prefetch_whole<T: ?Sized>(value: &T) {
    prefetch_first(value, 8 << 10);
}

#[inline]
fn prefetch_first<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    // Only prefetches that are few instructions apart overlap their walks of the page tables.
    if size_of_val(value) <= align_of_val(value).min(LINE) && size_of_val(value) > 0 {
        return line(start);
    }
    let skew = start.addr() % LINE;
    for offset in (0..skew + size_of_val(value).min(bytes)).step_by(LINE) {
        line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_: *const i8) {}
