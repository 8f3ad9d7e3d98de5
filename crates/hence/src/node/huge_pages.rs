//! Pages of 2 MiB. A thread that has slept has lost its translations of addresses, and in a virtual
//! machine each takes several trips to memory to find again.

const HUGE: usize = 2 << 20;
/// Linux 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

// Follows the program's code, so that it ends at the edge of a huge page, in the file and in memory.
std::arch::global_asm!(
    ".pushsection hence_padding, \"axR\"",
    ".balign {huge}",
    ".globl hence_code_end",
    "hence_code_end: .byte 0",
    ".popsection",
    huge = const HUGE,
);

unsafe extern "C" {
    /// The linker's name for the start of the program.
    static __ehdr_start: u8;
    static hence_code_end: u8;
}

/// Children inherit the choice.
pub fn allow(allowed: bool) {
    // SAFETY: this `prctl` takes no pointers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(!allowed), 0, 0, 0) };
}

/// The pages are the file's, which all processes share, so this costs no memory. Many kernels and file
/// systems refuse, which does no harm.
pub fn use_for_code() {
    let (start, end) = ((&raw const __ehdr_start).addr(), (&raw const hence_code_end).addr());
    for page in (start..end).step_by(HUGE) {
        // SAFETY: the advice changes nothing that a program can see.
        unsafe { libc::madvise(page as *mut _, HUGE, MADV_COLLAPSE) };
    }
}
