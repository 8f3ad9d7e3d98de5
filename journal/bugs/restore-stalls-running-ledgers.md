# A restore stalled ledgers whose nodes were left running

**How it showed.** etcd was restored and only the controllers were restarted, though the guide says to stop every node. In two runs of three nothing
was served, and `hence ledger recover` said that no ledger waited. Nothing was lost.

**Cause.** A running node ignored a map with an earlier epoch, as that may only be out of date. So the members worked on in an epoch that nobody could
find, while everyone asked the leader of the snapshot's. If that was the same node, all seemed well.

**Fix.** A process notes that one of its own maps has had its epoch. If a later map has an earlier one, a member seals, and the usual failover records the
ledger again. Until then every node says so in `hence status`, with what to do if no member is left.

**Tests.** `members_that_were_left_running_record_their_ledger_again` and `nodes_that_were_left_running_say_so_…`, in the ledger's `restores.rs`.

**Cost.** One failover for each such ledger. No format changed. A gateway that was left running [had a like bug](gateway-keeps-lost-map.md).
