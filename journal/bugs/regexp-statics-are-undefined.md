# `RegExp.$1` was undefined

**Found by** an independent test of the runtime.

**How it showed.** "/orders/undefined" was stored with a 200.

**Cause.** QuickJS lacks these properties, and only missing globals are noted.

**Fix.** A match notes its pattern, text and start in the call's draft, and a getter matches again (`engine/last_match.c`). A call does not see the top level's last match, and assignments are ignored.

**Test.** `each_call_has_its_own_last_match`.

**Cost.** Two counts of references for each match, and a second match for each read.
