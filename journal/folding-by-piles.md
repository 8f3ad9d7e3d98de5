# Folding by piles, and what a store's reads wait for

**Problem.** Stores took 25 µs of a request on one machine. With wide fan-outs they were the largest cost: 144 µs of 571, when half of all requests were posts to about 80 inboxes.
The aim was a third off. **It was met for folding wide fan-outs, and missed for the steady load, where most of the cost is reads.**

**Method.** The builds were untrained, on seven cores of a virtual AMD EPYC that was swamped by other work. One build's figures moved by up to two times between runs, so builds always ran at the same time.
`--example costs -- steady 300000 2600` is one store on a real disk. The cluster had 700,000 users on five cores, with three of its six stores on each build. The yardstick was not run.

## Results

| `costs`, µs on all six stores; two rounds | Before | After (69c79580) |
|---|--:|--:|
| A loaded post: taking it in | 37; 35 | 21; 24 |
| Folding it | 92; 87 | 58; 57 |
| Merging it | 28; 26 | 26; 24 |
| All | 160; 152 | 109; 109 |
| A request in the steady load, with no reads | 5.3; 4.0 | 4.3; 3.7 |
| Reading a user's 5 keys, on one store | 40; 42 | 39; 38 |

| In one cluster: the new stores' CPU over the old ones' | The new were restarted into it | The old were, in a shorter run with cold caches |
|---|--:|--:|
| Steady: the serving thread | 1.05 | 0.93 |
| Steady: folding | 0.86 | 0.79 |
| 65% posts: the serving thread | 0.92 | 0.91 |
| 65% posts: folding | 0.66 | Too few folds |

So the steady load's serving is not shown to be cheaper: the stores that had been restarted were about 6% dearer with either build. The new ones also had the allocator's change, e1566d10.

## What each change gains

- **Piles: a quarter off folding a fan-out, and a third with the prefetches that followed.** A fold sorted 32-byte entries by comparison, and went back to the journal for each append. It now deals them out in one pass,
  sorts each pile by counting, and finds an append in a table of 64-byte briefs. The comparison of entries a word at a time came with it, and was not timed apart.
- **The chains' table on huge pages: linking went from 12% of the serving thread to 6%,** under wide fan-outs. Its pages are all cleared as the first records come, so it does not cause [the pauses](one-background-budget.md) that a growing heap did. An idle store takes up to 1/128 of its memory sooner.
- **A bucket skips its newest key's touches, and fewer keys are logged ahead.** Walking chains was 11% of the serving thread under wide fan-outs. Neither was timed by itself; a test counts the steps.
- **Merging small feeds in one pass, and checksums with AVX2: about 8% off merging together.** The checksum's share of a profile hardly fell, as it is the first to touch each block.
- **Filters have the elements of large sets and maps.** To read one under 20 other runs takes under twice the bytes that it does with none. Such lookups were about a tenth of a steady fold. The gain was not timed by itself.
- **A ledger weighs an entry once for its log and its receipts.** Weighing went from 9% of the ledgers' threads to 5%, under wide fan-outs.

## What failed

**Locators** (05f69df9) put each key's block beside its fingerprint, so that a lookup takes two trips to memory and not five. At first they gained nothing: a Bloom filter is small enough to be partly cached, and one line in eight overflowed into another that had not been fetched.
With that fetched too, a read was 6% cheaper. They take 5.8 bytes a key against 1.6, which broke the ageing test's bound on memory, so they went.

We had guessed that stores collapse under too many posts. With 20,000 requests a second offered, of which half were posts, the new build saved 3,700 a second, against 3,860 with 9,000 offered. The rest got 429. The old build was not tried at the higher rate.

## What stands in the way

A read waits for memory, about half a microsecond for each page that it touches here. In `costs`, two fifths of it are in `pread`, at about 2.5 µs for each run that has the key, and a fifth is in the indexes.
In the cluster, a further third of the serving thread is sockets, TLS and waking. A merge is about half the kernel's copying and the checksums.

| Not built | Why; all reasoned |
|---|---|
| Reading through a mapping | About 6% of the serving thread, and a read error would be a signal |
| Keeping the newest tables in the heap | To fault them in costs most of what it saves |
| More runs to a tier | Between six and ten, reads lose what merges gain |
| Putting off large merges for longer | It would move their cost out of a timed run, and reads would pay for that |
| Folding half as often | About 1 µs a request, for twice the replay after a restart |

A feed's size is in every answer, so a read needs its fragment from every run. To read fewer needs a new format.
