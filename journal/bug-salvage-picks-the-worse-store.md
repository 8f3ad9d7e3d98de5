# `hence storage recover` erased keys that another replica could read

**How it showed.** The simulation began to check what is given up against every disk, key by key. Six of 1,350 seeds of `--focus losses` then failed, 9100434 first. One value was damaged on all three replicas. On one its block
held the id's other keys too, and on another it did not. With `--without-missing-files`, the command salvaged the id from the first, and those keys were erased.

**Cause.** Replicas fold and merge at their own times, so they cut an id into different blocks. The command took the newest rows, whatever could be read of them.

**Fix** (rule 213). A store that fails twice to read an id counts the keys that it can read there, and reports that. Each id is salvaged from the store that has most.

**Test.** `rule_213_a_damaged_id_is_salvaged_from_the_store_that_can_read_most_of_its_keys`.

**Cost.** A field in stores' reports, and up to 4,096 more places in them. Rows that stay damaged are read once more in each round. That was not measured.

**What is left.** That mended four of the six seeds. In 9100859 and 9100940 two stores each had a key that the other had lost, and only one store's are kept.
`known_issue_a_salvage_takes_all_of_an_ids_keys_from_one_store` shows it, and the simulation does not judge such ids' keys. Without the flag `hence storage recover` refuses, and erases nothing.
For the same reason `hence ledger recover` goes on from a replica that has an id whole, though one that is damaged there had more of the lost records in its sound keys (9103449 and 9103666).
A whole fix is possible, and was not built: the chosen store would fetch the others' sound keys, each as of its own time and on its own side of any import, and replay every key from there.
