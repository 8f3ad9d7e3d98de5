# Deleted accounts kept an inbox

**Found by** an independent test of Murmurline's privacy.

**How it showed.** A third of the accounts that were deleted while an author posted still had an inbox in an export, which told whom they had followed.

**The cause.** The erasing cleared the inbox, and a post that had not seen that appended to it afterwards. The same could happen to any key that others write.

**The fix.** All of a user's keys are retired, and not cleared.

**Tests.** `a_deleted_account_is_shown_nothing_and_nothing_more_is_kept_for_it`.

**What it cost.** The account's name stays as the id of ten empty keys. It was already kept, so as not to be given out again.
