# What the fixes cost

Reviews of b050f8b reproduced about a hundred bugs. Each has a file `journal/bug-NAME.md`, which says what its own fix cost. This page adds them up.

## Speed

b050f8b and 7cd04be took turns, three times each, on a machine of 32 cores that ran nothing else:

```sh
scripts/measure -- --users 25000 --posts 4 --rate 16000
```

| | b050f8b | 7cd04be | Medians |
|---|--:|--:|--:|
| CPU for a request, µs | 174, 175, 190 | 197, 190, 178 | +9% |
| Reads' p99, ms | 3.25, 3.34, 3.46 | 3.63, 3.46, 3.34 | +4% |
| Writes' p99, ms | 14.21, 14.34, 14.78 | 15.10, 14.65, 14.34 | +2% |
| Barriers' p99, ms | 20.35, 19.71, 19.84 | 20.86, 20.48, 20.73 | +4% |
| Memory, MB | 777, 689, 783 | 862, 781, 791 | +2% |

The ranges overlap in every row but the barriers', so these are rough. The same comparison with 858d515, which had the first batch of fixes, gave 168, 171 and 183 µs
against 191, 192 and 188 (+12%), and +7% on reads' p99.

No run had a wrong answer or a refusal. A local cluster now uses TLS between its nodes, tables of ids use a keyed hash, and executors watch what memos can
reach; their shares were not measured apart. Nor were the top rate, cold data, or separate machines.

## Availability

- Storage on fewer than three machines serves nothing ([copies](../bug-two-copies-on-one-machine.md)).
- A new etcd needs all its members up once ([empty disks](../bug-blank-etcd-members-vote.md)).
- After all three members restart, a ledger waits some seconds for silent nodes, and for an operator if they may know of a later epoch
  ([old images](../bug-old-disk-images-vote.md), [restores](../bug-restored-registry-empties-ledger.md)).
- A node that has been replaced from another address does not get its name back without `--take-over` ([replaced nodes](../bug-replaced-node-returns.md)).
- A restore that brings back a lower `keep` holds the app's mutations until its next deploy, and a deploy that changes a `keep` waits for
  every ledger ([feeds](../bug-restored-registry-destroys-feed.md)).
- A fan-out above one ledger's share of the free space waits until that ledger has claimed more ([fan-outs](../bug-fan-out-disk.md)).
- A new cluster whose controllers are wiped before its ledgers are founded waits for an operator ([foundings](../bug-early-snapshot-founds-again.md)).
- A controller that moves to another address counts only once enough others know. With two of five down, that takes one of them or `--take-over`
  ([controllers](../bug-replaced-controller-misses-barrier.md)).
- After a `hence ledger recover` that lost records, clients whose clocks are fast get 410 for up to half a receipt's life ([retries](../bug-recover-applies-retry-twice.md)),
  and ledgers do not trim until the stores have copied the best rows ([losses](../bug-range-lost-with-one-store.md)).
- `hence verify` reads the disks and not the kernel's cache ([verify](../bug-verify-reads-the-cache.md)), and waits for members of etcd that are being replaced: about 12 s
  after two disks are lost ([etcd](../bug-verify-silent-on-etcd.md)).
- A call that breaks a limit after it has missed the cache is run again, so an endless loop of cold reads takes up to 15 s to get its 422 ([reruns](../bug-reruns-prolong-runaways.md)).
- HAProxy keeps a quarter of its connections for addresses whose calls have been answered ([strangers](../bug-stranger-fills-balancer.md)).
- A refusal after a hedge is a 503, where it was a 400, 409, 410 or 507 ([statuses](../bug-refused-key-applied-later.md)).

## What now fails that passed in silence

Storing a `Map`, a `Set` or a promise; an amount that a counter cannot hold; using a global that is missing; a memo that reads a variable
which a function assigns; an empty idempotency key; an option that `hence up` cannot apply; a node's name of over 255 bytes; over 256 ledgers in a new cluster;
a function that is exported inside a `Map` or a `Set`; a `require` of a computed name that may mean a file; and a few rare forms of enum, namespace and `super()`.
Class fields now follow the nearest `tsconfig.json`, from an app's next deploy.

## Formats and messages

| What | Change | From b050f8b |
|---|---|---|
| Messages between nodes | The greeting names the cluster, and many messages have new fields | Builds refuse each other: stop everything, then start the new one |
| A ledger's folder | New kinds of op and key; files for its epoch and its receipts' ages; sums in tables of receipts | Read as it is, and marked anew. There is no way back |
| A store's folder | An appendix to the manifest; a mark on collapsed stamps; a list of ids beside each recent table | Read as it is |
| A node's folder | Small files for its tenure, the epochs that it has heard of, and feeds' `keep` | Made when missing |
| The map | Tenures, machines, recent edits, branches, losses and settlements; gzip above 1.25 MiB | Read with defaults |
| A local cluster's folder | Private, with credentials and more locks | Given them at the next `hence up` |
| Tokens | Two more versions, which older builds refuse | Still work, but an `onlySeen` remove with one [may leave its session's last adds](../bug-old-token-undoes-unseen-hide.md) |
| HTTP | `POST /v1/apps/{app}/session` joins tokens; `503 held`; a refused date comes with `now` | |

Folders of 53b0e3c, which had the first batch of fixes, are read too.
