# Reading dates as Node does

**The problem.** The standard fixes only ISO's form, and QuickJS has rules of its own for other texts. `0099/1/31` is in the year 99, where Node has 1999, and many texts that Node refuses are dates.

**What was built.** A new parser of 220 lines, `engine/dates.c` in commit b433156f. It was compared with Node 20 on 800,000 texts: half were random tokens, and half were damaged forms of 16 real ones. Node read 254,317 as dates.
68 differed on purpose, being forms of ISO 8601 that Node lacks, and four because Node's arithmetic overflows.

**Why it was undone.** An independent test upgraded a cluster with an index by `Date.parse`. Its page then had one record of four, and nothing said so. An index's definition does not cover the engine, so the entries of the old parser counted as built.
Of that test's 13,770 realistic texts, 1,420 had stopped being dates, such as those with `CET`, and 456 had become another moment. The wrong guess was that an upgrade step could cover this.

| Option | Why not |
|---|---|
| Use the new parser only where the old one fails | That gains nothing, as the old one reads all that Node does |
| Keep the old one inside an index's function | A page would then disagree with the same function in a query |
| Choose the parser by the release that bundled the app | It keeps both for good. It must also wait for the upgrade to be finalised, and builds every index again, as all can reach `Date` |

The old answers are within the standard, and the guide tells apps to use ISO's form. The new ones made pages wrong. `texts_that_node_refuses_stay_the_dates_that_deployed_indexes_have` keeps this from being forgotten.

A second test found that an earlier, smaller change had the same fault. It refused a text with two years, such as `10 Nov 2020 10:00:00 UTC 2020`, so one such record made a built index's pages 422. That is undone too, and the parser is 424dc34a's again.
