# The names that packages number were the same in every call

Found by a search of the listed packages for counters.

**How it showed.** `ajv.compile(schema).name` was `validate11` in every call, where Node counts on. So were arktype's ids of nodes and scopes, and the variables in a template that nunjucks compiles.

**Cause.** Those counters are in the top level, and the list lets them be written, as every plain use advances them.

| Option | Outcome |
|---|---|
| Refuse the write | It refuses every use of those packages inside a function |
| Have the engine change the counter after the write | The package has taken the old value by then |
| Replace the count by `Math.random()` | A top level that compiles would differ between executors, so no index could reach it. A memo that compiles would never be kept |
| **Let the count jump to a random place, once in each call** | Chosen |

**Fix.** The bundler passes each such counter through a global, `__henceCountFrom`. In a call that gives one of 8 × 10^15 places, and at the top level it changes nothing. Names keep their order.
An app gets this with its next deploy, which builds again an index that uses one of these packages. lodash's and handlebars' templates show no such number.

**Tests.** `the_numbers_in_a_packages_names_differ_between_calls…`, and the last six lines of `popular/counters.txt`. On a real cluster, 40 calls gave 40 names in each of five forms, and one name without the mend.

**Cost.** Code with such a name misses the engine's cache of compiled code. These are the least and the median of 40 calls, in ms, with a debug build on busy cores. Each had one run.

| A call that | Without | With |
|---|---|---|
| Compiles a small schema with a top-level ajv | 3.2, 9.7 | 3.5, 6.9 |
| Compiles one of ten properties | 13.5, 21.5 | 15.3, 24.3 |
| Makes an ajv of its own | 43.0, 78.3 | 48.1, 70.3 |
| Makes five arktype types | 8.0, 14.1 | 11.2, 23.9 |

A schema that the top level has compiled costs no more.
