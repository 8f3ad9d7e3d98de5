# `hence storage recover` waited in vain if the rows that it salvaged turned out to be damaged

**How it showed.** In the simulation (`--focus losses`, seed 6015293, just after 7fee5a2), a range went back to rows from before a ledger's recovery. Reading them showed a damaged block. All the rest came back, but
the command's wait did not end. By reading, the real one failed after two minutes with advice about room on the disks, and a second run gave the damaged ids up.

**Cause.** It waited until none of the spans was lost, and could not tell damage that had been found since from a report that was out of date.

**Fix** (rule 212). A store's report has its frontier. What is still lost by reports from after the record gets another remedy, with the same need for `--without-missing-files`. That also covers a ledger
that trims just before the record. A store that has stopped since is waited for, as its rows may be the chosen ones. The command fails rather than save the same remedy twice.

**Test.** `rule_212_a_remedy_ends_though_the_rows_that_it_chose_prove_damaged`. It does what the command does, with the same functions, in the stores' own simulation.

**Cost.** A field in stores' reports.
