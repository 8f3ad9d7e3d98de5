# An export stranded waiting jobs

**Found by** an independent test of the operator's commands.

**How it showed.** After a deploy that no longer said `schedule`, 0 of 20 waiting jobs ran in the importing cluster.

**Cause.** `$jobs` was filed as a retired family, which no import took.

**Fix.** Jobs are always among an export's main files. Any stopped app takes them, and is then noted as having jobs.

**Test.** `jobs_of_earlier_code_are_exported_and_run`.

**Cost.** None.
