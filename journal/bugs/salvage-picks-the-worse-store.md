# `hence storage recover` erased keys that another replica could read

**How it showed.** The simulation began to check what is given up against every disk, key by key. Six of 1,350 seeds of `--focus losses` then failed, 9100434 first. One value was damaged on all three replicas. On one its block
held the id's other keys too, and on another it did not. With `--without-missing-files`, the command salvaged the id from the first, and those keys were erased.

**Cause.** Replicas fold and merge at their own times, so they cut an id into different blocks. The command took the newest rows, whatever could be read of them.

**Fix** (rule 213). A store that fails twice to read an id counts the keys that it can read there, and reports that. Each id is salvaged from the store that has most.

**Test.** `rule_213_a_damaged_id_is_salvaged_from_the_store_that_can_read_most_of_its_keys`.

**Cost.** A field in stores' reports, and up to 4,096 more places in them. Rows that stay damaged are read once more in each round. That was not measured.

## Each store had a key that the other had lost

That mended four of the six seeds. In 9100859 and 9100940 no store was best, and only one store's keys were kept.

**Fix** (rule 215). The record names the other stores with damaged rows too. The chosen one's replay stops at the time of each one's rows, fetches its sound keys as it would a copy, and puts them in the place of its own,
unless those are sound and newer. So no key needs a time of its own, and imports and later writes fall on the right side. Only the chosen rows are taken through an import, so those from before the last one are chosen first. Rows from before an earlier one lend nothing.
A lender that does not answer is asked again in each round, and meanwhile the id counts as lost, so that the command can be told to do without it.

**Tests.** `rule_215_a_salvage_keeps_each_key_that_any_store_can_read`, two more of `rule_215_…`, and `a_lost_id_keeps_keys_that_are_sound_on_different_stores` on real processes. The simulation judges these keys again.

**Cost.** A new purpose of a survey, a list in the manifest's third appendix, and a record up to three times as long. A lender writes its sound keys afresh, so it needs room for them. The time was not measured.

An independent check tried read errors during a salvage, and a lender that is mended just before the record. [Both lost keys](salvage-during-a-read-error.md). By reading, it found no order of lenders that applies a write twice.
A replica cannot have rows from before the last two imports: an import is over only once every replica of every range is whole past it, and the next cannot begin sooner. A store that has left the range can.
It never had the earlier import's rows, so nothing says which of its keys were replaced, and to lend them could bring back what was deleted. The command needs its flag there.
If such rows are chosen, they cannot pass the import, and the command picks again. Nothing comes back, and no key goes that a replica can read: `a_former_replica_that_missed_two_imports_…`.

## A whole replica was preferred to sound keys with more of a loss

`hence ledger recover` went on from a replica that had an id whole, though one that was damaged there had more of the lost records in its sound keys (9103449 and 9103666).
If the damage was known, the settlement did not count those rows. If it was found later, the salvage went back to the whole rows alone.

**Fix** (rule 219). Stores report how much of a loss their damaged rows have, and the settlement counts that wherever a replica is whole. The whole ones then give way. If the damaged rows can be read after all, they go on.
If not, the command salvages the whole rows, and the damaged ones lend them their sound keys. No copy can mend those rows first, as no other replica has come as far.

**Test.** `rule_219_sound_keys_with_more_of_a_loss_are_added_to_a_replica_that_is_whole`, in both orders. The simulation judges these keys again. On real processes, a counter kept an add that it had lost before, also from folders of 8813138.

**Cost.** A field in stores' reports of a loss. Those ids cannot be read until the command has salvaged them. In one run it took 5.8 s, against 2.3 s. If the damaged store lacks a table, that may take `hence storage recover --without-missing-files`.
