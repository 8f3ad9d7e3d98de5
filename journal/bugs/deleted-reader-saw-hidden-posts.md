# A deleted account was shown the posts that were hidden from it

**Found by** an independent test of Murmurline's privacy.

**How it showed.** After Eve deleted her account, a server that called `thread` for her with the app's key got posts that had been hidden from her, and could reply to them. By reading, `post` and `addOldThreads` also stored text for her that nothing erased.

**The cause.** The deletion erased her filters with her other keys, and only the functions for JWTs asked whether their user was deleted.

**The fix.** A deleted account's filter hides everything, and it cannot post or follow. A write for an account holds no guard if it comes with the app's key, so it schedules a job that takes turns with the erasing, and has that run again if need be.

**Tests.** `a_deleted_account_is_shown_nothing_and_nothing_more_is_kept_for_it`.

**What it cost.** An account's pages read one more key, under the same id as its filters. Each of its posts and follows schedules a job. Users with no account pay nothing.
