//! An earlier release could have a ledger give up records, and its stores then agreed on what to keep of them.
//! This one cannot finish that, and so leaves such a folder as it is for the release that can.

use std::io;
use std::path::Path;

use hence_wire::map::{Node, Role};

use super::role_name;

/// Fails if the node's store has yet to fold past records that were given up.
pub fn check_finished(node: &Node) -> io::Result<()> {
    let [ledger, store] = [Role::Ledger, Role::Store].map(|role| Path::new(&node.dir).join(role_name(role)));
    if !(ledger.try_exists()? && store.try_exists()?) {
        return Ok(());
    }
    let Some(end) = hence_ledger::given_up_through(&ledger)? else { return Ok(()) };
    // A store that cannot read its manifest says so itself, and copies its rows.
    match hence_store::offline::folded_through(&store, &std::env::temp_dir()) {
        Ok(Some(folded)) if folded < end => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "{} has not finished the `hence ledger recover` of an earlier version, and is unchanged. Run that \
                 version until `hence verify` has passed for a minute, and then upgrade. If all other nodes run this \
                 version and have every key, empty this folder instead",
                node.dir
            ),
        )),
        _ => Ok(()),
    }
}
