# Three kinds of time

## The problem

An independent check set every wall clock a day fast for three seconds. Writes then got 410 for a day, `ctx.now()` stayed a
day ahead, and `status` said "Serving". A restart with the clocks set back blocked writes too. Our simulation only ever
set a minority of the clocks wrong. Once it could set them all, 13 of its first 37 seeds failed.

One number was doing three jobs. Cluster time followed the median of the wall clocks up and never down, and was also
`ctx.now()`. Gateways dated their own keys by that median. And a ledger remembered its forgotten keys by their *newest* date
alone, so one key from tomorrow expired all of today's.

## What we chose

**Elapsed time, cluster time and the date are kept apart** ([the table](../docs/operate/clocks.md)). `ctx.now()` is the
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

We first had a leader ask its three members' own clocks before refusing. That takes one round, but left two cases:

- Most clocks jump, and none of the members' do. The simulation had no such fault. With one, 9 of 300 seeds failed.
- Seed 7158 at 2de648b, where all clocks had jumped a day ahead and the controllers died before the ledger heard. A key waited for 4.2 s, and a
  receipt's life was 4.0. So it agreed with no member, and the leader named its fault by the old median: 400 for a key that had expired.

**A key is now refused for its date only on clocks that were read after it first came,** and those also say whether it is early or late.

- A heartbeat carries a moment that its controller's clock has surely passed, worked out from that controller's last pulse. So a controller
  can tell a heartbeat's age after all, even if it waited in a socket.
- A pulse gives the bounds within which the median lies whatever the silent machines show, and the age of the oldest reading. Those hold by
  themselves, so one controller's word is enough. A key within them is taken: waiting for a machine that is gone would have no end.
- The leader remembers when each misdated key first came, up to 32,768 of them, and answers `DateUnchecked` until it has newer bounds.
- The gateway sends the request again every 250 ms for 5 s. Meanwhile it has no place in a window or a queue, which is what had kept us from
  this design. A gateway keeps 4 MiB of those, or 256, and gives others a 503.

A forgotten key is refused at once, as before. The members' clocks, and the count of twelve heartbeats, are gone.

| Turned down, by reasoning | Why not |
|---|---|
| Take a key that agrees with one member | One fast clock could put future dates among the forgotten, and everyone would get 410 when those came |
| Wait for a fixed number of heartbeats | A heartbeat can be held up for any time, and on the largest fleets twelve take 24 s |
| Have the key wait at its executor or its ledger | It would keep its place in the gateway's window, so a few wrong clocks would hold up an app's writes |
