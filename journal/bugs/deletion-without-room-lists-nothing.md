# Deleted ids stayed unreadable, and were not listed

**Found** as a lead of [the last checks](../runs/final-checks-rehearsed.md). The store's simulated cluster then showed it.

**How it showed.** A lost id had later writes that did not fit on any store's disk. After `hence storage delete` its reads still failed, but `hence storage lost` listed nothing. So it could not be deleted with `--with-later-writes` either.

**Cause.** A store reports as missing only what it has failed to read. A deletion leaves empty rows, which can be read, and only their replay failed.

**Fix.** A store whose disk has been full since the deletion reports those spans until they are whole. Rows that were set aside for a passing error are still not listed for lack of room, as they must not be deleted.

**Tests.** `ids_whose_later_writes_do_not_fit_are_listed…`. `a_deleted_id_is_not_absent_at_a_snapshot_before_its_deletion` is for a guard beside it, which had none. Each failed without its line.

**What failed.** At first the command took such a report for a missed deletion, and failed where it had waited. `other_keys_are_read_while_lost_ids…` showed that. The report now says that it awaits room, which costs a heartbeat one byte.
