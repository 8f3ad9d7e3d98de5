# A sound token got `lost_history` after a restart of over six ledgers

**Found by** reading, when tokens began to list their ledgers' last entries.

**How it showed.** A session made over 16 writes after an anchored ledger had stopped. After the whole cluster's restart its token was refused, though nothing was lost.

**Cause.** The token had traded references for a snapshot above its frontier, and no longer said which ledgers they were to. So every anchored ledger had to have an entry as late as that snapshot.

**Fix.** The token keeps a stub, which is the traded stamp, for each anchored ledger whose newest reference it has traded above the frontier. Stubs share the 16 numbers of the references, so tokens are no longer than before.
The gateway makes room for them before a mutation runs, because a trade afterwards would leave the token unsure of what its client has seen, and `onlySeen` would be refused (rule 68).

**Why it is safe.** All that a session has read is at or below its token's frontier, or is a reference. A ledger's log that has a record has all its earlier ones, so the newest of each ledger is enough.
A token is judged by its stubs only if it says that they are complete. It does not if its snapshot came from anything but its own references, if it came from a token without stubs whose snapshot is still above the frontier, or if they do not fit. It is then judged as before.

**A fault in the first version.** An independent test retried a write after 20 later ones. Its record was below the snapshot, so it got no stub, and the token was served on images that lacked it.
Stubs now count as complete only in the answer to a new write (`a_late_retrys_token_does_not_outlast_its_write`).

**Turned down.** One time for all traded references is enough only for seven ledgers, as they stop at different moments. Holding back a session's seventeenth write would stop writes that go on today.

**Tests.** `a_session_that_wrote_on_as_twenty_ledgers_stopped_is_served` and `a_session_is_refused_if_any_of_its_writes_is_lost`, on random sessions.
On real processes with nine ledgers, a session that wrote for 8 s after one had stopped got `lost_history` before the fix, and was served with it (one run each).

**Cost.** Such a token has a new version, so stubs wait for level 2. In a cluster of over six ledgers, a session with over 15 writes above the frontier keeps fewer references, and its next read may wait a tick longer.

**What is left.** Stubs for more than 15 ledgers do not fit (`known_issue_a_sound_token_that_needs_more_stubs_than_fit_is_refused`), and a busy guard's chain trades references that the gateway never sees. A session is also judged as before once it has had an answer with no new record, such as a retry's, while the frontier stood still.
