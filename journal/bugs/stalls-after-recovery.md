# Stalls after a restart or a recovery, found by the simulation

The fixes for [restored registries](restored-registry-empties-ledger.md) and for [lost records](recover-leaves-replicas-apart.md)
made about one seed in 300 stall. None gave a wrong answer. Each test below fails without its fix.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 2226 | With two machines lost and the power cut just after the failover, a ledger waited for the two. | Its log was empty, so the newcomers were sent no tail and had no reservation. That is how an old disk looks. | The tail is sent even if it is empty (rule 120). | `rule_120_newcomers_to_an_empty_log…` |
| 1862, 5000416, 5000644 | After `hence ledger recover`, every store waited for copies of every range. | A store that held nothing had begun to follow after the loss, and so reported all of it. Beside that, every real replica seemed too far behind to count. | Such a store has no say (rule 121). | `rule_121_a_store_that_holds_nothing…` |
| 5001012 | The same, for some ranges of a new cluster. | The ledger had never had a record, so its loss began at time zero, as if no log were left. A store that had yet to fold was then taken for an emptied one. | If a member's empty log is left, the loss begins just after zero (rule 122). | `rule_122_a_log_that_has_had_no_record…` |
| 5004776 | The same, after a range had moved. By reading, rows that were set aside were also lost for good, and keys refused. | Of rows that were copied or set aside, a store knew only their time, and so claimed records of an idle ledger up to then. Other replicas seemed far behind, and the loss seemed real. | The time of each ledger's newest record goes with the rows (rule 123). | The two `rule_123_…` |
| 5012761, 5020100 | With one member emptied and one other node lost, a ledger whose members had restarted waited for that node. | Nodes that had just joined counted as emptied too (rule 103). | A node leaves a note in its ledger folder before it joins under a new name, and with that it is not in doubt. The simulated join does the same. | `a_node_that_has_only_just_joined…` |

**Cost.** A ledger folder has a file `new` until its node has heard of every ledger, and `Standing` has a new field. A failover of a ledger that has never had a record takes one more round trip and sync. A copy's first page and the
appendix of a store's manifest each have a new field, of a few bytes for each ledger. Speed was not measured.
