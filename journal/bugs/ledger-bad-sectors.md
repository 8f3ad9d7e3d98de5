# One bad sector in a ledger's file stopped its node for good

**How it showed.** A sector that could not be read ended the whole storage node when a scrub reached it, and then at every start. With one on each member the cluster was down,
although every record had two good copies.

**Cause.** Every error of a read halted the node.

**Fix.** After a read error the extent is read again from the device, block by block. What fails again reads as zeroes, and the checksums and the mending do the rest. A damaged label
is now renamed, so that the new one lies elsewhere, and a watermark that cannot be overwritten is made anew.

**Test.** `bad_sectors_are_mended_by_a_scrub_and_stop_no_node_from_starting`.

**Cost.** None while reads succeed.

**Found by** the independent reviews of b050f8b.
