# Jobs were late after a downtime

**Found** as a cost of [not trusting wall clocks alone](clock-jump-erased-keys.md).

**How it showed.** A job whose date passed while the cluster was down for 40 s still waited the rest of its 35 s.

**Cause.** By wall clocks, a downtime cannot be told from a start under fast ones.

**Fix.** Partial. A storage node keeps one reading of both its clocks, with the boot's id. If that reading is not ahead of cluster time, the monotonic clock proves what date has come since.
**Still open** after a reboot or a restore, where no clock has run through, and for expiries, whose fences are in cluster time. To believe the wall clocks there would let one bad boot erase every dated key.

**Test.** `a_job_whose_date_passed_in_a_downtime_runs_at_once_if_the_machine_has_not_booted`.

**Cost.** A storage node's folder has a file `clock.json`.

**Across an upgrade,** an independent test found the same of what 929ce747 had scheduled *after* a downtime, as its fields have no lead. To go by their dates alone would let a jump erase every older key. The changelog says to wait.

**Since then,** [one clock](../one-clock.md) has replaced this mechanism, and ended what it left open.
