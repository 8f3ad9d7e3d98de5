# `hence state` stopped at 100 entries in silence

**Found by** an independent reading of the documents.

**How it showed.** A list of ids, members, fields or entries looked whole, and was not.

**Cause.** It asked for just `--limit`, and so could not tell.

**Fix.** It asks for one more, and says on standard error that there are more.

**Test.** `state_says_when_its_limit_leaves_some_out`.

**Cost.** None.
