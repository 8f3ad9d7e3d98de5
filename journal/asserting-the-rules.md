# Asserting the ledger's rules

The ledger had no assertions. A slip in one of its rules would have shown only as a wrong answer, far away and later, and only
if a checker was watching. Stopping one node costs a failover, which is much cheaper.

| Rule | Where it is written | Where it is read |
|---|---|---|
| 1 | A batch begins above the closed time | The closed time is below every unsaved entry in the log; what is published is saved |
| 2 | Stamps rise, above the epoch's start and within the reservation; a proposal starts above every reservation heard of | The closed time is within the log's reservation |
| 3 | Receipts are made only of saved entries | Neither a receipt nor a verdict rests on what is unsaved |
| 4 | What was trimmed is in a table | An attempt is accepted only with every receipt |
| 5 | A process that syncs a batch is named by the epoch, and not sealed for good | So is one that publishes; proposed nodes are sealed |
| 6 | All three that are proposed have the tail | |
| 7 | No batch cuts what is known to be saved | A log is proposed only once recovery is sure of it |
| 9 | The horizon rises no higher than the stores' word | What was trimmed is below the horizon |

Where it could, an assertion uses other state than the code that keeps the rule. Rule 1 is kept by looking at the batch in flight,
and asserted by looking at the log.

**What is not asserted.** An assertion on a peer's word would let one bad message stop all three members, and again after each
restart if it had been saved. So batches and copies are checked as they arrive and dropped if out of order, and the same check
makes a frame on disk damage. Before that, a backup saved such a batch. For the same reason a new member does not assert rule 6
against the epoch that it is sent. A node that forges a whole epoch is still beyond what is promised.

**Cost.** Not measured. There are a few comparisons a turn or an attempt, one binary search a turn, and two passes over a batch's
times beside a sync of the same batch.
