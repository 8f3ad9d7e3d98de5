# After a ledger's loss, a range could be lost with one store

**How it showed.** `hence ledger recover` lost some records, and one store had most of them. It lost its disk before the others had
copied from it. No key of the range could be read, though two disks had all but the last second.

**Cause.** A store that [gave way](recover-leaves-replicas-apart.md) forgot the time of its rows, so nothing could use them.

**Fix** (rule 140). It sets them aside as disputed, and ledgers keep the records since. If no better copy is left, `hence storage recover` saves
a salvage: a bulk record that names one store's rows for each span. That store replays the later records over them, the others copy it,
and caches start afresh. The others keep their own rows meanwhile, so it can be done again. `hence ledger recover` now waits a while for the copies.

**Tried and undone before.** A controller settled the span again by itself. A value that had been read then vanished with nobody asked and no
cache told, and stores that were 65% full never finished their copies. Both have tests.

**An independent check** fixed two things. Stores whose disks filled all dropped their disputed rows at once. Controllers now say which stores
are settling, and those that share a range take turns by number (rule 144, `rule_144_full_stores_take_turns_to_drop_their_older_rows`). One that is
down is not waited for, as the range would then never have a second current copy. This costs `Pulse::settling`, and a full store that waits for its turn has writes refused.
And `hence ledger recover` exited with 0 though it had left ranges unreadable, or stores standing at the loss. It now fails then
(`a_recovery_succeeds_while_stores_copy_but_not…`). Copies that are merely slow are no failure, as every key is served.
Imports, trims and restarts during a salvage lost nothing (`a_salvage_loses_no_later_write_to_an_import_or_a_restart`). A store that misses the record needs the command run again.

**Tests.** `rule_140_a_range_outlasts_the_store_that_had_most_of_a_loss` and `older_rows_stay_until_those_that_were_chosen_have_been_copied`.

**Cost.** Ledgers do not trim until the copies end, and a store that takes long is replaced, like a damaged one. A disk may fill for a moment
before its older rows go. New: `Op::Salvage`, `Missing::{salvageable, is_settling}`, and a list after the manifest's appendix; older
manifests are still read. Speed was not measured.
