# Judging the top level by what changes

**The problem.** Independent tests of 424dc34a broke [the fixed top level](fixed-top-level.md) from both sides. In five forms, 20 orders got 200 and one was kept.
In five others, code that changed nothing got a 422. All ten came from four assumptions:

| Assumption | What it let through | What it refused |
|---|---|---|
| A write is a change | | lodash's `isEmpty` of a `Set`, a moment's `format` |
| A thing's first writer speaks for all | `globalThis.count++` after zod had loaded | |
| Whatever a package can reach is its own | A generator on `globalThis`, msgpackr's `structures` | |
| A late module is set up when its body ends, and can be found from its variables | Its generators, its async set-up, a counter before a second import | `function f() {}; f.a = 1` in such a module |

## What replaced them

- **A write that is not trusted raises a doubt.** The thing's state is noted, and compared before the next promise job and at the call's end.
- **An object stays guarded after a trusted write,** so every writer is judged. So does a variable, if the list names any function of its package. A buffer does not, as scratch space is written very often and no count survives in it.
- **Each object and variable records whose code made it,** in four bytes that were padding. A listed package is trusted only with things that it made, or that it was given and the app does not hold. The table of owners is gone.
- **A load is a stretch of time.** It takes in all the promise jobs that the module begins, and everything that is made in it is guarded from the start.
- **The list can except functions and variables,** so a package's settings are fixed while its caches are not.

## Options

| Option | Outcome |
|---|---|
| Load every module before one seal | Rejected. A late module's random numbers would become the same in all calls. Its load would count against the top level's second, and run code that no call reaches, so deployed bundles could fail to load |
| Compare only at the call's end | Rejected. `busy = true; await …; busy = false` would pass, and exclude nobody. It is refused, as before |
| Compare when a step ends | Rejected. A step ends when a read misses, so the outcome would depend on the cache |
| Compare with the draft's original | A late thing has none, and an earlier trusted write would be laid to the app |
| Hash the state | It needs no memory, but a freed object's address could come back. The state holds its values instead |
| Make `URL` work everything out at once | Built, and undone. An index's definition covers the source of what it can reach, so a deployed index that holds a `URL` would have changed |
| Let no package change what another made, even if it was given it | Built, and undone. An independent test found nine apps that 424dc34a ran and this refused, such as ajv with a keyword of the app's own, and a grammar for highlight.js |
| Name what each package may change, and nothing else | Sound, but each path that no sample takes would be refused, in apps that run today. It is used where the state is small, as in lodash |

**Weak maps.** An entry whose key the call made is no change, since no other call could ask for it. So private fields that a compiler turned into weak maps now need no set-up, in any package.

## The list

A model listed the functions that each listed package offers, and excepted those that set or register something which can be read back.
**A wrong guess** was that a setter could be excepted whoever calls it: zod calls its own `config` when a call makes the app's first schema. So it counts only within two frames of the app.
A choice among a few values, such as moment's language, stays allowed. `i18next.changeLanguage` takes any text, so it does not.
`popular/counters.txt` has 46 new forms of counter, each of which is now refused. `popular/uses.txt` has 51 further uses that must not be.
Every sample now also runs from a module that the call imports, and must fare the same. As before, 204 of 211 packages need no set-up.

## What it costs

The least of nine calls, in ms, with debug builds on four busy cores. Each cell has three runs, which alternated.

| Work | Before | After |
|---|---|---|
| A top level that makes 200,000 objects | 105, 95, 93 | 91, 123, 132 |
| 300,000 objects and closures in a call, with no package | 97, 73, 74 | 67, 91, 104 |
| 100,000 parses by zod | 214, 159, 184 | 183, 186, 189 |
| 20,000 of lodash's `get` | 83, 58, 72 | 60, 68, 66 |
| 1,000 hashes by crypto-js, whose scratch space is an array | 67, 55, 53 | 54, 65, 53 |
| 2,000 distances by leven, likewise | 92, 93, 76 | 98, 93, 84 |
| A call that imports date-fns | 20, 22, 18 | 6, 5, 6 |

Only the last differs by more than the runs do among themselves. It no longer searches what the module made.

## What a package keeps, and what it is given

Independent tests still got repeated ids in two ways. The app counted in an object that a listed package had made during the call and cached, such as a validator of ajv's.
Or the package counted for it in an object that it had been given, as nunjucks does for `{{ free.pop() }}`.

- **What a package makes and keeps is fixed for other code** (`engine/kept.c`). A trusted write notes the thing that it changed. When the package returns, the new objects of its own that can be reached from there are guarded.
  Nothing in a call tells an object that will be handed out again from one that was only left behind, as json5's last result is. So the list says which packages only leave things behind.
- **A package may fill in what it was given, but not count in it.** Its numbers and lengths must be as they were when the call ends, and an iterator may not be used. To refuse every change [broke ordinary uses](bugs/given-objects-were-refused.md).
- **No function that a template of nunjucks calls may change anything.**

| Passed over | Why |
|---|---|
| Run a call again on its own changes, and refuse it if its writes differ | It is exact, and needs no list. But it needs every read, callee and random number replayed, and would refuse uuid's `v7`, whose sequence is harmless |
| Hold every trusted write to the rule for numbers | Most scratch space is a position, and zod counts a schema's uses |

**A search for more.** A script made an object with each export of 78 listed packages under Node, and called each method with twelve kinds of argument. Eight packages' runs ended early.
It found 213 calls that give a new value each time. In Hence 127 were refused, 9 gave new values, 48 threw something else, and 29 repeated. 28 of those were ajv's `CodeGen`, which is now refused, and one was arktype's.
Each sample of the survey was also run with a write to every object in its result, to see what would newly be refused. No call failed for an object that its package had only left behind.

**Cost.** In an app with a listed package, each new object notes whose code made it. Every return from a function makes one more comparison.
With debug builds on busy cores, 300,000 objects and closures took 107, 59 and 110 ms before, and 122, 128 and 118 after. 50,000 parses by zod took 263, 140 and 275, and then 263, 297 and 254. The runs alternated.

## What is left

The list is model-labelled, and is as sound as that reading. The numbers in the names that packages generate [now differ between calls](bugs/generated-names-repeated.md).
An app that reaches into a package can still count in its scratch space, or by the size of a cache, [which no judge of one call can tell from plain use](ids-that-hence-cannot-judge.md#a-listed-packages-scratch-space-or-the-size-of-its-cache).
Of a table of over 64 entries, only the newest are looked at after each write.
