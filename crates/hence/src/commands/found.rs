//! `hence found`: gives a new cluster its first, empty ledgers.
//!
//! Nodes cannot tell a new cluster from an old one whose registry and controllers have gone back to their first minute. So they
//! never found ledgers unasked. The order goes to the running processes, which keep it for a moment and never store it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Result, ensure};
use hence_wire::map::Role;
use hence_wire::message::oversee::Oversee;

use crate::cluster::Cluster;
use crate::terminal::{print, wait};

/// Gives a new cluster its ledgers. Run it once, when the storage machines have joined
///
/// Never run it from a script that starts machines. If a cluster that has had data asks for it, its registry has gone back in time.
#[derive(clap::Args)]
pub struct Found {
    /// How long to wait for the controllers and three storage machines
    #[arg(long, value_name = "N", default_value_t = 60)]
    wait_s: u64,
}

impl Found {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        ensure!(!cluster.description.is_for_restore, "`hence restore` founds this cluster");
        print(match found_ledgers(cluster, "Founding", Duration::from_secs(self.wait_s), || Ok(()))? {
            true => "The ledgers are founded",
            false => "The ledgers were founded already, so nothing has changed",
        });
        Ok(())
    }
}

/// Repeats the order until the map has the ledgers, for as long as `check` passes. Returns whether they needed it.
pub fn found_ledgers(
    cluster: &Cluster,
    doing: &str,
    patience: Duration,
    mut check: impl FnMut() -> Result<()>,
) -> Result<bool> {
    let mut nodes = BTreeMap::new();
    wait(doing, patience, || {
        check()?;
        let status = match cluster.status() {
            Ok(status) if status.map.has_founded_its_ledgers() => return Ok(None),
            Ok(status) => status,
            Err(error) => return Ok(Some(error.to_string())),
        };
        for (_, address) in status.map.with_role(Role::Ledger) {
            let node = match nodes.entry(address) {
                Entry::Occupied(node) => node.into_mut(),
                Entry::Vacant(place) => place.insert(cluster.connect(address)?),
            };
            node.send(Oversee::Found);
            // There is no reply; this lets the message leave.
            let _ = node.receive(Duration::from_millis(10));
        }
        Ok(Some("the ledgers need the controllers, and three storage machines in two zones".into()))
    })?;
    Ok(!nodes.is_empty())
}
