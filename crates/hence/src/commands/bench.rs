use std::path::Path;

use anyhow::Result;

use crate::cluster::Cluster;

/// Sends Murmurline an open-loop load, and checks every answer
#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten)]
    arguments: hence_bench::Args,
}

impl Bench {
    pub fn run(mut self, dir: &Path) -> Result<()> {
        hence_net::reserve_descriptors(65_536);
        if self.arguments.needs_cluster() && self.arguments.target.urls.is_empty() {
            let (cluster, target) = (Cluster::open(dir)?, &mut self.arguments.target);
            let status = cluster.status()?;
            target.urls = super::way::gateways(&status)?;
            target.ca = target.ca.take().or_else(|| cluster.credentials().authority());
            if target.key.is_none() {
                target.key = Some(super::keys::usual(&cluster, &status.map, &target.app)?);
            }
        }
        if self.arguments.may_import() {
            if serves(dir, &self.arguments.target.urls) {
                let program = std::env::current_exe()?;
                self.arguments.target.hence = Some(hence_bench::Hence { program, dir: dir.into() });
            } else {
                eprintln!(
                    "No cluster in --dir has those gateways, so any data is loaded through calls, slowly"
                );
            }
        }
        hence_bench::run(self.arguments)
    }
}

/// Whether `dir` holds a cluster that this build can command, and one of `urls` is its.
fn serves(dir: &Path, urls: &[String]) -> bool {
    let gateways = Cluster::open(dir).and_then(|cluster| super::way::gateways(&cluster.status()?));
    gateways.is_ok_and(|gateways| gateways.iter().any(|gateway| urls.contains(gateway)))
}
