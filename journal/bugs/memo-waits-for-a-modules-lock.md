# A memo that took a module's lock threw, unless its reads were cached

**How it showed.** `card.getMany(ctx, ['x', 'y'])`, whose body read under a lock in a module's variable, was a 422 ("waits on nothing") when `x` missed.

**The cause.** A memo's runs are calls of their own inside one step. While the first waited for its miss, the second waited for the first. [An engine of their own](requests-meet-in-a-module.md) does not part them.

**The fix** (rule 254). A call that is entangled even there runs once more, with its memos queued: a run begins only when its caller waits for nothing else. So whatever the caller
or an earlier run took has been given back. A caller that holds the lock while it waits for the memo waits on nothing, as in any JavaScript.

**Test.** `a_memo_may_wait_for_a_modules_lock`, in the executor's `sharing.rs`.

**Cost.** Such a call runs three times, and in the last its memos' misses each take a trip. Other calls pay one test for each step.

**Left** (`known_issue_a_memo_cannot_wait_for_a_lock…`). Each is a 422 that saves nothing.
- Under a guard a callee may be waiting for its caller to have nothing else to do (rule 65), so there a memo does not wait for callees, and can meet its caller at the lock.
  To let the callee go first would run it in the middle of its caller's work, and could lose an update.
- A caller that holds the lock while it waits for one memo, and has asked for another that needs the lock. Which must go first cannot be known before they run. This was all that failed, in 2 of 200
  random programs of locks, queues, callees and memos, sent side by side. It would take a second kind of memo that runs as a part of its caller, which has not been written.
