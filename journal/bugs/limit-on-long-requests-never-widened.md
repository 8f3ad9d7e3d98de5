# The limit on long requests stayed at its least for as long as an overload lasted

**Found by** tracing the waits of 15 s that [the fixes to seniority](copies-took-a-retrys-turn.md) had left.

**How it showed.** `hence-check run --seed 1 --rooms 32 --pause-ms 2 --only 'jump all wall clocks' -- --shards 2`, on four cores that compilers shared. With a release build two writes waited 15 and 16 s, and no read over 5.
Counts at each gateway of a debug build showed that about 25 writes a second were answered, beside 190 reads, while executors sent 100 back as `Overloaded`.

**Cause.** An executor limits a function's requests once five of them are half a second old and keep queueing. But once it had a limit, any queue halved it again, however short the requests had become.
Under overload a mutation always queues behind queries. So all of the app's mutations came to share two places on each executor, though they then took 200 ms, much of it waiting for other nodes.

**Fix.** A limit widens as it does in a calm while its requests are short: one has just ended within half a second, and most that run are younger.

**Tried.** At first their ages alone decided. But long requests are young too when they begin. In one run of an overload of twenty long functions, that gave 31% of the calm rate where the old rule gave 59%, on two cores each, and answered nobody for 20 s.
With the fix it gave 45% on four cores, with no such gap.

**Test.** `a_limit_widens_once_its_requests_are_short…`.

**Runs.** The first 50 s of that fault, with debug builds on three cores, one after the other:

| | Longest wait | Calls over 8 s | Calls answered |
|---|--:|--:|--:|
| Before | 11.8 s | 201 | 44,050 |
| By their ages alone | 4.9 s | 0 | 62,892 |
| The fix, later, on a far busier host | 8.7 s | 2 | 22,101 |

**Cost.** In an overload, queries lose the turns that mutations had been denied. A function with both short and long requests may have more of the long ones running.
