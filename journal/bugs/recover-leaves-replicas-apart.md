# Replicas differed for good after `hence ledger recover`

**How it showed.** A ledger lost its three disks. Its stores had folded different amounts, and one session then read a counter that
nobody changed as 81 and as 90.

**Cause.** Only ledger nodes knew where a forced epoch had cut the log. Each store went on from what it had.

**Fix** (rule 92). The epoch records the lost stretch, and the leader ends every stream that comes to it. A relay starts over. A store
folds what it has of the stretch, and reports its frontier and its newest record from that ledger. Once every store that is up has
done so, a controller writes to the map the longest such prefix for each span. A replica with the same records goes on. Any other,
including one that was down and has more, stops calling those spans whole and copies them. Where the log was in fact complete, no
store has a record after its end, so all are alike and nothing is copied.

**Considered.** Stores could compare among themselves, but two that cannot hear each other would both go on. One time for the whole
cluster will not do either, as a store cannot undo a fold.

**What stays.** Ranges may keep different amounts, so a request in the lost stretch may be there in part.

**Tests.** `store/src/tests/losses.rs`, with real stores and a real controller. Its seeded test loses a whole log, an end or a hole,
wipes one store and holds back another, and checks every read against a model that lacks only what no store had folded. It fails if a
store keeps what it has.

**Cost.** Stores stand still after a recovery until all that are up have reported, and caches start afresh. One that is up and has no
room to fold holds up the others. New: `Epoch::losses`, `Map::settlements`, `Report::remnants`, `Publish::Lost`, and each ledger's newest
record in the appendix of a store's manifest. Speed was not measured.

**An independent check** lost up to four ledgers at once on real processes, and found [one new bug](two-losses-strand-a-range.md).
The fix also let a range be [lost with one store](range-lost-with-one-store.md).

**Why a request cannot be made whole** (`known_issue_a_request_that_a_ledger_has_lost_may_be_kept_in_part`). Take one run in which the lost
record wrote only to `a`, and one in which it wrote to `a` and `b`. In both, `a`'s three stores have folded it and merged away the old value, and
`b`'s were down. A store is sent only its own ranges' part, so every disk that is left is the same in both runs. Nothing can supply `b`, or
take `a` back. To prevent it, no store could fold until every range's stores had the record on disk, so one range that is down
would stop all the others.
An independent check agreed. Keeping each fold apart would let stores go back to a time that all have reached, but that gives up acknowledged
writes which still have a copy, and most of those are whole requests.

**Found by** the independent reviews of b050f8b.
