# A guarded write undid an import

**Found by** an independent test of the operator's commands.

**How it showed.** Guarded deposits overwrote 14 to 24 of 24 imported balances, and everything reported success.

**Cause.** A ledger compared an attempt only with its guard's last record. An import's record is in one ledger, and has no guard.

**Fix.** Rule 363. Refusing old snapshots once the map has the import's time would leave the moments before a ledger hears of it, so guarded writes wait from before the record is sent.

**Test.** `rule_363_no_guarded_write_undoes_an_import`.

**Cost.** The app's guarded writes wait for a few heartbeats at each import, and for as long as the registry is down in that phase. An import waits for every member of every ledger. Heartbeats have one more field.
