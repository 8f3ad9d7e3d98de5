# A counter in a lazy schema gave every call the id 1

Found by an independent test of packages.

**How it showed.** `z.lazy(() => z.object({ id: z.number().default(sequence()) }))` gave 20 orders the id 1, so one was kept. So did a getter in a shape, and a keyword's `compile` in ajv.

**Cause.** The package runs that callback on first use, which is in every call, and caches the result. Only what the package itself had made was then guarded, and not the app's closure.

| Option | Why not |
|---|---|
| Guard all of the app's that the package holds | A package also holds what a call has given it, and the call may go on using that |
| Guard every object that a callback makes | A package's scratch space may hold a transform's result, which the app then changes |
| Guard as the package returns, like its own objects | zod makes the counter and runs it within one `parse` |

**Fix.** A variable that a call captures notes whether a listed package's callback made it (`engine/callbacks.c`). Such variables, and the objects that they lead to, are guarded once the package has stored them.
An object of another listed package among those, such as a seeded faker, is judged as if the top level had made it.
That is looked for as the package returns, and before it first runs any closure of the call's. It holds for the lines with `+callbacks`: zod, ajv, graphql and i18next.
Such a function may still set its own `errors`, which is how ajv's keywords report.
Others, such as preact's renderer, keep the app's closures only while they run.

**Wrong guesses.** The search first stopped at what the package had kept already. But zod keeps its first schema of each kind as it is made, while the callback's variables are still on the stack, so a counter that was declared in the callback itself got through.

An independent test then had a call's own lazy schema refused, as that first schema counted as cached. The list now says that zod only leaves it behind in that variable. arktype had `+callbacks` too, but it keeps every check that a call gives it.

**What is left.** A counter that the callback makes with no captured variable, such as a bound method, is not found. Nor is one in a definition that arktype resolves late. `known_issue_a_bound_counter_that_a_reviewed_package_keeps_repeats` shows that.

**Tests.** `the_state_of_a_closure_that_a_reviewed_package_has_asked_for_and_kept_is_fixed`, and five lines of `popular/counters.txt`. Five lines of `popular/uses.txt` have closures that must go on working.

**Cost.** Each call of a function makes one more comparison. In an app with a listed package, capturing a variable looks at up to 32 frames. Neither was measured.
