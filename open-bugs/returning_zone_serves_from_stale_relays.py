#!/usr/bin/env python3
"""Service should return promptly when a lost zone does. Needs 5 cores, and about 100 s.

What happens: a zone is cut off for 30 s under 100,000 written keys a second. Its relays' hosts are short of CPU, but have about
twice what the load needs, so after healing they take about 20 s to catch up. The zone's gateways pass /health at once. Their caches stay on
those relays, which are up to 30 s behind, though the other zones' relays are idle and up to date. Until the relays have caught up, reads get
429 and 503, or take seconds. With KILL_RELAYS=1 the zone's relays are dead when it returns, and the trouble ends after 3 s.
What is right: a cache leaves a relay that is far behind another, or the relay starts again from the present, or the gateway fails /health meanwhile.
Cause: neither way to leave a relay fires (crates/subscription/src). `Subscription::advance` forgets the lag at each step of the frontier, however
far behind that is, so `Trouble::Lagging` never matures. `Race::finish` ignores every race while its own relay is busy, as one is that catches
up, and `look_for_quicker` runs none while `Stalls::are_general`, as they are after the cut. `stuck_since`, which /health goes by, counts only
silence. A cache's frontier is its lowest shard's, so one such relay is enough. Meanwhile `Lag::course` (executor/src/lag.rs) has calls wait,
refuses them, or sends all their reads to the stores.
The first 3 s have another cause, and are not judged: the gateways take their full load while their executors are replaced and their caches are cold.
CONTROL=1 leaves out the cut.
"""

import http.client
import os
import re
import signal
import subprocess
import threading
import time

from lib.hosts import CONTROL, Fleet, end, log, setting

SHARDS, RATE = setting("SHARDS", 3), setting("RATE", 3000)
fleet = Fleet(
    storage=6,
    relays=3 * SHARDS,
    settings=["--leasing", "brokered", "--lease-ms", 2000, "--shards", SHARDS],
    store_mb=2048,
)
fleet.grow(9, 1024)
far = [a for a in fleet.serving if fleet.zone(a) == 3]
near = [a for a in fleet.serving if a not in far]
views_key = fleet.deploy_source(
    "views",
    """import { mutation, counter } from "hence";
  const views = counter("views");
  export const count = mutation((ctx) => { for (let i = 0; i < 500; i++) views.add(ctx, "p" + Math.floor(Math.random() * 1e5), 1); });""",
)
fleet.deploy()
data = ["--users", 20000, "--posts", 2, "--http2", "--connections", 16384]
if fleet.bench("load", *data).wait():
    end(2, "The data did not load.")

# The zone's relays share one core with a neighbour, which leaves each about twice what it uses.
core = max(os.sched_getaffinity(0))
fleet.others.append(subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"], process_group=0))
crowded = [a for a in fleet.relays if fleet.zone(a) == 3]


def crowd():
    for a in crowded:
        for thread in map(int, os.listdir(f"/proc/{fleet.nodes[a].pid}/task")):
            os.sched_setaffinity(thread, {core})
            os.setpriority(os.PRIO_PROCESS, thread, setting("NICE", 14))


crowd()


def write(address):
    connection, due = http.client.HTTPConnection(address, 7700), time.time()
    while True:
        due = max(due + 6 / setting("WRITES", 200), time.time() - 0.2)
        time.sleep(max(0, due - time.time()))
        try:
            connection.request("POST", "/v1/apps/views/call/count", "{}", {"Authorization": "Bearer " + views_key})
            connection.getresponse().read()
        except OSError:
            return


for a in near:
    threading.Thread(target=write, args=(a,), daemon=True).start()


def behind():
    frontiers = {a: fleet.metrics(a).get("relay_frontier_ms", 0) for a in fleet.relays}
    return [round((max(frontiers.values()) - frontiers[a]) / 1000) for a in crowded if frontiers[a]]


def read_pages(seconds):
    """Sends the zone's gateways their users' reads, once all pass /health. Returns, for each second, how many were offered and refused, and their p99."""
    began = time.time()
    while any(fleet.health(a) != "ok" for a in far):
        if time.time() > began + 90:
            end(2, "The zone's gateways do not pass /health.")
        time.sleep(0.1)
    run = fleet.bench(
        "run",
        *data,
        "--mix",
        "reads",
        "--rate",
        RATE,
        "--cold",
        0,
        "--warm-up",
        0,
        "--seconds",
        seconds,
        "--window",
        1,
        "--settle",
        0,
        "--windows",
        "--no-limits",
        "--grain-us",
        1000,
        gateways=far,
    )
    while run.poll() is None:
        log(
            "health",
            [fleet.health(a) for a in far],
            "relays' seconds behind",
            behind(),
            "their caches",
            [int(fleet.metrics(a).get("relay_executors", 0)) for a in crowded],
        )
        time.sleep(2)
    said = run.communicate()[0]
    print(said[: said.find("\n\n")], *re.findall(r"^\d+ retries.*", said, re.MULTILINE), sep="\n")
    rows = re.findall(r"^ +\d+ +(\d+) +\d+ +(\d+) +(\d+) \| +(\S+)", said, re.MULTILINE) or end(2, said[-300:])
    return [(int(offered), int(refused) + int(lost), float(p99)) for offered, refused, lost, p99 in rows]


before = read_pages(10)
if not CONTROL:
    fleet.cut(3)
time.sleep(30)
if setting("KILL_RELAYS", 0):
    for a in crowded:
        fleet.signal(a, signal.SIGKILL)
if not CONTROL:
    fleet.heal()
after = read_pages(30)


def share(windows):
    return 100 * sum(refused for _, refused, _ in windows) / sum(offered for offered, _, _ in windows)


def bad(windows):
    return sum(refused > 0 or p99 > 1000 for _, refused, p99 in windows)


if bad(before) > 1:
    end(2, f"This machine is too busy: {share(before):.1f}% were refused before the cut.")
# Empty caches may explain the first few seconds.
end(
    1 if bad(after) > 5 else 0,
    f"Once the zone's gateways passed /health again, {bad(after)} of 30 seconds had refusals or a p99 of over 1 s. {share(after):.1f}% of reads were refused, against {share(before):.1f}% before.",
)
