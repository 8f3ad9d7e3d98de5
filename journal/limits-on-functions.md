# Holding a function to its limits when many share an engine

**Problem.** A call gets 1 s of CPU and 128 MiB, and one that breaks a limit must harm no other. A context for each
call would make that easy, but the design measured it at twice the cost. So calls share one, and take turns.

## CPU time

QuickJS offers a callback every 10,000 branches and calls.

| Option | Outcome |
|---|---|
| The callback and the wall clock | Reasoned: a paused or starved executor would turn innocent calls into 422s, which are saved for good. |
| The callback and the thread's CPU clock | Reasoned: two system calls a step, and a loop around one slow built-in runs 10,000 of them between checks. |
| A watchdog thread | Reasoned: 3,000 idle executors would all keep waking. |
| **A timer on the thread's own CPU time** | It signals only a thread that is computing. Each signal bills the running call and makes the next branch poll. A step makes no system call. |

The engine's "uncatchable" error can be caught: its source shows `new Promise` swallowing it, so
`for (;;) new Promise(() => { for (;;); })` need never end. After a breach we also take the stack away, and then no
function can be entered or resumed.

## Built-ins that never poll

We thought these were exotic, and the first version (`0334c3c`) ended the process when one ran 3 s. Then we tried 27
one-line bombs. Ten killed the executor, among them `new Array(1e9).join("x")`, the first memory bomb that anyone
would write. The gateway would have retried it on each of the app's executors in turn.

Guarding those built-ins one at a time would never be complete. So the signal handler now jumps out of the engine,
once a call is over its limit and has not polled for 100 ms (`quickjs/escape.rs`). The engine is thrown away, and a
new one loads in under a millisecond. Calls that were waiting in it run again. That bomb now gets its 422 after 1.1 s.

This is cheap only because we own the allocator: an engine is destroyed by freeing a list of blocks.

## Natives that never poll

The jump is not made out of Rust, so a native had no limit at all but the end of the process after 10 s. An independent check asked
250,000 times for a memo that had read 5,000 keys, and the retries froze each executor in turn. We then read every native, and found the
same in `getMany`, `mergeNewest`, the retry of misses, the encoding of memos' arguments, `console.log` and `Promise.all`.

| Option | Outcome |
|---|---|
| A bound on each argument | Reasoned: the cost is a product of several sizes, each of which is reasonable alone |
| Jump out of natives too | Reasoned: it would leave the host's tables half changed |
| **Look at the timer's count in what loops call** | The host, `element`, `text` and the JSON codec compare two words of the thread's. The engine survives, unlike after a jump |

The checks are not free. In two runs each of the bundler's benchmark, a timeline's median went from 6.2 and 6.5 µs to 6.5 and 6.7, and
the least for three reads from 0.82 µs to 0.87.

`Promise.all` loops in C, and is now left by the jump like any built-in. One visit to the host is still not interrupted.
The longest that we could make, 32 memos that each read 60,000 ids of 1 KB, held up a bystander for 0.33 s in a debug build on a busy machine.

One loop lay outside any step. The executor joined the parts of a key that a read had fetched one at a time, in quadratic time. It now
joins them in pairs, and a test with 40,000 members went from 4.9 s to 0.3 s.

## Memory

QuickJS's own limit is for the whole engine, so one call's bomb would fail its neighbours. Only one call runs at a
time, so we bill each for how much the heap grows in its steps, and for its waiting reads and callees. Cycles are
collected before a call is condemned. After a bomb, or when globals have grown to twice the limit, new calls start
in a new engine while the old one finishes its own.

## Not covered

- Nothing bounds the sum of what waiting calls hold.
- A runaway in a built-in holds the executor's main thread for about 100 ms before it is moved to the slow lane; an
  ordinary loop holds it for one slice.
- QuickJS is C, and we reach into it. The sandbox stops mistakes, and not an attacker who knows a bug in the engine.
  An executor serves one app.
