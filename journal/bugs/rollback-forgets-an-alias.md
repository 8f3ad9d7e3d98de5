# A rollback forgot a mutation's other name

**How it showed.** In an independent test of jobs, an app rolled back to code with both names, and then dropped the old one. A waiting job threw at every try.

**Cause.** `roll_back` does not call `note_aliases`.

**Fix.** It does now, at no cost.

**Test.** `a_rollback_to_code_with_two_names_counts_as_a_rename`.
