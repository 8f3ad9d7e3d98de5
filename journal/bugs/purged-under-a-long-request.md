# A long request missed keys before their date

**Found by** an independent test of the stores.

**How it showed.** With `--request-limit-s 145`, a report that began before the date of 6,000 keys found them for a minute, and then found the rest absent. It got 200, having seen half of one mutation.

**The cause.** A merge dropped the keys that had expired a minute before the store's newest checkpoint. The merged tables also serve the history's older snapshots, and that minute allowed only for the default limit on a request.

**The fix.** A merge judges by the oldest snapshot that the history answers for. A leap of cluster time is covered too, as the history also waits for the machine's own clock.

**Tests.** `a_key_is_not_purged_while_the_history_has_a_snapshot_from_before_its_date`.

**What it cost.** With the default settings an expired key becomes due up to 30 s later than before, of the day that a purge may take.
