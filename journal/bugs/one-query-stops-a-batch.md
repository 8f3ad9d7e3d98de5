# One failing query stopped all of a client's watches

**Found by** an independent test of the clients.

**How it showed.** A page watched a query that always got `503 too_many_misses`. None of its other queries got a result again.

**Cause.** Any refusal that may be retried failed the whole batch.

**Fix.** That refusal is the query's own outcome, after two more tries on a warmer cache. Such a batch runs again every 5 s or so.
A 504 still fails the batch. It was first made the query's own too, if that had had the whole limit on a request. But the simulation then showed watchers errors that only a fault had caused, where they should go to another gateway.

**Test.** `a_query_that_reads_too_much_fails_only_itself`.

**Cost.** Each of that client's results still waits for the failing query, as they are all of one snapshot.

## A query that always runs out of time

| Option | Why, or why not |
|---|---|
| The gateway makes the 504 the query's own outcome | It cannot tell that from a fault, as above. Each result would also wait 30 s for that query |
| The client finds the query by halving its batch | Every client would multiply its requests during each outage |
| **The 504 names the queries, and the client sets them aside** | Chosen. Only the client can try other gateways, and only it knows which watches show a result |

After two timeouts, a watch that shows no result leaves the batch. It is tried alone, and rejoins once it ends. Results still come only from the batch, so they are of one snapshot.
A watch that shows a result stays until the client gives up and tells all its watches so, as it did before. To drop it sooner would turn a short fault into an error, or leave its old result beside newer ones.

On a local cluster with a limit of 3 s on a request, the other watch went on 5 s after the stuck one was begun, and then showed each write at once.

An independent test then found that a query which was being tried alone could meet a restore's `bad_token` first. That ended the session with nobody told, and the other watches went back in silence. Such a try now has a copy of the session.
It also found that four new watches of about 4 s each took 65 s in place of 25, as they left and rejoined one by one. So while no watch has a result, they get a third try together.
And a slow query ahead of the stuck one made the 504 miss the client's deadline, so the others stood still for 42 s. The deadline now allows for that query, and a silence counts as a try.

**Tests.** `a_batch_that_runs_out_of_time_says_which_of_its_queries_did`, and in `sdk/test/watch.test.mjs` the two whose query runs out of time and the one that is tried alone.

**Cost.** Beside watches that have results, a first result that takes over 8 s comes later, as its query is run alone before it rejoins. A watch's request allows a silent gateway an eighth longer, so that the 504 can arrive. A client of plain HTTP must leave such a query out by itself.
