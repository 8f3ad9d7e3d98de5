# The manual's filters missed errors in the log

**Found by** an independent test that looked for faults in a marketplace.

**How it showed.** `--with "say: error"` matched nothing, and a request's id found only the last line of a ZodError, and nothing of a message of over 4 KiB.

**The cause.** Lines began with the level, and no test ran the manual's example. The id was added to a whole message, which was then cut and split.

**The fix.** Lines have the manual's form, as those about slow calls always had. A message is shortened first, in its middle and with a notice, and each of its lines gets the function, the level and the id.

**The test.** `the_manuals_filter_finds_an_error_and_an_id_finds_every_line_of_a_long_one` takes the filter from the page.

**The cost.** A program that matched the undocumented form `error say:` must change. A message keeps 100 lines at most.
