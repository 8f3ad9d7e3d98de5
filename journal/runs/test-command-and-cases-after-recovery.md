# The test command and the outside cases, after backups and admission

The host was crowded throughout, at a load of 40 to 160 on 32 cores.

| Commit | `scripts/test` | Cause |
|---|---|---|
| 668eedf3 | **Failed** seed 157 | A cut-off controller gave out a deploy that a backup's map lacked. Fixed by 8aa00f42 and 1674130a |
| 26ff4bd7 | **Failed** `rule_179…` | It tested a loss, which had been deleted. It went with its rule |
| c0729352 | **Failed** `a_cluster_in_which_an_earlier_release_was_holding…` | `hence node start` returned before the node had refused its folder. Fixed by 6c200b7f |
| 6c200b7f, less the unit and end-to-end tests | **Failed** seed 1619 | [A skipped map](../bugs/restarted-controllers-skip-the-chosen-map.md) |
| 3b1d1528 | Passed, in 11 minutes on 14 cores with its dependencies built | |

`a_store_that_returns_from_past_a_recovery…` failed once outside these runs. Going by its code, the backup was cut before the load's first write. It now waits for that write.

Of 128 outside cases, 120 pass on a debug build of 3b1d1528. The open cases of delays under load, and five of rough edges, were left out.

| The other eight | Why |
|---|---|
| Five `recover_*` | They expect the cluster to go on with holes, and it refuses. `lost_ledgers.rs` and `lost_ids.rs` have their faults |
| `memo_leaks_module_variable` | It expects a memo to see its caller's variable, or the deploy to fail. `isolation.rs` replaces it |
| Two `late_edit_*` | They cannot set themselves up, nor can they on 282b1eab |

## Doubts that have no test

These come from reading, or were seen once.

- A paused candidate in etcd's election, beside an old image, might get a second vote from that member. That could fork etcd, but not the map, on which the controllers vote.
- After every disk had gone back under gateways that ran on, calls once timed out for 36 s while `hence status` said that it served.
