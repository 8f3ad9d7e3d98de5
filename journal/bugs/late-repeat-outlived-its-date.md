# A late repeat brought its date back

**Found by** two independent tests of plain load. A guarded rate limit began 234 of 656 windows with the count of the one before, and an add that had seen an expiry was wiped by it 5 s later.

**Cause.** A request that [asked again for the same date](expiry-cleared-its-key-twice.md) had no fence. Saved after the expiry, it left the date behind, which was only put off.

**Fix.** A repeat is fenced as a renewal is. If it is late it runs again, or takes the later date that the key has got meanwhile. The second kind of entry and the 5 s are gone.

**Tests.** `a_late_repeat_runs_again_unless_the_key_has_a_later_date`.

**Cost.** A request that repeats a date just as it passes runs twice.
