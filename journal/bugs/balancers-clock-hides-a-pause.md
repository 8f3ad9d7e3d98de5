# Behind the shipped HAProxy, a paused gateway showed a hidden post

**Found by** an independent test of clocks and pauses.

**How it showed.** With `--trusted-balancers`, a gateway that had had an unseen pause showed a hidden post and took a revoked key. That took either two balancers whose clocks differed by 3 s, or one whose clock stepped back by 2 s.

**Cause.** HAProxy 2.6 runs `set-var proc.clock rand` before it seeds its generator, so every balancer named its clock 0, and the gateway kept one clock for each name. And that clock was the wall clock, which can step back by just the length of a pause.

**Fix.** A gateway keeps a balancer's clock by its address as well as its name. It ignores a reading of over twenty years, which can only be a wall clock's, so copies of the earlier configuration are safe too. HAProxy 2.6 has no monotonic clock among its fetches, so a few lines of Lua read `/proc/uptime`, if `HENCE_CLOCK` names them. The clock's name is drawn at the first request.

**Test.** `a_balancer_is_not_timed_by_the_clock_of_another_that_has_its_name` and `a_balancers_wall_clock_confirms_nothing`, and `gateways_get_a_monotonic_clock…` with a real HAProxy.

**Cost.** Without `HENCE_CLOCK`, calls wait for [other gateways' clocks](../../docs/operate/paused-machines.md#what-it-costs).
