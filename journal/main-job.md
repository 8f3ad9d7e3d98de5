# The main job, and the number

**The job.** Serve the evening peak of Murmurline: 40 million users, 1.5 million calls a second,
3,000 executors, 600 million keys, 25 TB.

**The number.** Requests a second a core, every role counted, while the slowest 1% of reads wait at
most 20 ms and of writes 50 ms, executors are dying, and every answer is right.

**The target.** 1,500 requests a second a core on small machines would put the peak on 1,000 cores.
On one machine the bar is hand-tuned Node workers over replicated, synced Redis on the same 8 cores:
three times its rate, on half its CPU a request.

## What we expected to matter

Before any code, we priced one request of the evening mix (70% timelines, 18% threads, 12% writes):

| Cost | Estimate | What the design does about it |
|---|---|---|
| The timeline function | 78 µs in tuned QuickJS (an earlier measurement) | Decoded values are cached, and the host writes the result |
| A message between processes | about 15 µs, both ends | A read that hits takes two internal messages, batched by turn |
| An `fdatasync` | measured: 215 µs of CPU after an append, 32 µs over space already written | Ledgers reuse preallocated files, and commit in groups |
| Fan-out: 1.75 feed appends a request, on 3 replicas | 5 µs a request for each µs an append | Stores keep recent appends in memory and write them in blocks |
| Causality | one comparison a read | A snapshot is one number |

That made a budget of about 100 µs a request. [The first design's runs](runs/performance-of-the-first-design.md) say
where the microseconds really went.
