# End users

A page that held the app's key could post as anyone, so every app needed a server of its own in front. [Users](../docs/guide/users.md) has what was built.

## Remembering JWTs

A signature check costs 45 to 90 µs, and the rest of a call about 34 at the gateway. The aim was that a token which has been seen costs at most 3 µs more than a key, with
100,000 users. **That was missed.** These are from `scripts/time-jwts.mjs` with EdDSA, in `quick` builds, on six cores of a host whose other 26 were overloaded:

| Design | µs more than a key: gateway | executor |
|---|---|---|
| `quick_cache`, by BLAKE3 (6387c57d) | 6.3 | 0.7 |
| One record in a log, prefetched by the HTTP worker, by SHA-256 | 5.6 | 1.1 |
| The same, with a batch's lookups made together, and a user's call moved less often | 4.3 | 1.2 |

- The first profile had about 4 µs in five dependent misses of the processor's caches: the table's control bytes, its slot, the entry, the user and the id.
- We expected the log to remove most of that, and it removed little. The index still missed twice, and the prefetches took 0.6 µs themselves, probably for the page tables. Only in a loop over a batch do these overlap.
- What is left is spread out: 0.6 µs to hash, more bytes to read and copy, the fair queue, and claims that go to the executor with each request. Sending claims only to apps that read them is the next thing to try.
- With turns of 2,000 calls in a fixed order, one build gave 3.1 and then 7.5. The table is from 150 shuffled turns of 400, one run each, so trust it to about 1 µs.
  The host's speed moved too: a call with a key had cost 21 µs in an earlier run. No run was on an idle host.

The library is `jsonwebtoken`, which no longer has ring among its own backends, but takes one of 50 lines. Dates are left out of its checks, as they must be checked at each use, and by the cluster's clocks.

## What an app pays that uses none of it

Instructions for a cached timeline of 282b1eab's Murmurline, by callgrind on the real processes, one call at a time, three times 1,500 calls:

| Build | Executor | Gateway's node |
|---|---|---|
| 282b1eab | 138,500 | not measured |
| 2da118bd, before this work | 126,100 | 76,000 |
| a1ae945e, with users, secrets and the web's globals, and no speed work | 126,500 | 76,800 |

That is 0.6% more in all. The gateway's figure includes its node's heartbeats, and ranged from 76,300 to 77,200.

## Following a JWKS's URL

The usual way is to fetch when a token has an unknown `kid`. With thousands of gateways, strangers could then aim a flood at the issuer, and a withdrawn key would go only when each cache expired.
So the controllers poll, in turns, and put the keys in the map, where a change is a revocation like any other. The price is a request every 5 s, and as long a wait for a key that is used the moment it is published.

## Computed guards

A guard names a receipt and chooses its ledger, which is why [a deploy may not change one](what-a-deploy-may-change.md). A computed value can change unseen: with a helper's code, or a renewed JWT's claims.

| Option | |
|---|---|
| Use the value, and document the hazard | A retry is applied twice, as the simulation shows at seed 17 without rule 670 |
| Refuse deploys that change the function's text | It misses helpers and claims, and a removed function's receipts cannot be found |
| Choose the ledger by the guard's name | One ledger takes all of it, and it cannot share values with `guard: "name"` |
| **Save the value first, as the outcome under a guard that follows from the request** | Exact, with no change to ledgers. An idle cluster's median went from 1.9 ms to 3.2 |

The first version had a bug that a second reading found: a key that the gateway makes names the same receipt under every guard, so such a request would have met its own forwarding address without end.
Receipts' names now include the number of moves. It also gave 409 to a key that was used again with another value, against the contract.

## One user's flood

The first design let a user have up to 16 calls in a lane while its window had room. In the gateway's tests, a flood of 20 ms calls then kept others waiting for 320 ms: a lane's window starts at 64, and never falls below 8.
Each user now has a window too. On a real cluster on two cores, with one executor and 200 connections flooding one function for 3 s, another user's calls of it took:

| The function alone | Flood with the app's key, which takes no turns | Flood by one user |
|---|---|---|
| 2.6 ms | 252 ms | 13 ms, and 23 at worst |
| 56 ms | 9.6 s | 119 ms, and 266 at worst |

## Formats

- An `AppError`'s data and a forwarding address are kept in the text of `Outcome::Threw`, so neither the ledgers' format nor the backup's changed.
- A bundle's id is a hash that covers its manifest. New fields of a function would have changed the id of all stored code, so they are hashed apart, and only where used.
- Written out, those fields also made maps much larger: the test of 6,000 functions no longer fitted in 1 MiB. JSON now leaves them out.
- Requests name their secrets by a hash, since a signing key may be several times the size of a request.
