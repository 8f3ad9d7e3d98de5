# Two imports that began at once were both refused

**Found by** an independent test of imports.

**How it showed.** About one time in ten, both commands failed, and each file was refused afterwards too.

**The cause.** Each store keeps the first batch that reaches it, so stores came to hold different inputs, and a command gave up at any position that was not its own.

**The fix.** The import's input is the one that has got furthest, by the number of batches and then by their hash. A command remembers the positions that it has passed. It gives up only if the furthest is not among them, and otherwise has the stores drop what is astray. That needs no new message. A claim in the map would have needed level 2, and would not mend [stores that differ already](other-input-spoils-a-resume.md).

**The test.** `of_two_inputs_that_begin_at_once_and_reach_different_stores_first_one_is_taken`.

**The cost.** Eight bytes of memory for each batch of 4 MiB. The winner reads its input a second time, so a pipe exits with 75.
