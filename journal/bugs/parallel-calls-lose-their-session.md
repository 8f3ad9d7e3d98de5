# Two `hence call` commands overwrote each other's tokens

**How it showed.** After two writes side by side, a read from the same folder missed one.

**The cause.** Each command replaced the whole of the folder's session with its own answer's token, against rule 13.

**The fix.** Under a lock, an answer's token replaces only those that its request sent.

**Tests.** `the_command_keeps_the_tokens_of_calls_that_ended_meanwhile_and_its_keys_have_dates`.

**What it cost.** The folder has a file `session.lock`.

**Found by** the independent reviews of b050f8b.
