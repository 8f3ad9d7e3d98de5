# Changed tests, reviewed at 561f04df

An independent review, by reading the commits and the code. No test was run. "As the promise allows" means that the test asks less than it did, and that no promise asks more.

## Those listed as having become looser

| Test | Verdict | Why |
|---|---|---|
| Reused keys | As the promise allows | Since b85cf408 the simulation reuses those keys again, under the same guard value. The two 200s are for two values, and the contract scopes a key to its guard's value. |
| Undecided reads | As the promise allows | A read is excused only if its run was undecided and no client got its outcome. The run's other reads are still judged. |
| Backup's window | Restored | The assertion is immediate again. |
| Redirect ordered | Restored | The three sends go together again, and a new test wants each trouble of a burst logged. |
| Live queries and 429 | **Looser** | The harness now retries only `overloaded`, as P66 allows, but `a_wait_ends_with_its_credential…` still retries every 429, `too_many_waits` and `too_many_calls` included. Use the harness's rule at `users/live_queries.rs:33`. |
| Misses in a freeze | Restored | The old test has its first limits, load and seed, and 121ebee3 fixed the product; the journal reports 80 seeds passing. Its operator only skips a controller that never joined. |
| The check plays operator | **Looser** | A release is right in the two faults that leave a machine away (P85), but `restore_registry_after` starts every member, and P84 then promises no operator. Give `recover_as_advised` a flag, and never run the bare `ledger recover` there. |
| Crowded stores get help | **Looser** | Waiting is right when a copy cannot fit (P11, P96), but a store is given a spare whenever it asks, even at 40% full. Before giving one, assert that the copy does not fit beside the damaged rows; otherwise three stores must heal alone. |
| Executors for a backlog | As the promise allows | One executor for each core within 600 ms is back. Half the cores for a backlog is a deliberate policy, asserted exactly, and P69 names no number. |
| Fleet budgets | **Looser** | Above 1,000 machines it still allows ten times the packets and four times the bytes, unmeasured. Remove `CHEAPER_ON_REAL_MACHINES` or measure its factors, and run 3,500 to its end; until then P74 is not shown. |
| The driver avoids bad gateways | **Looser** | The benchmark still weighs gateways by latency, which the manual advises but neither the client nor the shipped HAProxy does. Make that an option that is off in judged runs, or ship it. |

## Changed since 929ce747

| Test | Verdict | Why |
|---|---|---|
| `a_call_that_changes_nothing…` | As the promise allows | It lost its `calls++`, as a number that moves may be a generator in any file (P192), and P97 lets seeds differ between runs. `a_call_that_only_fills_a_cache…` still wants the top level shared after a harmless change. |
| `history_in` | **Looser** | It needs to skip only `fork/`, but also skips every file at the top of the backup, `label` included. Take `files_in` of the whole folder, less the paths under `fork/`. |
| `a_cluster_that_has_gone_back_in_time…` | **Looser** | It restored the backup's end, and now restores a date from before the second history, which hides whatever that history added. Assert that a plain restore is refused, and restore at the `--at` that the refusal names. |
| The simulation's operator under `recover_after` | As the promise allows | It helps only where one old disk could fork the cluster, by the bound of `outlasts_an_old_disk`. Four of five must still go on unaided, and the tests of controllers and etcd assert both sides. |
| The clock case `[0,0,0,0,50,50,50]` | **Looser** | The behaviour moved to `unanimous()`, which has no unit test; a cluster test asks only for some date within 4 s. Add `assert_eq!(clocks(&[0, 0, 0, 0, 50, 50, 50]).unanimous(), Some(Time(50 * DAY)))`. |
| The override in `.config/nextest.toml` | As strict | The two tests of `guard_changes` run alone, with the same assertions and load and no retries. Other tests' crowding was never their subject, and a 504 after 30 s is allowed (P67). |
| `a_function_that_breaks_a_limit…` (7ac1f5d3) | As the promise allows | P81 does not forbid moving an executor. A crash, a kill or a drain that hangs still fails the test, the counts are unchanged, and it runs beside other tests again. |
| The simulated operator and growth (561f04df) | **Looser** | It accepts `NO_GROWTH_YET` without checking that a restore is unfinished, and drops the edit, so a wrong or lasting refusal passes. Fail if no restore was unfinished when it asked; otherwise ask again afterwards, and require success. |

## Other existing tests changed in a047f025..561f04df

| Test | Verdict | Why |
|---|---|---|
| `other_changes_to_the_top_level_are_not_refused…` | **Looser** | `registers.put(ctx, 'last', next())` had to succeed and now must be refused, though it writes under a fixed id and the manual at 929ce747 allowed it (P181). Put the case back and only warn of stored values, or list the refusal as a breach of P181. |
| `a_deletion_erases_no_later_write_unless…` | **Looser** in one part | Sparing the write is stricter than refusing, and is tested. But the refusal that remains, for writes "from before an import or another deletion", now has no test: write to a lost id, import another, and assert that the deletion is refused and the id still lost. |
| The models of deletions, in the store's tests and the simulation | As strict | They erase up to the time that the record names, and require every later write. The simulation still makes the old kind too. |
| The simulation's check of a backup's log | As strict | An image may now precede an import only if the import's rows cover every span. A missing record still fails, and the audit reads those rows. |
| The simulation's growths, and `an_interrupted_restore…` | Stricter | They gain power cuts, 130 seeds in the suite, and one more refusal. |
| `a_long_chain_of_bound_functions…` | As strict | The chain is five times as long because the stack is six times as large. The assertion is the same. |
| Five known issues: an import's moment, a deletion's later writes, an outbox's order, a counter on another executor, a short secret | Stricter | Each expected failure gave way to a test or case that must pass. |
| Other cases in `ids.rs`, `misses.rs` and `callees.rs` | As strict | They only gain cases or a new field. |

## What was done

Six were then restored as the review says: live queries and 429, the check's operator, `history_in`, the cluster that has gone back, the clock case, and the simulated growth. The check's four faults that restore etcd passed with no release.

A crowded store now gets a spare only if its files fill over half of its disk. Fleets of every size have the first budgets again, so the miss at 3,500 is a known issue; it was not run again. The benchmark's driver still weighs gateways.
