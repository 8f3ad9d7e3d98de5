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
index, the hint and the row are in three pages. A pass that only rules feeds out then makes the others be read twice. The prototype's table itself took under 2 µs of the 17. The rest is mostly the 20 or so outboxes that do reach the page.
It slows a merge of a few feeds, so it is an option.

**The finished table gains less than its prototype.** In turns of half a second in one run, on an overloaded host, merges had 4,457 samples with it and 5,304 without: 16% less, and 5% of the
executor. Reading the table takes about 6 µs, three quarters of it at one instruction, which looks like a wait for memory. The prototype had a fixed size, asked for huge pages at once, and
had buckets of one line and not two. Which of those matters was not found out.

## On one machine

`hence bench` at 16,000 requests/s on six cores, with a plain release build, once each. The host's speed drifted between runs, which the gateway's column shows, as it does the same work in all.

| µs a request | All | Executor | Stores, caches, relays and ledgers | Gateway | Cold pages: p50 in ms; misses |
|---|--:|--:|--:|--:|--:|
| 400,000 users, fanned out | 149 | 48 | 52 | 44 | 3.0; 6.8 |
| Merged, with `dense` | 199 | 78 | 62 | 52 | 4.4; 6.9 |
| Merged, without | 189 | 77 | 56 | 49 | 3.5; 6.9 |
| 200,000 users and caches of 64 MB, fanned out | 246 | 70 | 115 | 55 | 4.3; 9.5 |
| Merged, with `dense` | 326 | 106 | 170 | 43 | 11.5; 20.0 |

At equal host speed, merging costs executors about 20 µs more and saves the other roles about 3. **That was the second wrong guess:** fan-out is only a few µs of a request, so there was
little to win. Merging also took 250 to 540 MB more memory, and with small caches it left 0.5% of reads unanswered. Three later runs were spoilt by the host's load, and only their profiles were used.

## In a fleet

`hence-growth`, with and without `--pulls`, once each in a development build on a busy host. It times one cache server and one relay, and neither stores nor executors.

| µs a request | Cache, fanned out | Cache, merged | Relay, fanned out | Relay, merged |
|---|--:|--:|--:|--:|
| 28 caches at 12,000 requests/s | 31 | 38 | 7.8 | 3.6 |
| 3,000 caches at 500 | 202 | 306 | 135 | 58 |

Relays gain, as posts become small records. Caches lose more than that, since a returning user's page misses every outbox that nobody else on the machine follows. Stores would
serve those misses too. The model does not charge the fanned-out design for its one missed inbox.

## The choice

Murmurline fans out, which won on one machine, warm and cold, and costs a fleet's caches less. The other service's lead does not come from its algorithm alone: its authors are numbers, its array is 4 bytes each, and its head
is the post itself, so it reads no outbox. `steady.json` was not run either way.
