//! Refuses a processor that lacks what this build was compiled for, which would otherwise end in "Illegal instruction".
//!
//! The check is a constructor, and calls only the C library, because even the code that leads to `main` may use AVX2.

use std::arch::x86_64::__cpuid_count;

const REFUSAL: &str = "error: this build of hence needs a processor with AVX2, and this one has none; \
                       build Hence from source with `cargo install`\n";
/// Where CPUID reports AVX2.
const FEATURES_LEAF: u32 = 7;
const AVX2_BIT: u32 = 1 << 5;

#[used]
// SAFETY: the section holds pointers to C functions, and this one needs nothing that Rust's runtime sets up.
#[unsafe(link_section = ".init_array")]
static CHECK: extern "C" fn() = check;

extern "C" fn check() {
    if cfg!(target_feature = "avx2") && !has_avx2() {
        // SAFETY: the pointer and the length are those of one static string.
        unsafe {
            libc::write(libc::STDERR_FILENO, REFUSAL.as_ptr().cast(), REFUSAL.len());
            libc::_exit(1);
        }
    }
}

/// Not `is_x86_feature_detected!`, which is true without asking in a build for that feature.
fn has_avx2() -> bool {
    __cpuid_count(0, 0).eax >= FEATURES_LEAF && __cpuid_count(FEATURES_LEAF, 0).ebx & AVX2_BIT != 0
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_finds_avx2_where_the_standard_library_does() {
        assert_eq!(super::has_avx2(), is_x86_feature_detected!("avx2"));
    }
}
