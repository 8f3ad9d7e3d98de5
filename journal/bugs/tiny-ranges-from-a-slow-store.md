# A thousand tiny ranges were not copied from a slow store in 30 s

**How it showed.** In the simulation (`--focus losses`, seed 6001222), 1,010 tiny ranges were to be copied from a store that still took 200 ms a turn.

**Cause.** Ranges were copied eight at a time, however small, so the time grew with their number and the source's turns.

**Fix.** One copy takes several ranges that have the same sources, up to about a table's worth. The store judges that by the rows that it has already, so the first eight still go alone.
With fewer than 16 ranges to copy, nothing changes.

**Test.** `a_thousand_tiny_ranges_are_copied_from_slow_stores_in_a_few_turns`. Without the fix, 9% of them had been copied after its 10 s. The seed is no test of it, as any change to messages gives it another course.

**Cost.** A copy that fails, or one of whose ranges is taken away, loses up to a table's worth of work. No message has changed.
