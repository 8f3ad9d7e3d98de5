# A bundler that does not concatenate

**Problem.** `hence deploy` must take TypeScript with npm imports, from one binary that builds with Rust and a C
compiler alone.

| Option | |
|---|---|
| esbuild | Reasoned: a second program to install. |
| rolldown | Reasoned, not built: it shakes trees, but brings oxc and much more, and states no least Rust version. |
| **oxc for each file, and QuickJS to link them** | The engine already does ES modules: cycles, live bindings, `export *`, top-level `await`. We add resolution, and CommonJS as a few generated lines. |

The price is that nothing is shaken out, and every executor parses all that is imported. Real packages, in an
unoptimized build on a busy machine, one run each:

| Import | Modules | Load, ms | |
|---|---|---|---|
| `ms` | 4 | 0.6 | |
| `semver` | 50 | 5.7 | |
| `immer` | 3 | 6.4 | Failed until we replaced `process.env.NODE_ENV` in ES modules too |
| `lodash` | 4 | 15 | |
| `date-fns` | 306 | 19 | |
| `lodash-es` | 642 | 27 | |
| `zod` | 99 | 50 | |
| `uuid`, `nanoid` | 22, 4 | 2.4, 0.4 | They load, but throw when used: there is no `crypto`. Use `ctx.uuid()` |

An app that imports all of `zod` would spend up to half of a 100 ms cold start on it. If that matters, the next step
is for the controller to keep bytecode.
