# A call was billed for its neighbours' values

**How it showed.** A mutation that uses 64 MiB got a saved 422 for using over 128, while two other requests held documents that they had read.

**The cause.** Its read made the executor let go of old decoded values. The others still held them, so the heap seemed to grow in its step.

**The fix.** Such a step puts the bill in doubt, so the call runs again in an engine of its own before it can fail.

**Tests.** `a_decoded_value_that_is_let_go_while_another_call_holds_it…`.

**What it cost.** Further runs for a call that truly breaks its limit in such a step.

**Found by** an independent test.
