#!/usr/bin/env python3
"""A live gateway should keep its lease. Needs 2 cores, and about a minute.

What happens: leases go through relays, as they do above 128 gateways, and --lease-ms is 2000. Three of nine
serving hosts stall again and again, for 600 ms at a time. Controllers, relays and the network are well. Each of those
gateways loses its lease every 1.9 s, and gets it back with its next grant. With `--leasing direct` (LEASING=direct) none does.
What is right: a gateway that runs, and is answered, several times in each --lease-ms keeps its lease.
Cause: a brokered lease is 42% of --lease-ms, counted from the request, and its grant comes only with the broker's next cycle, when
the host may have stalled again. So one lease must outlast two stalls. The remedy for slowness does not help: gateway/src/brokers.rs
`Brokers::given_up` has a gateway that knows its renewals to be slow ask the controllers only once 15% of --lease-ms is left, even of a
direct lease, and `Leases::poll` renews nothing directly until then. A longer stall jumps over that window, so each top-up ends in a lapse too.
CONTROL=1 leaves out the stalls.
"""

import signal
import time

from lib.hosts import CONTROL, Fleet, end, setting

STALL, RUN, SECONDS = setting("STALL_MS", 600) / 1000, setting("RUN_MS", 30) / 1000, 30
fleet = Fleet(settings=["--leasing", setting("LEASING", "brokered"), "--lease-ms", 2000])
time.sleep(3)
fleet.grow(9)
time.sleep(4)


def lapses(hosts):
    return sum(int(fleet.metrics(a).get("gateway_lease_lapses_total", 0)) for a in hosts)


stalling, others = fleet.serving[:3], fleet.serving[3:]
before, began, longest = (lapses(stalling), lapses(others)), time.time(), 0
while time.time() < began + SECONDS:
    stopped = time.time()
    for a in stalling:
        CONTROL or fleet.signal(a, signal.SIGSTOP)
    time.sleep(STALL)
    for a in stalling:
        fleet.signal(a, signal.SIGCONT)
    longest = max(longest, time.time() - stopped)
    time.sleep(RUN)
time.sleep(1)
own, rest = lapses(stalling) - before[0], lapses(others) - before[1]
if longest > STALL + 0.2:
    end(2, f"This machine is too busy: a stall lasted {longest:.2f} s.")
# A gateway may be surprised once or twice, before it knows that its host stalls.
end(
    1 if own > 2 * len(stalling) else 0,
    f"In {SECONDS} s of stalls of {0 if CONTROL else STALL * 1000:.0f} ms, 3 gateways' leases lapsed {own} times, and the other 6 gateways' {rest} times.",
)
