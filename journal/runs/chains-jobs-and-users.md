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

The first fix stopped the accident only. [A second check](#a-second-check) replaced it.

## Left open

Each of the first three has a line among the [known issues](../../docs/known-issues.md), and a test that is expected to fail.

- **Users' shares in a ledger's outage.** With one of two ledgers frozen, 47 of 100 writes with the app's key got a 200, and 19 of 100 with no credential.
- **A query after a long chain** trades its references for a snapshot above a stalled frontier. This was shown with a scripted executor only.
- **An export that is imported twice** brings back steps that have receipts. 300 jobs and a timer stood still.
- A failed `JSON.parse` of a secret quotes its first word to the app's developers. The guide says so.
- By reading: a `cron` whose pattern a deploy changes runs at once, if the new pattern has matched since its last run.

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

## A second check

Another independent check read the fixes and test changes above, up to 2cc64dfc, and took up what they had left.

| What was wrong | How it showed | The fix |
|---|---|---|
| **Lost jobs.** After a pause, an import still replaced waiting jobs, and those scheduled while it ran | 1,000 jobs that were acknowledged during an import were not all there after it | The app must be stopped and have no job. Ledgers put off writes of its jobs from before that check until the import is over |
| **One key counted twice.** A key is scoped to its guard's value, and under a lower-casing schema "Ada" and "ada" have one value. But only the first receipt's name had a move in it | A scripted ledger got two names | A client's key keeps its plain name through the first move |

Waiting out the limit on a request after the stop would take 30 s, and still let a frozen executor's write in. Ledgers' closed times do not show that a round in flight has ended, so the command
has each ledger save an empty record. Merging buckets would take an import that adds fields to a map, and was not tried.

Seed 2020 of `--focus guards`, with its 410 in place of 409, fails on a build from before dd5127ac and passes after it. That commit's test now has an expired key too.

| Run | Result |
|---|---|
| 24 seeds from 2010, `--focus guards` | Passed. A first run was cut off by its time limit |
| The same, `--focus jobs` | **Seed 2015 fails**, before these fixes too: 14 timed jobs are overdue |

In seed 2015 the clocks stay scattered, and the controllers' median keeps moving between the true date and 20 s later. The check goes by the later date. One store is mostly told the earlier, by which
those jobs are not yet due. Why the median moves, and why no other replica stands in, were not traced. The check is unchanged, and the seed is a known issue.

| Change | Verdict, by reading |
|---|---|
| dd5127ac: `refuse_for_date` | Sound. Its question saves nothing, and a restart clears the refusal that it keeps |
| 4bf53962, b9e727f7, df3ce6a1, faa68384, 7b8e1ccf | Nothing found. Their tests only gain cases |
| 5a6f87f6: `under_faults` | The same faults and assertions |
| 07ab8248 and e614c361, which 9e22b4b5 records | The simulation only gains faults and checks. The benchmark now takes "timed, beside those" after the stores have come to rest, which is the easier case |
| 7450fecc | Still an exact count |
| 9b8e2cdb | It changes no test. Nothing found |
| c010eb99 | As strict. `diff` compares the links themselves |

This check changed three tests in `end_to_end/jobs.rs`, which now stop the app round an import. `an_export_has_the_jobs…` also expects a refusal after a pause and after a stop.
