# A moved stream missed the deletions that came before its build

**Found by** an independent check of a record of requests, on the manual's steps for moving an app.

**How it showed.** Jobs that came due during the move deleted 200 records as the app started. The receiver kept all 200 for good, and the stream said that it was built.

**The cause.** A deletion enters a stream only if the record has a line, which says that a receiver may have it. An import brought lines only for records with dates, and left the rest to the build, which lists only records that are still there.

**The fix.** An export lists every id that its stream has given, and the import saves a line for each once its records show, before any build.
At first it saved them as it read them. An independent test aborted such an import, whose lines then passed for deletions. It also repeated an import, which rewound a mended stream again, so that now waits until the lines are known to be new.
That brought a bug, which another independent test found: a named import that was interrupted and run again said "done already", and read none of what the first command had held in memory.
Now every part rewinds streams before it ends, so a repeat never has to. A repeat reads its input for the ids, and refuses a pipe or an export that is not the one imported. Each id also gets an entry, as the build may be over.
Giving every deletion while the stream is unbuilt was turned down: the deletion's sweep may run only after the build, as when jobs are paused.

**The tests.** `a_moved_stream_gives_a_deletion_that_comes_before_its_build`, and `a_named_import_that_is_killed_and_run_again…`.

**The cost.** An export has each streamed id once more, and its import keeps them in memory, and saves one record for each thousand of them. An export that 424dc34a made has no such list.
A named repeat into an app with streams reads all its input, and the stream gives the listed ids once more. An import from a backup that is aborted after a part has ended leaves the stream stopped.

**What is left.** An import that is killed before it has saved the lines leaves none until it is run again, which one in parts cannot be once another import has begun. And a stream that is first deployed after an import from a backup is not rewound.
`known_issue_a_moved_stream_misses…` and `known_issue_a_stream_is_not_rewound…` show these.
