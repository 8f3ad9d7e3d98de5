# A delete that no write undoes

## The problem

In a trial app, a guarded edit brought back a post that an unguarded barrier had deleted, in 20 of 50 races. A register's delete is only its last write.

## Options

| Option | |
|---|---|
| A hidden set of tombstones, which reads consult | Every read costs two, and a late write's value stays on disk and in exports |
| A new op, which a clear cannot lift | A relay's joined changes and a request's own writes both take a clear to hide all before it. Each would need the key's old state, and `hence delete` would need a second op to erase tombstones |
| **A last life that ends beyond every date** | Chosen. Expiry already drops the writes of a life that has ended, in stores, caches and executors alike, and no format changes |

A clear still resets a life, so `hence delete` erases retired ids too. The runtime keeps apps from doing that by accident: a family must be declared `retirable`, and then has no plain `clear`.
The options were weighed by reading the code, and none was timed.

## Tests

The models of the store and the cache now retire keys among their other ops. `retired_keys.rs` races edits with retirements on all seven kinds, and then restarts the cluster, and exports and imports the app.
That test found that an imported retired feed got a tombstone for its head, which stores took for damage.
The simulation's programs do not retire keys, but [`hence-check` does](checking-four-features.md).
