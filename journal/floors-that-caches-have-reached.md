# Floors that caches have reached

**Problem.** At [the peak](runs/where-the-peaks-time-goes.md), 23% of reads waited over 10 ms in their executors before their functions began, and 1% over 126 ms. On 16 machines at half the rate it was still the largest step of the slowest 1%.
It was not a queue for the thread, which would have shown as time in the socket too.

A request may not start below its gateway's floor, and waits until the machine's cache has reached that. With 4,000 barriers a second one always waits, so floors trailed the frontier by only 45 ms.
A cache's frontier is that of the slowest of its twelve relays, and a relay's host stalls for longer than that. So 0.3% of the requests were making all the others wait.

| If floors had trailed by this much more, ms | 0 | 60 | 110 | 160 | 260 |
|---|--:|--:|--:|--:|--:|
| Reads at the peak that would still have waited over 10 ms, % | 23 | 3.8 | 1.2 | 0.4 | 0.06 |

That table subtracts from the measured waits, so it supposes that all were for the floor.

## Options

| | |
|---|---|
| A gateway puts off raising its floor until its cache is there | Not built. It would cost barriers nothing on sound machines. But a grant's floor must count as soon as its lease does, or an unseen pause could let a request miss a barrier. So whole grants would have to wait, which a broker's short lease has no room for |
| Trail by 200 ms everywhere | Tried. A barrier that waits out the trail can still meet a gateway's death, and then waits out its lease too. In the simulated evening that took barriers' p99 to 811 ms, over the limit of 750 |
| **Trail by up to 200 ms with direct leases, and by 40 with brokers** | Chosen at first |

**The gain,** on [49 machines](runs/forty-nine-machines-before-and-after.md) and together with other changes: 1.7% of reads waited over 10 ms, where 14% had. The slowest 1% of those waits began at 14 ms, and not at 160.

**The price.** From 21 gateways to 128, a barrier takes 160 ms longer. With four or fewer nothing changes. An independent test with 22 gateways timed calm barriers at 220 ms, against 56.
Across a gateway's death the longest took 1,397 to 1,442 ms, against 1,253 to 1,279. That is 1.25 leases from the death, and the trail before it. A shorter lease would win that back, but would lapse sooner when controllers stall, so we left it.

## Offers

That price broke the promise of 1.25 leases, and over 128 gateways reads still waited for a late cache. The first option above turned out to be possible with two floors. The one that a grant insists on trails by 200 ms, and counts as soon as its lease does.
A later one is only offered, and a gateway takes it as far as its cache has come. No clock is involved, as a controller still clears only what each gateway has reported. [The bug's entry](bugs/barriers-waited-for-the-trail-and-a-death.md) has the cost.

| Other options | |
|---|---|
| Shorten direct leases by the trail | Not built. It would need twice the renewals to ride out the same stalls, and would not help brokers |
| A gateway promises to raise its floor 200 ms later | Unsafe. A pause that its clocks miss would put that off, and other machines' clocks confirm only its lease |
