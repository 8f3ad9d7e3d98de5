# Two frozen cache servers kept their executors

**How it showed.** An app with one executor left a frozen cache server. When the next machine's froze too, it got 503 for as long as that lasted, beside a sound machine.

**Cause.** One machine in ten may be ejected, and none is while more are slow, since moves would add to a general slowness. Silent servers counted against the same bound.

**Fix.** Two silent ones may always be out, though never the last machine.

**Test.** `an_only_executor_leaves_a_second_frozen_cache_server` in `crates/sim/src/overload/mod.rs`.

**Cost.** None seen.

**An independent check** found by reading that one frozen server and one that was only slow still counted as too many, so neither was ejected. The silent ones now go by themselves.
The test is `a_silent_machine_is_out_though_another_is_slow` (control).
