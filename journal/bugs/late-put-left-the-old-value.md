# A put that was late for its own date left the old value

**Found by** an independent record of clients' requests.

**How it showed.** A slow request overwrote a key that had no date, and gave it one that passed before the request was saved. Another gave the key a later date at about that moment.
In 29 and 42 of 200 rounds both got 200, and the key kept the value that had been overwritten. No release had this bug.

**Cause.** A request that is late for its own date [looks at the key](../late-dates.md), and leaves its writes out if nobody has renewed that. It trusted its date to empty the key, but a later date could still be saved first.

**Fix.** It leaves them out only if the key holds nothing, or has expired. Otherwise they are saved, and expire or last with the data that they have joined.
To run such a request again was tried first. The simulation showed that one whose date is nearer than a commit takes is then never answered.

**Test.** `a_put_that_is_late_for_its_own_date…` in `crates/hence/tests/end_to_end/slow_calls.rs`. The simulation's promise that no write outlasts its own date now excepts this case.

**Cost.** None.
