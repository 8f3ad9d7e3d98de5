# What a read waits for on seven machines

**The question.** At 12,000 requests/s a serving machine, reads' median rose from 4.5 ms at 13fb601c to 13.4 at 166c9111, on machines that were half idle. Which of the window, held answers, packing and pinning
costs that? One machine cannot say, as it has no tunnel that competes for its cores, and no host that takes them away.

**The answer.** None of them sets p99. It was 21 to 39 ms, and went more by the minute than by any switch. The earlier 44 ms owed more to the driver, which moved users between machines: 11.7% of warm pages missed the cache then, and 3.2% now.

**The method.** 4 serving and 3 storage machines, 2 million users, 48,000 requests/s, and a `quick` build with switches that changed every 5 s. Each figure is reads' p99 in one such window, in ms.
Those in brackets came after the absent users had run out, and so had no cold pages. No answer was wrong. The median of the whole run was 7.6 ms.

| | First round | Second | Third |
|---|--:|--:|--:|
| Default | 38.7 | 30.1 | 23.8 |
| Answers are not held | 32.6 | 30.3 | 24.1 |
| That, with a window of 2 ms | 26.8 | 27.1 | 19.3 |
| That, with a window of 1 ms | 37.1 | 21.5 | (20.9) |
| No pinning | 31.7 | 23.8 | (21.4) |
| Not held, 1 ms, no pinning | 34.0 | 23.6 | (21.1) |
| That, with executors packed to 40% and not 65% | 32.6 | 21.6 | (23.4) |
| The same, pinned | 31.5 | 22.7 | (20.2) |

The tunnel took about 1.4 of a serving machine's 8 cores.
