# Retries that had waited longest were refused while later calls were served

**How it showed.** Under a fivefold overload on two cores, an independent test saw five writes in two runs wait 15 to 20 s, where the median
was 0.7 s. Each was refused about 20 times, within 200 ms, however long it had been trying.

```sh
hence-check run --seed 274906 --rooms 60 --pause-ms 2 --share 1/2 --rounds 3 --only "kill executors,stutter two caches,kill a gateway"
```

**The cause.** A queue that sheds refused every retry but the most senior after 30 ms. A gateway that is short of CPU, or whose window is full,
often sends nothing for longer than that. Clients that began together and back off alike also return together, so only one or two of them were served each time.
In the record, a write that had tried for 12 s came with two that had begun a moment earlier. It was refused, and 25 later calls were served before it had heard so.

Seniority was not forgotten, as was first thought: the gateway's log shows that it never stopped shedding.

**The fix** is rule 380. A retry may wait in the queue for a tenth of the time that its client has been trying, if that is over 30 ms.
The queue still holds only a window's worth of retries, the most senior, and they still get only half of the turns.

**The test.** `rule_380_retries_that_have_waited_long_are_not_refused_to_make_way_for_later_calls`.

The run above was then made once on each build, on a busy host. The longest wait of a write fell from 15.5 s, which failed, to 12.9 s, which passed.
That is not much room: seniority orders the turns, but a host that is slower still will have too few of them.

**What it cost.** A client that has been refused for over 300 ms may hear of its next refusal later, by a tenth of that time.
