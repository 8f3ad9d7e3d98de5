# A sound token got `lost_history` after one ledger had stopped early

**Found by** an independent test of the known limits.

**How it showed.** One of two ledgers lost power, and a session wrote to the other for 25 s. Then everything restarted on its own disks. Nothing was lost, but the session got `400 lost_history`.

**Cause.** A token lists each ledger's last entry by its age below the snapshot, in three bytes. The session had traded its references for a snapshot over 17 s above the stopped ledger's entry, so that was listed at the greatest age, which was later than anything that ledger had saved.

**Fix.** A token that needs it lists its ages in seven bytes. Ages from the frontier would have needed no more room, but are not exact if two ledgers stop at different times.

**Test.** `a_session_that_has_written_on_long_after_some_ledgers_stopped…` and `a_token_with_long_ages_is_no_longer_than_any_other`.

**Cost.** Such a token holds up to three references fewer. The earlier release cannot read it, so an upgraded cluster has the fix once it is finalised.
