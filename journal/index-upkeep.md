# The upkeep of indexes

## The problem

Independent tests of 424dc34a found 27 bugs in indexes and streams. The entries' design was sound. Most bugs came from one assumption: that upkeep can be an app's ordinary job, one for each write, under a call's limits.
So renewals filled the disks, a busy record's sweeps never caught up, and one large record kept its neighbours' entries for good.

## Sharing sweeps

| Option | |
|---|---|
| Remove the old date's job when a key is renewed | A renewal is blind, so it does not know that job |
| One timer that scans each index | Its cost follows the data, and not the writes. Erasure would wait for a whole pass |
| Share every put's sweep, by key and second | Every indexed write would be fenced within a second or two, and would run again under load |
| **Name a date's sweep by its key and a rounded time. Keep a put's own sweep, but have it hand a backlog to a shared one** | Chosen. A request's fence is at least 15 s away, and only sweeps have near ones |

A shared job is a field that many records put. One that put it after its step would leave it there for good, as the step has a receipt. So each such record is fenced, and the sweep waits for a snapshot at that fence.

**A wrong guess.** The first design had an early sweep read only the date, and stop if that was later or gone. But a map can expire and begin a new life between two looks, and then nothing shows that its old fields have gone.
A life's end is remembered for only 30 s, and jobs can be later than that. So an early sweep goes through the whole key. That is 4 to 8 passes in a key's life plus 30 s, whatever the rate of renewals.

| Debug build, on four busy cores | 424dc34a's release build | Now |
|---|---|---|
| 300,000 renewals of 100 keys, with 48 MB of disk | The cluster stays full | Writes are taken |
| A map of 10,000 fields, renewed 100 times a second | Every core, from 35 s on | 0.9 cores at first, and 0.8 later |
| One record put 500 times a second, after a pause of 20 s | No sweep ever ends | None is due at the end |

An executor of level 1 would take an early sweep for the last. So until an upgrade is finalised, each date has its own job, as before. Jobs that 424dc34a left run as they are.

## Dividing

A sweep that fails becomes one for each key, then one for each index, and then takes a quarter of the lines. Halving the keys was tried first. With 24 records of 200,000 objects it had not ended after 90 s on a loaded machine, as each failure costs a second of CPU and several reruns.
Any failure divides, and not only a broken limit: the parts are bounded, and the executor need not tell errors apart.

## A build's race with a delete

| Option | |
|---|---|
| A sweep that finds the index unbuilt runs again after 30 s | The old way. A second build's call can outlast the first build's mark |
| Sweeps also run again for 30 s after a build's end | Every write after each deploy would have two jobs |
| **A build's call schedules a sweep of what it has added** | Chosen. It is the rule that puts follow, and erasure no longer waits 30 s during a build |

This gives back a gain of [the first version](indexes.md#sweeps-that-had-nothing-to-remove), where builds with such sweeps did 37,000 to 55,000 records a second, and 54,000 to 71,000 with that and two other changes. It has not been measured again.

## A page that is not built

A throw was a final 422. Functions cannot scan a family, so a page cannot do without its index. Ending the call at once would break the apps that catch the error, as the guide allowed.
So the page still throws, and a request that then fails is refused in place of that outcome. Its gateway holds it for up to 5 s, and gives it newer code if there is any. A mutation first asks for its receipt.
At level 1 the refusal is `unavailable`, and a page in a callee elsewhere or in the slow lane still gives a 422.

A build renews its mark in the map every 8 s. A controller's node builds what has had no new mark for 24 s, or 45 s after a closing. `hence storage delete` is fenced at those 45 s.

## The simulation

`--focus indexes` has an app of its own, as the usual model knows neither entries nor hidden jobs. It passed 140 seeds. With each date given its own job again, 4 of 8 seeds failed. With a retirable map's puts spared their sweeps again, 1 of 8 did.

## What is left

- A build that is taken over begins again from its first id, and holds the ids in memory.
- An import from a pipe or in parts closes all its app's indexes. One from files reads them once more, to learn their families.
- A function that can reach a top level's time is refused, even if it never reads it.
- Builds call through the public gateways, so a certificate of the operator's own needs two variables.
- `hence storage delete` removes a lost id's line with its record, so a stream cannot give that deletion.
- A page makes a string of each member, each put that replaces a record is a job, and one list lies on one range.
