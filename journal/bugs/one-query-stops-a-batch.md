# One failing query stopped all of a client's watches

**Found by** an independent test of the clients.

**How it showed.** A page watched a query that always got `503 too_many_misses`. None of its other queries got a result again.

**Cause.** Any refusal that may be retried failed the whole batch.

**Fix.** That refusal is the query's own outcome, after two more tries on a warmer cache. Such a batch runs again every 5 s or so.
A 504 still fails the batch. It was first made the query's own too, if that had had the whole limit on a request. But the simulation then showed watchers errors that only a fault had caused, where they should go to another gateway.

**Test.** `a_query_that_reads_too_much_fails_only_itself`.

**Cost.** Each of that client's results still waits for the failing query, as they are all of one snapshot.
