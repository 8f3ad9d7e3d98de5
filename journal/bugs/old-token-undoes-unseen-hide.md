# An old token undid a hide that it had not seen

**How it showed.** With a token over 20 s old, an `onlySeen` remove also removed the adds that were stamped between the token's snapshot and its
session's last write. The guarantees assumed that no token was so old.

**The cause.** Stores keep one of a member's old concurrent inserts, so an old reference cannot single one out. The executor traded such references for a
higher snapshot, which [covers more](../what-a-function-is-promised.md#covering-only-what-the-client-saw).

**The fix** (`executor/src/old_tokens.rs`). The executor reads the member's inserts, and gives the remove the highest plain snapshot in which the token has seen
them all. Every replica applies that alike. A store marks a stamp that stands in for several, so that no reference passes for having seen those. The assumption is
gone from the guarantees. The simulation's judge used to allow whatever the trade covered, and its model now lets a remove cover only what its token holds.

We first just dropped the references. A session's own add then survived its late remove, with a 200, which `hence-check` rightly failed after a long outage.

**Tests.** `a_remove_never_covers_more_than_its_token_saw` and `an_old_token_still_removes_its_sessions_own_add`, in `executor/tests/executor/late_writes.rs`.

**The same trade was made in two more places** (rule 68). A token has sixteen references at most, so a session's seventeenth quick write, or a join of
more than sixteen parallel ones, raised the snapshot over adds that nobody had read. A mutation now makes room before it runs, and so reads
at the snapshot that its token will have. What a client has seen is the exact union of its tokens, however many references that has.
`a_sessions_seventeenth_write_gives_a_token_of_only_what_it_could_read` and `what_a_client_has_seen_is_no_more_than_its_tokens_hold` show those.
While the frontier stands still, a session's mutations can now read after fifteen of its writes, and not sixteen.

**An independent check** mended three things.

- One token for more than sixteen records still covered too much: the answer of a gateway that only joins tokens, or of a retry. Such a token now has a second
  snapshot, the one that it was traded from, and a remove goes by that. So it may leave the adds whose references were traded. It is 11 characters longer, and an older build refuses it
  (`one_token_for_many_has_seen_no_more_than_they_have`, `a_retry_has_seen_only_its_own_view_and_its_first_attempts`).
- A function that named another set in each run, as with `ctx.uuid()`, was run again until its time was up. After eight reruns it now covers just its token's snapshot
  (`a_function_that_removes_from_another_set_in_each_run_still_ends`).
- The simulation's new judge let a remove cover as little as it said. It again requires all that the token saw, except an add that was concurrent with an earlier one.

**Tokens from before the upgrade** (rule 161). Stamps that an earlier build collapsed have no mark, and look just like the session's own lone add. Only a token
of such a build can refer to one, so plain tokens now have a new version. One of the old version is read as if all its references had been traded, which a join
keeps. It still reads its own writes, but its remove may leave its session's last adds. An earlier build refuses the new tokens
(`a_token_from_before_the_upgrade_covers_no_add_that_an_earlier_build_collapsed`).

**The cost.** Such a remove reads its member, and its function runs again if that was not cached. Where an unseen add came just before the session's own, it
errs towards the add and leaves both. A collapsed stamp has the highest ledger's number, and is no larger. Speed was not measured.

**An independent check** upgraded clusters of b050f8b and of 53b0e3c. Their tokens, alone and joined, read their writes, and served retries and plain removes. A remove with `onlySeen` left its
session's last add, until it was sent again with the answer's token (`known_issue_a_token_from_before_the_upgrade_leaves_its_sessions_last_add`). No fix is possible for a token that is old enough
for a collapse: a lone add, and one that stands for an unseen add too, leave the same token and the same row. To leave an add is the lesser harm, as it shows and can be mended.
