# The benchmark flattered

**How we knew.** An independent check ran `hence bench` on 500,000 users, and a request cost 320 µs when the run had been made
before and 466 µs when it was new. One seed picked both the data and the traffic, so every run on a loaded cluster replayed the
last one's users. Nothing could name an archived post, so the fleet's 60M keys were hardly read. And at the target's proportions a
page takes five minutes to turn over, where our steps were 15 s. The options below were reasoned, not built side by side.

| Question | Options | Chosen |
|---|---|---|
| Where a run's seed comes from | Random, and passed to every driver by hand; a hash of the start time | The last. Drivers already share `--start-at`, so nobody can forget it |
| Who has been away | Extra users who never take part; a reserved share of the users; whoever has gone longest without a page | The last, of 16 drawn evenly. Extra users change the fan-out. A reserved share makes the active set smaller, which flatters again |
| How to name an old thread | Keep the ids from loading; ask the app for a user's outbox first; make ids a pure function | The last. A table would have 600M entries, and asking would add a request that no user makes. It cost Murmurline one mutation, `archive` |
| Whether pages have turned over | Work it out from the options; count this run's posts on pages | Both are printed. The warning uses the first, which says how long a warm-up to choose |
| How to count memory | Resident sizes; proportional shares | Shares, as a cache that executors map together must count once. Reading them walks page tables, and a meter has upset p99 before, so it is done every 30 s |

Because the archive is known, an old thread is checked more strictly than any other answer: every loaded reply and reaction
must be there. The exception is an author who could have hidden from this reader in an earlier run, which is one whom they follow.

## What it showed

**The cold share is nothing without enough users.** With 25,000 users at 16,000/s, runs in turn cost 298, 245 and 271 µs without
it and 295, 241 and 246 with it. No cold page was its user's first. So the report prints that share, and not only the 5%.

**A burst can be refused by the driver.** At 32,000/s on 10,000 users, 17,202 requests were never sent, since a user has one
request in flight at most. They were counted as missed, but beside the 429s. Each window now has them apart, and the report names the cause.

**`scripts/measure` forgot executors that were replaced**, as it listed processes once. It now finds them every second.

## What failed

We guessed that 500,000 users would load in four minutes on 16 cores. With 40 executors the follows had not ended after six, and the
time on that machine ran out. Each follow reads the size of a set that other follows are changing, and every cache is sent those
changes, so the script now loads with six executors at most. We have not measured what that saves. Loading belongs in a bulk import,
which is why `population` and `archive` say what exists and only `load` knows how it gets there.
