# A fixed top level

**The problem.** Since [isolating-calls](isolating-calls.md), a call's changes to the top level ended with it. So a counter there gave every call the same id, and acknowledged writes replaced each other.
[Trials](bugs/repeated-ids-overwrite-writes.md) ran a call again to guess whether a value was an id, and each mend added a case. Independent tests of 6e8331e6 found two more:

- With `ids[name] ??= ++count`, 1 of 20 acknowledged writes was kept, as two equal runs were taken for proof of a cache.
- A new seed for each call left an id no more bits than its seed. A 31-bit generator lost an order after 17,530 calls, and faker and chance keep only 32 bits.

## Options

| Option | Outcome |
|---|---|
| Mend the trials again | Nothing that a call does tells an id from a count. Rejected |
| Refuse every change | Sound, but zod, lodash's `get`, uuid and many more keep caches |
| Trust all packages, and refuse only the app's own files | Any unknown package with a generator would lose writes in silence. Rejected |
| Tell a package's cache from its counter by the shape of the write | `n = (n ?? 0) + 1` looks like a lazy table, and `ids.size` like a cache. It would be one more guess |
| **Refuse, unless the code that writes is on a list, or the app names its package** | Chosen. It is as sound as the list |

The judgement is made at a call's first write to each sealed thing, where the draft already copies it. A call that changes nothing pays only for a look at its empty draft.

## What the list needed

- **Trust by function.** Lodash is trusted only within `castPath`, `toPath` and `template`. That refuses `uniqueId`, and also a top-level `memoize`, whose `cache.size` would be a counter.
- **The app's data stays the app's.** A listed package may not change an object that the app's variables lead to. At first that took in `const Prism = require("prismjs")`, so a package's own exports are now left out.
- **So do its instances.** An independent check by a model got repeated ids, with a 200, from objects that listed packages had made for the top level: noble's `keccakprg()`, an iterator of immutable's, `moment(0).add(1)` and `SemVer.inc`.
  What only the app holds is now fixed too, unless the package's line says `+instances`, as zod's does. uuidv7 left the list, as one use at the top level would leave a pool of random numbers for every call.
- **A package's pattern may stop anywhere.** A `lastIndex` that a call leaves changed fails it only if the pattern is the app's.
- **Compilers' helpers.** `__assign` and `_typeof` replace themselves on first use, in any package that was compiled for ES5. They are trusted by the variable's name.
- **Generators are mended by the bundler.** bson, chance, faker and uuid's `v1` take new random numbers for each value, unless they were given a seed. The plan was to load the app anew for each call that used bson. The mend is less code, but ids of one second lose their order. A version that it does not match is refused.
- **Late modules** run in each call, and are fixed once they have run. Running them before the seal would have changed the order of their effects.

## Packages

A model chose three samples of popular packages, and wrote a typical call for each. Those that did not run on 6e8331e6 are left out. The list is model-labelled, and was not checked by reading each package whole.

| Sample | Ran on 6e8331e6 | Needed no set-up, before the list was fitted to it |
|---|---|---|
| First | 96 of 100 | The list was made from it. bson, chance and faker were refused until they were mended |
| Second | 57 of 60 | 29 |
| Third | 59 of 64 | 42 |

The second and third were both tried against the list of the first. **The wrong guess was that such a list would carry over:** of packages that it has not seen, two in five need the line in `package.json`.
With the list fitted to all three, less one package whose sample called nothing, `scripts/survey-packages` finds that 205 of 211 need no set-up, and all 96 of the first sample.
The others are xstate, effect, mobx, reselect, uuidv7 and preact, and each runs with the line that its error gives.
The survey takes `mathjs/number`, as loading all of mathjs once passed the limit of 1 s on a busy machine. The search for the app's data did not show in a profile of that load.

**What the list cannot rule out.** An app can still count in a listed package's own settings, such as decimal.js's precision. The same check did so in i18next's resources, so that line was narrowed.
It also got repeats in 4 of 80 other forms, all through a package that the app had named.

## Named packages and the app's objects

Naming a package at first trusted its code with everything, so `bump(counter)` gave every call the same id. The judgement now takes the thing's owner for named packages too (`engine/owners.c`).

| Option | Outcome |
|---|---|
| Treat a named package as a listed one | A factory that returns a plain object, such as `{ cache: new Map() }`, would count as the app's data, with no way out |
| An entry for each variable | It would let `bump(counter)` back in, and an app with 30 selectors would need 30 entries |
| **Note whether a package made each object, as the top level runs** | Chosen. What the app's code made and holds is never changed. What a package made for the app needs `+instances` |

The same work found two more ways in: an object that the app put on `globalThis`, and the objects of a module that a call imports, had both counted as a package's own.
Its test then showed that a CommonJS file which a call required was never fixed at all, as the caller's `require` was taken for a load that was still under way. Nor was what one late module added to an earlier one's objects.
An independent check by a model then got repeats from objects that the app had made and a named package held, so for those packages the maker alone now decides. What is left is the stated meaning of an entry: a counter that the named package itself keeps (which takes in what a late module hands it during a call, and does not hold), or makes under `+instances`.

## Counters inside packages

**Could a package on the list repeat ids?** Yes. Two searches looked, under Node. One read every listed package for `++` and `+=` on what hangs from a module's variables. The other called each export, and each method of its results,
three times with nine kinds of argument, in two processes, and kept what differed within a process and agreed between them. It gave no result for nine packages, which threw or hung, and `@ark/schema` and `@ark/util` are no part of the arktype that was installed.

| Found | Done |
|---|---|
| immutable's `hash({})`, and `hashCode()` of a collection with such a member, is a count. It looks like a hash of the contents, so it could well be taken for an id | Only its cache of strings and its empty collections are trusted now. The survey's sample has such a member, so it needs the line, and 204 of 211 need none |
| lunr's `TokenSet` has an `id` | The bundler makes it random, and lunr has left the list |
| A top-level `Fuse` could be added to, and counted | Only `search` is trusted |
| Names such as arktype's `anonymousScope1`, protobufjs's `Enum0`, and the variables in code that ajv, nunjucks and handlebars generate | **Left.** Those packages need them for a plain call. They would all need the line, which allows the same, and the known issues say so |

`popular/counters.txt` has the forms, with the makers of ids after one use at the top level. Each must be refused, or give 50 different values.

**Could a named package's counter be refused by a sound rule?** Not without refusing the caches that the entry is for. These two make the same reads and writes, and return what they wrote:

```js
export const square = (n) => cache.get(n) ?? (cache.set(n, n * n), n * n);
export const idOf = (name) => ids.get(name) ?? (ids.set(name, ids.size), ids.size - 1);
```

| Rule | Why not |
|---|---|
| Refuse a call that leaves a number changed | `ids.size`, a string's length and an array's are counters too. To cover those is to refuse every cache |
| Follow changed values to the call's writes | `while (taken.has(n)) n++` passes its count through a branch alone, as a cache's hit does. Tracking branches taints all that follows any lookup |
| Run the call again on its own changes, and compare | That was the trials. `idOf` gives the same twice, and differs only for another argument |
| Let changes last, as in Node | Each executor would count by itself, and again after each restart |
| Allow the entry only in queries | A client can write under an id that a query gave it. It would also end most uses of the entry |

Whether a package's results depend on its earlier calls is a property of its meaning, so someone has to say. For a named package that is the app's author.

## Finding affected code

`hence upgrade --check` already loads each deployed app, so it also reads its code for writes to a module's variables from within functions. It only warns, as it cannot tell a helper that only the top level calls.

## The engine

Two breaches of the standard were known, and both are mended: a spread copied a property that a getter had deleted, and a sloppy block's function left its block despite a later `let`.
A function's `caller`, a spread of over 65,535 arguments and joining a cyclic array are not the standard's, and are stated as limits. The other scripts of test262 that [fail](bugs/later-engine-faults.md), on the order of traps and getters among others, were not gone through again.

## Tests and cases that were replaced

- The trials' tests in `runtime/tests/ids.rs` became tests that 14 forms of generator are refused. Those of the warnings and of a seed for each call went, and so did two tests of what the trials let through in `end_to_end/memos.rs`.
- The runtime's, the bundler's and the executor's tests of drafts run with all their code allowed, so they check what they did.
- Six outside cases changed the top level and expected a 200. Their state moved into an allowed package, with the same loads and limits: `module_state_is_shared`, `memo_leaks_module_variable`, `scratch_buffer_is_billed_for_each_memo`,
  `seeded_callees_double_at_each_depth`, `emptying_a_top_level_map_is_quadratic` and `weak_map_copies_kill_executors`. The first also checks that the app's own file is refused. An independent check by a model found all six as strict.
