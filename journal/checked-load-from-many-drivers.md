# Checking every answer from drivers that never talk

`hence bench` has to check every answer while up to a few dozen one-core machines drive one run. A
checker normally keeps a table of everything written. Here that table would be 60 million posts, and most
of a page was written by some other driver.

## What a driver needs to know, and where it gets it

| To check | Options | Chosen |
|---|---|---|
| A post's text, author and parent | A shared table; a checksum in the text; a text that is a function of them | The last. A hash of nonce, author, parent and length picks a stretch of a fixed corpus, so the check is one comparison, also for 42 KB |
| Who may be on a timeline | Store the graph; compute it | Computed from the seed for each page, about 120 draws. Follows made in a run come from a fixed list of prospects, so the check still holds on data that earlier runs have used |
| A session's guarantees, and privacy | Any driver acts for any user; each user belongs to one | One driver, one request at a time. The *viewer's* driver sends the author's hide, so all that must be remembered is in one session |
| The ids of viral posts | Print them and pass them in; look them up | Every driver sends the same post under the same idempotency key, and is told the same id |
| Exact counts | Only on fresh data; read them before the run | Each driver notes a post's counts before its own first addition. The lowest note is the true start, and `merge` does the sums |
| When a stage of loading is done everywhere | Fixed waits; an operator runs each stage | Each driver posts a marker and polls for the others' |

Threads are treated as drivers, so every local run with two threads exercises the code that a fleet uses.
These were reasoned, not built side by side.

## What it costs

One thread, on a shared machine whose load average was 40 to 120 on 32 cores, so these are CPU time of the
driver's thread (kernel included) and not latencies:

| Load | Answer | CPU a request |
|---|---|---|
| Timelines only, 14,000 a second | 7.4 KB | 45 µs |
| The evening mix, 16,000 a second | 4.4 KB | 50 µs |
| One viral post, 2,000 a second a thread | 5.7 KB | 86 µs |
| 42 KB posts, 72 a second | 668 KB | 694 µs |

The aim was 100 µs, so nothing was tuned further. At a low rate the cost is wake-ups, not checks. A thread
is given 8,000 requests a second by default, to leave room for bursts.

Tokio's timers round up to a millisecond, which is a whole request, and latency is timed from when a
request was *due*. With a `timerfd` instead, sends at 500 a second were 0.06 ms late at the median.

## What it catches, and what it does not

Against a build without rule 11 (valid-through times), an 8 s run reported missing causes, counts going
backwards, vanished and lost posts. Against one without rule 12 (a delta counts once) the same run
**passed**. That bug makes a count too high for a while, and a driver can see that only if the count is
above all that has been sent. `hence-check` catches it, because it knows exactly which writes each
snapshot holds. The bench is a load test that notices wrong answers, not the proof.

It also does not check that a timeline has *every* post it should, beyond the user's own and the probes'.
Exact counts are kept for about 30,000 posts a run, and 20,000 other writes are audited.

## A mistake

The first run ever made failed with "run `hence bench load` first", straight after loading. The loader had
posted its marker and then looked for it without a token. That is the one thing Hence does not promise.

## Failures that gave no reason

Four runs printed FAIL, and their reports were not kept, so we cannot say what they were. With `--no-limits` only three things fail a run: an anomaly, no answer at all,
or posts that the audit could not read. Reading the code found two ways for the drivers to cause an anomaly themselves. The audit has no token, and began at a fixed time, so after an
overload it could look for a post a moment after its answer. And a driver with another `--start-at` took the others' posts for old ones. The audit now waits
after the last answer, drivers meet through the app before they start, and a failed run gives its reasons and keeps its report.
