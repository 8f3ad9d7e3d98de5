# Pauses near the top rate: purging, freeing and huge pages

**Problem.** On `evening.json` at 58,000 requests/s the cores were a fifth idle, and most windows had a p99 of 12 to 17 ms. But two to six windows
of each run broke the limits, some by far. A profile by symbol was flat, so we looked in it for the longest stretches in which a thread never slept.

Every run is on 8 quiet cores, with the driver on 8 more and other work on the rest of the host. [Each is listed](runs/top-rates-on-one-machine.md#while-looking-for-causes).

| Cause | Pause | Remedy |
|---|---|---|
| mimalloc gives freed memory back on whichever thread is allocating a second later | 20 to 84 ms in a store, a relay or a ledger's leader, many times a run | A thread of its own does that. Those roles' longest stretches are now 10 to 14 ms |
| A store freed a generation of history in one piece, outside the [budget](one-background-budget.md) | Two cores taken for 200 ms | It is paced. The longest stretch is now 56 ms |
| An executor touches a new huge page | 6 to 24 ms, 94 to 225 times a run, and most often when a spare is first needed | Small pages |

| | Reads' p99 | p99.9 | Worst window | CPU µs a request |
|---|--:|--:|--:|--:|
| Before, three runs (the rest are one each) | 18.9; 18.2; 13.2 | 42; 39; 40 | 53; 43; 38 | 108; 102; 100 |
| Executors on small pages | 18.5 | 56 | 70 | 109 |
| A purging thread, and paced freeing | 16.5 | 30 | 26 | 100 |
| **Both** | 10.4 | 17.5 | 13 | 98 |

**Small pages may cost more elsewhere.** On another host a build with neither huge pages nor rings [took 6% more CPU](runs/top-rates-on-one-machine.md#host-b-05e4a60), and had the worse tail.

Never purging would have been simpler, but a node would then keep the peak of an import for good. Purging at once, on the thread that frees,
puts a system call into many frees. Neither was run. Executors still purge for themselves: there may be thousands, and none was seen to pause for it.

## CPU

| Tried | Gain | |
|---|---|---|
| A store's index gives a key a log when it is read, and not at its 33rd change | Stores' serving threads went from 10.6 µs a request to 8.4–9.5 | Kept. It helps only where keys change often |
| A thread cache in front of mimalloc, whose free lists cost 2.8% of the samples | 1.2 ± 1.0%, switched four times a second within one run | Dropped |
| Fat LTO with one codegen unit | 3.4%, in one run of both on the same cores | Not taken: the last step of each build took minutes |

## Wrong guesses

- **Kills.** The replacement was serving within 100 ms, and in the two bad windows with a kill that we looked into, nothing stood out at the kill.
- **That `steady.json` would show the same.** At 36,000 requests/s three cores were idle, and the driver's seven threads were 9 to 49 ms late in each bad window.
- **That a cheaper field of a memo would stop [executors getting dearer](one-walk-for-json.md#why-executors-get-dearer).** Finding and decoding fields is 2.5% of the cluster's CPU, and
  the rest of a filter's cost is the app's own loop. An index of each result's fields might save half of that, so it was not built.

The host also stopped one of the eight virtual cores for 10 to 40 ms, 20 to 40 times a run, without counting it as stolen.
