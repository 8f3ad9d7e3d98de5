# Three kinds of time

## The problem

An independent check set every wall clock a day fast for three seconds. Writes then got 410 for a day, `ctx.now()` stayed a
day ahead, and `status` said "Serving". A restart with the clocks set back blocked writes too. Our simulation only ever
set a minority of the clocks wrong. Once it could set them all, 13 of its first 37 seeds failed.

One number was doing three jobs. Cluster time followed the median of the wall clocks up and never down, and was also
`ctx.now()`. Gateways dated their own keys by that median. And a ledger remembered its forgotten keys by their *newest* date
alone, so one key from tomorrow expired all of today's.

## What we chose

**Elapsed time, cluster time and the date are kept apart** ([the table](../docs/operating.md#wall-clocks)). `ctx.now()` is the
date, which the gateway puts in the request. Receipts already aged by the monotonic clock.

**A gateway's key has no date.** It is a nonce and the gateway's floor. Every attempt is stamped above that floor, so its
receipt can have been forgotten only if the horizon has passed the floor. No clock is involved.

**Forgotten dates are a set**, of at most eight stretches (`wire::Dates`). With right clocks and steady traffic it is one
stretch, as before. A glitch adds another, which refuses the glitch's own keys and leaves the dates between alone.

A key that is a few seconds early used to be told to try again, lest forgetting it expire others. Now it is taken, and its
receipt is held until its date has passed.

**Cluster time takes up a jump only once it has lasted for a receipt's life.** Until then it is a second opinion of the date, and
one that survives a restart of everything, since it is on the ledgers' disks. So clients with right clocks are served during a glitch.

## What we turned down

These were reasoned, not built.

| Option | Why not |
|---|---|
| Ignore a median that jumps by more than some limit | A week's outage and a corrected clock look the same as a glitch, and must be believed |
| Let cluster time go on jumping, and only take `ctx.now()` off it | It would stay a day ahead for 16 days, and could not vouch for any key. A glitch to 2106, the end of unsigned 32-bit time, would leave six years of stamps |
| Never let cluster time follow a jump | Every outage would put it further behind, and the second opinion would be lost for good |
| Take any key dated about now, forgotten or not | Clocks that are set back would then apply a late retry twice, where the promise is 410 |
| Keep the receipts of future dates until those come | A day's receipts on disk, and no help if the clocks were wrong for longer than a receipt's life |

## What cannot be had

If clients' clocks show the same date twice, more than a receipt's life apart, a new key and an expired one look alike, and only
remembering every key for ever would tell them apart. We refuse both, as that costs time and never a right answer. The leader
reports it, and `status` says so. Keys without a date are not affected, and the SDK falls back on one.

## What we got wrong

A leader that had not heard the median made older keys wait for it, as it always had. With the clocks far apart and a machine
gone, a new controller gives no median for 10 s, and one seed in 600 ran out of time. The date protects nothing but other keys'
availability, so a leader without one now takes any key that is not among the forgotten.

A controller counts a silent machine's clock as it last heard it. So one that had been cut off while the clocks were corrected
went on giving the old date, and a ledger that restarted and heard it first refused a good key (one seed in 10,000). A controller
that does not hear most others now gives no date, and a ledger takes the date from any that has one.

That was not the whole of it. Seed 910417 at 320d303 had a controller that heard everyone, but through connections that had just
healed and were still delivering heartbeats from before the correction. No controller can tell a heartbeat's age, so we stopped
trying to make each one right: ledgers and gateways now take the median of the controllers' dates, where they took the last heard.

The independent check then froze a gateway for 2.2 s, and five calls at its thaw had a `ctx.now()` that was 2.1 s in the past. Pulses had
waited in its sockets, and it took their dates as of their arrival. A pulse now says when its heartbeat was sent, and so gives an interval.

Seed 46016776 at ca8cceb froze a leader before the clocks were corrected. When it thawed, it judged the waiting attempts by the old date, and
called their keys early. It now says that only on a date that it has asked for lately, and otherwise takes the key, as it does with no date.
That rule has since been replaced, as follows.

## Keys just after a jump

A ledger's date is a heartbeat or two old, so a key made just after a jump got a 400 or 410, and the simulation excused that until 3 s
after its faults had healed. Without the excuse, 10 of its first 39 seeds failed.

A leader now refuses a key for its date only after a round in which each of the three members reads its own wall clock. If the key agrees with
one of those, it is told to retry. That ends once no member's clock has jumped for twelve heartbeats, through which controllers that hear most nodes
have confirmed the median. A key that agrees with no clock is refused after that one round. A forgotten key is refused at once, as before.

| Turned down, by reasoning | Why not |
|---|---|
| Take a key that agrees with one member | One fast clock could put future dates among the forgotten, and everyone would get 410 when those came |
| Hold every such key until the median has been taken afresh | It would be exact. But each call from a device with a wrong clock would keep a place in its gateway's window for a second or more |

So one case is left: most clocks jump, and those of all three members do not. The simulation's faults never do that, as only a zone or two computers lag.
