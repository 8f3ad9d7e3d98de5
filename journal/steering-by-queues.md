# Steering by the time spent in queues

**Problem.** [The last flow control](one-flow-control.md) was fitted on one overloaded core. On separate machines an independent check found two defects. It counted a miss's whole
round trip as a wait, and so refused calls while the stores were half idle. And its lane for cold users held calls for seconds, neither served nor refused.
[docs/internals/flow-control.md](../docs/internals/flow-control.md) has what replaced it. **Several of the goals below are not met.**

## In the simulator

The overload scenarios now run with round trips of 0.7 ms and of 2 ms. Both defects showed at once.

| | Old | New |
|---|---|---|
| Stores half busy, round trips of 4 ms: pages' p99 | 389 ms, and 2.7 s in the first second | Under 41 ms, the test's bound |
| A cold start: the longest wait for an answer or a refusal | 3.7 s | 180 ms |
| 6,000 new users a second: the same | 5.0 s | Under 500 ms |
| A flood of misses: other pages' p99 | 115 ms | 13 ms, and 17 at 2 ms |
| Named constants in the window, the queue and the lane | 19 | 10 |

The window, queue and lane lost about two fifths of their lines. **The product as a whole grew**, by the stores' fair queues, the timings in three messages and [the hedging of calls](busy-callees.md).
The price of having no cold lanes is that users who are cached are refused as often as those who are not.

## What we tried

| Option | What happened |
|---|---|
| Ignore answers that were sent before the last cut | The hits that came after a cut doubled the window while the misses were still queued. Pages waited 6 s. The cut is now of the limit that each call was sent under |
| Add the constant in every silent round | A function with 10 answers a second outgrew its cuts. A silence that the last wait explains adds nothing |
| Oldest first, always | It is simpler, but the first 200 ms of a burst made p99 128 to 149 ms over six seconds. Newest first while growing passes 100 |
| Shed after four growing rounds *running* | On real machines a mild excess made a queue hover at 100 ms, and some calls waited 840. New heights now add up until there is a calm of 500 ms |
| The mean wait on the way to storage | A storage machine that ran a fifth of the time cut windows to 11 calls, and 12,594 were refused. With the least wait in 50 ms, as in CoDel, none was in two runs |
| A commit's whole time, with a target of its own | Reasoned. A slow disk would pass for a queue. The leader says what a commit takes with no queue |
| Let HAProxy pass 1.25 times what gateways take | It starved a cold start, whose capacity grows faster than that: 3,400 answered in the second second, and 191,000 refused in all. With twice, and executors set by hand, 18,000 were |
| Name the short node by a factor between two hops' waits | A relay that was short was named in half of the refusals, and in none once only standing queues counted. It now times its own turns |

## Wrong guesses

- **That a store need not drop a read that is past its deadline**, since windows keep its queue short. A cache server's hedges are in no window. Once simulated keys cost time,
  one read of 600 keys became dozens, and stores never caught up. Some of that [remains](runs/changed-fault-tests.md): those hedges had no budget, until caches read from the stores themselves (283a4cc).
- **That a relay which ticks is only busy.** One whose turns take 80 ms is never left. To hedge sooner once another relay had won halved the wait and no more. Misses no longer pass through a relay.
- **That the app's backlog was enough to judge a queue by.** One function's refusals then made all the others seem to grow.

## On separate machines

`scripts/overload`, on six serving and six storage machines of four cores, three controllers, and ten drivers of eight cores, each with its own HAProxy. There were 1.6M users, caches of 4 GB,
three executors and one gateway a machine, and ranges of 512 MB. [The output](runs/overload-on-separate-machines.txt) has every run. No run gave a wrong answer.

Read the figures with these in mind:

- **The peak did not stay put.** It was about 52,000/s in run 1, whose loads were shares of 58,000. Runs 2 and 3 used 52,000, but by then the limits were broken at 41,000 with no fault at all.
  Drivers lost 7 to 67% as much time to their hosts as they used, and the data aged for an hour; we did not separate those. So "never" below says little in runs 2 and 3.
- Run 1 is of fb58204, and the others of d1abb00. One small change came later.
- The warm-up reads every user's page, so cold pages were mostly cached, and only cold threads were really cold.
- A p99 is that of the worst second. The limits "hold" from the first of five good seconds running.

| Event | Runs 1; 2; 3 | Floor | |
|---|---|---|---|
| Twice the peak | 162; 184; 177% of the peak answered. After 2 s reads' p99 was 166; 158; 132 ms, and a 429's 177; 236; 200. Limits held 0 s; 0 s; never afterwards | 80%; 10 s | Met in two. The goals of 100 and 50 ms are missed |
| Five times | 143; 143; 154%. Limits held 3; 4; 2 s afterwards | 50%; 15 s | Met, and the goal too |
| Cold start | The longest read or refusal took 377; 510; 459 ms. Refusals ended after 9; 19; 18 s. Limits never held in 65 s | 500 ms; 15 s; 60 s | **Missed** |
| A serving machine is killed | No refusal. Limits never held while it was away, and 6 s; never; never after its return | None after 5 s; 20 s | **Limits missed** |
| It is frozen | No refusal. Limits held after 9 s and at once on its return in run 1, and never in the others | The same | Met in one |
| A storage machine is killed | No refusal. Reads' p99 31; 52; 24 ms. The longest write 134; 135; 131 | No refusal; 1 s | Met, and the goal too |
| It is frozen | No refusal. 175; 169; 208 ms. 161; 109; 242 | The same | Met |
| It is slow | 12,594; 0; 0 refused. 92; 524; 102 ms. 165; 594; 223 | The same | Met since the fix after run 1 |
| A zone is cut off | Refusals ended 3 s; never; 15 s into the cut, and 5; 15; 2 s after the healing | 15 s | **Met in two** |
| A store is destroyed | 223; at most 239; 272 MiB/s, outside the limits, with 850; 18,188; 2,325 refused | | The goal of 300 within the limits is missed |
| Stalls of 50 to 500 ms | No refusal. With a stall each second, 30; 19; 26 of 30 seconds were over the limits | | |

| Other functions' reads in a flood of | Old, one run | New |
|---|--:|--:|
| CPU | 83 ms | 32; 41; 40 |
| Misses | 43 | 49; 34; 53 |
| Writes | 29 | 28; 24; 84 |
| Fan-outs | 48 | 51; 44; 56, with 244 refused |
| Chains | 36 | 141, with 497 refused; 37; 58 |
| Another app's CPU | 54 | 51; 57; 80 |

No flood stays within the limits, and these runs cannot show that the new is no worse than the old. What the simulator gained in a flood of misses did not show: we suspect the serving machines' cores and
network, which are not shared fairly, but did not profile it.

**What limits the rest** seems to be a cold page's time, and not flow control. With every page cold, p99 was 20 to 30 ms even at 27,000/s on machines that were half idle. So the limits cannot hold
while a sixth of the users are new to their caches, and at 27 users for each request a second that lasts a minute or more.

## Is the peak lower?

On one machine, at 48,000 requests/s on 8 cores, a0410c8 and d1abb00 ran in turns, three times each. Only the last pair had the host to itself.

| | Old | New |
|---|---|---|
| CPU a request | 153; 140; **136** µs | 145; 146; **134** |
| Reads' p99 | 154,653 unanswered; 16.8; **10.4** ms | 33.6, with 4,207 unanswered; 25.4; **10.6** |
| Within the limits | No; no; **yes** | No; no; **yes** |

On the separate machines, after run 3, the old mechanism (292c022) and the new ran in turns, twice each. Each was restarted, sent 23,000 cold pages a second for 69 s, and then stairs from 37,000 to 60,000/s.
Neither kept the limits for a whole stair by then, so the fall of the peak is not the new mechanism's doing, and this finds no peak for either.

| | Old | New |
|---|---|---|
| Refused while every page was cold | 289,779; 167,772 | 0; 0 |
| The longest read then | 4.2 s; 4.2 s | 594 ms; 266 ms |
| Refused on the stairs | 14,379; 13,162 | 0; 0 |
| Reads' p99 on the stairs, in the best and worst 5 s | 29 and 71 ms; 23 and 463 | 17 and 51; 26 and 58 |

The drivers were saturated for some seconds of both old cold runs, and in neither new one.

Some of these events [were run again](runs/twelve-machines.md#bursts-and-faults) once misses went straight to the stores.

## Left open

- A cache that had been outrun was slow to leave a relay that then went deaf, as [an independent check](runs/outside-check.md#after-the-last-change-to-hedging) found. That went with the hedging past relays (283a4cc).
- **A read from storage goes on, and is hedged, after every request that wanted it has ended**, for up to its 3 s.
- **A slow relay still makes reads miss their limit.** With turns of up to 80 ms, pages' p99 is 27 to 35 ms, of which 20 is the wait for the cache's frontier to reach the floor.
- That check's p99 with executors killed was 53 and 63 ms for reads on this mechanism, and 19 before it, in single runs of four clusters side by side. [The old mechanism turned out to do the same](what-a-killed-executor-costs.md).
- Once a queue sheds, clients that retry at once keep it shedding, and three writes in a long overload were refused over 30 times each. [Retries now have seniority](seniority-for-retries.md).
