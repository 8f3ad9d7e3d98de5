# A core for each busy thread

**Problem.** On separate machines reads broke their limit while a third to a half of every core was idle. We first blamed the network. But a probe
that read a cached page *from the serving machine itself* had a p99 of 18 ms, when a round trip between machines had one of 7.5. The kernel's own
counts said why: the gateway's thread ran 36% of the time, and was ready but waiting for a core another 44 to 49%. These virtual machines'
kernel is set to wake a thread on a core that is already running, since waking an idle virtual core is dear.

## Options

A script changed the threads' settings from outside, every 6 s in rotation, under steady load. Three serving and three storage machines of four cores,
with default settings. Each figure is the median p99 of reads over the five last seconds of one turn, in ms.

| | 24,000 requests/s | 30,000, on a quieter host |
|---|---|---|
| As it was | 19.6, 18.6, 18.6 | 23.6, 12.3, 27.6 |
| Short time slices for all roles but executors | 21.2, 19.1, 17.4 | |
| Executors pinned, one to a core | 16.8, 15.7, 16.3 | |
| The same, and gateway and cache in the real-time class | 17.7, 17.7, 12.6 | |
| The same, and gateway and cache with short slices instead | 18.9, 14.2, 12.9 | |
| Executors pinned, and gateway and cache pinned to one core together | 16.3, 13.6, 16.3 | |
| Only gateway and cache pinned, to a core each | | 15.1, 12.8, 10.6 |
| Gateway, cache and executors pinned, to a core each | **14.3, 13.5, 13.1** | 17.4, 13.9, 12.9 |
| The same, and store, relay and ledger pinned | | 14.0, 13.8, 12.2 |
| Gateway, cache and executors pinned, and short slices for all roles but executors | | **13.8, 12.1, 11.8** |

Earlier, in single runs at 75,000/s on nine serving machines, where p99 was 27 to 30 ms: executors in the idle class made it 42 to 50, executors confined to two cores
52 to 62, and a niceness of −10 for gateway and cache 35. So priorities do not help. The trouble is where a thread is woken, and not who goes first there.

**We pin, and use short slices.** Neither needs privileges. The slices' gain is about a millisecond, which is within the noise of these runs.

The finished mechanism was then switched off and on from outside, five times in turn, on eight serving and four storage machines at 50,000/s. Their hosts were
busy, and took up to a quarter of one machine's time. Reads' p99 was 28.5, 23.4, 23.3, 33.0 and 23.0 ms without it, and 27.0, 17.4, 19.6, 20.7 and 18.6 with it.

## Who decides

| Option | |
|---|---|
| A fixed plan: the gateway on the first core, executors from the last | Executors may outnumber the cores, and belong to many apps. An idle app's would hold cores, and a busy one's would share the gateway's |
| The agent measures threads and assigns cores | Storage machines have no agent, and it would know nothing of a second node on its machine |
| **Each thread claims a core when it is busy** | Chosen. The claim is a file lock, so it needs no messages and ends with its process |

## Where it does not pay

A local cluster puts nine nodes on one machine. On 8 cores at 45,000 requests/s, with 7,500 users, in turns on a quiet host:

| | Not pinned | Pinned |
|---|---|---|
| CPU a request, µs | 96, 98, 98 | 92, 94, 91 |
| Reads' p99 in the worst 5 s, ms | 7.8, 8.2, 8.2 | 9.3, **34**, 8.9 |

There are more busy threads than cores, so the cores are seldom idle, and a pinned thread cannot leave one that others crowd. Local clusters therefore pin [only their executors](a-flat-profile.md).

**What this does not show.** We had only this kernel. One that prefers idle cores should gain much less.
