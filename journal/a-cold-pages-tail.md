# A cold page's tail

**Problem.** [On 49 machines](runs/forty-nine-machines.md) reads' p99 was 49 to 62 ms, and we blamed misses. We guessed that a cold page took four trips, with a wait for a batch at each.
**Both guesses were wrong.** Going by the percentiles, only about a third of the reads over the p99 were cold pages.

## Trips

An executor logged each request's misses, with 28 caches and 62% of the posts new. That cluster was overloaded, so many users were on the wrong machine, and only the counts are used.
It had 40,000 users, so every outbox that pages pull from was cached. That may not hold for millions.

| | One trip | Two | Three |
|---|--:|--:|--:|
| A cold timeline: its user, then posts, then parents or further posts | 46% | 52% | 2% |
| A thread, nearly always for its list of replies | 88% | 0.2% | |

From the code, a trip waits for the rest of the executor's turn (1 ms at most), for the cache server's turn, for the store's next packet (an eighth of a round trip), and for the store's time slice (1 ms at most).
On the way back it waits for those two turns again. It never waits for a gateway's window, and a resumed call goes before its function's new ones.

## Why warm pages missed

A warm page that missed did so for as many keys as a cold one: 15.6 against 16.0 on 49 machines, and 6.8 against 7.3 on 7. So it was a user on another machine.
Rerouting, which is meant, accounts for 1.5% of pages. **The driver moved the rest**, as it weighed gateways by their load, afresh in each run. Replaying the recorded loads
moved 18% of users by the end of warming, and 4 to 9% within 10 s of each step. Since 8b6b5ffe it moves them only off a machine that is short of CPU, and on 7 machines the share went from 11.7% to 3.2.

## When to hedge

`read_path stalls::table`, an ignored test in `testing/sim`, simulates pages of two trips over 21 stores, with round trips of 5 ms. One host in eight stalls for a tenth of the time, and the others for a fortieth,
for 30 ms on average. With no stalls the p99 is 24.75 ms.

| | p99, ms | With three times the stalls | Gets a page |
|---|--:|--:|--:|
| TCP's timeout, as it was | 31.25 | 39.75 | 4.39 |
| That, with no pause between packets | 30.5 | 39.0 | 4.39, in 11% more packets |
| That, and a suspect's probe goes to a second replica at once | 31.0 | 39.0 | 4.39 |
| Such probes, and the same for a store that has been silent for 1.3 round trips | 29.5 | 37.0 | 4.57 |
| Such probes, and a hedge at the 80th percentile, with no budget | 25.75 | 31.25 | 5.26 |
| **Such probes, and the 94th percentile as the timeout** | **26.5** | **32.25** | 4.62 |

With 66 stores it went from 31.5 to 26.25, and with 3 from 29.5 to 26.5. None of this was measured on a fleet.

The percentile did harm where stores were full, which the simulation's overload tests showed:

| While stores are full | |
|---|---|
| The percentile alone (63347dc7) | `caches_fill_while_a_relay_is_short` had refusals with each of 6 seeds |
| An allowance for the queues that stores report, on top (9866343d) | That test had them with 2 seeds of 30, and overlapping large reads stayed queued for seconds |
| And those queues left out of the pause between packets (8d459f96) | No gain |
| **TCP's timeout, while stores hold gets for over 2.5 ms** (da6686fb) | 1 seed of 30, against 4 before all this. So that test is still near its limit |

## A store's thread

With 66 stores a cache asks 22, so nearly every get is a packet of its own. We reckon on 5,500 to 7,500 a second at each store, where the 49 machines had 3,300.
A real store with 1 GB took 6,500 gets a second from 120 readers over TLS, for users and their posts, with no writes. The ways ran in turns of 3 s, twice:

| | Serving thread, % | Sender thread | A get's median, ms |
|---|--:|--:|--:|
| As it was | 44, 43 | | 0.18 |
| It sleeps for 0.5 ms after a get | 38, 42 | | 0.64 |
| For 1 ms | 35, 36 | | 1.06 |
| **Readers' sockets on the sender thread** | **31, 32** | 35, 35 | 0.30 |
| That, and 1 ms of sleep | 23, 23 | 24, 24 | 1.09 |

The sender is used wherever there are several shards. **It costs half as much CPU again**, which a storage machine has to spare, and it leaves the one thread room on a slow host.
At 18,000 gets a second that thread took 48% in place of 74.

**A miss is no cheaper.** When the store only refused those gets, it still took 31% of a thread. So packets and wake-ups are 70% of a get, and no function of the store's own has 3%.

## Not built

| | Why, by reckoning |
|---|---|
| The cache server follows a feed's entries itself | It saves an executor's turn, about 1 ms, and no round trip. It would fetch the entries that a merge drops |
| Stores forward a read to the posts' stores | It saves half a round trip. But they cannot know what is cached, so a page would take 20 gets in place of about 3 |
| A post's list of replies is pushed with it | It would save most threads their trip, for a third more pushed rows. That [gained nothing on one machine](pushing-new-rows.md), but packets are dearer on a fleet, so it is the next thing to try |
