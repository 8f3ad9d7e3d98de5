# Hostile input: the decoders held, and the multipliers did not

The guess was that hand-written decoders would be the weak part. They were not. What hurt was
**amplification**: a call that is small at its executor, and large by the time it reaches a shared node.

## Fuzzing

libFuzzer, with debug assertions and no sanitizer. Rust is instrumented for coverage, and QuickJS's C is not.

| Target | Runs | Seconds | | Target | Runs | Seconds |
|---|---|---|---|---|---|---|
| HTTP | 3,230,669 | 302 | | Ledger files | 1,076,801 | 61 |
| Messages | 9,618,652 | 302 | | Registry | 1,980,514 | 61 |
| Store rows | 2,369,312 | 302 | | Tokens | 1,863,646 | 61 |
| JSON, four ways | 4,121,643 | 302 | | | | |

It found nothing, because the plain seeded mutations had run first. Those found two panics within a second,
both behind a valid checksum: a receipt table whose summary did not describe its file, and a count in a
store's row that overflowed. Both now count as damage, as do the like cases that reading then showed.
Messages are fuzzed as far as decoding only: a machine believes what a member tells it.

## Attacks on a cluster

One app attacked, while a bystander app made one call at a time, each a miss and a write. Debug build, three
storage nodes, one run each, on a machine that was busy with other work: trust the orders of magnitude.
Alone, the bystander made about 100 calls a second, at a median of 3 ms. None of its calls failed in any attack.

| Attack | Before | Change | After |
|---|---|---|---|
| 5,000 stalled connections; 200 stalled bodies of 3.9 MB | slowest call 33 ms; 373 ms | none | |
| Loops, memory bombs, logs, endless `ctx.call` | slowest call 33 ms | none | |
| `getMany` of one 4 MB key, 400 times over | a storage process at 2,961 MB; bystander stalled 6.8 s | a relay's answer has 60 MiB of room | 422; slowest call 89 ms |
| `appendMany` of 4 MB to 300 feeds | accepted: 1.2 GB for each store to fold | 64 MiB, counted for each feed | 422 |
| `hasMany` of a 1 KB member in 500,000 sets | a storage process at 3,891 MB | a miss is charged for its member | 422 in 0.2 s |
| 52 waiting calls of 100 MiB each | an executor at 5,013 MB | the heaviest jobs are refused past 1 GiB | 1,113 MB |
| A result with many `undefined` fields, or with a `then` getter | no answer in 8 s | both can now be interrupted | 422 |
| Four clients reading 160 MB over and over | bystander made 4 and 6 calls in two runs of about 7 s | see below | 116 and 284 calls, slowest 210 ms |
| Eight clients writing 4 MB values | median 17 ms, slowest 245 ms | none | |

The `appendMany` was the worst, though only by reasoning: with more ids it is a saved record that no store has
the memory to fold, and which each replays whenever it starts.

## Large reads

A large answer is slow, so the relay hedges it to all three stores, and the executor to other relays. Each
store also decoded every 4 MB value on its serving thread, only to find that it was too large to send from there.

1. *Bound the relay's answer.* That saves its memory, but not its time: the "before" above already had it.
2. *Drop a large answer if its connection has a backlog.* The bystander made 8 and 62 calls, the slowest in
   4.6 s. The reading had been done by then. Not kept.
3. *Stop at the first value that overflows, and ration answers over 1 MiB* to 32 MiB a second for each store. Kept.

The price falls on honest large reads. One of 40 MB took 2.3 s before, and 5.7 s and 0.6 s in two runs after.
A share for each app would be fairer, but stores and relays know nothing of apps, and that was worth keeping.

## A thread that cannot be stopped

Two more functions were found that run on where neither a poll nor the forced jump can reach: a `stack` getter
entered after the limit has been broken, and one `hasMany` over many of the call's own writes. Closing such holes
one by one would never be known to be finished. So after 10 s of that, the executor exits. Both attacks now end in
a 504 and replaced executors, and the bystander's slowest call was 40 ms.

## Two more, from an independent check

**Two connections with no key stalled a gateway.** Each `SETTINGS` frame that changes the window costs `h2` a step for each open stream, and one read
held 17,000 of them. We could count that kind of frame, as nghttp2 does, but the next costly frame would need a count of its own. So `h2` now gets its
input in pieces of 512 bytes, and for 0.5 ms a turn. Another client had 2 calls served during a flood of 30,000 frames, and the test now asks for over 20.
Our first form took new streams after each slice. `h2` then never saw 1,024 resets at once, and a flood of resets kept its connection, which an older test caught.

**A bare line feed passed inside a chunk's extension**, where some proxies end the line. `httparse` also takes one for the end of a header or a trailer,
where other proxies do not. All three are now refused.
