//! The writer of the continuous backup, which runs beside each controller.

use std::sync::mpsc;

use anyhow::{Context, Result};
use hence_backup::{Tuning, Writer, storage};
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
        let mut writer = Writer::new(
            node,
            controller,
            Box::new(|it| storage::open(&it.to, it.access.as_ref())),
            Tuning::default(),
        );
        ended.send(driver.run(&mut writer).context("the backup's writer stopped"))
    })?;
    Ok(())
}
