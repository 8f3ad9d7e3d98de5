# A restore brought back an earlier guard, and a retry was applied twice

**How it showed.** An independent test deployed `pay`, took a snapshot of etcd, dropped `pay`, and brought it back with a guard once the name was free. A call was made, and the snapshot restored by the guide.
The call's retry got a second 200, and paid again. Deploying the later code again was refused.

**Cause.** The guard is part of a receipt's name. Rule 24 compares a deploy with the map, and a restore changes the code without one.

**Fix** (rule 313). The map counts the changes of each name's guard, and ledger nodes remember that beside [feeds' `keep`](restored-registry-destroys-feed.md). A controller puts a guard that the map has forgotten among the
retired mutations, so rule 24 applies again. If the restored code has that name under another guard, the app is held. A gateway may have taken a call before that, so leaders refuse the app's writes too.

**Tests.** `rule_313_code_with_an_earlier_guard_is_held_after_a_restore`, `rule_313_no_write_is_saved_for_code_that_has_an_earlier_guard`.

**Cost.** The hold lasts until a deploy of the later code or of code without the name, or for two lives of a receipt. The map keeps each name that has had a guard for good, in `Retired::guards`. A ledger node syncs `feeds` when one changes,
and takes no map from before that. The file has a new form, and the old one is still read. `Verdict::Held` is new.

**An independent test** then found three guarded mutations that were forgotten all the same. Each could be deployed without its guard after a restore, and a retry paid twice. Rule 390 covers them, with a `rule_390_…` test for each.

- One that came with the app's first deploy, which noted nothing. It now does, with a count of zero. With one, a first deploy after a restore could have passed for later than what the ledger nodes remember.
  That deploy is not refused, but the app is held.
- One whose name the snapshot had as a query. It is now retired too, so for two lives of a receipt a deploy must have it as that mutation or not at all. The query is still served.
- One that had been dropped and freed before the snapshot, and came back with the same guard. A return now counts as a change.

**What is left.**

- A name that has never had a guard is not remembered. If a restore takes it away, it can be deployed with a guard at once: `known_issue_a_mutation_that_a_restore_has_undone_can_come_back_with_a_guard`.
  To close that, the map would keep the name of every mutation for good, and dropped names would no longer give their room back.
- While the restored code has the name as a query, a retry gets that query's answer: `known_issue_a_mutation_that_a_restore_has_undone_is_answered_by_the_query_of_its_name`.
  To send every call with a key to the receipts instead would fail the queries of clients that put a key on all calls.
- A first deploy that is made before any ledger node is back replaces the remembered guard, if its own guard's name sorts later, as an independent test found: `known_issue_a_mutation_that_a_restore_has_undone_loses_its_guard_to_an_early_first_deploy`.
  Both have a count of zero, so `Keeps::join` goes by the names. If each node kept its own on a tie, joins would depend on their order, and two nodes that differ could each have the map mended to theirs without end. That was not tried.
- An app that an earlier build deployed has its guards noted only at its next deploy of other code.
- No deploy waits for the note, as that would make deploys with guards fail in an outage. A guard that no ledger node has noted is forgotten.
- A call that a gateway took from the restored map can still be saved if it writes nothing, or if it reaches its leader only after the deploy that ends the hold. An attempt does not say which code made it.

An independent test attacked rule 313 on real processes.
