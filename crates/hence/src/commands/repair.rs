//! Repairing, from the backup and the ledgers' logs, the rows that no store has a good copy of.

use anyhow::{Context, Result, bail};
use hence_lattice::spans::Spans;
use hence_restore::{LogMatch, Supply};

use super::backup::Location;
use super::rebuilt::Scratch;
use crate::cluster::Cluster;

/// A refusal names no more spans than this.
const MAX_NAMED: usize = 5;

/// Where a repair reads and writes.
#[derive(clap::Args)]
pub struct Options {
    /// The backup's folder, as this machine sees it, or s3://BUCKET/PREFIX [default: the one that the cluster is backed up to]
    #[arg(long, value_name = "TO")]
    pub from: Option<String>,
    #[command(flatten)]
    scratch: Scratch,
}

/// Returns once stores have all of `lost` on their disks, with every write. It repairs as much as the backup covers,
/// and then fails if that is not all.
pub fn from_backup(cluster: &Cluster, lost: &Spans, options: &Options) -> Result<()> {
    let map = cluster.status()?.map;
    let running = map.backup.as_ref().map(|target| target.to.clone());
    let to = options
        .from
        .clone()
        .or(running)
        .context("no backup is running; if there is an earlier one, name its folder with --from")?;
    let repair = || {
        let plan = hence_restore::plan_repair(&Location::new(&to, map.backup.as_ref())?.open()?, &map, lost)?;
        cluster.run(LogMatch::new(map.clone(), &plan), LogMatch::outcome)??;
        options.scratch.rebuild(&cluster.dir, &plan)?.supply(
            cluster,
            |donor| Supply::repair(map.clone(), donor),
            || Ok(()),
        )
    };
    let repaired = repair().with_context(|| format!("cannot repair from {to}"))?;
    let left = Vec::from_iter(lost.difference(&repaired).iter());
    if left.is_empty() {
        return Ok(());
    }
    bail!(
        "{} was repaired. The backup has no image of {} spans ({}) from which its log goes on: they were lost before \
         it could copy them, after it began or after a gap",
        if repaired.is_empty() { "nothing" } else { "only a part" },
        left.len(),
        Vec::from_iter(left.iter().copied().take(MAX_NAMED).map(super::lost::span_name)).join(", "),
    )
}
