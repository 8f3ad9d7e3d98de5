# Calls that were abandoned behind stalled disks were counted as refused for `cpu`

**Found by** [the runs with slow machines](../runs/slow-machines.md#refusals-while-disks-stall).

**Cause.** A lane named whatever its calls had last queued for, however long ago.

**Fix.** If its lane has met no shortage since it came, an abandoned call gets a 429 that names no resource, and is not logged.

**Test.** `calls_abandoned_behind_stalled_writes…`.

**Cost.** `shed_total` may be more than the sum of the counts for each resource.
