# `hence each` succeeded while one of its jobs had never run

**Found by** an independent test of operators' commands.

**How it showed.** An operator retried a failed job of a migration while the command waited for another. It printed that all had run, and exited 0.

**The cause.** The command searched only the buckets that had waiting jobs at its first look, and counted failed jobs only at the end. A retry moved the job out of sight of both.

**The fix.** It searches the buckets that had jobs of either kind, and each in both families at one snapshot. If it has counted a failed job and then waited, it searches again. An independent test found that without this it reported failures that had been retried, and had succeeded.

**Tests.** `a_failed_job_that_is_retried_meanwhile_is_waited_for`.

**What it cost.** Nothing that was measured.
