# The client took a proxy's own answer for a gateway's

**How it showed.** A proxy passed calls on, and answered some with a page of its own. With a status such as 400, 422 or 499 the client said `applied: "no"` of writes that were applied.
With 200 it threw a `SyntaxError`, which has no key to ask again with.

**Cause.** It went by the status alone.

**Fix.** Only an answer with a gateway's `code` can be a `"no"`. A 200 that is not JSON counts as no answer, and is retried.

**Test.** In `sdk/test`: "a proxy's own answer says nothing of the writes".

**Cost.** A proxy's refusal of a call that it never passed on is `"unknown"` too.
