# A controller that missed an upgrade stripped the map

**How it showed.** An independent test upgraded a cluster from b050f8b, and started one controller's machine on the old build. It rewrote the map in etcd without tenures,
branches, recent edits or the first history. A folder that had been replaced then took its name back, and stopped its replacement.

**The cause.** Builds refuse each other's connections, but a controller needs no peer to swap the map when it joins from another address, or when a retired mutation expires.
The map had gained fields, the documents' format was still `hence-registry-2`, and the old build passes over fields that it does not know.

**The fix.** Rule 361. Documents are written as `hence-registry-4`, and those of format 2 are still read. The old build says "the registry was written by another version of hence".
A swap names the version that it replaces, so an old process that holds an earlier map cannot write either.

**The test.** `rule_361_…` in `registry/src/document.rs`.

**What it cost.** No earlier build can use a registry that this one has written to. The ledgers' folders allowed no way back already.

**Why not 3.** The heading is outside the checksum, and one flipped bit would turn 3 into 2 unnoticed.

An independent test attacked the fix on real processes.
