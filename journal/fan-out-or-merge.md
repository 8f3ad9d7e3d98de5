# Fan out, or merge on reading

## The problem

A service that was written by hand for Murmurline took 69 to 81 µs a request, against over 160 for Hence. It fans nothing out. It holds every author's newest
post in one array, and a page picks the best 20 of its hundred. How much of the gap is that algorithm?

Murmurline already merged the outboxes of famous authors. So the other way is one constant: `MOST_SUBSCRIBERS = 0`.

## A general form of the array

| Option | |
|---|---|
| Every cache holds a whole family, and is sent all its changes | Not built. At 1.5 million requests a second, each of 3,000 caches would take 26,000 posts a second and hold 51 million authors |
| A new kind of value: an array of maxima, with authors hashed to slots | Not built. It is the same traffic, and a stored format for good |
| Read only the start of each top, from its row | Built, and removed: it lost |
| **A table in each cache with the start of the top of every cached feed** | Kept, as `mergeNewest`'s option `dense` |

The last two took turns of half a second with the plain merge, in one run each. These are µs a request in `mergeNewest`, from a profile, with 400,000 users:

| | Every follow is merged | Only famous authors are |
|---|--:|--:|
| Copy and rank each top | 30 | 4.7 |
| The start of each top, from its row | 34 | 6.3 |
| The same, from a prototype of the table | 17 | 6.2 |

**The wrong guess** was that the time went on copying, checking and ranking, and that a leaner pass over the rows would save most of it. It goes on waiting for memory: the
index, the hint and the row are in three pages. A pass that only rules feeds out then makes the others be read twice. The table itself took under 2 µs of the 17. The rest is mostly the 20 or so outboxes that do reach the page.
It slows a merge of a few feeds, so it is an option.

## In a fleet

`hence-growth`, with and without `--pulls`, once each in a development build on a busy host. It times one cache server and one relay, and neither stores nor executors.

| µs a request | Cache, fanned out | Cache, merged | Relay, fanned out | Relay, merged |
|---|--:|--:|--:|--:|
| 28 caches at 12,000 requests/s | 31 | 38 | 7.8 | 3.6 |
| 3,000 caches at 500 | 202 | 306 | 135 | 58 |

Relays gain, as posts become small records. Caches lose more than that, since a returning user's page misses every outbox that nobody else on the machine follows. Stores would
serve those misses too. The model does not charge the fanned-out design for its one missed inbox.
