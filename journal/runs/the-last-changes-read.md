# The last changes, read

An independent check read the diffs of 02008b54, 72b4bba8, 13fbd8ff, f7d4be94, f699e2c2, d4833f18, f1e671c3, 2a16978f and b1d7953c, and of ae66e042 except its changes to `restore` and `wire`.
It found no lost write, wrong answer, missed barrier or lasting stall. **It wrote no new race and ran no seeds.**

- `look_into_lag` only decides when to leave a relay, and moves no frontier. If no other relay answers, the cache moves as before. If all of a shard's relays are cut off, it asks one random relay of another shard each round, so finding a fed one may take several rounds.
- While a deletion is unfinished, ledgers still accept clears of its family. So a held-up clear could hit a redeclared family at a ledger that has not heard of the end. `hence delete` waits for the ledgers, but a deploy made before it returns does not. This was not reproduced.
- The changed tests are as strict: `read_path/stalls.rs` keeps its load, draws and limits, `watch.test.mjs` still expects one exact header, and `deleted_apps.rs` and the ledgers' harness only gain steps and fields.
