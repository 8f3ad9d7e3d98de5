# Old code cut a feed that a later deploy had told to keep more

**How it showed.** A review made it happen in two ways on real clusters. Each left 5 of 51 or more acknowledged entries.

- A call waited in a frozen gateway while a deploy raised `keep` from 5 to 1,000 and the new code appended. It then ran with the old code.
- etcd was restored and the controllers restarted while storage ran on. etcd then stalled for half a second, so the controllers could not
  [put the `keep` back](bug-restored-registry-destroys-feed.md), and granted leases under the old code.

**Cause.** Each append carries its code's `keep`, and nothing compared that with the present one. Rule 77 stops only ledger nodes that have restarted.

**Fix** (rule 260, `ledger/src/leader/feeds.rs`). A leader saves no append that keeps less than its own map says, though a retry still gets its receipt. The gateway runs such a request
again with the current deploy, or waits for a new map as it does for an unchecked date. Raising the `keep` in the record was rejected: its executor has a copy, and the two would differ.

**Tests.** `rule_260_old_code_does_not_cut_a_feed_that_now_keeps_more` in the ledger, and `rule_260_an_outdated_request_…` in the gateway.

**Cost.** `Verdict::Outdated` and `Refusal::Outdated` are new. An append that meets a change of its `keep` may wait a heartbeat, and gets 503 if the new code lacks its function. Eight clients
that appended through seven such deploys got only 200s, in 23 ms at most. A leader looks each append's feed up in a table, which was not measured.
