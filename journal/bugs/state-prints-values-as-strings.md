# `hence state` showed some values as strings

**How it showed.** An object whose text had been cut in the middle of an emoji, or one that was nested over 128 deep, was printed as a string that held its JSON. The console showed the same.

**Cause.** Each value was parsed and written again, and what the parser refused was taken for a string.

**Fix.** The stored JSON is copied as it is.

**Test.** `state_shows_every_value_as_it_is_stored`.

**Cost.** Nothing.
