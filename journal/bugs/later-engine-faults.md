# More faults in QuickJS

A review found five faults in the engine. This was a search for others.

**Where it looked.** `rquickjs-sys` 0.15.0 is the newest, and carries a newer quickjs-ng than any copy of that project's history at hand.
So the search went through the fixes in Fabrice Bellard's QuickJS since the two parted, and ran that one's tests, the SpiderMonkey tests
that test262 has in staging (which quickjs-ng does not run), and about ninety programs by hand against Node 20.

| How it showed | The cause |
|---|---|
| `new Date("2020-01-31 10:00:00-0500")` was in the year 500, and `"2020/1/32"` in 2032 | The offset's sign was skipped as a separator, and a second year replaced the first |
| After a throw in a `for await`, the `catch` ran before the iterator's `finally` had ended. An iterator whose `next` had failed was closed | The loop used the handler of a synchronous one |
| `{ ..."ab" }` was `{}` | Only objects were spread |
| In `{ [key]: value }`, a key that is an object became a string after `value` had changed it | The order of two steps |
| `pop` on a proxy with a `defineProperty` trap threw | Two checks took "does not say writable" and "says writable" for "not writable" |
| `sort` on a frozen array did not throw if it was in order | An element that stayed in its place was not written |
| Three more [chains](iterator-chain-kills-executors.md) killed the process | No check of the stack |

**The fixes** are in `runtime/engine/edits.rs` and `faults.c`, and each has a test in `runtime/tests/language.rs`. The first fix for
`for await` left a synchronous iterator open if a promise that it gave failed, which test262 noticed, so that is now done as the
standard says. With them all, test262's `language` and `built-ins` fail nothing that the stock engine passes,
and 9,000 generated programs of loops, closures, `try`, `for await` and async generators agree with Node.

An independent check compared 36 more programs with Node: closures in generators, `finally`, `switch` and classes, ropes and big integers
under every operator, dates and regular expressions. They differed only as below, or where the standard leaves it to the engine.

**A third search** began from an independent test's leads, and from the scripts of test262 that Node 20 passes and the engine did not.

| How it showed | The cause |
|---|---|
| `sort((a, b) => a.x < b.x ? -1 : 1)` scrambled ties | V8 always passes a pair in one order, and QuickJS in either |
| `"2020-01-31 10:00Z"`, a small `t` or `z`, and ten decimals gave invalid dates | A stricter parser |
| A recursive schema failed on a body that was nested within its limit | 1 MiB of stack held 1,865 frames. It is now 6 |
| A rejection at the top level went unseen, and `console.assert` or `time` threw | Nothing looked, and they were missing |
| `continue` to the outer of two labels, a field `get` before a generator, and a divided template in a default did not parse | The parser |
| A `stack` getter that ran after a broken limit ended its executor | The forced jump was off while a run unwound. It now waits 1 s |
| `hence deploy` aborted on 20,000 brackets, or 50,000 strings joined by `+` | The bundler's parser has no limit on depth. It now has 1 GiB of stack to grow into |

**A fourth search** compared the traps, and the calls of an iterator, that 54 built-ins and operators make.

| How it showed | The cause |
|---|---|
| A spread, `Array.from`, `new Map` and their like closed an iterator whose `next` had thrown | One path served all errors |
| `toSorted`, `toReversed`, `toSpliced` and `with` gave `undefined` for what a proxy's `get` made up | They asked `has` first |
| In sloppy mode, a function that two cases of a `switch` declared was undefined after the second | The first was taken for a `let` |
| A pattern's `source` had a bare `/` after `[]`, or a bare end of a line | They were not escaped |

Eight more of test262's scripts pass, and none fails that passed. The search also compared 40,000 dates that are not in ISO's form. None that Node reads was refused. Some that it refuses are read, and the year `0099` is 99, where Node has 1999.
`Math`'s functions can differ in the last digit, as the standard allows.

**Left as they are.** The other scripts that fail are
about sloppy mode, `Atomics`, error types, or the order in which getters, traps and callbacks that change their own input are run.

**Cost.** Not measured. No format or message changed.

**A later count.** Of 39,375 scripts of test262, the engine fails 454, and Node 20 passes 116 of those. 47 need `Atomics.waitAsync`, and five a `SharedArrayBuffer` that grows.
The rest are about sloppy mode, a function's `caller` and its text, syntax that should be refused, dates that are not in ISO's form, and the order of conversions and traps.

**Those that plain code could meet** were then read, and these were mended:

| How it showed | The cause |
|---|---|
| `Date.UTC` and `new Date` converted no argument after one that was not finite | They returned at once |
| `"may 1999 1999"` was a date | A second year of over two digits replaces the first. Its fix [was undone](../reading-dates-as-node-does.md) |
| A callback of `Object.groupBy` or `Map.groupBy` had the global object as `this`, its key was converted twice, and its error left the iterator open | Each was so written |

**A last pass** tried [a new parser of dates](../reading-dates-as-node-does.md), and undid it. A call may now spread 131,072 arguments, which is more than Node takes, and an array that holds itself can be joined.
Sorting an array of one element no longer touches it.

Node 20 still passes 112 scripts that the engine fails. Each was looked at, and none has a form that plain code takes:

| Scripts | About |
|---|---|
| 47 | `Atomics.waitAsync`, which needs a timer or a second thread. A function has neither |
| 5 | A `SharedArrayBuffer` that grows. Making one throws |
| 3 | The text of a bound function. Deployed indexes' definitions cover that, so it must stay |
| 57 | Sloppy mode, a function's `caller`, syntax that only one of the two refuses, buffers that are detached or shrunk in the middle of a method, the order of traps and conversions, and one form of date |

`known_issue_a_sloppy_function_has_no_caller` and `known_issue_a_date_whose_offset_has_no_minutes_is_read` show two.
