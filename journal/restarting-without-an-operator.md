# Restarting without an operator

## The problem

An independent check restarted a whole cluster except for one storage node. Nothing was served until an operator had run
`hence ledger recover` once for each ledger that the node belonged to. The promise of progress said that any two machines may be
lost, and did not mention this.

The wait is rule 7. A member that has restarted cannot tell whether its disk is an old copy, so a recovery believes a member that
never stopped, or the longest of all three. Two disks that were both rolled back look exactly like two good ones.

The simulation knew of the wait and stepped round it. Three in four rounds that destroyed a machine restarted no other ledger node,
and the rest had an operator who ran the command as soon as it was asked for.

## Options

| Option | Why not, or why |
|---|---|
| Always go on from two | It gives up the promise that any two disks may be bad, rolled back ones included. Restoring virtual machines from snapshots is common, and the loss would be silent |
| Have a timer run `hence ledger recover` | That command goes on from **any** log, even an empty one, guesses the reservation, and voids what a late member knows to be saved. It is right only when a person knows that the disks are gone |
| Ask the stores how far the ledger had got | They show that a log is too short, but not that it is long enough: a write is acknowledged before any store has it |
| A setting: go on from one member | Enough in principle, if disks never roll back. But rot in a log's last frame looks like a torn write, so one flipped bit would lose an acknowledged write |
| **A setting, off by default: go on from two that have their own disks** | Chosen. It needs only one of the two to be sound, so it bears a rolled-back or damaged disk as well as the absent one |

The argument is in the header of `crates/ledger/src/absence.rs`. The next epoch is an ordinary one: nothing is forced or guessed.
Safety does not depend on the length of the wait, and the simulation runs with 1 ms too. The time counts from when the second member
answers, not from the first, or the slower of two booting machines would use up the third's chance.

**What we nearly missed.** etcd is a disk too. A restored map can name an epoch whose two members were down when it ended, and they
would fork the log by themselves, where before they waited for a person. The operator cannot turn the setting off first, as it is in
the map that is restored. So all ledger nodes are asked during the wait, and one whose disk has a later epoch calls it off. If every
such node is down, that is a rollback, and the guide says so.

## What the simulation showed with no operator

Half the seeds now have none. Whether a ledger may wait is decided from the true state of processes and disks, and not from what the
ledger says, which would excuse any stall that came with a message.

We expected stalls in recovery, or among controllers and stores that start beside a missing machine. The one that appeared came from
the operator's other, quieter help: calling off drains. If stores were being drained and others were then destroyed, repair had nowhere
to go, and ranges stayed on one or two disks for good while draining stores stood idle. It failed 40 of about 6,800 seeds.

Placement now suspends an operator's drains while the other stores, spares included, are too few for three copies in two zones. It
says so in `hence status`, and resumes them when stores return. We did not instead let only repair use a draining store: moves to
draining stores are called off, and replicas on them moved away, so each of those would have needed an exception.

With that fixed, 20,000 new seeds passed, and 8,000 more at 8f693d2. The widened simulation does see the original stall: with the
setting on but made to do nothing, 24 of 200 seeds fail. Of 44 final restarts that we counted, 21 ended in a wait that the promise
allows, so about half of those trials test the explanation and the member's return, and not service without it.

## A longer log that came too late to count

Seed 41000166 at `13c169d`, one of 24,000, lost a published record. One member's disk had been rolled back. Another's newest segment
had been cut short at a frame's end *and* its watermark zeroed, which leaves no evidence and so is a rollback too. That is beyond what
the setting promises, but the third member had answered with the whole log 2 ms **before** the two proposed, and was even one of the
new members. Being sure was never taken back. That is right when a member that never stopped vouches for a log, and wrong when it rests
on two restarted ones. It is now withdrawn if a member shows a longer log.

We did not make an unreadable watermark count as a lost end. Losing power can tear one, segments roll over on all three members at once,
and a power cut could then leave no disk that the epoch names. The simulation was meant to harm only one machine's disks undetectably
when the setting is on, and by oversight could harm a second in this way. It now spares the watermarks of the others.
