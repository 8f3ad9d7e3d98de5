# `hence ledger recover` could exit with 0 before the stores had settled

**How it showed.** On a local cluster, the command returned after 2 s with no word of the stores. A range then had no whole replica, and reads of it timed out. `hence storage recover`, run at once, found nothing to do.

**Cause.** The command does not wait for the stores while another ledger waits for an operator. It took a member's last heartbeat, from just before the recovery, for such a ledger.

**Fix.** Only ledgers that it has not just recovered count.

**Test.** `a_recovery_waits_for_the_stores_though_a_member_has_yet_to_take_back_its_plea`.

**Cost.** None.
