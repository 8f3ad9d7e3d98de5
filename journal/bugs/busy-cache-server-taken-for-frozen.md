# A cache server that was busy with large reads was taken for frozen

**How it showed.** With no fault, 10 or 20 clients each read 55 MB at a time, and up to a quarter of those reads got 503. On a more crowded host half did. One such read alone was answered.
Small calls beside them were served, and the server was not seen to report itself slow.
The loads that tested [another fix](large-writes-and-reads-cut-links.md) found it.

**Cause.** Reads of the same keys share a fetch, so they end together. The server cached and sent them all in one turn, of up to 640 ms. Executors give up on a server that is silent for 180 ms.

**Fix.** To cache more than 2 MiB takes a turn of its own, as a piece of a long read already did, and so does sending as much. Probes and small reads are answered between those turns.
Then none of 150 such reads was refused, against 17 of 137.

**Test.** `large_reads_are_cached_and_sent_in_turns_of_their_own_and_small_ones_go_first` (cache server).

**Cost.** Two more turns for a large read; not measured. No message changed.

**What is left.** One answer may be 60 MiB, and took up to 100 ms of a barely optimised build. A server that gets half of a core may still seem frozen for that.
That breaks no promise: such a machine is a slow one, its calls go to others, and a gateway tries again for 5 s even if there are none (`cache_servers_that_are_all_taken_for_frozen_for_a_moment_fail_no_read`).
With a release build and one serving machine on a crowded host, ten clients read 55 MB at a time. All 103 reads were answered. With that machine stopped for 10 ms in every 20, 3 of 56 got 503, which says to retry.

**An independent check** ran 200 seeds of the simulation with the limit at one byte, so that nearly every fetch and answer waited for its own turn. All passed.

**A failed attempt.** An executor was made to wait twice as long as its server's last silence, once two silences within 10 s had ended by themselves. In `known_issue_large_reads_fail_if…` 3 reads still failed, against 7, whether it waited up to 1 s or 2.
It would also have slowed the failover from a server that really freezes after two stalls, so it was taken out.
