# Reads in executors, and a cold page's keys

**Problem.** On `steady.json` a request took 117 µs, of which executors took 39 and caches 9, and it must come to about 100. On a fleet, [recalling memos](runs/the-peak-with-full-caches.md) was an executor's largest cost.
A cold page there misses 15 or 16 keys, in two or three trips. The aim was to halve both.

**The executor's profile stayed flat, and a cold page is as it was.** Murmurline's requests became 3% cheaper, mostly by a trip that threads no longer make, and a cheaper recall takes about 5% off a timeline's step.

## Method

The host was crowded and had no counters of instructions. Two clusters that took turns of 3 s differed by a tenth with nothing changed. Two ways did work:

- **Two clusters at once,** on the same six cores, at 7,000 requests/s each with 100,000 users. Roles that had not changed agreed within 2%. At that rate a request costs over twice what it does near the top, so read the shares.
- **A switch for each variant, drawn at random** whenever an executor's queue ran empty, with each step timed. That was `hence bench` on an untrained build, with 400,000 users at 16,000 requests/s for 30 s.
  Each cache had 300 MB of rows and 150 MB of memos, against 32 MB in the processor. A timeline's step took 41 to 43 µs, and a difference has a standard error of about 0.1.

## What was kept

| Change | By itself |
|---|---|
| **A thread whose card counts no replies does not read the list** | Caches 28.3 to 25.9 µs a request, and stores 29.8 to 27.8, in four runs of 6 s. Executors were the same |
| **A memo is copied while the next two are loaded.** All 160 lines of a page used to be prefetched in one burst | 1.9 µs of a timeline, and 0.4 of a thread |
| A timeline makes fewer promises, and merges again only if a filter took something out | 1.8 µs for a flat prototype, of which the kept form lost 0.8. Reordering two `await`s should win some back, and was not timed |
| A reaction or reply skips the filters of a user who has none | 5.8 µs of the 45 that mutations' steps took on average |
| A thread peeks at its card with `then`, and not `Promise.race` | 1.4 µs of a thread. To wait for the card outright is 1.6 cheaper still |

All of Murmurline's changes together took a request from 181 µs to 176, on one trained build, with two clusters at once at 12,000 requests/s each and 150,000 users. The new app was cheaper in each of five runs.
Executors went from 62.1 to 60.6, caches from 20.0 to 18.3, and stores from 21.6 to 20.1. That is 3%, and less than the steps' own times had promised.

To wait for the card gives a cold thread with replies a third trip, which `cold_pages_take_few_trips` caught. So the list is skipped only if the card is at hand.

**The skip weakened a check of `hence bench`:** a count that was wrongly zero gave an empty list, which agrees with it. Other checks caught that only for the reply's own author, for tallied posts and for the archive.
So `thread` takes `recount`, which reads the list anyway. The audit always passes it, and 2% of the load's threads do. `--recount 1` checks every thread as before, and gives up the gain.
The skip itself is right, by reading. In every release, `reply` and `addOldThreads` write the list and the count in one request, and nothing subtracts. Hiding or erasing a reply changes neither. Erasing the post clears both, and its card then has no count.
An import must bring both families: a list without its count is not shown.

**Three `LostWrite`s in an overloaded run with `--settle 0`** were not kept, but the audit could be made to report the same. With 12 threads writing to viral posts, 8 counts fell short in one run of four, and all were whole 2 s later.
The audit read with no token, and one thread could begin it while writes that the others still counted were in flight. It now waits for those, and calls a write lost only if a token that covers it does not show it. One that is merely late still fails the run, as `LateWrite`.

## The log's huge pages: not kept

A segment is 256 KB, and a huge page holds eight. When a large row does not fit, the rest of the segment goes back to the kernel, and so does every free segment after the eighth. Either splits the huge page, and nothing joins it again.
So the longer a cache runs, the more of its rows are on small pages. To join them again would [stall readers](a-flat-profile.md#cpu-each-step-by-itself). The commit "Keep a cache's log on huge pages" had the log keep such memory, up to a thirty-second of its size.

With caches of 128 MB that were full, after one minute, 9, 10 and 14 of each log's 51 huge pages had been split. With the change 3, 5 and 5 had. Both clusters were overloaded, so that run gives no CPU time.
But a log of 155 MB that was wholly on small pages cost no more than one on huge pages: executors took 77.0 µs against 79.0, and caches 23.7 against 23.8, in five runs at once on an overloaded host.
So the change was taken back. It is worth trying on a fleet, whose logs are thirty times as large.

## What gained nothing

| Tried | µs of a timeline |
|---|--:|
| Prefetching, for a whole batch of requests, the rows that their arguments name | −0.6, and +0.95 to do it |
| Checking a card's handles together, with one look at the epoch and the frontier | −0.06 |
| `rep movsb` in place of atomic loads, to copy a record | −0.1 |
| One stream for a recall, which copies, checks and hands over different cards in each round | +1.6 |
| Five records ahead in place of two; two lines of each at first; non-temporal prefetches | +0.2; +0.07; 0 |
| Prefetching segments' serial numbers | −0.15 |
| Running all of one function's steps before the next function's, which is not fair | −0.2 to −0.3 |
| The sizes of a user's filters, in place of their first members | −3.3, but the two variants made each other miss, so it is not to be trusted. A cold user with a filter would need another trip |

These took work away only to see what it costs:

| Without | µs of a timeline |
|---|--:|
| A record's checksum | −0.14 |
| Telling the cache that a card's rows were read | −0.24 |
| Reading the options of three `members` | −0.5 |
| The prefetch of those rows' hints | +2.7 |
| The prefetch of the outboxes that a page merges | +2.0 |

**The wrong guess** was that a recall does too much. Its checksum, copies and checks are hidden behind its waits, and each wait that is not overlapped costs about 2 µs. A page has eight in a row: the user's slot and rows, the outboxes' slots and rows,
their older entries, and the cards' slots, records and handles. Denser entries would save half a line of a card's nine or ten, and were not built.

**A function's first step in a turn takes 20 to 40 µs more than its later ones,** presumably as its code and heap have left the processor's caches. That is why a request is so much cheaper near the top rate.

## Why a cold page was not halved

It reads five keys of its user, and three for each of about three posts that are not cached. Each trip needs the answer to the one before.

| Option, none of them built | |
|---|---|
| One key for a user's three filters | Old data is in three, and nothing says that a user has none without reading them. Until a migration had run, a page would read four |
| One counter for reactions and replies | A card would have to compute with it, and so [run again at each reaction](memos-on-a-fleet.md#a-reaction-runs-nothing) |
| The size of the list of replies, in place of their counter | It stops at the 50 that are kept, and the keys are as many |
| A parent's id in its reply's entry in each inbox | It saves the third trip, for about 40% more bytes in inboxes, which are most of a cache and of a fan-out |
| A copy of the parent's words in its reply | It saves that trip too, but a deleted account's words would live on |
| A memo's run begins only when its keys have come | It saves no trip. By a fleet's counts and the benchmark of missed reads, about 2% of an executor |
| The id as the unit of fetching, watching and caching | The only one that halves them, to about five ids. It changes stores, relays, caches and their messages together |
