# Standing checks of dates, ordered feeds and deploys

Bugs in expiry, gained guards and retired keys had lived outside every standing check. These were added, and each was seen to catch a fault.

| The check | How it knows the right answer | The fault that it caught |
|---|---|---|
| `hence-check`, `expiry` | Each write to a dated set also goes to one with no date, with its request's time. So a reader's own snapshot tells what must be there and what may | 424dc34a brought expired members back: 6 of 978 checks failed |
| `hence-check`, `ordered feed` | Each append also goes to a set, whose greatest members the feed and its merges must give | A build that made plain appends: 120 of 152 failed |
| `hence-sim --focus deploys`, guards | Each call appends the count that it read to a feed, so it must be at that place from the deploy's return on | A ledger that took old code's unguarded calls: 3 of 40 seeds failed |
| The same, retired keys | A counter beside each key tells whether a view has its retirement | A ledger that took old code's clears: 1 of 40 seeds failed |

None of them depends on speed. A call that is too slow is given up, and only what was answered is judged.

**A wrong guess.** The simulation's `lives` briefly promised that no write is gone while one that its request saw is not. It failed 7 of 130 seeds.
In those that were read, the earlier write had been deleted, or the later one was late for another request's date. So it was dropped.
