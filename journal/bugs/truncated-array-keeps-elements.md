# A shortened array kept some of its elements

**How it showed.** `array.length = 0` left elements behind if the array had holes and eight or more were to go. They came back when it
grew.

**The cause.** QuickJS walks the array's properties by their place, and deleting one may compact them.

**The fix.** In `runtime/engine/edits.rs`: the walk begins again after a compaction. Each halves the properties, so the whole stays
linear.

**Test.** `a_shortened_array_with_holes_keeps_nothing_beyond_its_length`, in `runtime/tests/language.rs`.

**Cost.** Not measured. No format or message changed.

**Found by** the independent reviews of b050f8b.
