# Stores did not notice a fork that began while they ran

**How it showed.** An independent check put the registry, the controllers and the ledgers of a real cluster back to old images, and left the stores
as they were. The ledgers began another second epoch. Every store went on from its rows of the first, and nobody was told. Replicas that had folded different amounts would have differed for good.

**Cause.** A store compared its disk with the map only on opening, and after that each map with the last. The restored map's epoch was
an ancestor of both branches, so neither step showed a fork. The next fold then wrote that map's epochs over the store's own.

**Fix** (rule 143). A store keeps its own epoch while the map's is an ancestor of it, on the disk too, and compares each map with that.
If the new branch begins by giving up records, the stores [settle that loss](recover-leaves-replicas-apart.md) as before.

**Test.** `rule_143_a_store_does_not_forget_its_branch_under_a_map_from_before_it`.

**Cost.** Such a cluster now stops until `hence ledger recover`, as after any fork.
