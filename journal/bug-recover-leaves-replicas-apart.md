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

**What stays.** Until the copies end a range may have one whole replica, and if that dies the others' older rows are not used. Ranges
may keep different amounts, so a request in the lost stretch may be there in part.

**Tests.** `store/src/tests/losses.rs`, with real stores and a real controller. Its seeded test loses a whole log, an end or a hole,
wipes one store and holds back another, and checks every read against a model that lacks only what no store had folded. It fails if a
store keeps what it has.

**Cost.** Stores stand still after a recovery until all that are up have reported, and caches start afresh. One that is up and has no
room to fold holds up the others. New: `Epoch::losses`, `Map::settlements`, `Report::remnants`, `Publish::Lost`, and each ledger's newest
record in the appendix of a store's manifest. Speed was not measured.

**An independent check** lost up to four ledgers at once on real processes, and found [one new bug](bug-two-losses-strand-a-range.md).
What stays has two `known_issue_` tests in `losses.rs`. A request cannot be made whole, since the stores that have folded it hold only their
own ranges' part and cannot undo it.

**Tried and undone: using the older rows.** That a range can be lost with one store is new with this fix. In the attempt, a store that gave
way set its rows aside and went on offering them, and a controller settled a span again once every store was up and none had it whole.
The range then came back, but two other things broke, each of which now has a test:

- Stores that were 65% full never finished their copies, as the old rows stayed beside the new and rule 94 frees them only once two
  replicas are whole. So the range kept one replica for good (`stores_that_give_way_after_a_loss_need_no_room_for_a_second_copy`).
- A value that had been read since the recovery vanished with nobody asked, and nothing told the caches
  (`a_value_that_was_read_after_a_recovery_does_not_vanish_unasked`).

**Left to try.** Set the rows aside only where there is room, and go back to them by a new bulk record, which `hence storage recover` saves
and which empties the caches as a discard does. The settlements stay meanwhile, since the old bug needed no second fault and gave wrong
answers in silence. Here the keys are refused and listed as lost.
