/// A few lines are enough to get the processor's own prefetcher going.
const MAX_BYTES: usize = 384;
const LINE: usize = 64;

/// Starts bringing `value` into the processor's cache, and returns at once. A read from main memory
/// takes as long as hundreds of instructions, but a dozen can be under way together.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE;
    for offset in (0..skew + size_of_val(value).min(MAX_BYTES)).step_by(LINE) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

/// Does the same for the one line that has this address, which need not be valid.
#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "nothing is read")]
pub fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_line(_: *const u8) {}
