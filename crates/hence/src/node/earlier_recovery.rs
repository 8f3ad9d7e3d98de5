//! An earlier release could have a ledger give up records, and its stores then agreed on what to keep of them.
//! This one cannot finish that, and so leaves such a folder as it is for the release that can.
//!
//! The registry stays as it is too: at an upgrade, controllers write nothing until every node with data has answered.

use std::path::Path;

use hence_wire::ballot::Ballot;
use hence_wire::map::{Epoch, Map, Node, Role};
use hence_wire::message::admin::Declined;

use super::role_name;
use crate::cluster::node_named;

/// Fails if an earlier release wrote the map, and the node's store has yet to fold past records that were given up.
pub fn check_finished(node: &Node, map: &Map) -> Result<(), Declined> {
    let Some(end) = map.ledgers.iter().filter_map(Epoch::lost_through).max() else { return Ok(()) };
    let store = Path::new(&node.dir).join(role_name(Role::Store));
    let is_replica =
        node_named(map, &node.name).is_ok_and(|id| map.ranges.iter().any(|it| it.replicas.contains(&id)));
    let is_emptied = !store.read_dir().into_iter().flatten().flatten().any(|entry| entry.path().is_dir());
    if map.ballot != Ballot::default() || !is_replica || is_emptied {
        return Ok(());
    }
    // A store that cannot read its manifest says so itself, and copies its rows.
    match hence_store::offline::folded_through(&store, &std::env::temp_dir()) {
        Ok(folded) if folded < Some(end) => Err(Declined::Invalid(format!(
            "{} has not finished the `hence ledger recover` of an earlier version, and is unchanged. Run that \
             version until `hence verify` has passed for a minute, and then upgrade. If the other stores have \
             every key, you may empty this folder instead",
            node.dir
        ))),
        _ => Ok(()),
    }
}
