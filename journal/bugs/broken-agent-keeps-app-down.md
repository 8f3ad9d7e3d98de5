# One broken agent kept an app from waking

**How it showed.** One machine could not start processes. An idle app's only slot went to it and stayed there, so every call got 503 beside two sound machines.

**The cause.** A slot stayed with its agent for as long as that sent rolls.

**The fix.** A roll says whether the agent is failing: 17 starts in a row have failed, or one has hung for 20 s. It then gets no slots, unless no other agent is sound. What it still runs serves until a successor does.
After 30 s it is given another try.

**Test.** `an_agent_that_cannot_start_executors_gives_up_its_slots_until_it_can`.

**What it cost.** A roll has one more field.

## Executors that started, and then died or froze at once

**How it showed.** An independent check killed or stopped each executor of two machines just after it had started. An idle app never woke, beside a sound machine, and `hence status` said nothing. A start that hung cost 20 s.

**The cause.** Only starts that failed were counted, and any that got as far as being ready cleared the count.

**The fix** (`agent/setbacks.rs`). A roll also names the apps that do not get going there: 17 executors of one slot in a row have ended before they were seen to work, one has frozen before that, or a start has taken 5 s.
That app's slots go to any other machine, and `hence status` warns of it. It is judged for each app, or one that kills its own executors would drive all others off each machine in turn.
A slow start goes on until a successor serves, so machines that are all slow do not pass a slot round for ever.
And a call that is under way now keeps its app from being idle. With a short `--idle-s`, an executor that froze with one was sent away before it was found to be frozen.

**Tests.** `a_slot_leaves_the_machines_where_its_executors_die_young_freeze_or_hang` and `an_app_is_not_idle_while_a_call_is_under_way`.

**What it cost.** A roll has one more field. Each bad machine that is tried still costs about 2 s if its executors die, 5 s if they hang, and 4 s if they freeze. An app may have a second executor started while the first is slow.

Freezing first cost 7 s, as for an executor that has worked, and two such machines took 15.04 s in all. One that has never been seen to work is now killed after two pings, a second apart, with no answer and no use of the CPU. The same run then took 10.9 s.
An independent check ran a whole cluster on one core, and started 16 executors of an app with 15,000 functions under a load that kept it busy. None was killed, and every call was answered.
