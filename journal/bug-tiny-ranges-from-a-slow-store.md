# A thousand tiny ranges were not copied from a slow store in 30 s

**Open.** No wrong answer showed, but the seed ended there.

**How it showed.** In the simulation (`--focus losses`, seed 6001222), 1,010 tiny ranges were to be copied from a store that still took 200 ms a turn.

**Cause.** Ranges are copied eight at a time, however small, so the time grows with their number and the source's turns.

**Not tried.** It was found too late. The seed is no test of it, as any change to messages gives it another course.
