# `hence up --tls` left a cluster open

**How it showed.** On a folder that was first started without it, the flag was ignored in silence, and a process with no credentials read an
app's state. `--ledgers` was ignored too, and other options with only a remark.

**Cause.** Only a new cluster looked at them.

**Fix.** `hence up` [always makes credentials](data-readable-by-any-user.md), for an older folder too, and fails if that cluster is running
without them. Any other option that it cannot apply is an error, and nothing is changed.

**Test.** `strangers::an_option_that_up_cannot_apply_is_an_error`.

**Cost.** A script that repeats `hence up --storage 3` after `hence storage add` now fails, and must leave the option out.

**An independent check** started folders of b050f8b, made with and without `--tls`, with the same options, on another port and after a move. Data, keys, tokens and receipts held.
