# `hence state` and `hence jobs` said that data was empty

**Found by** an independent test of operators' commands.

**How it showed.** A balance of 100 was shown as 0, with exit status 0. That was during an unfinished restore, and in a young cluster whose ledger was waiting after a restart.

**The cause.** Commands read at the controller's frontier even if that was zero, or the stores had yet to be given the backup's rows.

**The fix.** Every command's read and scan refuses such a frontier. These two wait ten seconds for a better one.

**Tests.** `no_command_finds_the_data_gone_while_a_young_clusters_ledger_waits`.

**What it cost.** Nothing.
