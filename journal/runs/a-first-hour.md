# A newcomer's first hour

An independent check, by a model that had not seen the project. It followed the documents of 7e4d9545 from the README on, with Node 20.20, on two cores of a crowded host.

**Not run:** `scripts/test`, `scripts/install-tools`, `scripts/release`, `cargo install` and the demo's build. A release of an earlier commit stood in for what they build.
No page was opened in a browser. The installed package's range of ports was edited, to keep clear of the host's other clusters.

## What worked

| Step | Result |
|---|---|
| `scripts/demo`, less its build | 29 s, and no wrong answer |
| `scripts/package`; `npm install` in an empty folder with a space in its name | 7 s; 2 s |
| The tutorial, under `hence dev` | Each call printed what the page says, but for line numbers, which depend on the blank lines between pasted blocks |
| An app that holds seats, tested in TypeScript with `hence/testing` | It passed at the first try, in 3.2 s. One of 30 users got a guarded seat, a job released it, and a watch saw all three states |
| A BOM and CRLF in a source, arguments, a secret and an import; a BOM in `tsconfig.json` | As with clean files |
| Typos in commands, apps, functions, families, imports and options; a missing `ctx`; `node:fs` | Each message named the cause |

## What was fixed

| Mistake | Before | Now |
|---|---|---|
| A test ends before it stops a watch | Its process had to be killed, as a watch never gives up | `cluster.stop()` ends its clients' watches |
| A second `hence up`, which is then interrupted | It stopped the cluster of `hence dev`, and neither said so | It still does, but `up` warns and `dev` reports it |
| `hence new "my app"` | It made the folder, said how to run it, and then failed | It refuses first. A path with spaces is quoted in the advice |
| A new cluster on a busy port | The advice was `hence down`, with no cluster to stop | "Choose another --port" |
| A command from inside the app's folder | The advice was to start a second cluster | It names the one further up |
| `hence dev` in the folder above the app, whose name has a space | The advice was to rename the project | Or to give the app's folder |
| `hence deploy hello/index.ts` | "There is no folder" | "Is a file" |
| `hence call` of a users' function | It asked for an HTTP header | It asks for `--user` |
| Replacing the template | The note about its dropped family came at every save | Once |
| `gateways` as a string, or with no scheme | `urls.map is not a function`; `Invalid URL` | An example of the right form |

The README and the guide's first pages did not say that the two scripts run `apt-get`, what `.hence` is, that npm keeps the package's path, or how to check types,
test in TypeScript or wait for a job. The tutorial led to neither jobs nor live queries.

## One write, against the source

ARCHITECTURE.md's steps 2 to 5, 7 to 9 and 11 to 13 were compared with the code, and the others only with modules' headers. None was found wrong. How often a store folds was not confirmed.
Step 3 left out the fair queue between users, and did not say what a lane or a window is. A large cluster closes time every other tick. And the code's `Job` is any request, which misleads
someone who has just read about jobs. The page now says all three.

## What was left

- A forgotten `await` inside a result, as in `{ n: visits.get(ctx, id) }`, gives the client `{"n":{}}` and no error. That is what `JSON.stringify` does, and is documented.
- A mutation cannot become a query until two hours after its name was last deployed, even on a developer's own cluster. The message says to rename it.
- "An id must be a string" does not say what it got, nor the gateway's "no function of that name" which name.
- `scripts/package` looks in `target/` whatever `CARGO_TARGET_DIR` says, as `scripts/release` writes there. It takes the program's path.
