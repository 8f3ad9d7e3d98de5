# Every deploy failed on a file system with no size

**Found by** an independent test of operators' commands.

**How it showed.** On a tmpfs with `size=0`, each deploy said that the registry had no room.

**The cause.** The embedded registry measured free space with code of its own, which took zero blocks for a full disk.

**The fix.** It uses the measure that ledgers and stores use.

**Tests.** `a_file_system_with_no_size_is_not_taken_for_a_full_one`.

**What it cost.** Nothing.
