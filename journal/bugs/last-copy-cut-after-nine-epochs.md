# The last copy was cut after nine epochs

**How it showed.** A member went down under load, and the two others were destroyed before a newcomer had copied anything. When it returned nine epochs later it cut
off acknowledged writes, and the ledger waited for them for good.

**Cause.** An epoch kept eight ends. A log older than those was cut to what it knew to be saved, which lags by a batch.

**Fix.** Ends are dropped only after an epoch whose three members were whole (rule 73). The leader's heartbeats tell the backups.

**Test.** `rule_73_the_last_copy_is_not_cut_however_long_it_was_away`.

**Cost.** The map grows by an end, about 55 bytes, with each epoch until the members are whole. `Heartbeat` has a new field.

**Found by** the independent reviews of b050f8b.
