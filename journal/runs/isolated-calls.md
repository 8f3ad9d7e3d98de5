# An independent check of isolated calls, shared writes and old tokens

By someone who wrote none of them, on 50720c36 in the dev profile. The cluster of twelve nodes, and its clients, shared three cores. The drivers were scripts for Node 20, and were not kept.

## On real processes

| What was tried | Result |
|---|---|
| 300,000 mutations for 300 users, 48 at once, through 18 npm packages. Each waits for a read half-way, 3 in 10 a cold one, in the function, a memo or a callee | All answers were Node's, and their counter was 300,000. The executors' anonymous memory went from 34 to 37 MiB at 10,000 calls to 37 to 40 at the end |
| Apps that 282b1eab deployed, opened by this build: each method and option of its reference, methods as callbacks, lazy modules, weak maps, `Error`'s settings, its receipts and a token | Unknown options throw, as the changelog says. **[Ids from some packages repeated](../bugs/seeded-ids-repeat.md).** The changelog lacked waiting async functions and resizable buffers |
| 3,640 random programs with 44,370 calls and 206,466 misses: pages of sets and maps, callees that throw, run side by side or compute for long. 69 kills and pauses of executors | All agreed with a model, and none needed a retry |
| Callers that hold memory while their callees miss | **[A saved 422](../bugs/callers-of-cold-callees.md)**, in one of three cold tries |
| 1,500 retries with random spellings, half under a guard; 757 had the same value | Each got its outcome, and each other one 409 |
| `onlySeen` with 120 tokens, up to 8 s old with a history of 6, half joined from 25 writes | No seen add stayed after a 200, and no unseen one went. 17 got 400. **[With a throw, those got a 422](../bugs/error-after-an-undecided-remove.md)** |
| The client, with 40 calls waiting and another cluster's token in its session | 17 reported `bad_token`, and the rest were answered. **It ignored an unknown option**, so `{ key }` for `{ idempotencyKey }` applied a retry twice |
| 100 races of six `addOldThreads` for one id, as a thread or a reply | One winner in each |
| 16 forms of one `tsconfig.json` | 13 meant the same. One in a Markdown fence was refused by name, and an empty one counts as `{}`. One was lost to the driver's own quoting |

After the three fixes, the ids, cold callers, retries, tokens and races were run again, with 2,705 more programs under 16 faults. Only the client's unknown option still failed.
The fix for callers failed one older test, which had pinned the bug; [its replacement](../bugs/callers-of-cold-callees.md) is not among those checked below.

## In the simulation

The series `--focus callees` is new. Its seeds 0 to 199 passed, with 71,307 answers and 18,453 faults. Of seeds 0 to 19, seed 6 fails without rule 570.
All 20 fail without rule 571, and 8 without only its half in `overlay.rs`.

## Tests that others changed

| Commit | Test | Verdict |
|---|---|---|
| 1f258c54 | Five in `sharing.rs` that counted runs in a module's variable were deleted. `a_request_that_waits_on_nothing…` kept a count that is now always 1 | **Weaker.** Runs are now counted by the log, and the faults are back in `what_a_call_leaves_in_a_module…` |
| 1f258c54 | `a_memo_is_shared_and_its_parts_may_outlive_it` | **Weaker:** no part outlived anything. Fifty waiting calls now hold them |
| 1f258c54 | `a_result_does_not_outlast_a_top_level…` was not touched | **It had lost its fault,** as a stack overflow no longer makes a new engine. It now wrecks one, and checks that |
| 1f258c54 | `a_ctx_is_of_no_use_in_another_call`, `work_that_a_failed_call_has_left…` | **Not replaced.** Now `no_call_can_get_at_anothers_ctx` |
| 1f258c54 | Three on what memos can reach, by `a_change_is_seen_by_its_own_call_alone` | Stricter for the app's objects, **weaker for built-ins.** Twelve ways and the walk of all built-ins were added |
| 1f258c54 | Those of the detectors' costs and refusals; `cut_off.rs`, `neighbours.rs`, `limits.rs`, `bundling.rs` | Sound. The mechanism is gone, or the fault is the only one that still evicts |
| a52c14c5 | `misses.rs`, `late_writes.rs`, `hostile.rs` | Sound: the same apps and limits, and new cases keep each 422. `a_call_cannot_hold_copies…` no longer names the limit, but its CPU time is not near it |
| 949929bf | Murmurline's races | Sound. Its race is by threads, and so not certain in any one of its 20 rounds, but it runs on the real guard and demands more |
| bf08e35d, 240c9a84 | `developing.rs`, `memos.rs` | Sound. Only what tested the deleted second run went |
| 3b1573e8 | The slow store | Sound, and steadier than a seed. It shows the slow reads, and no longer the timeout that follows |
| 5c424ef7, nextest | Ports, and running side by side | No assertion, seed or limit changed, and nothing is retried |
