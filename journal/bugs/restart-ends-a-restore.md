# A restart of every node ended a restore

**Who found it.** An independent test of the backup.

**How it showed.** Part 0 was waiting for part 1 when all nodes restarted. It said that the ledgers no longer had the writes.

**The cause.** A replay did not say which epoch its map had. So a leader served it past the restart's ceiling, and when the new map came it took itself to hold records that had been left out.

**The fix.** It says so, and is refused until it has the map, as any other follower is.

**The test.** `a_replay_is_served_only_once_its_map_has_the_ceiling`.

**The cost.** One more field in a message.
