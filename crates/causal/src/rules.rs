//! A way to take out one of the numbered rules of `docs/internals/rules.md`, to show that a test notices.
//!
//! Code that keeps a rule asks [`holds`]. In every ordinary build that is the constant `true`. Only
//! a build made with `RUSTFLAGS="--cfg break_rules"` reads `HENCE_BROKEN_RULE`, and `HENCE_BROKEN_AT`,
//! which as `file:line` narrows that to one of the places where the rule is kept.

/// Not one rule but causality as a whole, to measure what it costs. Without it there are no tokens,
/// leases or barriers, and a read takes whatever a cache or a store has.
pub const CAUSALITY: u16 = 0;

/// Asserts what follows from a numbered rule, in every build but one that is made to break that rule.
///
/// A failure stops the process, so the condition must rest on this process's own logic: check what
/// comes from a peer or a disk where it comes in.
#[macro_export]
macro_rules! assert_rule {
    ($rule:literal, $condition:expr, $($message:tt)+) => {
        assert!($condition || !$crate::rules::holds($rule), "rule {}: {}", $rule, format_args!($($message)+))
    };
}

#[cfg(not(break_rules))]
#[inline(always)]
pub const fn holds(_rule: u16) -> bool {
    true
}

// Off by default, and never for real data: it gives wrong answers on purpose. Turn it on to see that a test notices a
// missing rule (journal/simulation.md), or to price causality. That cost about 9% in CPU on hot data and 6% on cold,
// and leaving it out gave 1,800 to 4,800 wrong answers a run (journal/what-causality-costs.md).
#[cfg(break_rules)]
#[track_caller]
pub fn holds(rule: u16) -> bool {
    use std::env::var;
    use std::sync::LazyLock;
    static BROKEN: LazyLock<Option<u16>> = LazyLock::new(|| var("HENCE_BROKEN_RULE").ok()?.parse().ok());
    static ONLY_AT: LazyLock<Option<(String, u32)>> = LazyLock::new(|| {
        let place = var("HENCE_BROKEN_AT").ok()?;
        let (file, line) = place.split_once(':')?;
        Some((file.into(), line.parse().ok()?))
    });
    let here = std::panic::Location::caller();
    *BROKEN != Some(rule) && (*BROKEN, rule) != (Some(CAUSALITY), 10)
        || ONLY_AT.as_ref().is_some_and(|(file, line)| *line != here.line() || file != here.file())
}
