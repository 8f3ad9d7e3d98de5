# Routes were served in production with no host

**Found by** an independent test of routes.

**How it showed.** After `--remove-host`, and before any `--add-host`, a client could still run an app's routes by sending its loopback address as `Host`.

**The cause.** Every cluster gave every app that address, and gateways went by the header alone.

**The fix.** Only a cluster whose nodes are on loopback has such addresses. Even there, a request that a proxy has forwarded must have come to that very address, as one machine behind a proxy may be public.

**Tests.** `only_a_cluster_on_loopback_serves_routes_at_a_local_address` and `each_app_has_hosts_of_its_own_which_a_balancer_passes_on`.

**What it cost.** One system call for each connection from loopback.
