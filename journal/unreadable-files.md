# Files that cannot be read

## The problem

An independent check gave a ledger a log whose frames passed their checksums and did not decode, as after a change of
format. The node deleted it without a word, acknowledged writes read back as absent, and `verify` passed. Loading had one
answer to everything that it could not read: that is the end of the file. [rot](rot.md) knew of one case, a damaged length,
and left it as beyond the promise. That was the wrong guess: a change of format harms all three disks at once.

Three scripts in `ledger/tests/ledgers/unreadable.rs` failed first. In two, a saved request was applied again.

## Telling a torn write from damage

A torn write was never acknowledged, and must cost nothing: after a loss of power all three members may have one. Damage must
never pass for a shorter log. The bytes can look the same, so the node needs evidence of what was synced.

| Evidence | Shows | Misses | Costs |
|---|---|---|---|
| A checksum that holds | A frame that does not decode was written whole | All other damage | Nothing |
| A sound frame further on, found by a tag in its header | Any damage before it, to lengths too | The last frame; a file cut short or gone | 4 bytes a batch |
| A mark after the frame, written after the sync | The last frame too | A file cut short or gone; a lost sector, which takes the mark with it | A write |
| A length at the start of the segment, or in a file that is synced | Nearly all | | A second page, or a second sync, in every commit |
| A length in a file of its own, not synced: the **watermark** | All of these, and a segment that is gone | What the kernel had not written back when power failed | A write |

The first two and the last were taken; the others were reasoned about and not built. The watermark is written after the sync, so
it may say too little but never too much. Tables and copies need none of this: they are now written as a draft and
renamed, so any flaw in one is damage.

## What a node does about it

Damage in the middle of a log is a gap, and gaps were already refilled. The danger is a lost **end**. Stopping the node would
have been safe, but needs an operator for what peers can mend. A flag in `Standing` would have to be saved, and cleared at the
right moment. Instead the disk takes a new id, for that ledger alone, before anything is removed. Recovery already refuses to
trust a log unless some member has the disk that the epoch names, so the protocol did not change. With a sound peer the member is
refilled; with none the ledger waits and says so.

A damaged file stays in use for what can still be read, and is renamed where it would have been deleted or reused. `verify` names
such files, and passes once there are three whole copies again, since that is the question that it answers.

## Formats

The label had a version, but inside a frame: a change to frames would have read as a damaged label and an empty disk. Each data
folder now has an empty file whose *name* is the version, which no flipped bit can change. The ledger's includes a
fingerprint of the types that it stores, since those are wire types, and people change them without thinking of disks.

An earlier build ignores these marks, and would delete the new logs as unreadable. So `cluster.json`, which it does check, has a new
version too.

**Not done.** If power fails, and the last frame then rots or the file is cut short before the node next starts, a watermark that was
not written back cannot show it. That disk passes for an old one, which the other two members cover. No folder is converted from
one format to the next. A read error still stops the node.
