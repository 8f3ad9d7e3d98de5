# Renewing certificates

A gateway read `--https-certificate` once, so it served the old certificate past its expiry. SIGHUP, which renewal tools send, ended the node.

| Option | Verdict |
|---|---|
| Reload on SIGHUP | Nothing sends it when a mounted secret changes |
| inotify | Must also follow renames and swapped links in the folders above |
| Read the file each second | Chosen. It is a few kilobytes, on a thread of its own |

A chain that is cut between two certificates parses, so a file is taken only once two readings agree. A writer that stalls for
longer at such a point, with the key first in the file, [got its short chain served](bugs/short-chain-served.md) until it finished.
A new connection takes one read lock, and a request takes none.

With a cut file, a wrong key, no file and then a renewal, each with SIGHUP, all 4,182 calls of four clients got 200.

## Replacing the authority

Links trust every authority in `authority.pem`, so three rolling restarts replace it: trust both, change the members' certificate, and drop
the old authority. The restarts also close the connections that the old one admitted.

One run had three machines on loopback, each with every role and a member of etcd over TLS, and four clients that added to counters.
All 2,585 acknowledged adds were there once, and no read with a token was wrong. The slowest add took 1.5 s with its retries.
Of the tries, 33 adds (27 with 503, 6 with no answer) and 8 reads (503) failed, with no balancer in front. Their causes were not traced.
Afterwards the old certificate was refused. An earlier run of both checks was void, as they shared ports.

## What is left

- Both checks were one-off scripts. They should become end-to-end tests, and nobody has checked the work independently.
- No run killed a node during a change, or replaced the authority with gateways on `--https`, or with a backup running.
- No command makes the three rounds' files.
- To do without restarts, links and the registry's client must follow their files, and close what a dropped authority admitted.
