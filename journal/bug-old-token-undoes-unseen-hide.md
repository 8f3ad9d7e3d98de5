# An old token undid a hide that it had not seen

**How it showed.** With a token over 20 s old, an `onlySeen` remove also removed the adds that were stamped between the token's snapshot and its
session's last write. The guarantees assumed that no token was so old.

**The cause.** Stores keep one of a member's old concurrent inserts, so an old reference cannot single one out. The executor traded such references for a
higher snapshot, which [covers more](what-a-function-is-promised.md#covering-only-what-the-client-saw).

**The fix.** It drops them, and keeps the token's snapshot. The assumption is gone from the guarantees. The simulation's judge used to allow the
trade, and now fails any remove that covers more than its token. `hence-check` never allowed it.

**Test.** `a_remove_never_covers_more_than_its_token_saw`, in `executor/tests/executor/late_writes.rs`.

**The same trade was made in two more places** (rule 68). A token has sixteen references at most, so a session's seventeenth quick write, or a join of
more than sixteen parallel ones, raised the snapshot over adds that nobody had read. A mutation now makes room before it runs, and so reads
at the snapshot that its token will have. What a client has seen is the exact union of its tokens, however many references that has.
`a_sessions_seventeenth_write_gives_a_token_of_only_what_it_could_read` and `what_a_client_has_seen_is_no_more_than_its_tokens_hold` show those.
While the frontier stands still, a session's mutations can now read after fifteen of its writes, and not sixteen.

**What is left.** One token that must stand for more than sixteen records above its snapshot still raises that: the answer of a gateway that is asked only to join
tokens, or of a retry whose token has gained many writes since its first attempt. To mend that, tokens and receipts would need a second snapshot.

**The cost.** It errs towards the add. If a session adds a member, makes no request for 20 s and then removes it with `onlySeen`, the member stays
until it removes it again. To refuse would fail every such remove, most of which do not concern the session's own write.
