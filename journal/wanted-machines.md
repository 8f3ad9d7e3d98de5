# How many machines the load wants

**The problem.** Hence started and stopped executors and spare stores, but never a machine. An operator had no number to give an autoscaler.

| Question | Chosen | Not chosen |
|---|---|---|
| The signal for serving machines | The CPU time of each node and its executors, against its `--cores` | The whole machine's, which the agent already reports: it counts other programs, and is the host's in a container. Calls in flight, which rise with a slow disk |
| The signal for storage | What the ranges ask, against the average store, with the thresholds that spares use | Disks' use, which counts a range twice while it moves |
| Who runs the operator's program | A command, `hence autoscale` | The leading controller: every controller would need the cloud's credentials, and two leaders could both act |
| What it remembers | Nothing. It names its machines, and knows them by those names | A list in etcd, which would put joins back into the registry |

None of the alternatives was built or measured. The thresholds of 40 and 50% are reasoned: a lost zone then leaves the rest at 75%.

**What failed.** The first end-to-end test killed a machine before the command had seen it up, and expected a replacement at once. Such a machine counts as on its way until `--patience-s` has passed. The test now allows for that.

**What is shown.** Tests cover the numbers under simulated loads, and real processes that are started, replaced, drained and given up between the command's bounds. An independent check by a model tried it with a killed node.
A cluster that follows a real evening's load this way has not been run.

**Callees in a large fleet.** `ctx.call` with an affinity could go to any executor, so 3,000 would come to have 9 million links. Above 64 machines an executor now places callees among its own cell of 64. Closing idle links was not
chosen: at the peak each pair would be used about once a minute, so nearly every call would pay for a handshake.
