# Reads before catching up

**The problem.** A store took in all complete records in one turn, and a ledger may send 8 MiB ahead. When a fold ended, the store also indexed every
record since that fold's base again, in one go. Meanwhile no read was answered, nor refused so that the relay could ask another replica.

**How it was measured.** `--example costs -- behind` hands a store six backlogs of 19,000 posts with 50 readers each, and prints the CPU time of
its turns. These are single runs of a debug build, and leave out decoding.

| | The three longest turns | All turns |
|---|---|---|
| Before | 892, 577 and 511 ms | 3 s |
| After | 29, 28 and 28 ms | 2 s |

**The choice.** Records are taken in one at a time for the 1 ms that reads get too, so each has half of a full thread. A bound in bytes was not tried:
a byte of ids costs far more than a byte of a value, and a share of the thread is a matter of time. The next generation is indexed while its fold runs.

**What is left.** The long turns that remain were not profiled; the index's hash table grows all at once, which would explain them. A spill is replayed
by a worker, and costs reads no turn. Rereading damaged rows still goes through its replayed records on the serving thread, up to a sixteenth of the
store's memory at once. That was not measured.
