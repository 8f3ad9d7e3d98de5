# Decoded feeds filled an executor's memory

**How it showed.** A feed had some long entries. Each short append and read then left another decoded copy of it, up to gigabytes, where 64 MiB are allowed.

**The cause.** A list's decoded form was weighed as its first entry times their number.

**The fix.** Every entry is weighed.

**Test.** `a_list_weighs_what_all_its_entries_do`, in `runtime/src/decoded.rs`.

**The cost.** One more pass over a list's JSON when it is first decoded. Not measured.

**Found by** the independent reviews of b050f8b.
