# An imported map could have a field twice

**How it showed.** `{"x": 1, "x": 2}` was imported into a map, though the guide says that such a line stops the command.

**Cause.** The fields were read into a `BTreeMap`, which keeps the last.

**Fix.** They are read into a list, sorted, and checked for repeats.

**Test.** `a_map_with_a_field_twice_is_refused`.

**Cost.** Not measured.

**Found by** the independent reviews of b050f8b.
