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
| Tell a mutation its snapshot's age, and have a stale post store whom it has served and schedule a job for the rest | Built (79994fc4), and taken back: see below |
| **Have a stale post wait for a newer snapshot** | Chosen. No post can be made during a stall |

None of the first three was built. The figures are from the main job's mix.

**The first fix** passed the case, and an independent test broke it in three ways. The author's next post could show before the job had run, for 150 ms or for as long as jobs were paused. The stored list of 6,000 long names passed the limit on writes, so a stall made a post a 422.
And on an executor of the last release every post threw, as the method was missing. We had preferred it for keeping posts available, where the promise is that a fault costs time and never an answer.

**The fix.** `ctx.maxLag(200)`. If the snapshot is older than that, the run does not count, and the request runs again on a snapshot that has reached its time. The executor already did so for a run that finds a key expired, and this uses the same note, so no message has changed. Murmurline calls it only if it is there.

**Test.** `a_post_reaches_a_follower_whom_a_stalled_ledger_had_kept_out_of_its_snapshot`.

**What it cost.** A post makes one more call into the runtime, which compares two numbers. While any ledger is stalled, or its cache is over 200 ms behind, a post or a reply waits and runs twice. Those are under 2% of calls.
