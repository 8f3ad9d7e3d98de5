# Retries of a large cold read can keep it from ever being answered

**Open.** It gives no wrong answer.

**How it showed.** In the simulation (seed 6017090 at b7bf7b6, one of 14,400), an audit of about 1,560 keys timed out on every try for 20 s, with no fault. The request limit was 700 ms, a key cost a
store about 0.5 ms, and the cache was too small to keep the keys.

**Cause,** by the trace. The largest share for one store takes it under 300 ms. But tries overlap, each asks for all the keys again, and slow fetches are hedged to other stores. Fetches also outlive
their requests, on purpose, so that they fill the cache. So the stores work for tries that have ended.

**Not tried.** It was found too late. Ending such fetches was [considered before](runs/changed-fault-tests.md#four-that-were-still-looser-than-at-first), and would cost the retries that a filled cache saves.
The seed is no test of it, as any change to messages gives it another course.
