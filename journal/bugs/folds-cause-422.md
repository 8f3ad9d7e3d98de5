# A read under many writes got a 422 that depended on the cache and the frontier

**Found by** an independent test of the read path, in which 300,000 adds and a `size` got a 422 on a cold set and a 200 on a cached one. Tracing that showed a worse form.

**How it showed.** A query of one `has` ran out of CPU time just after its session had added very many members, and took no time once those were in the snapshot.

**Cause.** A read folds the writes above the snapshot at its call's expense. Those of the session are there only until the frontier passes them. And a part of a set costs more to fold over than all of it,
even in a run that misses nothing: 678 ms against 555 for 250,000 adds, in one run of a debug build.

**Fix.** A call counts the ops that it looks at for either reason. If that is over 30,000, and it runs out of CPU time, its request gets `503 too_many_misses` and nothing is saved.

Not to bill the folds would leave them without a bound.

**Tests.** `executor/tests/executor/burdens.rs`.

**Cost.** A function that is too long anyway, and also reads under 10,000 writes of its own to a collection that is never cached whole, gets that 503 in place of a 422.
