# Storage nodes that moved in a full restart never joined

**Found by** a test of restarts. All storage nodes came back at new addresses, and nothing was served.

**Cause.** A cold start waits for their copies of the map, and asks at the old addresses. Their roles start only once the controllers have recorded the new ones.

**Fix.** Such a node sends its copy before it asks to join. A folder that has been replaced does not.

**Test.** `storage_nodes_may_all_move_during_a_full_restart`.

**Cost.** A storage node that has moved takes a second longer to join.
