# Each call sees the top level as the deploy left it

**The problem.** An app's calls shared one JavaScript heap. With no fault at all, `user = id; await read(); return user` gave users each other's names, and
a write that was left in a module's batch got a 200 and was never made. An independent check showed both on a real cluster. Five C files searched the heap for
the harm after the fact, and each round of checks found a form that they missed. They also made honest code slow: `current = { ctx }` ran the top level again for every call.

## Options

| Option | Cost for each call | Verdict |
|---|---|---|
| **Seal the top level, and copy on write** | Below | Chosen |
| Restore dirty pages (only the tracking was built) | A timeline dirties 44 pages: 750 µs by `mprotect`, and 140 by the kernel's copy-on-write | Too slow |
| An engine for each call (not built) | Loading takes 1.5 ms, or 40 with zod. Copying a heap takes 4 µs for 314 KB, or 108 for zod's 3.7 MB | Each waiting call and memo would hold one |
| Freeze the top level (not built) | None, but 10 of 16 common packages write there on every call, among them zod, lodash, date-fns and immer | Breaks npm |
| A V8 context for each call (not built) | About 600 µs for an empty one in Node 20 | Too slow |

A sealed thing keeps its address, and only its storage changes places, so a read costs nothing and a write tests one bit. Commit 1f258c54 replaced 1,269 lines of detectors
with 864 of drafts, 174 of warming up and 314 of audit. Its parent has the detectors.

| µs of the runtime's CPU a call (`quick` profile, medians of 5 to 7 alternate runs, which differ by up to 40%) | Before | 1f258c54 |
|---|--:|--:|
| Murmurline's timeline / with every read missed / `react` | 17.1 / 239 / 8.0 | 14.0 / 160 / 8.1 |
| A mutation validated by zod 4.7 / by zod 4.1 | 20 / 23 | 28 / 24 |
| A lookup of ten memos that use zod | 169 | 5.5 |
| A DataLoader batch, made in the function / in a module | 31 / 2,500 | 28 / 26 |
| `current = { ctx }` with zod / a module's mutex, among 32 calls that miss | 71,000 / 1,400 | 7 / 7 |
| **Worse:** zod with `.default(() => …)` / lodash's `memoize` / `semver.satisfies` (2 runs) | 21 / 5 / 14 | 78 / 14 / 130 |
| **Worse:** a write to a module's Map / array of 10,000 entries | 3 / 3 | 285 / 41 |

**What a package does on first use, it does in every call.** Unwarmed, zod 4.7 took 100 µs and 4.1 took 290. So compiled `new Function`s and patterns are kept, and each
Standard Schema validates `{}` before the last seal. That took a load with 100 object schemas from 56 ms to 170. At first it could fail a load by passing the top level's limits.
It now stops in time, and if it goes wrong all the same the app is loaded again without it.

## How a missing barrier is found

The audit (`engine/audit.c`) copies every live block at the seal, and compares them all at each switch of drafts. It knows nothing of the places that write, and caught three holes,
one of which the test of behaviour had passed. test262 notices the loss of only 36 of the first 53 barriers, so `scripts/audit` also runs some 80 ways to write, and ten npm packages.
Run both scripts after any change to a fast path or to QuickJS.

## What a second reading of the C found

Each has a test in `crates/runtime/tests/isolation.rs`. All lie where test262 does not go: several modules, several calls, and limits.

| Fault | Fix |
|---|---|
| A sound module that a broken one imported was left unlinked. The first call linked it for good, with its functions in that call's draft, so later calls found them undefined | Every module is linked before the seal, and a broken one keeps its error |
| The seal marked every promise as handled. Work that the top level had chained could throw after half its writes, with a 200 | It marks none |
| A call that was left by force in the middle of a copy left its thread believing that it was copying, so no allocation was refused again | Each switch clears that |
| A walk that a call abandoned on a sealed `Map` kept its deleted entry, so a cache that drops its oldest grew without end | A walk knows which copy its entry is in |
| A call that imported a module which the top level had left waiting added itself to that module's list for good | A barrier |

Valgrind, on the audited tests, found one more: the rehearsal read past the end of the file name of a built-in that has none.
Two guesses were wrong: a private field cannot be added to a frozen value that calls share, and the variables of a suspended generator are sealed with the rest.

`hence dev` ran each recalled memo again to report a difference. Nothing could make one any more, so that went too.

After those fixes, `scripts/test262` ran 39,375 scripts with AddressSanitizer. 38,904 pass, with no seal and with one. With a seal before each statement, 2,855 meet a refusal,
and there is no stray write and no crash. On 3 cores it takes 8 minutes, or 21 with the sanitizer.
