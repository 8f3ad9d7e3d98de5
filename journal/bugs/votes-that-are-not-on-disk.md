# Votes that were not on disk

**Problem.** A controller votes for a map once its write of it has ended, even in failure. Only deploys, rollbacks and keys then waited for most
controllers to have saved it. So with two of three disks failing, an import, a setting or a scale was called done when only etcd was sure to have it. After a loss of power
and a restore of etcd, such an import could be found still staging, and be aborted with its rows in use, or not be found, and be made again. This was found by reading.

| Option | Verdict |
|---|---|
| No vote without a write | Full disks would stop failovers, and after a restart leases and reads too, as a cold start must choose a map |
| Such a vote counts only for a map that changes ledgers, ranges or starts | Every map is made from the one before. One deploy that got no votes would block every later failover |
| **The vote counts, and nothing is called done on it** | Chosen. Storage nodes have their own evidence of epochs, ranges and starts. Every command but a join now waits for most disks, and so does each step of an import |

**Tests.** `controllers_whose_disks_fail_call_no_other_change_done` and `an_import_gets_no_record_until_most_controllers_have_saved_the_decision`.
