# A ledger's former member kept deleted data for too long

**How it showed.** With `--purge-after-s 20`, a storage node restarted and a ledger moved. Values that were deleted next were still in a
former member's copy 23 s later. Every other file had lost them within 9 s, those of exports and of a recovery included.

**Cause.** A former member kept its copy for 20 s at least, whatever the setting.

**Fix.** It keeps it for half of `--purge-after-s` if that is less. As before, it also waits until the new members are whole.

**Test.** `a_former_member_keeps_no_deleted_data_for_longer_than_is_set`.

**Cost.** With a setting under 40 s, a member that soon comes back may have to copy more. Not measured.
