# A rollback forgot a mutation's other name

**How it showed.** In an independent test of jobs, an app rolled back to code with both names, and then dropped the old one. A waiting job threw at every try.

**Cause.** `roll_back` does not call `note_aliases`.

It is open, and no fix has been tried.
