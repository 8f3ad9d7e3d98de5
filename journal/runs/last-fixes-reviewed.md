# A review of changed tests, and of the known losses and wrong answers

Commit reviewed: 2c7f46a5, against e4783596. The reviewer wrote none of the changes, and read them without running anything.

No test in the repository is looser than the promises allow. Two changes to the outside checker are: D and F. Seven of the eleven known issues have a fix left to try, for all or part of them.

## Changed tests

| Test | Verdict | Why |
|---|---|---|
| `hence-check`, "fill all disks" | Looser, as the promises allow | It excuses only a request begun 15 s after there was room, amid 429s and no 507. The 15 s limit stays, and 2 s was never promised |
| `a_cutover_from_after_a_restart…` | Stricter | One, two and three old disks must wait, even for an operator |
| `a_query_after_a_long_chain…` | Stricter | It must now pass, with a chain of 250 too |
| `a_deploy_refuses_source…` | Stricter | It must now pass, with the right message |
| `erased_data_leaves_the_files…` | Stricter | It must now pass on all three stores, and the damaged row must stay |
| `another_stream_is_taken_back…` | Stricter | It must now pass, with three inputs. A killed command is a new expected failure |
| `…a_renewal_that_has_had_all_its_reruns…`, replaced | Stricter | Its case must now pass. A repeated date is the expected failure |
| `whatever_a_result_is_put_into…` | Stricter | Depth 937 must now work, and the promised 1,000 is checked from both sides |
| `pingAll`, in the `sends` app | Stricter | Arguments are random when a callee throws too. That replaces an expected failure in `lineage.rs` |
| Two other tests in `lineage.rs`, merged | As strict | A lone request still keeps its key. Naming by callees' arguments is gone from the product |
| `…a_view_from_between_two_ledgers_images…` | As strict | It shows what is left, and new tests cover the mended part |
| `assert_later_nodes_stop_the_cluster` | As strict | The same assertions, with copies made to pass for images. `old_copies.rs` covers plain copies |
| Two tests of tokens, and `a_late_repeat_runs_again…` | As strict | New signatures. The gateway's compares the frontier too |
| `scripts/scaling` | As strict | The same test and budgets. By `scaling.md`, 1,000 machines fail it |
| Crowds, seniority, deletions, the clock at 1970, and rigs | As strict | Code moved into functions, or got `joins_again: false`. No simulation rule changed |

A second reviewer read e4cce7dc, and the commits up to fc4c01c6. In the first, two callees of `a_counters_id_is_refused_if_the_callees…` lost their results, which is **looser**. Both cases are back as expected failures. The rest are as strict.

## The outside checker's changes to itself

These were judged from its present code and its own account of the earlier code.

| Change | Verdict | Why, or what would restore it |
|---|---|---|
| B: its app names `ctx.send`, `ctx.schedule` and the web's globals | As strict | It mends the app, and no check |
| C: plain writes may outlive a due expiry | Looser, as the promises allow | A clear may spare a concurrent write (P150). Renewals get no new excuse |
| D: with an old image, a ledger may wait for `hence ledger recover` | **Looser** | It excuses any old image. Demand that one from within the epoch goes on unaided (P7), and drill an earlier one apart |
| E: a Python error, a file's name, and TypeScript beside the broken `tsconfig.json` | As strict for TypeScript | A JavaScript app still deploys beside that file, which P98's wording does not allow for |
| F: the run in which all clocks jump is left out | **Looser** | No other of its runs has that fault. Put it back, accept jobs that the export shows waiting for their dates, and check that no timer's period comes twice |
| The wait for `node remove`, from 30 to 90 s | Looser, as the promises allow | P212 gives no time |

For D, `full-restart.md` should also say that an image from before the epoch does not count as a member's own disk.

## Lost data

| Issue | Verdict | Why, or the fix |
|---|---|---|
| A counter's ids | **Fix left**, in part | The argument holds for counts, and an attempt failed for stored fields. For large callees, give each its own memory limit in a trial |
| An old last copy | The argument holds | Every disk is the same as in a run that must go on unaided |
| Ledgers founded again | The argument holds | Nothing that runs differs from a new cluster |
| A start under fast clocks | **Fix left**, in part | The argument holds after a boot. Without one, refuse a renewal for now if the monotonic clock contradicts the date |

## Wrong answers

| Issue | Verdict | Why, or the fix |
|---|---|---|
| A window ends under every run | Real attempts failed | Two were built, and both starved the call |
| A new key after a restore | **Fix left** | Only naming by place is argued against. Leave a job's arguments out of its name if its cause schedules that function once, or let the app name it |
| A named import after an earlier release's loss | **Fix left** | The command has the lines, so it can read their keys, and warn or refuse if they are gone. It also lacks a test |
| The engine differs from Node | **Fix left** | No attempt or argument covers what remains. Edit the engine as before, beginning with the three silent cases in its test |
| A pause that no clock shows | A real attempt failed, and the argument holds | Only a round trip for each call could tell. A setting could offer that |
| A token from between two ledgers' images | **Fix left** | Name each ledger's last record when ledgers are few. The journal describes this, and it was not built |
| A timer's periods run again | **Fix left** | Keep the first and last dates that ran under fast clocks, and skip that span. P114 says at most once a period |

The README's line on tokens gives only the 0.4 s. Its journal file adds two cases: a stalled relay, and an earlier release's token.
