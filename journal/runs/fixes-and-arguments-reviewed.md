# Changed tests, and arguments that no fix is possible

Reviewed independently at d6edc986, by reading the commits and the code. No test was run, and no fix that is suggested here has been tried.

## Existing tests and checkers changed since 561f04df

"As the promise allows" means that the test asks less than it did, and that no promise asks more.

| Test | Verdict | Why, and what would restore it |
|---|---|---|
| `known_issue_a_renewal_through_a_gateway_that_started_under_fast_clocks…`, deleted | **Looser** | Its successor restarts one node at a time, but a whole cluster that starts under fast clocks still clears a renewed key before its date (P35, P153). Keep an expected failure for that, and list it among the known issues. |
| `known_issue_a_guarded_run_of_over_half_its_time…`, replaced | **Looser** for jobs | The new test has the same 16 s of 30, but sends reservations, which a job never does. Keep `contend(800, usize::MAX, 2400)` as an expected failure for jobs and list it (P120), or let jobs reserve. |
| `a_call_that_only_fills_a_cache_shares_a_seeded_top_level` | As the promise allows | The draw has moved to a package, and the manual of 929ce747 says that an app's own draw loads it again. The app's own draw is now an expected failure. |
| `such_an_id_is_not_left…` and `other_changes_to_the_top_level…` | As the promise allows | A stored value that is not named as an id must succeed again, as P181 asks. A stored `cartId` must be refused in its place. |
| `known_issue_an_export_lists_a_few_of_other_apps_keys`, deleted | As the promise allows | Such hashes are still listed, but P23 asks only that they spend no other app's keys. `used_keys_follow_an_app…` checks that. |
| `known_issue_a_view_from_within_a_reservation…`, rewritten | As strict | The mended part has a new test on a real cluster, and the rest is still an expected failure. |
| `commit_after_a_start`, in the store's tests | Stricter | It must now pass, also if the files come back after the record, and another key must survive. |
| Expiries' unit tests | Stricter | Four fences are earlier and still exact. Two expected failures must now pass, the concurrent one for 14 timings up to its fence. |
| `a_retry_that_has_a_receipt_does_not_wait_for_a_turn` | As strict | It wants the same two questions, and exactly one reservation. |
| `a_remove_of_another_name_in_each_run…` | Stricter | It must now end, with the refusal that P41 allows. |
| The controllers' `ask` | As strict | It drops only answers to earlier questions, which could have passed a test as well as failed one. |
| `Images::of_running` | As strict | All nodes are still frozen while they are copied. The shorter pause makes an old image harder to detect. |
| `only_a_start_that_the_ledgers_did_not_run_through…` | Stricter | The two old cases have the same verdicts, by way of a pulse, and there is a third. |
| The simulation's records that a backup must have | As strict | It now expects those that only hold a key too, which it takes from the ledgers and not from the backup. |
| The simulated operator and growth | Stricter | A refused growth is asked for again until it succeeds. A wrong refusal that passes by itself would still go unseen. |
| `history_in`, `a_cluster_that_has_gone_back_in_time…`, `a_wait_ends_with_its_credential…`, the check's restores of etcd, crowded stores | Restored | Each has back what the last review asked for. |
| Fleets' budgets | Restored | The allowance above 1,000 machines is gone. A fleet of 3,500 now fails, and is listed as a known issue. |
| `a_link_is_cut_rather_than_queue…` | As strict | It no longer needs a first message before the cut, but a timeout no longer passes for one. |
| Other expected failures: stalled calls, abandoned calls, an overload's onset, a call with no key, a timer's cause, a successor's keys, many versions, moved storage, scrubs, a torn log | Stricter | Each must now pass, with its old assertion or a stronger one. |
| Dual packages, crowds, the stores' pace, sends' causes, a downtime, a memo that fills a cache | Stricter | Each gains a case or an assertion, and keeps the old ones. |
| All others | As strict | They only follow new fields and signatures. |

## Arguments that no fix is possible

| Argument | Verdict | Why, or the fix that it overlooks |
|---|---|---|
| `rebuilt-rows-lacked-their-imports` | **Overlooks a refusal** | The time is indeed lost, but nobody has to guess: P41 gives `400 token_too_old` to a token that cannot tell. Imports run one at a time, so that need apply only to tokens from between this import's beginning and the next known one's. |
| `backup-confirms-password-guesses` | **Holds only in part** | A backup that restores 409s must confirm guesses, but the harm is that they are quicker than the app's PBKDF2, which itself only slows them. A slow hash for just the functions that ask for one would close that gap at no cost to others, as would leaving named arguments out of the fingerprint. |
| `erased-data-in-kept-files`: kept files | **Holds only for the unreadable bytes** | A store keeps whole files, with sound blocks of ids that were never lost. Those could be dropped, as could a damaged log's readable records that other members have. |
| The same: a job's arguments | Holds | They are live data, and nothing ties them to the erased key. |
| The same: a large key | **Not built, rather than impossible** | It names two fixes itself. A third is to move the range to a store with room, where there is one, which copies before it drops and so keeps three copies. |
| `repeated-ids-overwrite-writes` | **Holds for counts and lists' items** | Correct programs make the very same calls, so only an option could refuse them. It gives no reason for the trial that breaks a limit, where the call could be refused until it has `repeatsIds`. |
| `restore-sends-under-a-new-key` | **Does not hold** | The step already runs again when callees repeat a request, and that run could keep them on one executor, as one that breaks a limit does, with one count. The requests are the same, so any order gives the same set of keys. |
| `withdrawn-signing-keys` | Holds | An issuer that is down says nothing either way, and P101 promises that its keys stay. `--stale-after-s` and `hence auth` already let an operator choose otherwise. |

## Five more arguments

An independent test of the ledgers checked these at 756760ff.

**old-last-copy.** It holds when every process has lost its memory, but not for "or was cut off": gateways and caches that ran throughout know the last saved stamp, and could report it in their heartbeats as stores do. "Their tokens get `lost_history`" is false unless the controllers restarted too, as only that makes a start in which to note the end; a start for every cold recovery would mend it. A test on real processes showed both.

**early-snapshot-founds-again.** It holds: on its premise that nothing old is running, the two runs are the same to every process. It overlooks one outside thing, the operator's `--dir`, from which the new nodes are set up: `deploy` could mark it as founded, and a node that joins with a marked one refuse to found. That helps only if the copy was made after the mark, so it narrows the hole and does not close it.

**paused-machine-keeps-its-lease.** It holds that no local rule can help, and that only a round trip begun after the request, or barriers without a timeout, would. That is a price and not an impossibility: a setting could have calls wait for the next renewal that begins after they arrive (`Leases::were_asked_for_after` exists), one round for all that wait. It is reasonable not to make that the default.

**token-from-within-a-reservation.** It holds only for very many ledgers: most tokens use few of their references' places, so a time for each ledger would fit in an ordinary cluster, with today's single stamp as the fallback. At any size, the token could carry its cache's frontier, to be checked against *each* followed ledger's reservation, where `Start::ceiling` takes the *highest*; that cuts the window from the gap between the images to 0.4 s. And part of the stalled relay's case is plainly mendable: `Gateway::answer` signs `answer.newest` alone, and drops the `newest` of the tokens that were sent, which `join` keeps (`cases/next_token_forgets_the_newest.py`).

**callers-with-no-credential.** It holds for plain HTTP callers, whose byte-for-byte retry P29 and P181 protect. But "holds nothing but what it sent" need not be true of the shipped client: it could send a public key, keep the private one, and have the body sealed to it, so that a copy learns nothing. That would be optional, and would help only against whoever sees whole requests, so it is a choice of cost.
