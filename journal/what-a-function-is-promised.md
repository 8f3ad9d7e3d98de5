# Un-awaited work, ids, late removes and hopeless reads

An independent check found four ways in which the function API did less than its documents said. Each now has a
test that failed first, in `runtime/tests` or `hence/tests/end_to_end/functions.rs`.

## Work that is not awaited

A call ended when its own promise settled. `ids.forEach(async ...)` therefore wrote for the keys that were cached
and not for the rest, and answered 200. The simulation missed it because its app awaited everything.

| Option | |
|---|---|
| Fail a call that returns with work pending | Whether a read is pending depends on the cache, so it passes in development and fails when cold |
| **Wait for the work** | Chosen. It costs nothing when nothing is pending |

Waiting is not enough: work that throws half-way has also written in part. So a rejection that has no handler when
the call ends fails the call, as it would stop Node. We do not notice un-awaited work that is parked on a promise
which nothing will ever settle, since the loser of a `Promise.race` looks the same. Its earlier writes count.
(That has since been [fixed](bugs/parked-work-counts-in-part.md).)

## Ids

`ctx.uuid()` was XXH3 of a counter. For eight bytes of input that is a permutation which can be undone. `Math.random`
drew from the same stream, and a gateway's idempotency keys from wyrand. All three now come from ChaCha12, keyed with
256 bits from the operating system. App keys, and the keys that the command line and the client make, were sound.

## Covering only what the client saw

| Option | |
|---|---|
| Make it the default | A client with no token could remove nothing, and a function could not remove what it had just read |
| Read the member, and send a plain remove or none | Writes would have to wait for reads |
| **The op carries the token** | Chosen. It costs 8 bytes, and 8 for each reference, in those ops alone |

We first overlooked that stores keep only the newest of a member's old concurrent inserts. An old token that names
that one by reference would remove the others on a replica that had collapsed them, and not on one that had not.
Dropping old references would stop a user from undoing their own hide a minute later. Keeping 17 stamps would give
up small metadata. So, for sets only, references older than half the history are traded for a snapshot at the same
time, as already happens in a token with too many. The price: such a token also covers an add that it had not seen
but that was stamped before its session's last write, normally a window of a tick or two. Versions are exact.
(That price is [no longer paid](bugs/old-token-undoes-unseen-hide.md).)

## Requests that can never succeed

A million members fit a store's 32 MiB, but we take it that they outlast the waits of relay and executor, so the
answer was a 503 for ever. Longer waits would only move the edge, and make it depend on load. A read may now give
250,000 elements, which the runtime checks, so the outcome is the same on a hit or a miss. The figure is a
judgement and was not tuned. Looking for more of the kind, we found:

- A request whose own calls pass an executor's memory bound was refused as retryable. It is now a 422.
- **Not fixed.** Four values of 18 MB on the same three stores, read at once, are never all fetched, nor found too
  large: each store is asked once, and has room for one. Asking a store again after it made progress did not help,
  and was taken out. We suspect that hedges spend each store's budget for large answers on the same first value.
  `reads_that_can_never_fit_are_not_retryable` shows it, and was ignored until stores [reported what they left out](pushing-new-rows.md#reads-that-can-never-fit).
- The `after` of a page that missed was not billed, so one step's misses could outgrow a frame. We first sent misses
  in parts, then saw that billing them is enough.
