# A sound token got `lost_history` after a restart of over six ledgers

**Found by** reading, when tokens began to list their ledgers' last entries.

**How it showed.** A session made over 16 writes after an anchored ledger had stopped. After the whole cluster's restart its token was refused, though nothing was lost.

**Cause.** The token had traded references for a snapshot above its frontier, and no longer said which ledgers they were to. So every anchored ledger had to have an entry as late as that snapshot.

**A fix that was taken back** (a9c5021a and c0126c8c). The token keeps a stub, which is the traded stamp, for each anchored ledger whose newest reference it has traded above the frontier. Stubs share the 16 numbers of the references, so tokens are no longer than before.
The gateway makes room for them before a mutation runs, because a trade afterwards would leave the token unsure of what its client has seen, and `onlySeen` would be refused (rule 68).

**Why it seemed safe.** All that a session has read is at or below its token's frontier, or is a reference. A ledger's log that has a record has all its earlier ones, so the newest of each ledger is enough.
A token is judged by its stubs only if it says that they are complete. It does not if its snapshot came from anything but its own references, if it came from a token without stubs whose snapshot is still above the frontier, or if they do not fit. It is then judged as before.

**A fault in the first version.** An independent test retried a write after 20 later ones. Its record was below the snapshot, so it got no stub, and the token was served on images that lacked it.
Stubs now count as complete only in the answer to a new write.

**Turned down.** One time for all traded references is enough only for seven ledgers, as they stop at different moments. Holding back a session's seventeenth write would stop writes that go on today.

**What it gained.** On real processes with nine ledgers, a session that wrote for 8 s after one had stopped got `lost_history` without it, and was served with it (one run each).

**Why it was taken back.** Reading found two more ways in which a token could call its stubs complete without being so. A busy guard's chain trades other sessions' references below the session's own newest.
And a retry's record may have read what lies below the snapshot. Neither was run. Each would serve a token on old disk images that is now refused, and a needless refusal is the lesser fault.
A next attempt should carry the stubs through the executor's trades, and not infer them from times.

**The test** is `known_issue_a_sound_token_that_traded_past…`.
