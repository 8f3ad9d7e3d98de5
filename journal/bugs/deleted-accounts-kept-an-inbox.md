# Deleted accounts kept an inbox

**Found by** an independent test of Murmurline's privacy.

**How it showed.** A third of the accounts that were deleted while an author posted still had an inbox in an export, which told whom they had followed.

**The cause.** The erasing cleared the inbox, and a post that had not seen that appended to it afterwards. The same could happen to any key that others write.

**The fix.** All of a user's keys are retired, and not cleared. `eraseAgain` in `migration.ts` does that for accounts that were deleted before.

**Tests.** `a_deleted_account_is_shown_nothing_and_nothing_more_is_kept_for_it`, and `an_account_that_was_deleted_before_loses_the_inbox_that_it_kept`.

**What it cost.** The account's name stays as the id of ten empty keys. It was already kept, so as not to be given out again.
