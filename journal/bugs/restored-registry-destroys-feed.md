# A restored registry destroyed a feed's entries

**How it showed.** A feed's `keep` was raised from 5 to 1,000 after a snapshot of etcd. The restore brought back the old code, and its first
append left 5 entries of 51. Nothing warned.
An independent review of b050f8b found it.

**Cause.** Only the map knew what deploys had declared.

**Fix** (rule 77, `wire/src/keeps.rs`). Every ledger node keeps each feed's `keep` in a file, `feeds`, and tells each controller that it connects
to. A controller puts what the map has forgotten among the app's retired families, in every map that it writes. Until then the ledger node takes
no map, so after a restart nothing is committed. Gateways then refuse that app's mutations, and the next deploy is compared with the later `keep`.
The map counts the losses that operators have allowed, so that a node which was away does not take a lowered `keep` for a restore.

| Also considered | |
|---|---|
| Hold every app after any restore | Nothing tells a restore for sure, as versions are raised again. It would also stop apps that have nothing to lose |
| Have controllers remember | They share their machines with etcd, and so are lost with it |
| Store the `keep` in each feed's row | No operator would be needed. But every append would have to say which deploy it is from, and the rows' format would change |

**Tests.** `registry::a_restored_snapshot_destroys_no_entry_of_a_feed` follows the guide with a real `etcdctl` snapshot, and empty disks for the
controllers. `a_feed_that_an_operator_has_lowered_is_not_held_by_a_node_that_was_away` is the other side.

**Cost.** One synced write on each ledger node when a deploy changes a feed. A new amendment, a new field in the map, which older maps lack
harmlessly, and `503 held`.

**An independent check** closed what was left: a deploy could succeed before any ledger node had heard of it. It now waits for them (rule 78,
`rule_78_a_deploy_that_raises_a_keep_…`), which takes up to a heartbeat. While a ledger has no member that hears the controllers, a deploy that
changes a `keep` fails, though it may have been made; so does any deploy with feeds, if the controller has restarted since. A second check deployed
feeds to a cluster of one machine, while others joined, and with one machine of five killed and one frozen. Each took a second at most.

A deploy also succeeded when no ledger node's disk had room for the note. Such a node cannot refuse the map, as failovers need it. It now says in its heartbeats (a new
field of `Report`) that it has not saved the note, does not count for rule 78, and tries again every 2 s. The test is `rule_78_a_deploy_is_not_done_until_a_member_has_its_keeps_on_its_disk`.

**A deploy that failed could still be live,** and a restore forgot it if no ledger node had noted it. Rule 260 did not help, as the leader's map had the old `keep` too. On a real cluster whose ledger nodes could not write `feeds`,
such a deploy's code appended 50 entries, and after a restore the old code left 5.

One attempt had a leader put off any append that keeps more than its map says. It was undone. It cannot tell code that is too new from code whose `keep` an operator has since lowered, and so failed rule 260's test.
It would also stop a live app's appends for as long as the controllers were down, and it does nothing for a note that cannot be saved.

**Fix** (rule 311). A deploy or rollback that raises a `keep` takes two maps. The first only announces it, among the app's retired families, and holds no mutation. The second makes the code live, once rule 78 is met for the first.
So whenever that code has run, a disk of every ledger knows its `keep`. A feed that is new needs no announcement, as no earlier code appends to it.

**Tests.** `rule_311_code_that_keeps_more_is_not_live_until_the_ledgers_have_noted_that` and `an_operator_can_take_back_a_keep_that_was_only_announced`.
The first replaces a known issue's test, which sent a ledger the appends of code that can now not be live.

**Cost.** One more swap, and the field `Retired::announced`, which older maps lack harmlessly. Such code cannot go live while some ledger's members are all down or full.
An announcement outlasts a deploy that fails: the old code's appends then keep the higher number, at one more trip each (rule 260), and a deploy or rollback of the lower one needs `--allow-loss`, as it did when the failed deploy was live.

An independent test attacked rule 311 on real processes.
