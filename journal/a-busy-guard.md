# A busy value of a guard

**The problem.** Guards were optimistic. Of the calls that had seen one record, one counted and the rest ran again, so a value took one call for each commit. The losers also filled
their function's window, and got its other values refused.

**The design** (b4eb4285). A value's calls queue at one executor. Each runs on the unsaved writes of those before it, and names the run that it follows. The leader saves it only directly after that run,
and adds the real stamps to its view. From there it is an ordinary record, which the ordinary check of guards judges too.

| Other designs | Why not (reasoned; none was built) |
|---|---|
| A group of calls as one record, with a receipt each | The first call's token would cover the last one's adds, so a remove with `onlySeen` could undo what its client never saw. A restore could also cut between the record and its receipts |
| A chain, with views as they were | A view holds 16 references, so a value would take 16 calls a tick. Longer views would make each receipt a kilobyte |
| A queue at the ledger, as a lock | It ends the reruns, but each call still waits for a commit |

So a leader gives a chain consecutive stamps, and a run of them is stored and sent as two numbers. Old views and tokens read as before, as no stamp is as low as a count.

## What each part gains

Calls a second from `scenario guard`, whose clients each keep a session and wait for their answers. Quick builds, six cores of a crowded host, 5 s each, once.

| Clients | 16 | 64 | 250 | 1,000 |
|---|--:|--:|--:|--:|
| Before (2da118bd) | 91 | 78 | 103 | 105 |
| Chains | 2,386 | 6,196 | 8,702 | 7,750 |
| The same, with commits every 1 ms in place of 2.5 | 2,695 | 7,066 | 7,863 | 7,389 |
| Each call misses a key (`--cold`), before rehearsals | 1,611 | 1,764 | 1,684 | 1,715 |
| With rehearsals | 2,011 | 4,871 | 6,834 | 5,941 |

Quicker commits were not kept: the difference is within the noise, and they cost syncs. Sixteen clients are bound by their round trip of 5 ms, and would need 3.2 ms for 5,000 a second.
Calls on other values took a median of 5 to 8 ms meanwhile, against 9 before; their p99 was 14 to 88 ms against 14 to 18. What the gateway saves by remembering busy values was not measured by itself.

**Tests.** `--focus guards` fails within its first four seeds without rule 660, and without 661. Five of its first 81 seeds failed for a fault of the checker, which had not heard of entries that reached a member only in a failover's tail.

## The stalls that held up other values

Every call of the ledger stood still for 100 to 190 ms, once in 12,000 calls. We first blamed the shared disk, but it was the same in memory. A profile, cut into 50 ms, showed all three members making a table of receipts.
A table was due by its receipts' weight, which left out their tokens, and a busy guard's tokens have up to hundreds of references each.

The next guess was that the cost lay in filing all those receipts under their one guard. Only a guard's last is filed so now, but by itself that left the stalls as they were (on two cores: 87 to 171 ms).
Counting the references, so that tables are smaller, ended them. Commits are also no longer paced while a guard's calls queue. Six cores, 5 s each:

| Clients | 16 | 64 | 250 | 1,000 |
|---|--:|--:|--:|--:|
| Before, in three runs: calls a second | 2,554 to 3,072 | 7,231 to 8,802 | 7,361 to 9,512 | 7,656 to 8,735 |
| Other values' p99; worst, ms | 8 to 14; 100 | 24 to 60; 135 | 86 to 115; 189 | 35 to 118; 173 |
| Only with no pace, once: calls a second | 3,244 | 7,260 | 9,614 | 9,161 |
| **All three changes, in two runs** | 3,168, 3,239 | 7,416, 7,523 | 7,858, 8,628 | 8,879, 8,293 |
| Other values' p99; worst, ms | 9 to 12; 41 | 21 to 25; 37 | 28 to 29; 48 | 27 to 29; 46 |

**Sixteen clients still miss 5,000 a second.** A call takes 3.5 ms, and the scenario's clients then wait about 1.3 ms more for a timer. What the further syncs and files cost was not measured.

## What is left

- A slow call holds up those behind it, where quick ones used to overtake it.
- Jobs race the queue, and do not join it, so a value's jobs still go one to a commit.
- A computed guard's calls each pay a commit and a hop to find their queue. Their rate was not measured.
- A token that would need over 16 numbers is traded, as after a join, so `onlySeen` may be refused just after such a call.
- **Seed 2020 of `--focus guards` fails at a0af0071,** with no chain involved. A key that a wrong clock had dated two hours back was used again with other arguments, under a computed guard, and got 410 in place of 409.
  Such a call's first receipt is named by all its arguments, so the ledger finds none, and judges the date before the call reaches the receipt that would show the reuse. Nothing was applied. dd5127ac fixed it.
