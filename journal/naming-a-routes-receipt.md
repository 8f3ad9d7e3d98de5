# Naming a route's receipt

A call names its function. A route's function is whichever pattern the present deploy matches, and 424dc34a named a route's receipt as it names a call's.
So the name depended on the deploy in four ways: the pattern, the parameters' names, the guard and `access`. An independent test of routes
applied a retry twice through each of the last three, and got 404 through the first. The host was in no hash at all.

## What had to hold together

1. No deploy may hide a receipt from a retry.
2. Every first try that 424dc34a took should still be taken. So one key may serve two values of a guard, two users, and two strangers who both count from 1.
3. A key that is reused for another request under one guard still gets 409.
4. The receipts of 424dc34a must be found, and until an upgrade is finalised the old build must find the new one's.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why, or why not |
|---|---|
| Refuse a deploy that renames a parameter or changes `access` | It would block a security fix, and do nothing for a new pattern that captures an old URL |
| Begin every route under no guard, with the caller in the fingerprint | One round for most requests. But two users with one UUID, or two values of a guard, would get 409 |
| New names throughout, after a question for the old one | A try that is under way as the upgrade is finalised could be saved after its retry had asked |
| The last option, but with no first move for an unguarded route | Saves a round. It needs the move and the outcome in one ledger, each as a mark of the other |
| **A first move, named by what the client sent, that leads to the name a call would have** | Chosen. Old and new attempts end at one receipt, so the ledger orders them |

The first move records the two things that a deploy decides: the guard, and whether the request is its sender's or a stranger's. It is named by the
key, a hash of the host, method, path, query and body, and whom the credential *claims* to be. A verified identity would not do there, as an
issuer is often added together with `access`. A claim proves nothing, so the outcome's fingerprint has the proof.

At level 1 the names stay as they were, and so do the bugs that depend on them.

## A stranger's key that can be guessed

424dc34a replaced such a key by a hash of the whole request, headers included. A retry with one new header was applied again, and the hash let a
backup's reader test guesses at the body.

Two requests with one key, URL and body, but other signatures or cookies, may be a retry or two senders. Nothing tells which. To apply the second could pay
twice, and to answer it could give a stranger the first one's response. So it gets 409. That is the one first try which 424dc34a took and this refuses.

The first design let a forger who guessed the key and the body use the key up with a bad signature. Now a 400, 401 or 403 with no writes is saved
under a name that includes the headers. A throw is not, as a 422 promises that nothing will ever be applied under its key.

## What it costs

| Request with a key | Trips to a ledger before | Now | Median before | Now |
|---|--:|--:|--:|--:|
| No guard, or `$user` | 1 | 2 | 2.5 ms | 3.6 ms |
| The same, from a stranger whose key can be guessed | 1 | 3 | 2.6 ms | 5.0 ms |
| A parameter's or a computed guard | 2 | 3 | 4.5 ms | 4.3 ms |

The times are of one run of 150 requests in a row on a debug build, at levels 1 and 2 of one cluster, so they are rough. Each third trip only asks for level 1's receipt.
An unguarded request also keeps two receipts in place of one. Calls, and routes' queries, pay nothing.

## Checked

`route_retries.rs` has thirteen kinds of deploy and their rollback, a restore and an import. `names.txt` freezes the hashes of both levels.

Once, on real processes: 424dc34a took requests of each kind, then one serving node was upgraded, then all. The cluster went back, forward again, and was finalised.
Deploys then changed a computed guard's value and removed two paths. Each of 420 requests was retried at every gateway after each later step, and always got its first response.

`hence-check` now retries one route's requests through its faults and deploys. Against 424dc34a, 27 of its 192 checks of that failed in one run.

An independent test then found four bugs in this change: [a refusal beside a success](bugs/copies-get-a-refusal-and-a-success.md),
[a guard that was gained before an import](bugs/gained-guard-retry-after-import.md), [an importer at level 1](bugs/route-retry-in-an-unfinalised-importer.md), and [patterns that the old build cannot load](bugs/head-and-catch-all-routes.md).

## What is left

- A receipt from level 1 is found as well as 424dc34a found it. A renamed parameter or a new `access` still hides it, within the hour after finalising.
- Level 1 names a stranger's guessable key by a hash of the whole request, `Host` included. So on 424dc34a a retry at a second gateway's port applies again, and so does one at a cluster that was restored on another port.
  With the old `Host` it gets 410. Both were repeated on real processes. The receipt has only that hash, so nothing can find it from other headers, and to refuse all such keys for an hour would refuse new webhooks too.
- A stranger's guessable key cannot end at level 1's name, which is the hash that leaked. If its first try is still under way at the moment of finalising, a retry at that moment can apply too.
