# Read errors that passed stopped a ledger, and could lose its writes

**How it showed.** An independent test had 20% to 35% of the ledgers' reads fail for six seconds, while all three members restarted. No byte
changed. The ledger then waited for good, and `hence status` advised `hence ledger recover`, which gives up acknowledged writes. A restart helped in one run of two.

**Causes.** The second was found by a review of the code, in tracing the first.

1. A block that failed twice counted as damage, and its file was soon renamed `.damaged` and never read again. Only a disk that failed every read was waited for.
2. A watermark that failed to read was taken for a torn one. If the end of its segment failed too, the log passed for a shorter one, with no warning.
   If all of the segment failed, it passed for an unused one and was **deleted**. On all three members, that lost acknowledged writes in silence.

**Fixes.**

- Rule 420: a block is tried 32 times, unless the failures of one read have taken 100 ms. Stores read as before.
- Rule 421: the disk says when it has given up a block. A segment with such a block after its last sound batch has lost its end and is kept.
- While files are kept, `hence status` says not to recover yet, and [the guide](../../docs/operate/damaged-ledger-files.md) says how to have them read again.

**Tests.** `rule_420_…`, `rule_421_…`, and `the_guide_loses_nothing_that_only_failed_to_read`. The guide's steps were also followed on real processes,
with the build that had the bug: of four stops, the restart ended two and the renaming the other two, each within 2 s and with nothing given up.
With the fixes, all eight episodes at 35% healed unaided within a second. At 92% one of two did, and the other needed the restart.

**Cost.** A read that meets bad sectors can take 100 ms longer, and one failed try. A member with bad sectors in both a last segment and its watermark now counts as a new disk.
No format or message changed.

**Still open.** A block that fails all its tries on every member, on disks that read other files, stops the ledger until an operator follows the guide:
`known_issue_a_file_that_every_member_failed_to_read_is_not_read_again`. A disk that takes 100 ms to fail gets no more tries than before.

The attempt was to take back every `.damaged` file at a start. Done by hand it mends the test, but a node cannot safely do it: a copy that the ledger has
gone on without is set aside under the same names, and beside a newer log it would pass for saved. Telling the two apart needs a new kind of name, which is a change of format, and was not made.

**An independent test** broke the guide's first test of which files to take back, which went by when they were renamed. A member that was down during a recovery renames its
files when it returns, which may be in the next trouble. Taking those back revived receipts that had been given up, and a retry got a 200 without its write. The guide now goes by what the node has logged.

That test also lost 10 of 20 acknowledged writes, in silence, with watermarks that were stale or gone, as rule 421 at first asked for one that could not be read. It no longer trusts
a watermark at all for this (`rule_421_nor_does_one_whose_watermark_is_gone`). The cost is that a bad sector in the unused end of the last segment, or in the next one, makes a member count as a new disk.

**Another** broke the guide's second wording, which left behind the sound receipts that a member sets aside, unlogged, beyond a lost end. A retry was then applied twice. The guide now takes those back too, which passed that test's script.
The same test showed the cost of rule 421 where it matters: if every whole copy has a bad sector in a part that was never written, the ledger waits for `hence ledger recover`, which then loses nothing.
That is open, as `known_issue_a_bad_sector_that_was_never_written_stops_a_ledger`. Doubting the end only if the frame that would begin there touches an unread block should mend it, and was not tried.
