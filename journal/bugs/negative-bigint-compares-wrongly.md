# A negative `BigInt` compared wrongly with a number

**How it showed.** `-22n < -5e9` was true.

**The cause.** QuickJS took the one with the greater exponent for the greater, whatever their sign.

**The fix.** In `runtime/engine/edits.rs`: the sign counts.

**Test.** `big_integers_compare_with_numbers_of_any_size_and_sign`, in `runtime/tests/language.rs`.

**Cost.** Not measured. No format or message changed.

**Found by** the independent reviews of b050f8b.
