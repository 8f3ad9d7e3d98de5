# Timeouts that fed an overload

3,000 executors had run well on one machine. On 200 they collapsed under 20,000 requests/s, a hundred a
machine. [The fleet's results](fleet.md) have the set-up; each figure here is from one run.

## What we saw

Every gateway, relay and executor machine that we sampled was 100% busy. Stores (31 to 78%) and ledgers were not.
A gateway that was offered under 500 requests/s sent 7,000 to 10,000 packets/s. Of 3,000 executors, under 2,000
were subscribed to a relay at any moment, and each relay's count changed wildly from one reading to the next.

We found three loops by reading the code with those numbers in hand. We did not measure them apart.

1. A gateway pinged any executor that had owed an answer for 30 ms, and again 30 ms after each pong. So the slower
   the answers, the more packets.
2. An executor sent a miss to a second relay after 25 ms, when the first was only busy.
3. An executor left a relay that took 250 ms to answer a subscription, and sent all its tags to the next.

Each timeout was right for one failed node among healthy ones, and wrong when all were slow.

## What we changed

A silence is now judged against its neighbours (`2679fbb`). A gateway adds four times the usual silence to its
limits. An executor does not hedge for a second while its relay still ticks. Each relay that it gives up on makes it
four times as patient, up to sixteen, until one has lasted 30 s. (With total silence, [now only four](failover-times.md#patience-twice).)

The next run rose to 30,000 requests/s with none unanswered, and each relay held 95 to 153 executors. It is not a
clean comparison: it also rose more gently, and its tick went from 40 to 100 ms at 20,000 requests/s.

The gateway's average first included the wait before a ping, which the average itself lengthens. Long requests would
have driven it to its cap. `ecba2e4` leaves that wait out; it has been simulated, but not run on a fleet.

The price, reasoned only: a second relay failure within 30 s is noticed later, and a relay that ticks but cannot
reach stores holds a miss for a second, not 25 ms.

## The same loop while loading

Ledgers were founded on the first six machines to join, and one of those was in all twelve. It fell behind, so
executors blamed their relays and moved on. Every relay that they woke asked it for every record. With six
executors, each of the 22 relays that we read had taken in about a gigabyte. Stopping 24 relays took loading from about
8 to 15 MB/s.

Even then one leader stayed at 99% while the rest were under 50%, and its profile was of decoding. It had fallen
behind what it keeps in memory, and read the same stretch from disk again for each follower. A publisher now keeps
the stretch while any follower waits (`67d44aa`). Its gain was not measured.

## Wrong guesses

- That the slow leader was a slow machine. The machine that was slowest at 50 was among the idlest at 200.
- That bytes to relays limited loading at 50 machines. Going from 3 relays to 8 only took it from 20 to 18 MB/s.
- That this would be enough. With a domain cut off at 70% of the highest load, p99 stayed in seconds for over a minute
  after the healing, and the check of progress failed. We planned to try, in order: sharing a
  machine's CPU by app and not by process; not replacing a lost domain's executors when the rest are full, as
  each new one starts cold ([since done](a-quiet-fleet.md)); and no ticks for an executor with nothing to do.

## Patience had a price

A run of 200,000 seeds on the code with these changes had 12 in which some request was never answered. In the
traces that we read, an executor stayed with a slow relay, or a call with a slow executor, for longer than a request
may live. Every such wait is now at most an eighth of the request limit. With the default limit that changes little,
so an executor that has lately given up on two relays can still spend 3.75 s on each dead one.

One of those seeds, 1083571, showed something else. A slow leader went on closing time for the
controllers while its records queued for the stores. Floors then rose above what any store had, and reads failed where
they could have been stale. [Publishing in passes](publishing-in-passes.md) fixed that.

## Later: storage swamped by its own retries

Seed 1083571 has since been [fixed](publishing-in-passes.md). And the collapse came back in a form small enough to study:
twelve machines, cold caches, 5,000 requests/s, of which **25** were answered. Executors missed 3.6 keys for each
request offered, and relays were asked for 28.6. Storage was 100% busy with reads that nobody waited for any more.

Three things multiplied, and each now has a bound:

| Loop | Now |
|---|---|
| A relay whose turns had grown long sent no tick, so it seemed dead, and its reads were sent to others too | An answer counts as a sign of life |
| A read that a store refused came back after 5 ms, with all its keys | It waits for as long as it has taken so far |
| When all stores were slow, every get was hedged to all three | A hedge costs eight answers. A store that is quite silent is exempt |

And nothing told a gateway. Executors were idle, so they took every request. One now says `Busy` while four of its
reads have waited 75 ms and its answers are slow too. We first designed a window of reads for each hub, with a queue behind it,
and dropped it unbuilt: a queue there would hold a light app's reads behind a heavy one's.

The same start then answered every request, with p99 at 1.1 s in the first seconds and under 100 ms after 20. That is not a
clean comparison, as the data had fewer old posts and routing was local. Gateways now also
[throttle by delay](routing-and-overload.md), whatever the bottleneck.

Trusting ticks had a hole of its own, as we think: a relay that can send but not hear ticks on, and in one of eight
trials of that fault reads waited 1.5 s. When a read is overdue, ticks now stop counting until the relay has answered something.

With all of that, and [hubs](hubs.md), the run on 200 machines was repeated at three and a half times the load. The cut now
cost 45 s of refusals, a third of the requests at first and soon a few percent, and the second app's longest wait was 2.9 s.
