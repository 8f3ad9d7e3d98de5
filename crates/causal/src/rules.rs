//! A way to take out one of the design's numbered rules, to show that a test notices.
//!
//! Code that keeps a rule asks [`holds`]. In every ordinary build that is the constant `true`. Only
//! a build made with `RUSTFLAGS="--cfg break_rules"` reads `HENCE_BROKEN_RULE`.

#[cfg(not(break_rules))]
#[inline(always)]
pub const fn holds(_rule: u8) -> bool {
    true
}

#[cfg(break_rules)]
pub fn holds(rule: u8) -> bool {
    static BROKEN: std::sync::LazyLock<Option<u8>> =
        std::sync::LazyLock::new(|| std::env::var("HENCE_BROKEN_RULE").ok()?.parse().ok());
    *BROKEN != Some(rule)
}
