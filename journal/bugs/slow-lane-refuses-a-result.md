# A result that held a `Set` was a 422 only in the slow lane

**How it showed.** By reading. A client is given `{}` for a `Set` or a `Map`, and a callee that returns one throws. A request that had computed for 20 ms threw too.

**The cause.** The slow lane is sent a request's first call as a call from another executor, and took every such call for a callee.

**The fix.** A callee is a call whose depth is above 0. It costs nothing.

**Test.** `a_client_is_given_the_same_by_the_slow_lane`, in the executor's `results.rs`.
