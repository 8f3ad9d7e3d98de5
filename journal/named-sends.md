# The app names each send

**The problem.** A restored cluster runs again the jobs that waited at its moment. A request that such a job sends must have the same `Idempotency-Key` as before, or a customer is charged twice.
Hence made the key from the job's cause and content. After [several fixes](bugs/restore-sends-under-a-new-key.md), a job with `ctx.now()` among its arguments still gave one charge two keys.

| Option | Result |
|---|---|
| Name a job by its cause and arguments | 281 lines in two files, and up to three runs of a job. Wrong if the arguments have a date |
| Name it by its place in its run | Not built. The order after an `await` depends on what is cached |
| Hash the request's bytes | Not built. Two charges that are meant to be equal would be taken for one |
| Use a random key unless the app gives one | Not built. The default would charge twice |
| **Throw unless the app gives one** | Chosen. Only the app knows which two requests are the same |

Jobs' ids are now random. A request that was stored with no key still leaves with its job's id, which `stored::waiting` checks.

**What it costs.** Apps that send must add a header. An app can still choose badly, as with `ctx.uuid()` inside a job; the guide says so.

**Tests replaced.** The four tests of `sends/causes.rs` checked derived keys. `sends/restores.rs` makes the same comparison across a restore with the app's keys, and adds the dated job, which was an expected failure.
The apps of the other tests, the simulation and `hence-check` gained the header, and two assertions now expect the app's key in place of the job's id. So did six outside programs: `history/lib/app`, `send_response_cut_in_silence`,
`refused_sends_vanish`, `watches_under_faults`, `restore_sends_again_under_new_key` and `reports/lib/outside`. None of these changes has had an independent check yet.

The simulated `a_request_that_was_claimed_before_a_pause…` began to fail, and did so with 4 seeds of 16. It gave the pause 200 ms, but its operator picks controllers at random, and had first asked one that does not run: the map was not paused.
It now lets the claim's answer through in the millisecond that the pause is acknowledged, which is what the guide promises. An independent check by a model found that as strict.
