# A power cut while ledgers were being added stopped the cluster

**How it showed.** Independent tests cut the power during `hence ledger grow`. Once the cluster took itself to have gone back in time. Once, with one controller's disk empty, it waited for a storage node though all were up.

**Cause.** Two rules spoke of all ledgers. One compared an added ledger's epoch with a ceiling that leaves it out. The other took an added ledger at epoch zero for a cluster that was never founded.

**Fix.** The first looks only at ledgers that are followed, and the second only at those that the cluster began with.

**Tests.** `an_added_ledger_that_ran_on_alone_is_no_sign_of_a_lost_history`, `a_ledger_that_is_being_added_keeps_no_controller_waiting`.

**Cost.** None.
