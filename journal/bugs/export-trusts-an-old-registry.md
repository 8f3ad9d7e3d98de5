# An export trusted a registry that had gone back

Rows name their family by a hash, so the offline export takes the names from the map, and it read that from the registry
alone. A stopped cluster cannot refill a restored registry. The export would then have left out every newer family, and said that
nothing was known to be lost. An independent check found this by reading.

The export was written before nodes kept copies of the map. It now takes the newest of those and the registry's, as `hence up` does.
