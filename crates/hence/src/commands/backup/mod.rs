//! Starting and stopping the continuous backup, and saying how far it has come.

mod ending;
mod location;
mod verify;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ending::catch_up;
pub use ending::{await_backup, finish_before_down};
use hence_backup::format::{BackupId, Label, Object, Options};
use hence_backup::storage::{Folder, Storage};
use hence_causal::Time;
use hence_wire::backup::Target;
use hence_wire::map::Map;
use hence_wire::message::admin::{Edit, Status};
pub use location::Location;
use serde::Serialize;

use super::logs::date;
use crate::cluster::Cluster;
use crate::terminal::{print, spinner, wait};

/// `hence status` warns of a backup that is further behind than this.
const MAX_LAG: Duration = Duration::from_secs(10);
/// How long `status` waits for the first word of the writer of a cluster that has just started.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const ON_DAMAGE: &str = "put it back, or `hence backup stop --force` and start a backup elsewhere";
const DEFAULTS: Options = Options {
    keep: Duration::from_secs(7 * 86_400),
    renew_after: Duration::from_secs(86_400),
    hold_bytes: 1 << 30,
};

#[derive(clap::Subcommand)]
pub enum Backup {
    // Off by default, as it needs a place apart from the cluster. It is the only way back from more than two lost disks, so
    // turn it on for any data that matters. Its threads took about 1% of the CPU. See journal/sharing-a-backup.md.
    Start(Start),
    /// Stops the backup, once it has all that has been acknowledged. It can still be restored, or gone on with
    Stop {
        /// Stop at once, though it may lack the latest writes
        #[arg(long)]
        force: bool,
    },
    /// Shows the dates between which a restore is possible
    Status {
        /// Read the backup in this folder or s3://BUCKET/PREFIX, and ask no cluster
        to: Option<String>,
        /// For programs: {"earliest_ms", "latest_ms"}, in milliseconds since 1970
        #[arg(long)]
        json: bool,
    },
    Verify(verify::Verify),
}

/// Starts a backup, and returns once it can be restored from. It then goes on by itself
///
/// A bucket's keys are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and its server from AWS_REGION and, unless it
/// is Amazon's, AWS_ENDPOINT_URL. The cluster keeps them.
#[derive(clap::Args)]
pub struct Start {
    /// A folder, which controllers and storage nodes see at the same path, or s3://BUCKET/PREFIX. It must be new, empty or this cluster's backup
    to: String,
    /// How far back it can be restored. Older files are removed [default: as before, or a week]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    keep_s: Option<u32>,
    /// How often each key is copied anew. A restore replays up to this much of the log [default: as before, or a day]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    renew_s: Option<u32>,
    /// The most log that each ledger holds while the backup is behind. Past that, every key is copied anew [default: as before, or 1024]
    #[arg(long, value_name = "MB")]
    hold_mb: Option<u32>,
}

impl Backup {
    pub fn run(self, dir: &Path) -> Result<()> {
        match self {
            Backup::Start(start) => start.run(&Cluster::open(dir)?),
            Backup::Verify(verify) => verify.run(dir),
            Backup::Stop { force } => ending::stop(&Cluster::open(dir)?, force),
            Backup::Status { to, json } => {
                let (earliest_ms, latest_ms) = match to {
                    Some(to) => stored_window(&to).with_context(|| format!("cannot use {to}"))?,
                    None => reported_window(&Cluster::open(dir)?)?,
                };
                if json {
                    print(serde_json::json!({ "earliest_ms": earliest_ms, "latest_ms": latest_ms }));
                } else {
                    for (name, ms) in [("Earliest", earliest_ms), ("Latest  ", latest_ms)] {
                        print(format!("{name}  {}  --at {ms}", date(Time::from_millis(ms))));
                    }
                }
                Ok(())
            }
        }
    }
}

impl Start {
    fn run(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.status()?;
        let running = status.map.backup.as_ref();
        let location = Location::new(&self.to, running)?;
        let to = &location.to;
        if let Some(other) = running.filter(|running| running.to != *to) {
            bail!("the cluster is being backed up to {}: `hence backup stop` first", other.to);
        }
        let label = claim(cluster, &location, &status.map)
            .with_context(|| format!("cannot back up to {to}"))?
            .backup
            .0;
        let current = running.map_or(DEFAULTS, Options::from);
        let running = running.filter(|running| running.label == label);
        let before = if running.is_some() { current } else { stored_options(&location, current)? };
        let seconds = |count: u32| Duration::from_secs(count.into());
        let target = Target {
            id: running.map_or_else(crate::random_seed, |running| running.id),
            to: to.into(),
            access: location.access.clone(),
            label,
            keep: self.keep_s.map_or(before.keep, seconds),
            renew_after: self.renew_s.map_or(before.renew_after, seconds),
            hold_bytes: self.hold_mb.map_or(before.hold_bytes, |it| u64::from(it) << 20),
        };
        cluster.edit(Edit::Backup(Some(target.clone())))?;
        if let Some(failure) = catch_up(cluster, &target, Duration::MAX)?.as_ref().map(obstacle) {
            ensure!(running.is_none(), "the backup is held up: {failure}");
            ending::end(cluster, &status.map, &target)?;
            bail!("no backup was started: {failure}");
        }
        print(format!("Backing up to {to}"));
        Ok(())
    }
}

/// The options that a stopped backup had, or else the `current` ones. If an earlier release did not note them, it keeps as much as it has.
fn stored_options(location: &Location, current: Options) -> Result<Options> {
    let last = hence_backup::last_commit(location.storage.clone())?.unwrap_or_default();
    let kept = last.window.map(|it| it.latest.time.since(it.earliest.time)).unwrap_or_default();
    Ok(last.options.unwrap_or(Options { keep: kept.max(current.keep), ..current }))
}

/// Gives a new backup its label, or checks the one that it has.
fn claim(cluster: &Cluster, location: &Location, map: &Map) -> Result<Label> {
    let storage = &*location.storage;
    let names = storage.list("")?;
    let label = if names.iter().any(|name| name == Label::FOLDER) {
        Label::unseal(&storage.read(Label::FOLDER)?, None, Label::FOLDER)?.0
    } else {
        // A file system's root has a `lost+found` from the start, and an interrupted `start` may have left a draft of the label.
        ensure!(
            names.iter().all(|name| name == "lost+found" || Folder::is_unfinished(name)),
            "it is not empty, and holds no backup"
        );
        let label = Label { backup: BackupId(crate::random_seed()), cluster: Label::cluster_of(map) };
        cluster.note_own_backup(label.backup.0)?;
        if location.access.is_none() {
            Folder::new(&location.to).make()?;
        }
        storage.create(Label::FOLDER, &label.sealed().bytes)?;
        label
    };
    ensure!(label.cluster == Label::cluster_of(map), "it holds the backup of another cluster");
    ensure!(
        !cluster.is_originals_backup(label.backup.0)?,
        "this cluster is a copy, and that is the original's backup; choose a new folder"
    );
    if location.access.is_some() {
        check_create_only(storage)?;
    }
    // One that cannot be opened is mended or refused by the writer, which reads only the end of the catalog.
    if let Some(backup) = location.open().ok().filter(|backup| backup.window().is_ok()) {
        let _spinner = spinner("Checking the backup that is there");
        backup.audit()?;
    }
    Ok(label)
}

/// All that keeps two writers from making two histories is that the storage refuses to replace an object.
fn check_create_only(storage: &dyn Storage) -> Result<()> {
    let name = format!("probe-{}", crate::random_hex::<8>());
    storage.create(&name, b"first")?;
    let second = storage.create(&name, b"second");
    storage.remove(&name)?;
    match second {
        Ok(()) => {
            bail!("its server ignores If-None-Match, and so would let one writer replace another's objects")
        }
        Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn stored_window(to: &str) -> Result<(u64, u64)> {
    let window = Location::new(to, None)?.open()?.window()?;
    Ok((window.earliest.date_ms, window.latest.date_ms))
}

fn reported_window(cluster: &Cluster) -> Result<(u64, u64)> {
    let mut status = cluster.status()?;
    ensure!(status.map.backup.is_some(), "no backup is running: `hence backup start` one, or name a folder");
    wait("Asking the backup's writer", REPORT_TIMEOUT, || {
        if is_unheard(&status) {
            status = cluster.status()?;
            return Ok(Some(obstacle(&status)));
        }
        Ok(None)
    })?;
    let window = status.backup.progress.and_then(|progress| progress.window_ms);
    window.with_context(|| format!("no date is known to be restorable: {}", obstacle(&status)))
}

fn is_unheard(status: &Status) -> bool {
    status.backup.progress.is_none() && status.backup.failures.is_empty()
}

/// What the backup is waiting for.
fn obstacle(status: &Status) -> String {
    let name = |node| status.map.nodes.get(node).map_or("a removed node", |node| &node.name);
    let mut failures = std::collections::BTreeMap::<&str, Vec<&str>>::new();
    for (node, failure) in &status.backup.failures {
        failures.entry(failure).or_default().push(name(node));
    }
    let failures =
        Vec::from_iter(failures.iter().map(|(why, nodes)| format!("on {}, {why}", nodes.join(", "))));
    match status.backup.progress {
        _ if !failures.is_empty() => failures.join("; "),
        Some(progress) if progress.latest < progress.head => {
            format!("it has copied {:.0}% of the keys", (100.0 * progress.imaged).floor())
        }
        _ => "it is waiting for the ledgers or for its storage".into(),
    }
}

/// What `hence status` says of the backup.
#[derive(Serialize)]
pub struct Summary {
    to: String,
    /// How much a restore would lose. `None` while no date is known to be restorable.
    behind_ms: Option<u64>,
}

impl Summary {
    pub fn of(status: &Status) -> Option<Summary> {
        let progress = status.backup.progress.filter(|progress| progress.window_ms.is_some());
        let behind_ms = progress.map(|progress| status.frontier.since(progress.latest).as_millis() as u64);
        Some(Summary { to: status.map.backup.as_ref()?.to.clone(), behind_ms })
    }

    /// Says that the backup is damaged, or why it is far behind.
    pub fn warning(status: &Status) -> Option<String> {
        if let Some(damage) = &status.backup.damage {
            return Some(format!("{damage}; {ON_DAMAGE}"));
        }
        let is_late = Summary::of(status)?.behind_ms.map(|ms| Duration::from_millis(ms) > MAX_LAG);
        let is_late = is_late.unwrap_or(
            !is_unheard(status) || status.backup.since.is_some_and(|it| status.taken.since(it) > MAX_LAG),
        );
        is_late.then(|| format!("the backup is behind: {}", obstacle(status)))
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.behind_ms {
            Some(ms) => write!(out, "Backing up to {}, {:.1} s behind", self.to, ms as f64 / 1000.0),
            None => write!(out, "Backing up to {}, with no date known to be restorable yet", self.to),
        }
    }
}
