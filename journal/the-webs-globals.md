# The web's globals

An app could not sign its users in: with no `crypto` or `TextEncoder` there was no hashing a password and no jose, and with no `URL` zod's `url()` failed the call.

## Where the state lives

[Drafts](isolating-calls.md) isolate what JavaScript objects hold, and know nothing of a Rust struct behind one. A native `URL` class would need a write barrier and a copy of its own,
and a missed one would leak one user's query into another's call. So the natives keep nothing, and the classes are four short scripts with private fields. A streaming `TextDecoder`
holds its unfinished bytes there, which is why the legacy encodings with shift states cannot stream.

## What other apps pay

Making the globals on first use would do it in every call, as each draft is thrown away, and sealing finishes whatever QuickJS puts off. So a group is installed only if a module has one of its names as a word.
Loading an app of one line, median CPU time of 100, in a dev build:

| Names | µs |
|---|---|
| None | 377 |
| `TextEncoder` | 504 |
| `structuredClone` | 527 |
| `URL` | 780 |
| `crypto` | 1,255 |

Installing them all would have made each load five times as long. A computed name finds the global missing, which already fails loudly.

## Randomness

A call's bytes come from its executor's ChaCha generator, eight at a time, with no pool in between. Ring's ECDSA and RSA-PSS take only the kernel's, so a simulated app that used those would not replay.

A pool that the top level fills is the [seeded generator](isolating-calls.md) again, and is noticed in the same way. For that, `getRandomValues` has no script around it.

## PBKDF2

Ring's own loop cannot be interrupted, and four thousand million rounds would keep a thread for half an hour. Ours is over ring's HMAC, and looks at the meter. Left to the meter alone, a function's first three calls would each hold the
executor for a slice of 20 ms before they moved to the slow lane, so a call that asks for over 10,000 rounds moves at once.

A cluster with one executor, and its client, on two cores of a busy host; 4 s each:

| | A quick query: p50, p99 | 600,000 rounds: p50 |
|---|---|---|
| Alone | 0.6 ms, 5.7 ms | |
| Beside a client that hashes without a pause | 0.5 ms, 4.3 ms | 289 ms |

## Against Node

`bundler/tests/packages/web` draws 13,257 inputs a seed. Seeds 2 to 11 were run against Node 20.20 with nothing left out. Hashes, keys, tokens, ids, text, parameters and clones all agreed. 47 of 90,000 URLs did not, apart from Node's own
`URL.canParse`, which refuses `http://bücher.de` once V8 has optimized it (95% of 100,000 calls).

| Input | Here | Node |
|---|---|---|
| `///host` or `//\host`, with a base | Refused | `https://host/` |
| `postgres://@` | Taken | Refused |
| `postgres://host/..` | The path is `/` | It is empty |
| `url.host = "a:x"` | Keeps the port | Drops it |
| `url.pathname = "\t\\"` | `//` | `/` |

The first two were faults of the `url` crate. So the parser is now Ada, which is Node's own, though it is C++ and the program then needs `libstdc++`. With it, seeds 1 to 11 differ from Node 20 in three ways: the third and fourth rows, and a
space at the end of a `mailto:` path, which Ada escapes. Node 26.10 answers as Ada does in all three, so they are Node 20's faults, and the test leaves them out. What loading the library adds to an executor's start was not measured by itself.
