# Two idempotency keys were one

**How it showed.** In an independent test of the client, calls under `x1` and `x1 ` got one outcome. `hence call --user ' ada '` acted as `ada`.

**Cause.** HTTP drops the white space round a header's value.

**Fix.** The client and the command refuse such a value.

**Tests.** `call_takes_any_function_and_any_key_that_a_gateway_does`, and the client's test of keys that are never sent.

**Cost.** A program that sent such keys must trim them.
