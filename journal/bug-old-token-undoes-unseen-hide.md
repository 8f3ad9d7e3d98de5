# An old token undid a hide that it had not seen

**How it showed.** With a token over 20 s old, an `onlySeen` remove also removed the adds that were stamped between the token's snapshot and its
session's last write. The guarantees assumed that no token was so old.

**The cause.** Stores keep one of a member's old concurrent inserts, so an old reference cannot single one out. The executor traded such references for a
higher snapshot, which [covers more](what-a-function-is-promised.md#covering-only-what-the-client-saw).

**The fix.** It drops them, and keeps the token's snapshot. The assumption is gone from the guarantees. The simulation's judge used to allow the
trade, and now fails any remove that covers more than its token. `hence-check` never allowed it.

**Test.** `a_remove_never_covers_more_than_its_token_saw`, in `executor/tests/executor/late_writes.rs`.

**The cost.** It errs towards the add. If a session adds a member, makes no request for 20 s and then removes it with `onlySeen`, the member stays
until it removes it again. To refuse would fail every such remove, most of which do not concern the session's own write.
