# A committed profile

**Problem.** A build that is optimized by a recorded profile saves about a fifth of the CPU, but only `scripts/release` made one. `cargo build --release`, `cargo install` and the demo gave the plain build, and so did most measurements.

**Decision.** The profile is committed, in `profile/`. Cargo calls the compiler through `profile/rustc`, which passes it on. `scripts/train` records a new one, from `hence bench` with a seed, a graph and a mix of its own.

| Option | |
|---|---|
| Train in every release build | Two builds and three minutes of load on the user's machine, with ports and `llvm-profdata`. Not tried |
| `rustflags` in `.cargo/config.toml` | They apply to debug builds too. Their paths are relative to each crate's own folder, so dependencies would not find the file. Flags for one profile need a nightly cargo. Not tried |
| **A wrapper round the compiler** | It can tell a release by its flags, and knows its own folder |

Two things keep a profile valid as the code changes:

- A profile names each function by its symbol, which has a hash of the crate's features and of all its dependencies. The wrapper replaces that hash with the package's name and version.
- A private function's name also has its codegen unit's. Units are numbered by size, so release builds now have one for each crate.

A function that has changed, or that never ran, is optimized as if there were no profile. The old script compiled the second kind for size. The file has 4.5 MB, or 1 MB compressed.

## What it gains

`scripts/measure` ran 200,000 users at 16,000 requests/s on six cores, in turns. Other cores were full of builds.

| Build | CPU µs a request | Executor | Gateway | Cache | Store |
|---|--:|--:|--:|--:|--:|
| e9f786c4, plain, with frame pointers: three runs | 193 to 200 | 67 to 70 | 50 to 51 | 26 | 23 to 25 |
| 34bd8852, trained: one run | 166 | 57 | 46 | 21 | 19 |

That is 15%, of which a little is the frame pointers. No commit between the two was about speed. At this low rate the kernel has a large share, which no profile helps.

## What is left, and what failed

- `cargo install --git` reads no configuration from the repository, so it makes the plain build. So does another version of Rust, or a `RUSTC_WRAPPER` of the user's own.
- The JavaScript engine is C, and has no profile.
- The first merge died of a bus error, probably as an exiting process rewrote its file. The script now waits for all of them.
