# A backup confirmed guesses at a password

**Found by** an independent test of retries and guards.

**How it showed.** The backups of unrelated clusters shared eight bytes for each sign-up with the same password, which the app stored only by PBKDF2.

**The cause.** A receipt's fingerprint was a plain hash of the function and its arguments.

**The fix.** The client's idempotency key, which is stored only as a hash, is part of the fingerprint. With no key, the arguments are left out. The cluster's secret would not have served, as a backup has the map.

**What is left.** A key that can be guessed gives no protection, and guesses can be confirmed for as long as a restore needs nothing but the backup. A restored cluster must give a retry its outcome, and other arguments a 409. So whoever has the backup can restore it, and try guesses. A secret that is kept apart would end that, but its loss would cost the restore its 409s. A slow hash of all arguments would slow every mutation. An independent review pointed out that a function could ask for one, or leave named arguments out of its fingerprint. Neither has been built, as an option leaves the default as it is. Nor can a shorter fingerprint serve: the share of wrong guesses that it lets pass is exactly the share of other arguments that get a wrong outcome in place of a 409.

**The cost.** A 409 takes one more trip to the ledger, which asks for the earlier form.

**Tests.** `a_receipt_confirms_no_guess_at_its_arguments_without_its_key`.

## Leaving the fingerprint out of backups: built, and taken back

643f62ab has the code. A receipt whose key was no UUIDv7 went to the backup with no fingerprint and no outcome, and its retry got 410 after a restore. The backups' own tests were changed to accept that, and passed.

The whole suite then failed twelve more. The wrong guess was that only a restore reads receipts from a backup. `hence ledger recover` does too, and promises to lose nothing: five fault tests of lost ledgers got 410 for writes whose clients were still retrying. Four series of seeds failed as well. So the fix made a fault cost answers, for every client with UUIDv4 keys, which leak nothing. It was taken back rather than loosen those tests.

It also left a hole. A request that computes its guard has a first receipt that is *named* by a hash of its arguments and its key. Leaving that out would let a retry apply twice after a restore, if a deploy had changed the guard's value.

A narrower form is untried: the executor could mark the keys that are no UUID of any kind, and only those receipts be stripped.

**What stayed.** That first guard is a hash of the arguments with no key in it, and each such entry took it to the backup, even under a random key. Entries without writes now leave their guard out.

## A salt from the cluster's secret: what ended it

The first fix's claim that "a backup has the map" was out of date: a backup's maps have their secret zeroed. So a secret that backups lack already existed.

| Option | |
|---|---|
| Strip only keys that are no UUID | Clients would see the same as with a salt, but the first receipt's name would still be a hash of the arguments, and so would its line in an export |
| Encrypt fingerprints and names on their way into the backup | It covers older receipts too. But a restore then needs a name made of the key alone, for which a receipt has only 32 spare bits |
| Salt every key | A restore would lose every outcome, though random keys leak nothing |
| **Salt the keys that are no UUIDv4 or UUIDv7** | Chosen. The cluster answers as before, and a restored one answers 410 |

The section above is wrong that `hence ledger recover` reads receipts from a backup. Those five tests end in a `hence restore`.

The gateway makes the salt, so executors never hold the secret. The cost is one BLAKE3 block for such a call, none for a random key, and one more trip to the ledger for its 409.

**The first receipt of a computed guard** is now named by 64 bits of the key alone, and 40 of the salted arguments. A restore and an export keep only the first part, and each attempt looks for that name too.
So a retry is refused there even if a deploy has changed the guard's value. At first every such receipt became a 410, which also refused a request that had saved only its move by the restore's moment. A move is now kept, unless its key has come with several arguments. The attempt also looks for the name that an earlier release gave, which is sent and never saved.

**What is left.** That receipt's ledger is still chosen by the unsalted arguments, so a backup of N ledgers rules out all but one wrong guess in N, under any key. It confirms none. To choose by the key would hide the receipts of
an earlier release from retries that span the upgrade. Receipts that an earlier release saved stay as they are until the backup drops them. A function that returns its password puts it in the backup.

**Tests.** `a_restored_cluster_confirms_no_guess…` on real processes, and three in the executor's `receipts`, which replace the expected failure.
The tests that restore a cluster expected an outcome under keys such as `first`. They now expect that under UUIDv4 keys, and exactly 410 under the others. The simulation allows a 410 after a restore for a key with no date whose receipt is in the snapshot.

## The key chooses the first receipt's ledger

That closes what the last section left. The guard that a ledger sees for such a receipt is now a hash of the key and the user. Nothing is written under it, so it never kept anything apart. Names and fingerprints are as they were.

| Option | |
|---|---|
| Choose by the salted arguments | A restored cluster has another secret, and would look in the wrong ledger |
| Begin under no guard, as a mutation that has gained one does | One key could no longer serve two values of the guard, or two functions |
| Keep the ledger, and have the backup hide it | Each restore would need every such receipt in every ledger, and stamps name their ledgers too |
| Choose by the key, and always ask the old ledger first | A third round for every such call, for good |
| **Choose by the key, and ask the old ledger only while it may know the key** | Chosen |

These were compared by reasoning, and none was timed.

An upgrade from an earlier release stops every node, so the old ledger's answer cannot go out of date. Whether it must be asked is the question that [adding ledgers](../adding-ledgers.md) already answers. So a map that an earlier release stored gains a
`rerouting`, which controllers fill from the same reports: the dates of the keys that had been taken, and when their receipts had all expired. A cluster that this release has founded never asks.

**The cost.** After an upgrade, a call with a computed guard takes one more round: for a receipt's life if its key has no date, and otherwise only if the key's date is among those of the old keys.
A move that is found in the old ledger is saved again in the new one. If the old ledger may have forgotten the key, the new one is only asked.

**What is left.** Receipts that an earlier release saved stay in its backups. A guard's own value is hashed with no secret, as every request with that value must reach one ledger, after a restore too.

**Tests.** Five in the executor's `receipts`. `a_call_to_6e8331e6…` opens that release's folder, changes the guard's value, and retries. It passes without the question too, so both ways must lead to one of its two ledgers.
So the question was checked once on real processes: 527333a6 saved 24 calls in four ledgers, and they were retried after an upgrade and a change of the guard's value. The count stayed at 24, and rose to 43 on a build that did not ask.
One seed in seven now begins as after an upgrade, though with no old receipts.
