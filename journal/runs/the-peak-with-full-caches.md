# The peak, with full caches

## A first rehearsal

**The question, written before the machines were borrowed.** Since [49 machines](before-the-second-peak.md) last held 401,000 requests/s, serving nodes have become guests, values carry their expiry, and relays read
registers before they push them. [The one fleet since](a-thousand-machines.md) collapsed. Do 28 serving and 21 storage machines still hold that rate, with full caches, calls through ten functions, and the loss of a zone's relays?
And where does each role's time go when its peers are on other machines? One machine has too few peers to say.

**They did not hold it, with caches that were too small for their users.** Of 400,000 requests/s, 364,000 were answered and the rest refused. No answer was wrong, and nothing collapsed.

It was one run of `scripts/fleet` for 85 s, with a plain build of e9f786c4, 14 ledgers and 14 million users. Serving machines had 8 cores and storage machines 6, and 21 drivers had 4. It cost 69 core-hours.

| | This run | The trained build of the earlier one |
|---|--:|--:|
| A cache's limit | 3,000 MB, or 11 million keys | None was reached |
| Pages of present users that missed | 37% | 4% |
| µs a request: whole machines; Hence's threads | 562; 414 | 424; 256 |
| The busiest cache's thread; executor's | 84%; 83% | |
| Warming, s | 150 | 64 to 85 |

- **The limit was our mistake.** A warm cache needs about 14 million keys, and a key took 264 bytes. So each cache evicted users who were about to return. A full cache must be larger than its present users need.
- Serving machines were then full: the median had 5.6 cores busy and 0.5 stolen, and executors waited for 0.75. Evicting took a third of the time in which a cache handled messages.
- A zone's relays were away for 15 s. Refusals went from 34,000 a second to 45,000, and had not come back 20 s after the relays did.
- In executors, the largest single cost was waiting for memory in `Memos::recall`, which small data hides.

## A second rehearsal

**The question, written before the machines were borrowed.** Murmurline now has ordered feeds, caches clean between turns, relays are left less readily, and the build is trained. With caches of 5,000 MB, do the same machines
hold 14,300 calls a second for each that serves, with every role's thread under 50%? If so, the whole peak follows.
