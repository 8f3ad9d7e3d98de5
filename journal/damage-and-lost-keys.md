# Damage, read errors, and keys with no good copy

## The problem

An independent check of real processes found four ways in which damage cost more than the damaged rows.

| Fault | Cost | Cause |
|---|---|---|
| A second of read errors on three stores, with no byte changed | Every key, for good | A failed read was cut from the manifest, and nothing read it again |
| One sector on each store, in different files | Nearly every key | Both copies of a footer shared a sector, and a recent table spans all keys |
| One bit in a range's last copy | The range stayed at one copy | A source refused any question of which it lacked a part |
| One block on all three replicas | Trimming, imports and drains, for good | They wait for a whole range, and nothing could make one |

## Reading again

The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Retry for a while before calling it damage | An error that lasts a little longer loses everything, as before |
| Leave the rows in the runs, and only stop answering | Folds of sets and maps read them, and merges cannot pass them, so one id would stop a store |
| Roll the whole store back to its last sound manifest | It would take back what it had reported as durable, and hold every old file |
| **Freeze the rows with their time, and replay the ledgers over them** | |

It needs no log of its own, as ledgers already trim nothing while a range has no whole replica. Otherwise they wait
for rows that are set aside, as for a store that is down. It does need a second stream from each
ledger, which no commit waits for. What is read again is rewritten, which also moves it off the doubtful sectors. A store cannot tell
an error that will pass from one that will not, so it does not try to: a bad checksum is tried again too.

An import can take effect while rows are set aside. Its prepared run is then kept, and laid over them in the replay.

The simulation now fails reads on one store or all. With that fault in every round, 3,000 seeds found two more bugs. A peer's first page
could arrive before the damage was committed, and the sweep that makes room for a copy then removed what had been set aside. And a read
error while an import was being prepared was a panic.

## Sectors

Parting the two footers was not enough. A small table's index shares a sector with its blocks, and without either nobody knows which
ids the table had, so its whole span is lost. Each segment of the index now begins a sector. A full segment waits a few blocks for an end
that needs less than a block of padding. A test damages each sector of a store in turn.

## Giving up

An edit of the map would reach stores at different times, and leave caches as they were. An import with no lines has the right
effect, but needs every replica's vote, and cannot begin while a stuck import is under way. So it is a record of its own, which relays
treat as they do an import's. Every replica empties the spans even if it has a good copy, or they would differ.

That also drops the writes made to those ids since the damage. Keeping them would leave a counter or a set with only its latest changes,
and would need all replicas to agree on where those begin.

## What a review found

| Fault | Cause | Now |
|---|---|---|
| One store's reads fail for long, and then both other disks are lost | Ledgers waited only `--repair-after-s` for its rows | They wait until the rows are replaced. So that one bad disk cannot fill the logs, placement replaces such a replica |
| All replicas restart with read errors between an import's vote and its record | Prepared tables that did not open counted as never staged, and the record then left no replica whole | The store does not start until it can read them, as with its manifest |
| Read errors after the registry was restored from an old copy | Only whole spans counted as strays, so set-aside rows were swept | They are strays too |
| Rows are set aside where older ones could not be brought up to date | The span was marked as hopeless, and not the rows | The mark has the rows' time. This was found by reading |

## Not done

- Lost ids cannot be listed, only tested: the index holds hashes.
- Ledgers do not trim until an operator acts.
- A table that is gone costs its whole span. If each replica loses a different recent table, their spans overlap though every row has a copy.
  Replicas fold at different times, so one's table cannot stand in for another's, and the ledgers have trimmed its records. A second list of
  each table's ids would narrow the loss to the ids that all three tables had, at the cost of another file for each table. That was not built.
  The operator is told the files' names, and `hence storage recover` does not erase such spans without a flag of its own.
- A store with nothing whole does not note an import's time. If a discard then came between that record and a repeat of it, the store would
  lay the import over the emptied spans, and its peers would not. This was found by reading, and has no test.
