# One walk for JSON, and why executors get dearer

**Problem.** The encoder read plain data in place, and at anything else began again with the engine's `JSON.stringify`. One `splice` was known to do that.
`cargo bench -p hence-runtime` builds one page in 54 ways, and 20 of them did.

| µs to build and encode a page of 20 items | Before | After |
|---|--:|--:|
| Literals and `push` | 8.6 | 8.4 |
| `splice`; a hole; filled backwards | 40; 59; 50 | 8.9; 9.4; 10.1 |
| `delete` of a field; a method; integer keys | 40; 43; 42 | 12.1; 10.2; 10.9 |
| One `Date`; one getter; a proxy | 41; 39; 40 | 9.3; 8.8; 10.2 |
| Class instances; with `toJSON` | 47; 42 | 17.7; 11.9 |
| Keys that never come again | 17.6 | 10.5 |
| Memos | 2.6 | 2.2 |
| Memos, and one `splice` | 41 | 2.8 |
| One stored value, which is all encoding | 1.9 | 2.2 |

Each is the least of two runs in turns, on a busy host. Differences under 1 µs are mostly noise, but the last row's was seen in every run.

| Option | |
|---|---|
| Teach the plain walk more cases | Each closes one cliff, and getters and `toJSON` can never be among them |
| Give only the odd subtree to the engine | An odd array still takes its twenty items along, and `toJSON` gets the wrong key |
| **One walk that takes the specification's steps**, and reads in place whatever it can | It must survive code that changes the object under it. So it holds a reference to the shape that it lists, and checks that before each value |

Labels were cached by shape, for good, so 1,024 objects whose keys were data made every later shape slow. They are now cached by key, in a table that forgets.

**Still dear**, at two to six times the literal: spreading each item, `Object.fromEntries`, and an app's own `JSON.stringify`. Those are the engine's costs for each property, and no one value sets them off.

## Why executors get dearer

Over [half an hour](runs/half-an-hour.md) they took a fifth more for a request. Two clusters ran side by side on a quiet host, each with 15,000 users at 20,000 requests/s for 170 s. One had no hides, blocks or unfollows.

| Executors' µs a request, and shares of their profile | After 20 s | After 150 s |
|---|--:|--:|
| The usual mix | 47 | 60 |
| Of which searching memos' text for a field | 1.3% | 4.0% |
| Without hides, blocks and unfollows | 44 | 45 |

So it is **the app's state, and not the executor's age**: not its heap, its memo table or pages turning over. A user with no filter has cards copied unread. One with a filter has each card looked into,
and `cargo bench -p hence-bundler` gives 7 µs for a page with none, 10 with an unfollow, 16 with a block and 25 with all three. The benchmark only ever adds filters.
The cost follows the requests that each user has made: 160 in that half hour and 200 here. At 27 users for each request a second, half an hour is 67, so we expect about a tenth.

**It is not fixed.** Putting a card's `parent` before its text saved 0.5 µs of the 16. Filtering in one pass saved 3 µs with all three filters, and lost 0.8 with one, which is the commoner case. Neither was kept.
A field of a memo costs about 100 ns to read, of which the search is half.
