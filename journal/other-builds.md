# Builds that must not talk

## The problem

An independent check ran two builds with different messages in one cluster. They talked, since the greeting's version was a byte that
nobody had changed. Postcard is positional, so some messages decoded as others and some broke the connection. Writes stalled, and
`status` advised `hence ledger recover`, which would have given up a member whose disk was sound.

## What to compare

| Option | Why, or why not |
|---|---|
| A number, raised by hand | That is what failed |
| The same, with a test that pins a hash of the messages | Every change to a message edits one line, and every two changes conflict |
| The commit, or a hash of the source | No manual step, but any fix to a comment or a function splits a cluster, and it is useless for disks |
| `serde-reflection` | Wants each nested enum listed by hand, and a sample for each type that checks its input |
| Walking the types through their own `Deserialize` | Taken: `wire::shape`, about 300 lines |

The walk offers a struct one field at a time, by name, so it never has to make a value that a type might refuse. Only a tuple's
earlier elements are made, and a test fails if that ever hides a part. Names of fields and variants count, since swapping two
numbers changes no type. So a mere rename also parts two builds, which is the safe mistake. The ledger's folder format uses the same walk.

It cannot see a change of meaning, or inside a string of bytes such as a shipment's compression. Those still need the version byte.

## Saying why

A listener used to send its greeting only with its first message, so a caller that it refused saw a bare hang-up. It now greets at
once. To a machine a refused peer is a lost one, and its advice is that for a dead node. So drivers add the peers that they have refused
to each heartbeat, and while there are any, `status` says that and nothing else, and `hence ledger recover` declines.

**Not done.** Rolling upgrades. Without TLS a node of 3a8b790 hangs up with no greeting, so it is known only when it is the one that
dials. On many machines, a node that has exited over its folder's format looks dead to `status`. A controller of another build can
still write to the registry, whose documents have a version of their own, unless [that differs too](bugs/old-controller-strips-the-map.md).
