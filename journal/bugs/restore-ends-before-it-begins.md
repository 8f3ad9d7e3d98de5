# A restore ended before it had sent a row

**How it showed.** In one run of the test command in five, `hence restore` failed with `Starting is not done after 120 s`. Every 10 s each store logged that the ledgers
no longer had what it lacked. That pointed at the ledgers, which were right. The clue was what the error did not say: that the restore was unfinished. So it had been called done.

**The cause.** The command asks each store whether it has its spans whole, at a controller's frontier. That is zero until every ledger has closed a time. And a new store is whole
as of zero, until a ledger says that its log is trimmed. If the command came between the stores' opening and the ledgers' founding, all said yes. It sent the receipts, ended the restore and
took its rows away. The cluster then refused every read, so no answer was wrong, but the command could not be run again there.

**The fix** is rule 830: the question is about the rebuilt rows' time at the earliest. A repair of stores with empty disks had the same flaw, and shares the code.

**Why the simulation missed it.** It started the command only a second after the ledgers were founded. Each seed of `--focus restores` now ends with a second restore, in which the
command starts at once and first the ledgers and then the stores are slow. Slow ledgers alone did not show it: the stores copied their rows while the receipts were being sent.
Without the rule, each of the first five seeds fails.

**That found a second bug,** at seed 33: a restore that never ended. A member of a ledger is not whole while it writes a piece. The command asks right after each piece, and sends another
if the answer is no. Once the restored receipts had expired, each piece fitted again, was written, and expired again. Such pieces are now ignored.
We first blamed other work that was queued for the disk, and the seed failed with that fixed too.
Later changes have moved that seed, which now passes without the fix. `a_member_stays_whole_when_it_is_sent_receipts_that_have_expired` fails without it.
