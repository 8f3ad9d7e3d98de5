# Large calls made a gateway drop its own link to an executor

**How it showed.** With no fault, 50 clients with bodies of 4 MB got 503 for a third of their calls, and so did small calls beside them.

**The cause.** A window counts calls and not bytes, and a link is dropped at a backlog of 128 MiB.

**The fix.** An executor is passed over while its link holds 48 MiB, less eight times the call's size. So large calls wait in their queue, and smaller ones still find room.

**Tests.** `large_calls_wait_in_their_queue_and_leave_the_link_to_small_ones`, `large_mutations_leave_the_link_to_small_ones` and `a_small_mutation_overtakes_large_queries`.

**What it cost.** A look-up for each executor that is weighed; not measured. Results on their way back are not held in this way.

**Found by** the independent reviews of b050f8b.
