use std::path::Path;

use anyhow::{Result, ensure};

use crate::cluster::Cluster;

/// Sends Murmurline an open-loop load, and checks every answer
#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten)]
    arguments: bench::Args,
}

impl Bench {
    pub fn run(mut self, dir: &Path) -> Result<()> {
        if self.arguments.needs_cluster() && self.arguments.target.urls.is_empty() {
            let (cluster, target) = (Cluster::open(dir)?, &mut self.arguments.target);
            let status = cluster.status()?;
            target.urls = super::call::gateways(&status)?;
            target.ca = target.ca.take().or_else(|| cluster.credentials().authority());
            if target.key.is_none() {
                target.key = Some(super::keys::usual(&cluster, &status.map, &target.app)?);
            }
        }
        ensure!(bench::run(self.arguments)?, "the run did not pass; its report says why");
        Ok(())
    }
}
