# Murmurline's archive replaced other users' posts

**How it showed.** One user's `archive` replaced another's post, author and all.
An independent review of b050f8b found it.

**The cause.** It looked only at the id of a batch's first thread.

**The fix.** It reads every id, of threads and of replies. A thread that the user has brought in already is left alone, and any other id
that is taken, or given twice, fails the batch. A read alone is not enough, as the snapshot may lack a new post. So an id of the app's
own form must be an hour old, `archive` is a barrier, and its posts are appended to a feed for each id, whose first entry is the post.

The same ids reached other users in a second way: a reply takes its time from its parent's id, and so does every later post of whoever
replied. An id in the future is now refused, and one of another form has no time.

**Tests.** `an_archive_replaces_no_post` and `a_reply_to_an_archived_post_takes_no_time_from_an_id_of_another_form`, in `bundler/tests/murmurline.rs`.

**An independent check** found that the first fix, a barrier, still lost posts: of two batches sent at once with the same new id, both got a 200 in 15 tries of 20.
A guard on all archives stopped that, but was undone. A deploy may not add one, so a cluster that had run the earlier Murmurline refused the new one,
and archives for 3,000 users took 18 s instead of 1.7. A new name would have deployed, but broken every caller. With the feed the first to be saved stands
(`an_archive_replaces_no_post_that_was_saved_while_it_ran`), and the barrier lets nothing be saved before a batch that has been answered.

**The cost.** Reads for each id, a barrier's wait for each batch, and a new family. A post that is not in `posts` takes two more reads; those from
`post`, `reply` and `hence import` take none. An earlier Murmurline does not see what this one has archived.

**What is left.** The batch that loses such a race gets a 200, though its post is never shown (`known_issue_an_archive_that_loses_a_race_for_an_id_still_succeeds`).
Only a guard could tell it: a function sees one snapshot, and in the loser's the id is free, exactly as in a run with no rival. The guard was tried, above.

**A second check** tried it under a new name, on a running cluster. That deployed, and two guarded batches never both got 200 in 20 races, against 19 for `archive`. But `archive` cannot pass its batch on, since it
does not hold the guard, and beside the new function it still won or lost unawares in 11 races of 20. So the race ends only if `archive` is taken away from its callers, and the attempt was dropped.

The authors of replies are taken on the word of whoever holds the app's key. That is no bug: so is `user` in every function, and the same key may `reply` as anyone.

**No fix within the app is left.** A request that saves its writes gets a 200, and without a guard the loser's run is that of a batch with no rival, which must be saved. So the loser can be told only
by a guard, which a running cluster refuses under this name, or by a second request, which its callers would have to send. They can do that today: the same batch under a new key gets a 422 if another user won.

**A third attempt** looked for a way to bring the guard to a running cluster. On real processes, with `{ barrier: true, guard: "all" }`, an argument that no caller gives:

| | As it is | With the guard |
|---|---|---|
| Races in which both batches got 200 | 15 of 20 | None of 20 |
| Archives for 3,000 users, on a busy host | 1.2 s | 25 s |
| A deploy over the Murmurline that is running | Succeeds | Refused (rule 24) |

It can be done in two deploys: one without `archive`, and the guarded one twice `--receipt-life-s` later. That worked, and no race was then lost unawares. But `archive` gave 404 in between, which is two hours by default,
and the earlier Murmurline was refused afterwards. The speed would be a cost to bear. An example that no existing cluster can deploy, or that drops a function which its callers use, is a worse bug than this one, so the attempt was undone.
A copy of the app that is new, or can spare `archive` for two hours, may add that guard.

**The end of it.** A wrong 200 is worse than a renamed function that only loads data. So `archive` is retired, which any running cluster allows, and `addOldThreads` has the guard.
It takes many authors' threads in one batch, so that one guard does not bound a load at one user a commit: 27,000 posts of 3,000 users took 2.6 s, against 2.4 with `archive` (one run each, a debug build on 3 cores). `of_batches_that_race_for_an_id_only_one_succeeds` races them on a real cluster.
