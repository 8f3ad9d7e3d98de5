# Ledgers' own moves delayed convergence

**How it showed.** In an independent check, `hence verify` passed 12.2 s after a healing, against a limit of 10, and said meanwhile that each ledger had 2 of its 3
copies. No ledger node had failed. On a busy disk that all nodes shared, two ledgers had made five planned moves in 12 s. The 21 s of
[an earlier run](../runs/outside-check.md) look the same.

**The cause.** A move off a disk that looked slow was made as soon as the newcomer answered, before it had copied anything. So each such move left two whole
copies until the copy was done. When all disks are erratic that takes seconds, and by then another member looks slow. Backing off made the moves rarer, but each still did this.
The logs do not give the reason for a move, so this is inferred from their pace: any other kind waits for three whole copies.

**The fix.** The newcomer copies the history first, as for any other planned move. It need not keep up with new writes, since it may be reading from the slow member: it copies those
after the move. A member that is short of room is still left at once, as it refuses writes.

**The test.** `a_slow_disk_is_left_only_once_its_successor_has_the_history` (`ledger/tests/ledgers/moves.rs`) holds the copy back, and without the fix gets the check's message.
`a_full_disk_is_left_before…` keeps the exception. The check's run was not repeated, as it depends on the host's load.

**What it cost.** A disk that is slow, but not late enough for a failover (syncs of 15 to about 100 ms), now delays writes until the copy is done. With gigabytes of receipts that may be
a minute; not measured. It is not left at all while the history has a hole that waits for an operator. Failovers are as before, so disks that stall for longer than that can still cause one after another.

**What is left.** One `hence-check run --short` with the fix **failed `convergence` in another way**: after executors were killed, a single `hence verify` took 15.1 s, and passed. No copy was reported missing.
The host's load was near 300, and writes took 1.2 s at the median. Its logs were not kept, so whether the stores or the ledgers were slow to read is not known. In three more
such faults, in other runs, it took under a second. Two causes of a slow `verify` have since been mended: [receipts](verify-decodes-every-receipt.md) and [slow disks](verify-on-slow-disks.md).
