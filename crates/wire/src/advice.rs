//! What an operator can do once a cluster cannot go on. Several roles and commands say these.

/// Follows the reason why a ledger is lost.
pub const WAYS_ON: &str = "go on in a new cluster, with `hence restore` from a backup, or else with `hence export \
                           --offline` from the folders that are left";

/// Follows the name of a node that is on another branch than the map.
pub const END_A_FORK: &str = "To go on without them, stop every node, move away the folders of the storage nodes that know of \
                              them, and start all again. Or use `hence restore`";

/// For a map that has gone back to before the ledgers were founded. Nothing has been saved under it, so nothing is given up.
pub const BRING_BACK_THE_LEDGERS: &str = "stop every node, move away the folders of etcd, the controllers and any new storage \
                                          nodes, and start again with the storage nodes that have the data";
