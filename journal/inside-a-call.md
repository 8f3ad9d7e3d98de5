# Inside a call

**The problem.** A profile had put three stages of a warm read far above their floors: JavaScript at 19 µs against 8, memos at 11 against 4, and merges and other reads at 12 against 4.
Three other paths were slow for no good reason: a function with a zod schema, a page of an index, and an app's first answer.

All figures are from release builds on a virtual AMD EPYC that was shared with many builds. **The host's speed moved by up to half within seconds,** so differences under a tenth mean little.

## A warm read

This is `hence bench` with 200,000 users at 16,000 requests/s on six cores, in µs a request, from one profile each. The stages' bounds are drawn by function, and so are rough.

| | Before | After | Floor |
|---|--:|--:|--:|
| JavaScript, entering it, and its JSON | 20 | 14 | 8 |
| Recalling and running memos | 14 | 10 | 4 |
| Merges and other reads | 12 | 9 | 4 |
| The whole executor | 67 | 54 | |

**Most of that gain is from ordered feeds,** which came between the two profiles. The changes below were timed apart, with `cargo bench -p hence-bundler` and 3,000 users, in three turns.
Together the first two took a timeline's least time from 10.5 to 10.8 µs down to 9.5 to 10.2, and one that runs all its memos from 79 to 73. They were not timed singly, so the table gives what each took in the profile before.

| Change | What it removes |
|---|---|
| A returned promise passes on its outcome with no functions, an `await` makes one object and not two, and `map`, `filter` and `concat` append directly | About 1.7 µs for promises. Murmurline no longer calls `concat`, which took 2.6 |
| A recalled memo is checked once, by foldhash | 0.7 µs of checking UTF-8, and 0.4 of xxh3's 0.7. It takes one `unsafe`, which rests on the keyed checksum |
| A new native function takes a ready shape | About 0.3 µs for each `ctx`. It was not timed afterwards |
| The interpreter stores a variable in halves | A wide load of two fresh stores stalled. A numeric loop went from 95 µs to 68 at best, and five other programs did not change |

**Memos and reads are still 2.3 to 2.5 times their floors.** With its data in the processor's caches a whole timeline takes 10 µs, which is under the three floors' sum. The rest is waiting for memory:
over 40% of a recall's own samples are at its prefetches. A card takes three trips, each of which needs the one before: its slot, its record, and its rows' slots and hints. Fewer instructions cannot shorten that.

| Tried, or thought of | Outcome |
|---|---|
| Training the engine's C with GCC's `-fprofile-use`, which the Rust profile does not reach | No gain on a timeline (9.6 against 9.5 µs), on zod or on five other programs. Not kept |
| `-O2`, `-fno-gcse`, `-fno-crossjumping`, or no vectorizing alone | Nothing that stood out of the noise |
| Prefetching the rows that the next call's arguments name | Not built. The first reads of a timeline wait about 1.4 µs in all |
| Ids that stay native through a merge | Not built. Making those strings is under 1 µs since ordered feeds |

## Other paths

These are µs of an executor's CPU for a call over HTTP/1.1, with 64 clients. Ranges cover all runs.

| | Before | After |
|---|--:|--:|
| A function that does nothing | 9 to 12 | 7 to 10 |
| The same, with a zod schema of two fields | 30 to 31 | 12 to 16 |
| With one of eight fields, nested objects and a union | 137 to 169 | 36 to 45 |
| A `getMany` of 20 records | 19 to 21 | 14 to 22 |
| A page of 20 from an index of 1,000, in reverse | 57 to 72 | 21 to 35 |
| Ten callees side by side; in a chain | 50 to 53; 65 to 74 | Not changed. A callee costs 4 to 6 |

One further run, under the profiler on a busier host, gave 27 for the `getMany` and 39 for the page.

**Zod** builds its tables on first use, and so did that in every call. An [earlier rehearsal](bugs/the-rehearsal-corrupted-the-engine.md) validated `{}`, and changed apps' data.
This one validates nothing: it gives each object's schema an input that throws at its first read. In the runtime alone, the larger schema went from 110 µs to 31, where three real uses at the top level give 25.
It knows zod 4's internals. If those change, each step fails harmlessly and calls are slower again. A schema that is not given as `args` still takes 17 µs where 4 would do.

**A page** ran the index's function for each record. It now remembers, by a keyed hash, which pairs of an entry and a record were live. The goal was 1.5 times a `getMany`.

| Each adds to the one above | Times a `getMany`, in the same run |
|---|--:|
| As it was | 2.9 to 3.6 |
| Live pairs are remembered | 2.0 and 2.3 |
| A known record stays text | 1.7 and 1.5, each the median of five turns |
| A reversed page is read in place | 1.5. A profile shows 2.5 µs less, but the turns did not |

A page whose function reads many fields of each record gains less, and one with a miss or with its session's own writes runs the function as before.
A memo of the whole page was rejected: its items would be frozen, and any write to the list would undo it.

**The first answer.** Over half of it went to starting a process: the dynamic linker, page faults and the parser of arguments. Each agent now keeps a spare process, which has also loaded a small app once.

| Median, ms | Before | After |
|---|--:|--:|
| An app of one function | 10.8 and 9.9 | 4.2, 6.9 and 5.0 |
| The last release's Murmurline | 13 | 7.0 |
| Today's Murmurline | Not run | 9.3 |
| `scripts/scenario wake` | 14, on another host | 6.0, and 10 at worst |

The goal was 5, which only the smallest app meets, and not in every run. The largest part that is left for Murmurline is compiling its code, which takes 2.4 ms. Bytecode in the bundle would save that, but would tie a deploy to one build of the engine.
A spare costs one idle process on each machine. It rewrites its arguments when it gets an app, so `ps` shows an executor as before.

## A bug on the way

[Noting an object's maker](fixed-top-level.md#named-packages-and-the-apps-objects) was hooked into a function that also puts shapes back on the collector's list. That cleared a bit of a shape's hash seed,
so a call that held a released value missed its properties. `a_kept_value_may_be_tied_to_others` failed in 17 runs of 30, and in none of 40 after the fix. No release had the bug.

The launcher's test now reads its app from its input, and also checks that a dead or stopped spare is not used. No fault test or outside case was changed.
