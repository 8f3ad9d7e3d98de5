# A guard forgot a write that the stores had kept

**How it showed.** In a review, and then in a scripted test. A ledger lost its last guarded write with its disks, but the stores had it. After `hence ledger recover`, a mutation with
that guard was saved on a view from before the write. So two withdrawals could both be paid.

**Cause.** A leader finds a guard's last write among its receipts. It allowed for those that had expired, but not for those that had been given up.

**Fix** (rule 262). Such an attempt runs again above the loss, unless the guard has had a write since.

**Test.** `rule_262_a_guarded_attempt_from_before_a_loss_must_run_again`.

**Cost.** After such a recovery, a guarded mutation waits until it can read past the loss.
