# Ledgers that were added during a restore could stall it for good

**How it showed.** In a simulated restore the operator added ledgers, and the power was cut. No request was ever answered.

**Cause.** A circle of waits. An added ledger whose members have all restarted waits for the earlier ledgers to serve. Those wait for the restore's receipts, which are sent once the stores have all rows. The stores wait for the added ledger to close a time.

**Fix.** `hence ledger grow` is refused until the restore has finished. Such a cluster has no load, so it never grows by itself.

**Tests.** `an_interrupted_restore_serves_nothing_and_goes_on_when_it_is_run_again` asks for the refusal. The simulation now cuts all power within a third of its growths, and the test command runs 130 such seeds.

**Cost.** Ledgers cannot be added during a restore.

**Found by** that simulated fault, in one seed of its first 400.
