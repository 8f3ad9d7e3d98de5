# An end user could forge lines of `hence logs`

**How it showed.** A function that printed or threw its argument, `"one\nerror pay: two"`, left two lines in the log. The second looked just like an error of
the function `pay`. A carriage return or an escape sequence went to the operator's terminal as it was.

**The cause.** An executor hands its agent one line for each entry, and the text was not escaped.

**The fix.** Each further line of an entry begins with `| `, and other control characters are escaped.

**Test.** `what_a_function_prints_cannot_pass_for_another_line_of_the_log`, in `hence/tests/end_to_end/developing.rs`.

**Cost.** What a function prints has no colours.
