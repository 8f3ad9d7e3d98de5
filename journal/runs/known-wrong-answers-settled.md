# The known ways to a wrong answer, settled

Six were known at fa4691e3. Three are fixed. No cluster could tell the other three, and each is now [an assumption, with its argument](../../docs/guide/guarantees.md#what-no-cluster-could-tell).

## A held-up clear

During a family's deletion, ledgers refused every write to it but a clear, so that a batch of expiries would not hold up other families' keys. A ledger that had not heard of the deletion's end
therefore saved an old clear, while another might have saved a write to the redeclared family. `rule_880_a_ledger_that_has_not_heard…` scripts the first half, and the clear was saved.

| Option | Verdict |
|---|---|
| Deploys wait until the ledgers have heard | One more wait that safety would rest on, in deploys and rollbacks alike |
| Refuse clears too | Safe, but an interrupted deletion stops every expiry that shares a bucket |
| That, and dispatchers drop the family's expiries | One that has not heard of the end would drop new ones |
| **That, and dispatchers pass them over** | Always safe. They read the buckets again when they hear of the end |

## Jobs that were imported twice

The mark that an app has run a job came after 03ac5f14, so an app that ran all its jobs before the upgrade had none.

| Option | Verdict |
|---|---|
| Note it when an older map is read | It needs a new format, and misses clusters that have upgraded already |
| Refuse older exports | They would no longer open, and a new export of old folders has the same jobs |
| Only an app with no data takes jobs | Safe, as nothing is left of what its jobs did. But a timer's first write would spoil an ordinary move to a new cluster |
| **That, only in a cluster that has been restarted or restored** | No other can have run an older build |

## Murmurline's older posts

A deletion erased what the account's lists named, and its outbox's newest 200. A function cannot list a family's ids, so only `hence each` can find the rest. `migration.ts` adds them to the lists, and erases them
if the account has gone. It shares a guard with `erase`, or a deletion could end between its read and its write. An operator must run it once.

## Id packages

Each of 29 uses of 18 packages was deployed on fa4691e3, and made two ids in each of 300 mutations, from 16 clients.

| Result | Packages |
|---|---|
| 600 different ids | uuid (v1, v4, v6, v7), nanoid, ulid, ulidx, cuid2, bson, bson-objectid, uuidv7, short-uuid, shortid, typeid-js, short-unique-id and hyperid. The first three also after a use at the top level |
| Refused at the deploy, for a missing module or global | cuid, uniqid, ksuid and xid-js |
| **290 different ids**, and a warning in the log | @sapphire/snowflake, whose ids are a time and a counter |

Snowflakes need a worker's number for each generator, and each call is one. [The options for refusing them](../bugs/seeded-ids-repeat.md#counters-and-seeds-that-are-not-random) are no better than they were.

## Failures traced

| What failed | Cause | Now |
|---|---|---|
| `Hence-Load`, for a cluster on one core | It had always been the whole host's load, as on 282b1eab. The check of it passed only while the host was full too | It counts the node's own cores |
| `a_job_that_always_runs_out_of_time_fails` | Beside 40 busy loops on two cores it failed four times of four. In the three that were read, `hence jobs` or the import's check failed: they read the buckets in 136 trips, each on new connections, and the test's history is 4 s. We had guessed at the job's own clock | Ten trips. It passed four times of four there |
| `neither_a_change_of_shards_nor_a_frozen_relay_makes_misses` | Any change of messages acts as a new seed, and 10 of seeds 2 to 41 fail. Seven have 121 to 297 misses, against a limit of 100. In the one that was traced, no cache lost a key: the stalled machine's gateway sent 27 calls to the others, where each missed its 11 keys. In three an edit is late; in the one traced, the simulated operator asked a controller that does not exist three times | **Not changed.** Its own seed passes. A test of the keys that caches keep now stands beside it |
| Timed jobs while clocks disagree | A dead machine's clock counts only at controllers that knew it, so one that restarts has another median for good. A store that hears only that one goes by its date. This is one cause. In the lost seed the median kept moving, as it would if two simulated clocks shared an address, and so a vote; that was not confirmed | Scripted as an expected failure. To let such votes lapse would give a few wrong clocks the date whenever machines are off |

300 responses of 1 MiB at once [took too long to save](the-write-path-checked.md#on-real-processes) on two cores, so their claims ran out and the requests left again. That is within "at least once", and is now a known issue.

## Changed tests

These had not been checked. Every assertion and test that was removed from 03ac5f14 to fa4691e3 was listed, and the rest had been.

| Change | As strict? |
|---|---|
| 8b6b5ffe: the driver's balancer, whose band went from 43-55 to 72-92 | Yes. Loads rose by 25/15, which makes the old band 71.7 to 91.7. Without weighing they would be 67, 67 and 133. But it no longer evens out machines below 65%, by design, and no test says that it leaves those alone |
| d00f2498, 415687fa: three tests of dividing cores, and one of extrapolating | They went with their mechanisms |
| 157f256d: a saturating sum of waits, with a new test | Yes. It only times packets |
| 72b4bba8, f699e2c2, ae66e042 | [Checked before](the-last-changes-read.md) |

## Runs that failed

| Run | Cause |
|---|---|
| The first form of `an_unfinished_deletion_holds_up…` | It waited for a family to be empty, to which the app's timer had written |
| Three forms of the timed jobs' script | They killed agents, which share nodes with controllers; killed gateways, which share their addresses; and took a query that threw for one that had answered |
