# Turning on the chart's autoscaling stopped most serving pods

**Found by** an independent test of the chart against Kubernetes' API server.

**How it showed.** With 20 serving pods in each zone, an upgrade that set `serving.max` stopped 57 of the 60.

**The cause.** With a `max` the chart left out `replicas`, and an upgrade that removes that field sets it to 1.

**The fix.** A Deployment that has had the field keeps it, at the number of pods that the chart looks up. One that never had it is left to its autoscaler, as before.
To set it for every Deployment was simpler, but a rollback to a revision without it would then have stopped the pods of releases that were sound.

Two faults that had only been read were mended with it. A zone in upper case gave names that Kubernetes refuses. Serving pods had no `--machine`, so two gateways
on one host could confirm each other's leases through a pause of that host.

**The tests** are in `deploy/test/chart.test.mjs`, which `scripts/test-chart` runs. Three of the four fail on the old chart.

**The cost.** `helm template` cannot look the number up, and a rollback restores its revision's number until the autoscaler acts.
