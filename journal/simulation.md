# Checking a simulated cluster by its own witnesses

## The problem

A checker that sees only what clients see must infer which writes each read included, and for counters,
maxima and overwritten registers it often cannot. It also needs luck: a stale cache entry is an anomaly
only if some client can be shown to have known better.

## What we chose

The system already says which view each attempt ran on and which stamp each record got. The simulator
takes both off the wire and treats them as a proof to be checked. A model that shares no code with
`lattice` works every read out again from the view, and the other checkers then compare sets of records.
So every read is checked exactly, losing attempts' too. We did not build the inferring kind here, because
`crates/check` is that, and the two should fail in different ways.

## What the first version missed

Its first 6,000 seeds (0736967) all passed, which said little. Taking each rule out showed more: in 600
seeds it noticed 15 of the 17, rule 16 only at seed 596, and rules 5 and 17 never.

- Rules 16 and 17 protect barriers, and executors are nearly always fresh enough to hide a lapse. We now
  check the token with which a gateway places a request, and added faults aimed at leases. They fail at
  seeds 7 and 8.
- Rule 5 needs one connection between two nodes to stall while another flows (reasoned, not traced). We
  added lost packets. It is still the hardest to catch: seed 779 on one commit, 1947 on another.

Line coverage over 1,800 seeds (3b24972) was 2,036 of 2,135 lines in `ledger`, 1,808 of 2,050 in `store`,
442 of 457 in `relay` and 1,128 of 1,230 in `executor`. No relay had ever been trimmed past, no ledger had
met damage while running, and no outage had outlasted the 4 and 5 s timeouts. So we added relays as nodes
of their own, rotting disks, and seeds in slow motion. We did not measure coverage again.

## Bugs found

None gave a wrong read or lost a write.

| Seen as | Cause | Fix |
|---|---|---|
| A range stayed one copy strong for 30 s after two disks were harmed (1 seed in 2,000) | Copies that began again left their surveys open, and 32 of them filled the source's slots | An idle survey makes way (1ad7265) |
| A mutation sent with no key was applied twice (3 in 8,000) | The gateway's own keys had no time in them, so an attempt from a thawed executor counted as new once the receipt had expired | They are UUIDv7 (7bf655b) |
| Then a 410 for such a mutation (1 in 15,000) | Our fix dated keys by the lease floor when the wall clock was unknown, and a new cluster's time begins near zero | Date them by the last median heard (764449f) |
| A 400 `key_from_future` for a good key after a blackout (1 in 8,000) | A new controller had heard just over half the clocks, and its median was one that ran two hours slow | It gives none until most agree (7bf655b) |
| The same, with every clock right (once, in a run with rule 3 out) | Heartbeats held up by the outage made the median 2 s stale, and receipts lived 1.8 s | A key less than 30 s early is told to try again (3b24972) |
| An app was down for 10 s (2 in 5,000) | Its only executor froze, and the agent took that long to be sure | Ping faster after a miss: at most about 7 s (58d09b3) |

The other failures were the simulator's own mistakes: a wrong guess at new nodes' ids; a rightly
refused drain; two in telling which answer was the last audit, and one in counting a write that was
acknowledged after it; messages overheard on a connection that had already broken; a power cut left armed
after healing; a joined node that was never started; and, when rot was added, taking a store's clean stop
or `verify`'s report of a damaged copy for a fault.

It missed a bug that the check on real processes found: writes stopped while etcd was frozen, if a ledger
had just sealed itself in order to move. It demanded progress only after healing. It now also leaves a
fault in place, and one seed in about 20,000 has hit that window (5554 at 58d09b3: the ledger sealed within
2 ms of the registry stopping). Moves no longer seal
([moves-without-a-seal.md](moves-without-a-seal.md)), and a trial now aims at that moment.

One change made the test weaker. When rot was added (b6492bc), `verify` finding a ledger short of a copy
became a reason to try again in every round, though only rot excuses it. A review of test changes caught that.

## Places whose loss no seed noticed

Each of the 30 places where a rule was kept at 764449f was taken out alone, for up to 1,000 seeds. Five went
unnoticed, and so did one added later. The explanations are reasoned.

| Place | Why |
|---|---|
| Rule 12, `Entry::has` | The next test drops the entry instead, which costs a miss |
| Rule 10, holding a read in `serve.rs` | The store says `Behind` instead, and is asked again |
| Rule 15, the aged floor in `leases.rs` | It only lets barriers finish sooner |
| Rule 2, stamping within the reservation | The batch carries a reservation above its own stamps |
| Rule 9, trimming by the slowest replica (2,500 seeds) | **A real gap.** A lagging replica copies from the one ahead. It takes losing that one as well, at that moment |
| Rule 8, refusing an old remove (5,500 seeds) | **A real gap.** It takes a remove that is held up for longer than history, and saw just one of two concurrent inserts |

## A roster that was never sent again

Two seeds in 200,000 left a gateway with a dead roster for good. Everything else that controllers say is said again and again, so a lost
message costs only time. Rosters were the exception: a controller sent them on seeing that a gateway had just chosen it. A gateway that
went to another controller and came back, without the first seeing it go, got nothing. A gateway's guide now names each roster's version with every pulse.

## An inspection that did not wait for the disk

Seed 42029110 said that a replica had not reached a time, though every replica had. The last check of a round sent 504 reads to stores with
16 KB of memory, and wanted all the answers in 50 ms. But one in sixteen of a store's simulated disk jobs takes up to 60 ms, so in each of
35 tries a few answers came just too late. The two waits are now apart: a replica must reach the snapshot within 30 ms, or say `Behind`
and fail, and then it has the 60 ms that its disk may take.

## An audit that was too large

In seed 42002345 at `e3ca235`, values of 12 KB added up to more than the 4 MiB that a result may hold. The audit rightly threw, and was counted as
unanswered. Several smaller audits would not share a snapshot. So the app gives such a result's padding by its length, and the checker expands it.
