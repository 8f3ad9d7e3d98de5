# After a stall, posts never reached a new follower

**Found by** an independent test of Murmurline.

**How it showed.** One of two ledgers was frozen for five seconds. A quarter of the posts that began two seconds after a follow's 200 were never in that follower's timeline.

**The cause.** A post goes to the subscribers in its snapshot. While any ledger closes no time, snapshots stay behind, though the other ledgers go on saving. Nothing made up for a subscriber who was missed.

**The options.**

| Way | What it costs |
|---|---|
| Make `follow` a barrier | Follows are 11% of the main job's writes, so the writes' p99 would become that of barriers: seconds in a large fleet, where 50 ms are allowed. Barriers would be over four times as many |
| Have each follow schedule a job that copies missed posts | It must wait for a barrier and then for a request's whole limit, so two jobs for each follow, and half a minute's delay |
| Have the app measure its snapshot's age by a timer's writes | The app could never scale to zero |
| Have a post wait for a newer snapshot | No post could be made during a stall |
| **Tell a mutation its snapshot's age, and have a stale post schedule a job** | Chosen |

None of the first four was built. The figures are from the main job's mix.

**The fix.** `ctx.lag()` gives that age. A post whose snapshot is over 500 ms old is delivered as usual, and also stores whom it has served. A job then serves the rest, as its snapshot has all that was saved before the post.
Leaving the whole delivery to the job would be simpler, but an author's next post could then show first.

**Test.** `a_post_reaches_a_follower_whom_a_stalled_ledger_had_kept_out_of_its_snapshot`.

**What it cost.** A post makes one more call into the runtime. During a fault or an overload that leaves caches half a second behind, each post also writes its list of readers and schedules a job. Posts and replies are under 2% of calls.
