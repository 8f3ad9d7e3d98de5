# Flow control's constants, and a test that fails without each

Each was set in turn to the value shown. Where several tests failed, one is named. A `+` marks a test that was added because none
failed. Tests are in the constant's own crate, but `overload::` is the simulator's. `LOG_EVERY` only paces a log, and has none.

| File | Constant | Set to | Test that fails |
|---|---|---|---|
| gateway `window` | `TARGET` | 10 µs | `distance_is_not_taken_for_a_queue` |
| | | 10 s | `the_calls_of_one_window_cut_it_once` |
| | `INCREMENT` | 0 | `a_bottleneck_is_kept_busy_with_a_short_queue_and_shared_evenly` |
| | `AT_REST` | 1 | `the_calls_of_one_window_cut_it_once` |
| | | huge | `a_bottleneck_behind_the_executors_is_kept_busy_and_no_more` |
| | the cap of 2 | huge | `distance_is_not_taken_for_a_queue` |
| | the floor of 0.5 | 0 | + `one_round_without_a_wait_does_not_throw_a_narrow_window_open` |
| | | 1 | `a_function_that_is_slow_by_nature_is_not_held_back` |
| | busy above 0.5 | below 0 | + `a_queue_that_grows_only_until_the_window_has_opened_is_not_an_overload` |
| | twice the peak | huge | `clients_that_hang_up_hasten_the_shedding_unless_there_was_a_stall` |
| gateway `queue` | `LONG_WAIT` | 0 | + `a_queue_that_grows_refuses_nothing_while_its_waits_are_short` |
| | `GROWING_ROUNDS` | 0 | `an_outage_is_not_an_overload` |
| | `CALM` | huge | `clients_that_wait_for_their_answers_are_neither_starved_nor_refused_as_they_come_and_go` |
| | `SHORT_WAIT` | huge | `nobody_is_kept_waiting_while_executors_are_being_added`; none fails at 0 |
| | `SHEDDING_LASTS` | a round | + `a_flood_that_returns_after_a_lull_is_refused_at_once_but_a_later_burst_is_not` |
| gateway `lane` | `ROUND` | 0 | `overload::twice_the_capacity_is_half_served_and_half_refused` |
| | | 1 s | `writes_that_are_stuck_hold_up_no_others` |
| gateway `routing` | `ABANDONED_WAIT` | 0 | + `a_client_that_half_closes_is_served_after_a_short_wait` |
| | | huge | `queries_whose_clients_have_gone_make_way` |
| | the 4 beside `lag` | 2 | + `overload::a_refusal_names_the_gateway_that_is_short` |
| gateway `executors` | `FULL` | 0, huge | `overload_spills_to_the_neighbours_and_no_further` |
| | `FULL_LASTS` | 0 | `neighbours_that_are_full_too_are_seldom_asked` |
| | `LOYALTY` | 0; huge | `a_user_stays_on_one_executor`; `a_hot_affinity_spreads` |
| | `MIN_TIMEOUT` | 0 | `executors_that_stall_by_turns_do_not_pass_a_request_back_and_forth` |
| wire `timing` | the factor 2 | 1 | `the_node_that_is_short_is_named` |
| | `INTERVAL` | 0 | `neither_distance_nor_a_stutter_is_a_standing_queue` |
| | `OwnTurns` | removed | `overload::a_refusal_names_the_relay_that_is_short`; its 4 and its 8 were not tried apart |
| subscription `reads` | `TIME_PER_KEY` | 0 | **None.** Only some seeds of the simulation showed the need for it |
| wire `hop` | `MAX_TIMEOUT` | huge | `the_timeout_follows_the_round_trips_and_their_spread` |
| | `MIN_BACKOFF`; `MAX_BACKOFF` | 0; huge | `a_suspect_gets_one_probe_in_each_back_off` |
| | `ANSWERS_PER_HEDGE`; `MAX_SAVED_HEDGES` | 0; 0, huge | `hedges_are_paid_for_by_answers` |
| executor `run_queue` | `MUTATION_WEIGHT` | 1 | `overload::five_times_the_capacity_costs_no_throughput` |
| | `MAX_SAMPLE` | huge | + `a_function_is_not_starved_for_a_step_in_which_the_thread_was_descheduled` |
| | `MIN_SAMPLE` | 0 | + `functions_take_turns_when_the_clock_is_too_coarse_to_time_their_steps` |
| executor `admission` | `MAX_BACKLOG` | huge | + `requests_that_would_wait_long_for_the_thread_go_back_to_their_gateways` |
| store `serve` | `TIME_SLICE` | huge | + `a_read_waits_for_the_thread_behind_neither_many_reads_nor_a_long_one` |
| | `MAX_WITH_WORKERS`; `MAX_WAITING` | huge | + `a_full_queue_refuses_the_function_that_fills_it` |
| | `MAX_LARGE` | huge | + `large_reads_are_refused_once_many_wait_and_small_ones_are_not` |
| ledger | `commit_time` | 0 | + `overload::slow_disks_under_all_ledgers_are_not_taken_for_a_queue` |

Limit the memory of such runs: with a huge `TARGET` or `AT_REST`, the window's unit tests allocate without bound.

## Which node a refusal names

One role is short in the simulator, with no distance between machines. The goal is nine in ten. At first the last three missed it:

| Short | Named | With its factor at 1 | At 4 |
|---|---|---|---|
| Store | 100% | 100% | 100% |
| Gateway | 80% | 6% | 99% |
| Cache server | 58% | 35% | 78% |
| Relay | 49% | 42% | 57% |

The likely cause is that a busy node's turns are alternately long and short. A request that is taken in a short one, and whose answer from further on
waits behind a long one, blames the next node. A factor of 8 gave the relay 63%, and a moving average of its lateness 57%, so neither was kept.
All four are now over nine in ten: the gateway has the factor 4, and a relay or cache server times its own turns, and claims a wait that a few of them explain.
