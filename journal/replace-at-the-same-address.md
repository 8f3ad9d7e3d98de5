# A dead executor is replaced at the same address

The target has 3,000 executors, one dying every second, and some 30 gateways. Each gateway routes by
a roster, and so does every executor that calls others.

| Option | Cost of one death |
|---|---|
| Send a new roster when it dies and another when its replacement is up | Reasoned: two rosters of about 24 KB to each gateway, and again to every executor that places calls. Up to 144 MB/s |
| Send changes instead of rosters | Small, but needs ordered versions, so one source of rosters, so an election |
| **The agent starts the replacement on the same port, and the roster stays as it is** | One roll from the agent to the controllers, for `hence status` |

A gateway has to cope with a broken connection anyway, sooner than any controller could tell it. So
telling it added nothing. The price is that a port can later belong to another app's executor, which
is why requests and calls name their app.

Measured at 2b8a77c with 3,000 idle executors and two gateways, on 16 cores shared with other work,
for 20 s each:

| | No deaths | One `kill -9` a second |
|---|---|---|
| From the kill until the port accepts again | | median 6.1 ms, worst 9.7 ms (20 kills) |
| Leading controller, % of a core | 1.70 | 1.68 |
| An agent with 1,000 executors | 1.91 to 1.98 | 2.01 to 2.02 |
| A gateway | 0.55 to 0.56 | 0.53 |

## No election

A roster is a function of what agents report, so every controller arrives at the same one. A gateway
takes rosters only from the controller whose pulse it follows, so that a slow controller cannot hand it
an older one. The first live controller assigns slots, and its successor takes the rolls as its plan.

**What went wrong.** The first test that cut the leading controller off and healed it saw 8 executors
restarted for nothing. Cut off, the controller rightly did not lead, but it did conclude that every
agent was gone. On healing it could hear its peers before all the agents, lead again, and give the
slots to whichever agents it had heard. Now a controller without a majority forgets its plans, and
listens for 1.5 s after regaining one.

**An agent's death.** At first an executor drained as soon as its agent's end of its standard input
closed. On a local cluster the agent shares a process with a controller, so by our reckoning killing
that one left an app with a single executor with none for 400 ms. Now an orphan serves for 2 s more,
and stays in the roster until its slot is filled. With one executor at 500 requests/s we killed the
process that was both its agent and the leading controller: no request failed or was retried, and the
reads' p99 in that second was 5.8 ms, against 1.3 to 4.0 ms in the others.
