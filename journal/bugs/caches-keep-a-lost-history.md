# Serving machines kept a lost history

**How it showed.** An independent test put every disk back to images while the serving machines ran on. Reads timed out for as long as the images were old, and then showed half of a lost request.

**Cause.** Only tokens and storage nodes were checked against the map's starts. A gateway kept its floor, and a cache its rows, and the new history soon reached the same times.

**Fix.** A node with no disk starts again, in the same process, when it sees that the controllers and every ledger have restarted since its first map (`follow/src/lineage.rs`). Controllers send such a map to every role at once.

**Not done.** Emptying each role in turn would have to find floors, rows, memos, references and waits, and any that are added. Restarting only if the node has seen a time past the ledgers' ends would miss recent images.
The simulation does not restart such nodes.

**Tests.** `serving_nodes_that_run_on_keep_nothing_of_the_lost_history`.

**Cost.** After a restart of all storage and most controllers, serving machines that ran on drop their connections, executors and caches once, even if no disk has gone back.
