# Seeds that fail without each rule

`scripts/break-rules` found these: each seed failed without its [rule](../../docs/internals/rules.md), and passed with it. They were gathered over many commits up to fa4691e3,
and a seed means the same run only on the same commit. [An earlier search](simulation.md#removing-each-rule) has a few more rules, and the two for which it found none.

| Rule | | Seed | What fails without it |
|---|---|---|---|
| 1 | Never close past a record in flight | 7 | exactly once |
| 2 | Close only within a saved reservation | 10 | a range's replicas differ |
| 3 | Answer from a receipt only once it is saved | 28 | values |
| 4 | Lead only with all receipts; keep them past trimming | 213 | a ledger is never whole again |
| 5 | A sealed member acknowledges nothing | 530 | exactly once |
| 6 | Copy the tail before the swap | 164 | a range's replicas differ |
| 7 | Recover from a member that never stopped | 28 | a range's replicas differ |
| 8 | A platform error is never an outcome | 0 | a platform's fault comes back as a 422 |
| 9 | Trim only what stores have; repair a gap | 0 | requests are never answered |
| 10 | Answer only for times that a value holds for | 0 | values |
| 11 | Replay the gap before trusting a cache entry | 1 | values |
| 12 | A delta that arrives twice counts once | 0 | values |
| 13 | Join the tokens of parallel requests | 0 | sessions |
| 14 | A retry waits for the barrier again | 0 | barriers |
| 15 | Grants carry a floor | 0 | requests are never answered |
| 16 | A lease runs from when it was asked for | 28 | barriers |
| 17 | A restarted controller waits, and learns its floor | 0 | barriers |
| 23 | Refuse the keys of forgotten receipts, whatever the date | 1 | exactly once |

And for memos:

| Rule | | Seed | What fails without it |
|---|---|---|---|
| 35 | Check a result's keys in any other snapshot | 0 | values |
| 36 | Use no result under the session's or the request's writes | 0 | values |
| 37 | Keep a result only for the snapshot that it read | 0 | values |
| 38 | Depend on what nested memos did | 0 | values |
| 39 | Keep no result that used the time or chance | 0 | values |
| 40 | A result belongs to its code | 1 | values |

And for relays and shards:

| Rule | | Seed | What fails without it |
|---|---|---|---|
| 34 | Replay a key's changes when its watch begins in the past | 0 | values |
| 41 | Watch a row that is pushed | 3 | values |
| 42 | Refuse a row that crossed a `Forget` | 745 | values |
| 43 | Share a store's read only where it holds | 1 | values |
| 44 | Keep the last put of a tick | 36 | values |
| 45 | A frontier covers every shard | 0 | rule 11's assertion |
| 46 | Vouch only for the spans that are followed | 131 | values |
| 47 | Never cut a joined change | 6 | rule 11's assertion |
| 48 | Send every record until the cache's list is whole | 0 | values |
| 49 | End a piece of a scan only at an empty slot | 11 | values |
| 50 | Give a fill an unbroken run of changes | 52, with `--focus caches`, as are those below | values |
| 611 | Join an op to no change that other keys share | 3 | values |
| 612 | Serve an unwatched row in one snapshot | 0 | values |
| 614 | Take no fill from before an import | 1 | values |
| 615 | Tell a new subscriber of recent imports | 28 | values |

And for imports:

| Rule | | Seed | What fails without it |
|---|---|---|---|
| 60 | Commit only what every replica has prepared | 74 | requests are never answered |
| 61 | Give up the spans that are not prepared | 15 | convergence |
| 62 | An import's record is a gap to caches | 1 | values |
| 63 | Prepare only what has been staged to its end | 29 | a range's replicas differ |
| 64 | Say that it is done only once it is cleared | 198 | imports |
