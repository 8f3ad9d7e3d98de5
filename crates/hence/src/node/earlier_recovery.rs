//! An earlier release could have a ledger give up records, and its stores then agreed on what to keep of them.
//! This one cannot finish that, and so leaves such a folder as it is for the release that can.
//!
//! The registry stays as it is too: at an upgrade, controllers write nothing until every node with data has answered.

use std::path::Path;

use hence_causal::Time;
use hence_wire::ballot::Ballot;
use hence_wire::map::{Epoch, Map, Node, Role};
use hence_wire::message::admin::Declined;

use super::role_name;
use crate::cluster::node_named;

/// Fails if an earlier release wrote the map, unless the node's store is seen to have folded past all records that
/// were given up. A folder that cannot be read shows nothing.
pub fn check_finished(node: &Node, map: &Map) -> Result<(), Declined> {
    let Some(end) = map.ledgers.iter().filter_map(Epoch::lost_through).max() else { return Ok(()) };
    let is_replica =
        node_named(map, &node.name).is_ok_and(|id| map.ranges.iter().any(|it| it.replicas.contains(&id)));
    if map.ballot != Ballot::default() || !is_replica {
        return Ok(());
    }
    let problem = match is_short_of(end, &Path::new(&node.dir).join(role_name(Role::Store))) {
        Ok(false) => return Ok(()),
        Ok(true) => {
            "has not finished the `hence ledger recover` of an earlier version, and is unchanged. Run that \
                     version until `hence verify` has passed for a minute, and then upgrade"
                .into()
        }
        Err(error) => format!(
            "may not have finished the `hence ledger recover` of an earlier version, and is unchanged. Checking that \
             failed ({error}): mend that, and start it again"
        ),
    };
    let way_on = "If the other stores have every key, you may empty this folder instead";
    Err(Declined::Invalid(format!("{} {problem}. {way_on}", node.dir)))
}

/// Whether a store has used this folder, and its rows end before `end`.
fn is_short_of(end: Time, store: &Path) -> anyhow::Result<bool> {
    if !store.try_exists()? {
        return Ok(false);
    }
    for entry in store.read_dir()? {
        if entry?.path().metadata()?.is_dir() {
            return Ok(hence_store::offline::folded_through(store, &std::env::temp_dir())? < Some(end));
        }
    }
    Ok(false)
}
