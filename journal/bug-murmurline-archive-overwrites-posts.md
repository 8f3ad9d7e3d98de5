# Murmurline's archive replaced other users' posts

**How it showed.** `archive` looked only at the id of a batch's first thread. Under any other id it replaced a post, author and all.

**The fix.** It reads every id, of threads and of replies. A thread that the user has brought in already is left alone, and any other id
that is taken, or given twice, fails the batch. A read alone is not enough, as the snapshot may lack a new post. So an id of the app's
own form must be an hour old, and `archive` is a barrier.

The same ids reached other users in a second way: a reply takes its time from its parent's id, and so does every later post of whoever
replied. An id in the future is now refused, and one of another form has no time.

**Tests.** `an_archive_replaces_no_post` and `a_reply_to_an_archived_post_takes_no_time_from_an_id_of_another_form`, in `bundler/tests/murmurline.rs`.

**The cost.** A read for each id, and a barrier's wait for each batch. Not measured.

**What is left.** Two batches that are in flight at once, and bring the same new id, are both taken, and the later post wins. Only a
guard on all archives would stop that, and a deploy may not add one. The function also takes its caller's word for who wrote each reply.
