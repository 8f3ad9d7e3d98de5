# Two losses that were settled apart left a range with no replica

**How it showed.** An independent check of [the settlements](recover-leaves-replicas-apart.md) lost four ledgers at once, and
restarted one store just after `hence ledger recover`. Half of all keys then had no whole replica, for good, on sound disks.

**Cause.** Each loss was settled by itself. Two were settled by the store that had the most, and the other two, while it was down, by
one that had less. Each store then differed from some settlement, and gave way.

**Fix** (rule 110). A store gives way as soon as it sees a settlement that it differs from, even of a loss that it has yet to come to,
and only then says what it has of the others. A controller uses no report from before the last settlement. A store that has
passed one loss and stands in another now reports on both, since by the code one that came back late could have waited for it for ever.

**Test.** `losses_that_are_settled_by_different_stores_leave_one_that_agrees_with_all`.

**An independent check** ran 100 seeds of three losses in one ledger, with three to five stores stopping and starting at random while those
were settled. Every range ended whole, with its replicas alike.

**Cost.** Losses are settled one after another, a heartbeat apart. A remnant carries a version of the map.
