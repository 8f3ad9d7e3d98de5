# A `Map` reached the client as `{}`

**Found by** an independent test of suspected losses.

**How it showed.** `{ isAdmin: admins.has(...) }`, with no `await`, was truthy for everybody.

**Cause.** Writes and callees' results refused such values, and a client's result did not.

**Fix.** It now does, as does an `AppError`'s data. An error is still written as `JSON.stringify` has it, since adding its message could show clients what they did not see before.

**Test.** `what_json_would_empty_does_not_go_to_a_client`.

**Cost.** A function that returned such a value now gets a 422.
