# Old code cut a feed that a later deploy had told to keep more

**How it showed.** A review made it happen in two ways on real clusters. Each left 5 of 51 or more acknowledged entries.

- A call waited in a frozen gateway while a deploy raised `keep` from 5 to 1,000 and the new code appended. It then ran with the old code.
- etcd was restored and the controllers restarted while storage ran on. etcd then stalled for half a second, so the controllers could not
  [put the `keep` back](restored-registry-destroys-feed.md), and granted leases under the old code.

**Cause.** Each append carries its code's `keep`, and nothing compared that with the present one. Rule 77 stops only ledger nodes that have restarted.

**Fix** (rule 260, `ledger/src/leader/feeds.rs`). A leader saves no append that keeps less than its own map says, though a retry still gets its receipt. It names the right `keep`,
and the executor sends the same outcome again with that. The leader cannot raise it itself: the executor has a copy of the record, and the two would differ.

**An independent check** found two faults in the first form of this fix.

- That form had the gateway run the request again with the current code. If the deploy had also renamed the function, the call waited 5 s and got 503, on a real cluster. Gateways now have no part in it.
- A deploy did not wait for a leader that seemed to be down. One that is only cut off from the controllers goes on for over 4 s, by its old map. Rule 78 now waits for it, or for its successor.

**Tests.** `rule_260_old_code_does_not_cut_a_feed_that_now_keeps_more` in the ledger, `rule_260_a_request_is_saved_with_the_keep_…` in the executor, and
`rule_78_a_deploy_that_raises_a_keep_waits_for_a_leader_…` in `control`. Each fails without its part.

**Cost.** `Verdict::KeepMore` is new. An append that meets a change of its `keep` is sent twice. A deploy of an app with feeds waits until a silent leader is [stopped](deploy-waits-for-a-dead-leader.md).
A leader looks each append's feed up in a table, which was not measured.

That check also made 127 deploys and rollbacks and 94 changes of settings in 70 s, on a real cluster whose nodes were frozen in turn. No request mixed two deploys' code, was applied twice or lost an entry.
