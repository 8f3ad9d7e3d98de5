# Tuning on one machine: what moved, and what did not

**Problem.** The budget was 100 µs of CPU a request. The first profile of the whole cluster under the yardstick,
at 16,000 requests/s, showed 282: executors 158, gateways 41, ledgers 30, stores 29, relays 20, controllers 3.

**How far to trust this entry.** Nearly all of its runs are single ones on a machine that was also building and
simulating. There the same program at the same rate took 188 and 250 µs a few minutes apart, so no step below is
shown to help by its own timing. Each was kept because the profile named the cost and afterwards named it less.
What they add up to was measured on a quiet machine, in [the first design's runs](runs/performance-of-the-first-design.md).

## The wrong guess

We budgeted with the cost of each part in a tight loop, where the timeline function takes 33 to 36 µs. In a real
executor a request takes 100 to 150, with no one function above 8% of that. Two measurements say why.

A chain of dependent reads at random places, in ns each, on the development machine (a virtual one):

| Spread over | Small pages | Huge pages |
|---|---|---|
| 4 MB | 189 | 110 |
| 64 MB | 258 | 207 |
| 256 MB | 449 | 230 |

Whatever is not in a core's own 2 MB costs as much as several hundred instructions. And a thread that has slept
starts cold: the same timeline takes 58 to 125 µs after a sleep. So the work was to touch fewer places, several at
a time, and to wake less often.

## The steps

| Step | What the profile showed | Afterwards |
|---|---|---|
| One ledger for six storage nodes, commits paced by the tick | Ledgers woke 0.55 times a request | 0.18 times; 30 µs became 14 |
| Relays with no executors rest, and three executors share one | All six relays decoded every record | 23 µs became 19, with twice the saving expected |
| A feed's window is one buffer; empty sets are all one; a `size` no longer brings the set | Dropping feed entries 1.7% of executors' samples, weighing them 1.5%, probing empty sets 1.1% | Each under 0.3%; the total did not move |
| One id's keys lie side by side in the cache, and batches are prefetched | Looking ahead for a page's 60 keys: 3.8% of all samples | 2.1% |
| The allocator gives memory back in whole huge pages | A quarter of an executor's heap was on huge pages | Two thirds; heaps are a fifth larger |
| Every role on a read's path naps up to 1 ms under load | A third of a gateway's time was in waking and being woken | See below |
| A user stays on an executor until its queue is 32 long, or 10 long and 6 ms old | At 12, one wait for a core sent users to executors that had none of their keys | See below |

Placing keys side by side left a tag with only 32 of its family's bits, which exposed
[a wrong answer](tags-are-not-names.md).

**Naps.** [gateway-cpu](gateway-cpu.md) measured them on a quiet machine and chose 500 µs on gateways alone. We
then reversed that. Hence's CPU a request at 16,000/s was only an eighth below the peer's in one pair of runs
(340 µs against 385), and napping everywhere was worth about as much again. It has a price: at that rate reads'
p99 went from 2.7 ms to 7, which gives up the goal of 5 ms at half load. One pair of runs on the busy machine
showed naps costing CPU (273 against 339 µs), but every role was slower in it, those that do not nap too.

**Loyalty.** Raising it alone was inconclusive: 204 and 235 µs against 238 and 304 at 36,000/s, all overloaded,
and 299 against 227 at 28,000. With an executor killed every 5 s at 32,000/s, reads' p99 in the four windows with
a kill was 35, 34, 285 ms and a miss by length alone, and 21, 27, 21 and 25 ms once age counted too. That second
run had one window of 527 ms before any kill, and the first had a miss there.

## What is left

At 32,000/s an executor's samples were 46% QuickJS, 19% the cache and the host's reads, 11% copying and
allocating, 11% JSON and the runtime's own calls, and 8% the kernel. The gateway's are three quarters kernel.

Ideas that were only thought through:

- **Remembering a query's result.** An inbox changes about 2.5 times between two reads of it, so it would seldom hit.
- **One counter for reactions and replies**, as the peer has. It would save a third of a page's lookups, and make
  the example a worse one.
- **A compiling engine.** V8 starts in 73 ms and 41 MB, which rules out 3,000 executors on a machine, but a busy
  executor could switch to it. This is the only step that we can see being worth a factor of two.
- **A gateway in each executor's process**, to save two of a read's four messages. A connection's requests belong to
  many users, so most would be forwarded anyway.
