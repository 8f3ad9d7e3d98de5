# Controllers that restarted under etcd's alarm never served

**How it showed.** An independent test filled etcd, raised its quota, and restarted it with the controllers. Every request got 503.

**Cause.** A cold start must write a map, which the alarm refuses. The collector clears the alarm, but ran only once a map was chosen.

**Fix.** It also runs before that, when a swap has lacked room.

**Tests.** `a_cold_start_makes_room_in_the_registry`.

**Cost.** None.
