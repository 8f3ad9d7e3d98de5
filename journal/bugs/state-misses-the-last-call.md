# `hence state` missed what `hence call` had just written

**How it showed.** In 3 of 30 tries, `hence state` straight after a mutation printed the old value.

**Cause.** It read at one controller's frontier, whatever the folder's session had seen.

**Fix.** It waits until that frontier has passed the session.

**Test.** `state_shows_what_the_folders_calls_have_written`.

**Cost.** About a tick. If the frontier has stopped short of the last call, it fails after 10 s, where it printed an older value.
