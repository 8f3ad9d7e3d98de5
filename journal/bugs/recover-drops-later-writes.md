# `hence storage recover` destroyed writes made since the damage

**How it showed.** A request wrote to a lost id and to another, and got its 200. After the command only the other write was left.

**Cause.** A discard emptied its spans at its own time, though the ledgers had kept every record since the damage.

**Fix** (rule 91). The command asks the ledgers how far they have trimmed, and the record gives up only what was written until then. A
store drops its rows and sets aside an empty set of rows at that time. The reread replays the rest, as it does after a read error, or
a peer's copy comes first. An import among those records empties the rows again, since its own rows for those ids are gone and what
it replaced must not come back. The fold that a discard used to need is deleted.

**What stays.** A write that was folded and trimmed before the damage was found goes with its id.

**Tests.** `writes_since_the_damage_outlast_giving_up_their_id` on real processes, and the seeded `writes_to_lost_ids_outlast_giving_them_up`.
Two older tests expect an empty key, and now first wait until the ledgers have trimmed its write.

**Cost.** A new op, `DiscardThrough`. The manifest has an appendix, and one without it is read as before. The command needs a whole
leader of every ledger. If a ledger trims between its answer and the record, the command fails at its timeout and can be run again.

**An independent check** read a damaged folder of the earlier build, and gave up its id: the later write was kept. An older write whose
row is sound now [needs the flag](recover-erases-sound-rows.md), and is then salvaged.

**Found by** the independent reviews of b050f8b.
