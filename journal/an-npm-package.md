# An npm package

To try Hence, or to test an app in CI, took 22 CPU-minutes of Rust. The client was built apart, and a test had to find ports, run `hence up` and remember `hence down`.
[Installing](../docs/guide/installing.md#how-long-it-takes) has the times now.

## One file, with the program in it

The usual design is a package for each platform, or a download in an install script. Both need a registry or a site, and Hence has neither. So the program is in the one file,
which installs offline with `--ignore-scripts`. It is named `hence`, as that is what functions import, and is `private`, as we do not hold that name. `sdk/` is still `hence-client`.

`hence new` writes the types as an ambient module. A second ambient copy in the package would declare everything twice, so `scripts/package` makes an ordinary module of the same file.

## The launcher

The worst gap was between a command and the same command through npx. These are medians of eleven, in turns, on two crowded cores, in ms:

| The package's `bin` | `node_modules/.bin/hence` | `npx hence` |
|---|--:|--:|
| A Node script that spawns the program (a491b9bc) | 139 | 827 |
| A shell script that execs it | 29 | 697 |

The rest is npm's. Node 20 has no `exec`, so the first also had to pass on each signal and status, and could not pass on `SIGKILL`.
It did run on Windows, to say that Hence does not. Now npm refuses the install there, by the package's `os`.

We expected `exec` to settle signals altogether. But npx runs its command under `sh -c` and signals only that shell, and Debian's dash does not exec its last command.
A `SIGTERM` thus ends the shell, and would leave `hence dev` and its cluster running. So under npx alone, the launcher has the kernel send `SIGTERM` when its parent dies.
A `SIGINT` to npx alone is still lost: dash holds it until its child ends. Ctrl-C goes to the whole group, and works.

## AVX2

A release is built for x86-64-v3. Under `qemu-x86_64 -cpu Nehalem` it died with "Illegal instruction". The check is in the program and not in the launcher, as servers get the bare program.
`is_x86_feature_detected!` is a constant in such a build, so a constructor asks CPUID. With the `hence` crate built for v3, QEMU's Core 2, Nehalem and Ivy Bridge get the message, and its Haswell runs.

## Throwaway clusters

A local cluster's nodes [outlive the command that started them](local-clusters.md), on purpose, and an exit handler does not run after `SIGKILL`. So each cluster has a supervisor
in a session of its own, which reads a pipe from the test and cleans up when that closes. It runs `hence up` itself: if the test did, and died meanwhile, `hence down` could come before the nodes.

A cluster needs a run of ports, so port 0 will not do. Trying `hence up` until it works costs 5 s for each port in use. The supervisor claims a block by listening on its first port, as Hence's own tests do.

A first call that is a barrier takes 850 ms, against 39 for any other, as a new controller clears nothing for a lease. We left the lease alone:
a shorter one would lapse sooner on a crowded CI machine, and calls would then get 503. We did not measure how often. Nor was a start timed on a real disk.
