# Running a cluster from the command line

**The problem.** Outside tools kill, freeze and wipe a local cluster's processes by the pids that `hence
status` gives, and then expect `status`, `node start`, `up` and `down` to work whatever is left. The options
below were reasoned about; only the chosen ones were built.

## Who is alive

| Option | Why not |
|---|---|
| Ask a controller | It hears of a death late, and may itself be dead or frozen. `down` must work then too. |
| A supervisor process | One more thing to kill, and dead nodes must stay dead, so that faults can be studied. |
| Files of pids | In a container with no init, a killed node stays a zombie and still answers `kill -0`. A reused pid would have `down` kill a stranger. |
| Scan `/proc` for a mark in the environment | Anything that inherits the mark is killed too. |
| **Each process locks one byte of one file** | Chosen. The kernel drops the lock at death and names the holder of any byte, so it also finds executors whose agent has died. |

A lock outlasts `kill -9` by the time that the process takes to exit, so `node start` straight after a kill
would have said "running already". `/proc/PID/status` shows the pending SIGKILL, and the command waits.

These locks have a trap: closing *any* descriptor of the file drops them all. The console's first version read
the local status from inside a gateway, which so vanished from the file and outlived `down`. A node now never
opens it twice.

## Stopping is killing

`down` sends SIGKILL. A clean shutdown would be a second path to get right, and would hide recovery bugs from
everyday use. The price is that every start replays logs.

## Finding a cluster on many machines

The folder names etcd, not the controllers, since controllers are replaced. But `status` matters most when
etcd is down, so each copy of the folder remembers where the controllers last were and asks them first. The first
version noted them only when a node joined. The end-to-end test then failed to restart the founding machine
without etcd: when it joined it had been the only controller. Nodes now look again, less and less often.

The first controller to find no map makes one, so that machines can start in any order with one script. That
would be dangerous if etcd lost its data: an empty map over full disks. So a controller whose folder shows that
the cluster has run before refuses, and says to restore etcd.

The first idea for commands was to send each to every controller and take the first answer, as they are
idempotent. They are not commutative, though: a frozen controller would wake and apply an old `scale` or
`deploy` over a newer one. So an edit goes only to a controller that has just answered a status request. That
narrows the window to a freeze in between; it does not close it.

## One certificate for all members

A certificate for each node would need a signing service or a manual step for each machine, and would buy
nothing yet: every member may say anything to every other. The cost is that one machine cannot be expelled
without new credentials for all.

## Huge pages and idle executors

An idle executor may take 15 MB (proportional set size). Thirty of them, after a few seconds of light load:

| | Least | Median | Most |
|---|---|---|---|
| mimalloc's default, which asks for huge pages | 12.6 MB | 15.2 MB | 17.6 MB |
| No huge pages | 6.0 MB | 7.9 MB | 10.9 MB |
| Switched off at the top of `main` | 8.9 MB | 11.3 MB | 16.6 MB |
| Switched off by the agent (chosen) | 6.1 MB | 7.7 MB | 10.4 MB |

The third row still held one huge page each, taken before `main`. So an agent that has a process to itself switches
them off, and its executors inherit that.

They do seem to help a busy executor. Two executors under the same 3,000 requests a second used 5.74 and 5.84 s
of CPU with them, and 5.96 and 6.52 s without. The machine was heavily overloaded by other work, so that is a hint
and no more. An executor then turned them on after its first 10,000 calls, until they were [measured properly](what-each-mechanism-earns.md) and dropped.
