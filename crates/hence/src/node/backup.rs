//! The writer of the continuous backup, which runs beside each controller.

use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use hence_backup::storage::Folder;
use hence_backup::{Tuning, Writer};
use hence_net::Driver;
use hence_wire::Address;
use hence_wire::map::NodeId;

use crate::cluster::Cluster;

/// Runs it on a thread of its own, so that storage which hangs holds up nothing else. `ended` is told why it stopped.
pub fn spawn(
    cluster: &Cluster,
    node: NodeId,
    controller: Address,
    ended: mpsc::Sender<Result<()>>,
) -> Result<()> {
    let mut driver = Driver::new(None, cluster.membership())?;
    std::thread::Builder::new().name("backup".into()).spawn(move || {
        let mut writer =
            Writer::new(node, controller, Box::new(|to| Arc::new(Folder::new(to))), Tuning::default());
        ended.send(driver.run(&mut writer).context("the backup's writer stopped"))
    })?;
    Ok(())
}
