# `hence import` reported lines that it never sent

**How it showed.** A command with no name joined another's import, and reached the end of its input just as a third import began.
It exited with 0, and none of its lines was imported.

**Cause.** It compared its own end with the one in the current map, and by then the map had none.

**Fix.** It keeps the end that the map showed. An import that is done always shows one.

**Test.** `a_command_that_joined_an_import_of_other_lines_fails_even_once_that_has_left_the_map`.

**Cost.** None.

**Found by** the independent reviews of b050f8b.
