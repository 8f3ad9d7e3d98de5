# A dated retry was applied again after `hence ledger recover`

**How it showed.** A ledger lost all three copies after the stores had folded an add. Its retry, under a UUIDv7 key, was applied again.

**Cause.** A forced epoch went on with the horizon of the log that was left, which knew nothing of the lost receipts.

**Fix** (rule 93). Each loss has the date on which it was given up. A key from before then that has no receipt gets 410.

A key that its client had dated ahead, past the recovery, was still applied again. Now (rule 134) a key that comes over 2 s before its date gets 410 too, unless that date is
later than the ledger could have taken. So a client whose clock is fast is refused for up to half a receipt's life, but only where a lost record was kept. The test is `rule_134_…`.

**What stays.** Such a retry is applied again if it comes once its date has. Take two runs that lose the same disks: in one the key was applied early, and in the other another key was, with the same writes.
The stores and the map are alike in both, and in the second the key is a new one from a right clock. Only a note of the key outside the ledger could tell them apart.
`known_issue_a_key_dated_after_a_recovery_is_applied_again_if_its_receipt_was_lost` shows it.

**An attempt that failed.** A second check had leaders send the dates of early keys to the controllers, as eight stretches, and refused those dates after a loss. In the ledger's scripted
tests that stopped the retry of a lone key at no cost. But with one busy client a minute fast, right clocks got 410 for 53 s after the recovery, and with twenty that were up to ten minutes fast, for 616 s.
A key that was taken within a heartbeat of the loss was still applied again, as any would be after the controllers restart. That is worse than the bug, and was not kept.

A note of each key would be exact, and was not built. In the map it has no bound, and puts the registry in the way of writes. As a row it lies in one range, which may keep less of
the lost records than the ranges that the request wrote to. So it must be in the record itself, and in the files of every store that takes any part of it.

A third check weighed that, and did not build it either. A note that is only in the record is lost with it, as the receipt is. One that stores keep beside the ids
that were written cannot be looked up, since a retry may write other ids. So each settlement would have to collect every store's notes, with no bound on their number, and
keep them in the ledger. That is a second set of receipts, with a new format and protocol, for a case that needs three lost disks and a wrong clock. It is possible, but not small.

**An independent check** found two bugs that this caused. With one member away and nothing lost, every call that had waited out the outage
got 410. Now (rule 111) such a key waits until the stores have settled the loss, and is taken if they keep none of it. That settlement is one
entry, and stays in the map. And clocks that were a week ahead at the recovery had new keys refused for a week. Now a loss covers a
receipt's life before its date, and whatever is before it by today's clocks.

**Tests.** `a_recovery_that_loses_nothing_refuses_no_call_that_waited_for_it` on real processes,
`clocks_that_were_far_ahead_at_a_recovery_cost_no_new_key_once_they_are_right`, and `a_log_that_begins_afresh_does_not_pass_for_the_whole_history_or_take_an_old_key_as_new`.

**Cost.** If any lost record is kept, keys that were made during the outage get 410 too. So they do if all the stores of some span
are down at the settlement. Those may or may not have folded the key's first try, and no node that is up can tell, so it is refused until they are back.

**Found by** the independent reviews of b050f8b.
