# An earlier import's expiry erased a later import's key

**Found by** an independent test of operators' commands.

**How it showed.** An export of 6e8331e6 was imported, and a second import at once replaced one of its keys with an undated value. That key was erased at the first import's date.

**The cause.** That release kept expiries as jobs, which a thread converts after the import. Nothing made the next import wait for that, and the thread waited for any import into a stopped app. It then dated whatever the key held.

**The fix.** The controllers keep an import staged until its app's old expiries are converted, and the conversion goes on meanwhile. Ledgers let its removals through, though they put off other writes to the app's jobs. Waiting in the command was rejected, as it would miss an import that was interrupted before an upgrade.

**Tests.** `a_key_that_a_second_import_replaces_gets_no_date_from_the_first`.

**What it cost.** An import that follows another with jobs, or a restore, waits for one scan of the app's jobs.
