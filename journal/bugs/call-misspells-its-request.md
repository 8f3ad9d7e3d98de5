# `hence call` could call another function, and could not send some keys

**How it showed.** For an export named `random?#%` it ran `random`, and printed that result. With a space in the name, or an idempotency key that was not ASCII, it tried for 30 s
and then said that the outcome was unknown, though it had sent nothing.

**Cause.** The name went into the URL as it was, and the key was given to the HTTP library as text, which it takes only in ASCII.

**Fix.** The name is percent-encoded, and the key is sent as its bytes. A key that no header can hold is refused at once.

**Test.** `call_takes_any_function_and_any_key_that_a_gateway_does`.

**Cost.** Nothing.
