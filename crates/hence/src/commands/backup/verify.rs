//! Whether a backup is whole, and gives the rows that the cluster has.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_lattice::Span;
use hence_wire::message::admin::Status;
use hence_wire::message::survey::Digest;

use super::Location;
use crate::cluster::Cluster;
use crate::commands::rebuilt::Scratch;
use crate::terminal::{print, spinner, wait};

/// How long a backup has to reach the present, at which alone the stores can be asked.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

/// Reads all of a backup, and rebuilds its latest rows; fails unless it is whole and they are the cluster's
#[derive(clap::Args)]
pub struct Verify {
    /// The backup's folder, or s3://BUCKET/PREFIX
    to: String,
    /// Ask no cluster, as for a backup that has been stopped
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    scratch: Scratch,
}

impl Verify {
    pub fn run(self, dir: &Path) -> Result<()> {
        self.verify(dir).with_context(|| format!("the backup in {} is not verified", self.to))
    }

    fn verify(&self, dir: &Path) -> Result<()> {
        let cluster = (!self.offline).then(|| Cluster::open(dir).and_then(|it| Ok((it.status()?, it))));
        let running = cluster.iter().flatten().find_map(|(status, _)| status.map.backup.as_ref());
        let location = Location::new(&self.to, running)?;
        let mut cut = location.open()?.window()?.latest.time;
        let mut live = None;
        if let Some(cluster) = cluster {
            let asked = cluster.and_then(|(status, cluster)| Self::ask_stores(&cluster, &status, &location));
            let (snapshot, digest) =
                asked.context("it cannot be compared with the cluster (see --offline)")?;
            cut = snapshot;
            live = Some(digest);
        }
        let backup = location.open()?;
        let plan = backup.plan(cut, &Span::ALL.into())?;
        let scratch = if dir.is_dir() { dir.into() } else { std::env::temp_dir() };
        let rebuilt = self.scratch.rebuild(&scratch, &plan)?.rows.digest(cut)?;
        if let Some(live) = live {
            ensure!(
                live == rebuilt,
                "it gives {} keys with digest {:08x}, and the cluster had {} with {:08x}",
                rebuilt.keys,
                rebuilt.sum as u32,
                live.keys,
                live.sum as u32
            );
        }
        let reading = spinner("Reading every file of the backup");
        let files = backup.audit()?;
        drop(reading);
        let same = if self.offline { "" } else { ", the same as the cluster's" };
        print(format!("The backup is whole: {files} files, which give {} keys{same}", rebuilt.keys));
        Ok(())
    }

    /// The backup's latest cut, and what all the cluster's rows add up to there.
    fn ask_stores(cluster: &Cluster, status: &Status, location: &Location) -> Result<(Time, Digest)> {
        let backup = location.open()?;
        ensure!(backup.is_of(&status.map), "it is the backup of another cluster");
        ensure!(status.map.backup.as_ref().is_some_and(|it| it.label == backup.id()), "it has been stopped");
        let mut cut = Time::ZERO;
        wait("Catching up", CATCH_UP_TIMEOUT, || {
            cut = location.open()?.window()?.latest.time;
            Ok((cut < status.frontier).then(|| "the backup is behind".into()))
        })?;
        let _spinner = spinner("Adding up the cluster's rows");
        let status = Status { frontier: cut, ..cluster.status()? };
        let ranges = status.map.ranges.len();
        let found = cluster.run(hence_store::Verify::new(status), |it| it.outcome())?;
        ensure!(found.ranges == ranges, "the cluster is not whole: {}", found.problems.join("; "));
        ensure!(found.snapshot == cut, "a store no longer has the backup's latest moment; try again");
        Ok((cut, Digest { sum: found.sum, keys: found.keys }))
    }
}
