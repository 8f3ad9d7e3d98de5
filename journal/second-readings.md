# Second readings of risky changes

The first two were read by someone who had not written them, looking for a wrong answer. Neither had one.

## Taking a seal back

The seeded test of reprieves let held proposals land in their order, so the first always won. But the argument
must hold for any of them. Two tests were added in which proposals go on a shelf: a seeded one that lands any of them
at any moment, and a script that lands each at every step between the plea and the blank entry. To see what each
test is worth, five rules were taken out in turn. The figures are seeds that failed, of 240.

| Taken out | First proposal lands | Any lands |
|---|---|---|
| A backup unseals only on terms that cover its own | 7 | 0 |
| Newcomers become guests | 27 | 2 |
| Nothing is marked saved until the blank entry is | 0 | 2 |
| The blank entry waits for a higher reservation | 0 | 0 |
| A restarted member's seal is for good | 0 | 0 |

The new seeded test was expected to be the stronger, and is mostly the weaker. It stays for the third row. Only
scripts catch the last two. Without the fourth rule the logs do part, but in these scripts nothing wrong is saved:
the new epoch's first batch is never acknowledged, and it is recovered again. So the script counts epochs.

One slip was found by reading: a leader with unsaved entries below its epoch's start began by publishing that start
to followers of the time alone. No wrong answer seemed to follow from it, and it is fixed.

## Short cuts in QuickJS

The engine with the short cuts of e7a309a and the stock one were each built with QuickJS's own runner, and given
test262 (80,855 cases). Their lists of failures were the same, 40 each. The totals were the same again with
assertions and AddressSanitizer on. Nine folders (promises, async functions, `slice`, weak references) also ran with
a collection at every allocation, and tripped no assertion. This was done once, by hand, and not for later changes to the short cuts.
The engine's `ENABLE_DUMPS` must be off for it: the short cut that frees a string leaves it on a debugging list.

## Three late changes

These had landed unread, and were read later by someone who had not written them. None could give a wrong value or apply a write twice.

**2a57c0c, never moving onto a slow disk.** It does what it says, but had no test. It now has one, which fails without it. It also removed the
only way in which a slow newcomer was ever taken. So a ledger with a full or draining member, and only a slow node to go to, stayed
where it was, and went on refusing writes if the member was full. A slow newcomer is now taken when it is the last that could relieve such a member.

**ca8cceb, a removed agent dismisses its executors.** It dismissed them all as soon as it saw the map, though it is assigned each slot until
a successor serves. Where the other machines were busy, that left slots empty for seconds. It now hands them over as a drained one does, and has tests.

**6c8ca2c, calling a key early only on a recent date.** It had three faults, and has been [replaced](wrong-clocks.md#keys-just-after-a-jump).

- It covered the 400 and not the 410, which a thawed leader gave in the same way if the clocks had been set back.
- One fresh vote made the date count as current, though stale votes from the same thaw could still outvote it.
- While its date was stale, a leader took keys from any future. Their dates would be refused to everyone once they were forgotten.
