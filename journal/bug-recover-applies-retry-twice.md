# A dated retry was applied again after `hence ledger recover`

**How it showed.** A ledger lost all three copies after the stores had folded an add. Its retry, under a UUIDv7 key, was applied again.

**Cause.** A forced epoch went on with the horizon of the log that was left, which knew nothing of the lost receipts.

**Fix** (rule 93). Each loss has the date on which it was given up. A key from before then that has no receipt gets 410.

**What stays.** A key that its client dated ahead, past the recovery, is applied again. Once its date has come it looks just like a new
key, so the only cure is to refuse every dated key for half a receipt's life, which is half an hour by default.

**Test.** `a_log_that_begins_afresh_does_not_pass_for_the_whole_history_or_take_an_old_key_as_new`.

**Cost.** Keys that were made during the outage get 410 too, even where the log that is left was in fact complete.
