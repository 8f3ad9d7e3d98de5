# A key that is too large to merge stops a store's purging (open)

**How it shows.** A step of a merge ends only between ids. If one id's rows are larger than the free space, the step never fits, and is
chosen again ahead of every sweep. Deleted values of other keys then stay on the disk until there is room.

**Why it is open.** Sweeps wait for a merge that is under way, as it splits the runs. To give the merge up would start it again at the next
step, and write all before that id anew each time. To go round the id would leave its rows in every run, so that runs never got fewer. A step
has to be able to end within an id, which slices cannot express. None of these was built.

**Test.** `known_issue_a_key_that_is_too_large_to_merge_stops_the_purging_of_others`.
