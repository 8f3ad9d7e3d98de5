# An independent check of chains, jobs and users

The write path's changes from 2da118bd to a0af0071 were read for ways to lose a write, apply one twice, break a guard, answer wrongly
or leak, and the likeliest were tried. The check wrote none of that code, but did write the fixes below. All ran on three cores of an overloaded host, in a debug build.

## Found and fixed

| What was wrong | How it showed | The fix |
|---|---|---|
| **Lost jobs.** An export has `$jobs` by bucket, and an import replaces whole ids, so it dropped unrelated jobs of the cluster that it went into | 3,000 acknowledged jobs waited. After an import of some 300 others, 2,897 did | An import refuses such lines unless an operator has paused the app's jobs |
| **A broken guard.** With no user, `guard: "$user"` took its value from an argument of that name, which a caller with no credential chooses | 7 of 30 calls passed a limit of 5 | Its value is then `null` |
| **A broken guard.** A retry follows the move that its first attempt saved. If a deploy had removed the schema meanwhile, the function ran under that old guard | A scripted ledger | It moves on, as a job already did |
| **A wrong refusal.** A key that was reused with other arguments, under a computed guard and after the clocks had jumped, got 400 and not 409 | `hence-sim 1 --from 7700013 --focus jobs` on 5a6f87f6 | The computed guard is asked for a receipt first |
| **A leak.** A secret with `/`, `+` or a quote was logged whole if it stood in a URL's query, or in JSON within JSON | 2 of 22 ways to log or throw one | Those spellings are struck out too |
| `hence jobs --pause` returned while a frozen gateway still had a lease, and a gateway with none still started the jobs in its queue | It took 0.8 s under a lease of 4 s; a scripted gateway | It waits as a revocation does, and the queue is dropped |
| `hence secret` and `hence auth` did not allow for a long lease before they gave up | Reading | One list of the edits that revoke |
| A call behind its user's stalled calls waited for as long as they did, and not 5 s | A scripted gateway | A sweep |

The first fix stops the accident only. An operator who pauses jobs and then imports still replaces buckets, as the refusal says.
To merge them would take an import that adds fields to a map.

## Left open

Each of the first three has a line among the [known issues](../../docs/known-issues.md), and a test that is expected to fail.

- **Users' shares in a ledger's outage.** With one of two ledgers frozen, 47 of 100 writes with the app's key got a 200, and 19 of 100 with no credential.
- **A query after a long chain** trades its references for a snapshot above a stalled frontier. This was shown with a scripted executor only.
- **An export that is imported twice** brings back steps that have receipts. 300 jobs and a timer stood still.
- A failed `JSON.parse` of a secret quotes its first word to the app's developers. The guide says so.
- By reading: a `cron` whose pattern a deploy changes runs at once, if the new pattern has matched since its last run.
- By reading: where a schema lower-cases a guard's argument, one key with "Ada" and then "ada" counts twice, and gets no 409.

## Where nothing was found

| Part | How it was checked |
|---|---|
| Chains: links that are retries, throw, are refused or are judged out of order; failovers; packed views and tokens | Reading. 1,500 calls from 40 clients through a memo, versions and a feed; records of 8 MB among small ones |
| Chains together with computed guards, schemas, jobs, a timer, barriers, users and copies | A new test in `end_to_end/busy_guards.rs`. It records 32 clients' answers while executors freeze and die and ledger nodes freeze, and holds them against the state, and again after a restore. Three runs |
| Jobs: steps' keys, expiry of receipts, deploys, restores | Reading; 330 jobs near the limit on arguments; an export into a new cluster |
| The table of access, users' keys, errors, `hence top`, the client's renewal of tokens | Reading. An end user learnt nothing from any of the 22 probes. Traces were only read |
| `hence secret` with a frozen gateway | It waited 5.0 s under a lease of 4 s. No real partition was made |
| Copies of a call, the sender thread, d4e6c8cb and f0bb9925 | Reading, and the existing end-to-end tests of the first two |

## Runs

| Run | Result |
|---|---|
| 60 seeds from 7700000, `--focus guards` and `all`, on 5a6f87f6 | Passed |
| The same, `--focus jobs` | **Seed 7700013 failed**, as above. The run was cut off by its time limit after 32 seeds or more |
| `--focus jobs` and `guards` after that fix | Passed. The call that had failed gets 409 |
| The first test of the moved retry | It passed without the fix, as it looked at the wrong attempt. Corrected, it failed without the fix |

## Changed tests

| Change | Verdict |
|---|---|
| b4eb4285: a run on unsaved writes is checked only once it counts | As strict for all that a client sees. A run that is saved, and was never seen stamped, fails the seed. The leader's own assertion of rule 3 had left links' verdicts out, and now has them |
| 0b5fc769, 04693441: some requests compute guards, and `Shifting` reuses no key | As strict. Such a key is rightly new, and the other functions still reuse theirs, which found the wrong refusal above |
| 44cab645: backups must hold jobs' records too | As strict: still an exact comparison |
| f034cdfe: slow senders | Stricter |
| 5ca0f211, b44b749d | The same steps and assertions |
| 81d32fd8: tests of compression | They went with their code |
| a1ae945e: what a memo's `ctx` lacks | Still an exact count |
| 24369f85: callees that wait | As strict. The 422 that it pinned was a bug, and `greedySiblings` has the remote case |

This check changed two tests. `a_job_that_keeps_throwing…` pauses jobs round its import, and the faults of `busy_guards.rs` moved unchanged into a function.
