# Ids that Hence cannot judge

Three reports say that an app can still get one id twice, or two keys for one request. Each was looked at again after [the top level's judge was rebuilt](judging-the-top-level.md).

## A counter in a package that the app names

**No fix is possible.** The entry in `mayChangeTopLevel` exists to allow a package's cache, and [a cache and a counter can make the same reads and writes](fixed-top-level.md#counters-inside-packages).
Comparing states does not tell them apart either, since both leave one changed. It is no default: the call is refused until the app's author adds the entry, and the error says when not to.
The entry is now needed less often, as writes that are undone and weak maps of a call's own objects pass without it.

## A listed package's scratch space, or the size of its cache

**No fix is possible without refusing ordinary programs.** Every call starts from the top level as the deploy left it, so a judge sees only what would be a process's first call under Node.
In each pair, the two calls make the same reads and writes then. Only the first gives a new value in later calls.

| It counts | It is ordinary |
|---|---|
| `parse(newText); id = cache.size` | `parse(sameText); report(cache.size)` |
| `if (!check.errors) check(bad); id = check.errors.push({})` | `check.errors; check(bad); count = check.errors.push({})` |
| `id = pack(it).byteOffset` | `bytes = pack(it); new DataView(bytes.buffer, bytes.byteOffset)` |

The first and the last do not write at all, so refusing writes cannot catch them, and the last reads what every user of the bytes must. To run each call again on its own changes would tell some apart,
but the first pair differs only in the arguments of later calls. The choice is between those packages and such counts. `known_issue_the_size_of_a_reviewed_packages_cache_repeats` shows the first.

## A time or a random number that the top level takes

**It is no bug.** `const run = Math.random()` is a constant, and is the same for all the calls of one process under Node too. The call changes nothing, and gets what the language says.
An id that differs between calls under Node needs a counter beside that constant, and the counter is refused.
Refusing the top level's chance instead would fail every app with lodash, which draws a number as it loads.

## A send's key from `ctx.now()` or `ctx.uuid()` in a job

**No fix is possible.** A restore goes back to a moment, so the job's first run is no part of the restored history, and functions need not be deterministic.

| Option | Why not |
|---|---|
| Give a job the same `ctx.now()` in each run | Its time must follow all that it reads, and a job may wait or be tried again for hours |
| Derive `ctx.uuid()` from the job's id | The order of a job's ids after an `await` depends on what is cached, so [two requests could swap keys](named-sends.md). The receiver would then drop one that it had never seen. An id also begins with the time |
| Refuse a key that holds the time or a new id | A job that makes an order and charges for it rightly uses the order's new id, and would fail. A hash of the id would pass |

Hence keeps its promise, which is that every try has the key that the app gave. A client's mutation that is sent again after a restore makes a new key in the same way.
