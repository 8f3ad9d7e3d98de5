# A copy of a replaced folder took its name back

**How it showed.** In an independent test such a copy started while its network was down. Once that came up it was let in, and its successor stopped.

**Cause.** By its own old map the copy was current, so it saved a new folder's tenure, and that was all that the next try saw.

**Fix.** It keeps its number, and stays marked as a copy, until it is let in.

**Tests.** `a_copy_of_a_replaced_folder_is_refused_though_it_first_found_nobody_to_ask`.

**Cost.** None.
