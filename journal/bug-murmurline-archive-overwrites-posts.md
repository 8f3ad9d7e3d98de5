# Murmurline's archive replaced other users' posts

**How it showed.** `archive` looked only at the id of a batch's first thread. Under any other id it replaced a post, author and all.

**The fix.** It reads every id, of threads and of replies. A thread that the user has brought in already is left alone, and any other id
that is taken, or given twice, fails the batch. A read alone is not enough, as the snapshot may lack a new post. So an id of the app's
own form must be an hour old, and all archives take turns, under one guard.

The same ids reached other users in a second way: a reply takes its time from its parent's id, and so does every later post of whoever
replied. An id in the future is now refused, and one of another form has no time.

**Tests.** `an_archive_replaces_no_post` and `a_reply_to_an_archived_post_takes_no_time_from_an_id_of_another_form`, in `bundler/tests/murmurline.rs`.

**An independent check** found that the first fix, a barrier, still lost posts: of two batches sent at once with the same new id, both got a 200 in 15 tries of 20.
With the guard none did (`all_archives_take_turns`). Two requests that see nothing of each other cannot both keep one id, so no fix does without a guard.

**The cost.** A read for each id. Archives for 3,000 users through calls took 18 s instead of 1.7, on a busy machine; `hence import` is not affected.
A deploy may not add a guard, so a cluster that has run the earlier Murmurline refuses this one until `archive` is exported under a new name.

**What is left.** The function takes its caller's word for who wrote each reply, as it exists to bring in other people's replies, and has no way to ask them
(`known_issue_an_archive_is_believed_about_who_wrote_each_reply`). It replaces nothing.
