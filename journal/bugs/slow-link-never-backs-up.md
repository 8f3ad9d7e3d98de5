# Images over a slow link were thrown away for ever

**Who found it.** An independent test of the backup.

**How it showed.** 400 MB over 100 Mbit/s never became a backup, though over 2 GB were sent.

**The cause.** A helper waited for its uploads in silence, so the writer gave it up and deleted its image. The writer then blocked on its own, until another took over.

**The fix.** A task holds its next page or its outcome until its uploads allow, and meanwhile says that it goes on. A node puts two objects of rows at a time, so that each ends within its timeout and the log gets through. Other writers stand by for longer while images are under way. A folder's writes still block, so a helper that answers after it was given up earns all images more time.

**The test.** `images_that_take_long_to_upload_are_kept`.

**The cost.** If a writer dies during an image, the take-over is later by a second and that image's age, up to 15 s. The effect of two puts at a time on a fast link was not measured.
