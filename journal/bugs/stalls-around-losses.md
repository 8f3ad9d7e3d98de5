# Three stalls and a refusal around losses, found by the simulation

None gave a wrong answer. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `hence storage recover` waited for a wiped store to read its disk again, and never went on. | The command waits until each store's count of rereads has risen by two. A store that the ledgers cannot bring up to date opens its disk again after every `--repair-after-s`, and the count began again each time. | The count goes on across that. If a process restarts, the command counts from the lower number. | `stores_that_are_stranded_are_seen_to_read_their_disks_again` |
| A range stayed on two replicas, while its move asked one store for it again and again. | That store was the planned source, and had since given way. It was slow to say so, so each copy was stale before it had asked another, and began again with the same one. | Once the planned source says that it lacks the range, the copy asks another, and has its full time for that. | `a_move_gets_past_a_slow_source_that_lacks_the_range` |
| After a recovery, retries got 503 for as long as nobody else wrote to that ledger. | They waited for a settlement that had already left the map. The ledger went by how far it had trimmed, which is never past its last record. | It also goes by how far the stores have come. | `an_old_key_does_not_wait_for_a_settlement_that_has_come_and_gone` |
| After a recovery that lost nothing, keys got 410. The clocks had been ahead, so new keys did too, for 17 s (seed 5302607 at fe8c3b2). | Two replicas were destroyed, and the third had set rows aside after a read error. It could not bring them up to date while the ledger was down. So the settlement lacked those spans for good, and did not show that nothing was kept. | Such rows count, if no whole replica has any of the loss (rule 176). | `rule_176_rows_that_can_be_read_again…` |

**Cost.** `Remnant` has a new field, `set_aside`. If a store that was down has lost records in such spans, it now gives way, as it does where a whole replica was up. Speed was not measured.

**A range that waits for a down store is no stall.** Its last replica is over twice the history behind, so a store that is down may have far more, and no node can know whether that one will return.
`hence ledger recover` then fails and names the stores, and `hence storage recover --without-down-stores` goes on from the rows that there are. An independent check saw that on a local cluster, with nothing
lost that those rows had. The simulation now takes that way in half of such seeds.
