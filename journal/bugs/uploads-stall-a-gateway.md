# Uploads to one route stalled their gateway

**Found by** an independent test of surges.

**How it showed.** 400 visitors each posted 1 MB again and again. The gateway served 4 a second in place of 200, and other routes took over a second.

**Cause.** A turn read 256 KB from every connection that was ready. Each body was encoded, escaped and parsed twice before it could be refused. So turns took hundreds of milliseconds, and every answer counted as having queued.

**Fix.**

- A turn reads 1 MiB, and then only 4 KiB from each connection. Those that have more wait, by function and oldest first, over HTTP/1.1 and HTTP/2. A worker on its own thread also waits while its gateway is 2 MiB behind.
- The head of a large request is shown to the gateway, which refuses it at once if its user or app has no room. To judge that in the worker was rejected, as it would have copied the rules of fairness and seen only its own connections.
- A route's body is written straight into its arguments, which are not parsed again.

**Tests.** `a_turn_takes_in_few_uploads…`, and two named `an_upload_for_which_there_is_no_room…`.

**Runs.** These are single ones, on four cores of a busy host that the uploaders shared.

| Uploaders | Served a second | Another route's median |
|--:|--:|--:|
| 4 | 109 | 16 ms |
| 400 | 87, 48 under a profiler, and 24 beside a test run | 14, 16 and 21 ms |
| 4,000 | 50 | 21 ms |

So a flood still lowers the rate of uploads. Refused bodies are read and dropped on the same thread, and the uploaders took the same cores.

**Cost.** An HTTP/1.1 connection is closed after a refusal by its head. The credential of a request of over 32 KiB is looked at once more.

**What is left.** The case `flood_of_uploads_lowers_their_rate` gives the clients a core of their own. In three runs on a busy host, four had 124 to 142 uploads served a second, and 400 had 39 to 80.
In the one run that measured it, the 400 took 72% of their core, so they may account for a part of the drop.
