# What a deploy may change

## The problem

An independent check dropped a mutation in one deploy and brought it back with a guard in the next. A retry was then
applied twice: the guard is part of a receipt's name and chooses its ledger. We did refuse a change of guard, but compared
only with the code that was running. The same check redeployed a set as a counter, and its data vanished without a word.
Lowering a feed's `keep` is worse, as the next append destroys entries.

## Guards

| Option | Verdict |
|---|---|
| Compare with the five deploys kept for rollback | Six deploys get round it, and so does one rollback, which forgets the deploy that it leaves |
| Look for a receipt under the old guard as well | Needs an atomic step across two ledgers, on the path of every write, for a rare event |
| Remember each mutation's guard for ever | Right, but the map grows with every rename, and a name is never free |
| Remember it until a time on the wall clock | Clocks that are a day fast for a moment would open the hole again |
| **Remember it until a controller has watched twice a receipt's life go by on its monotonic clock** | Chosen. A restart only makes the wait longer |

No flag overrides this, since exactly-once is promised to clients, who are not the ones typing the flag. A mutation that
becomes a query is refused too: its retry would get a 200 for something that was never applied.

A key that is retried against a renamed function gets 409 if the guard is the same. We thought of answering with the first
outcome, but `like` and `unlike` take the same arguments, and a key reused between them by mistake would then lose a write
in silence. Under another guard it is another key, as documented, so the refusal says to use the new name for new requests only.

## Families

A family's last declaration is remembered for good, as its data is. The flag names the family. A bare `--force` ends up in
a script and then covers everything, including a family that a racing deploy has just added. A rollback needs the flag too:
going back from `keep: 1000` to `keep: 10` destroys as much as a deploy would.

`hence dev` does not go ahead by itself. It attaches to whatever cluster `--dir` names, and an editor that saves halfway
through changing `1000` to `2000` would destroy a feed.

## Declarations that the deploy did not see

At first only the top level's declarations were compared, and we listed that as a limit. An independent check showed what it cost.
`feed("fd", { keep: 1 })` inside a function destroyed a feed after a plain deploy. A read of a family that a function had declared made
the cache server close the executor's connection, which failed every other call that waited on it. Each executor also took its
manifest from its own run of the top level, so a `keep` that depends on the date got round the comparison too.

| Option | Verdict |
|---|---|
| Tell the cache server of late families | Cures the stop, and not the loss |
| Forbid declarations after the top level | Misses a top level that varies |
| Fix the clock and the random numbers of the top level | Every executor would draw the same "random" values |
| Refuse to load code whose top level has changed its mind | `counter("likes" + year)` would stop the whole app at New Year |
| **The bundle carries the manifest, and any other declaration is unusable** | Chosen. Only the calls that use it fail, with a 422 that says why. The manifest is under the code's hash, and guards come from it too |

A feed could be declared with several values of `keep`. A deploy could then move an id from the higher to the lower, and no comparison
would see it. So a feed now has one. Letting the highest win was the alternative, but one file that left `keep` out would then have made
a feed grow for ever, in silence.

## What is left

Restoring the registry from an old copy forgets the deploys since, and so what they declared.
