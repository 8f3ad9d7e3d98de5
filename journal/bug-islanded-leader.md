# A leader that reaches only its backups is not replaced

**Open. No fix has been tried.**

**How it showed.** An independent check cut a leader's machine off from all but those of its two backups. No gateway served for the 30 s that this lasted, and nothing failed over.

**Cause.** Only members suspect a leader, and they hear this one. Attempts reach it by detours, but streams have no such way, so stores and relays never get its closed time.

**What a fix needs.** A leader that most running stores have not followed for some seconds should hand over, and not take the ledger back for a while.

**Test.** `known_issue_a_leader_that_reaches_its_backups_and_no_follower_goes_on_leading`.
