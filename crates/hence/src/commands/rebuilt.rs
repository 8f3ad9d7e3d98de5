//! What a restore and a repair have in common: rebuilding rows from a backup, and giving them to the stores.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_backup::Plan;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_restore::{Progress, Supply};
use hence_store::rebuild::{Donor, Rebuild};
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use tempfile::TempDir;

use crate::cluster::{BEING_RESTORED, Cluster, complaints};
use crate::node::Resources;
use crate::terminal::{interrupted, spinner};

/// Begins the name of a scratch folder.
const PREFIX: &str = ".hence-rebuild-";
/// More memory makes a rebuild no faster.
const MAX_MEMORY_BYTES: u64 = 1 << 30;
/// Each has a few objects of the backup in memory.
const MAX_THREADS: u32 = 16;
/// It gives up once no controller has answered for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const WATCH_EVERY: Duration = Duration::from_millis(100);
/// How often it says what it is waiting for, as a spinner shows only on a terminal.
const REPORT_EVERY: Duration = Duration::from_secs(15);

#[derive(clap::Args, Default)]
pub struct Scratch {
    /// Where to rebuild the rows, which needs room for one copy of them [default: the cluster's folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

/// The rows at a cut, in a folder that goes when they do.
pub struct Rebuilt {
    pub rows: Rebuild,
    cut: hence_causal::Time,
    _folder: TempDir,
    /// Tells other commands that the folder is in use.
    _lock: File,
}

impl Scratch {
    /// Rebuilds all that `plan` is for. `dir` is the cluster's folder.
    pub fn rebuild(&self, dir: &Path, plan: &Plan) -> Result<Rebuilt> {
        let _spinner = spinner("Rebuilding rows from the backup");
        let parent = self.scratch.as_deref().unwrap_or(dir);
        let (folder, lock) = make_folder(parent).with_context(|| {
            format!("cannot rebuild rows in {}; choose another folder with --scratch", parent.display())
        })?;
        let Resources { cores, memory_bytes } = Resources::of_machine();
        let memory_bytes = MAX_MEMORY_BYTES.min(memory_bytes / 8);
        let threads = cores.min(MAX_THREADS) as usize;
        let mut rows =
            Rebuild::on_disk(folder.path().into(), memory_bytes, threads, plan.map.settings.collapse_age())
                .map_err(hence_restore::Error::Scratch)?;
        hence_restore::rebuild_rows(plan, &mut rows)?;
        Ok(Rebuilt { rows, cut: plan.cut, _folder: folder, _lock: lock })
    }
}

/// Makes a scratch folder for its owner alone, and removes those of commands that were killed.
fn make_folder(parent: &Path) -> std::io::Result<(TempDir, File)> {
    crate::cluster::keep_new_files_private();
    for entry in
        parent.read_dir()?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX))
    {
        if File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok()) {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    let folder = TempDir::with_prefix_in(PREFIX, parent)?;
    let lock = File::open(&folder)?;
    lock.lock()?;
    Ok((folder, lock))
}

impl Rebuilt {
    /// Runs the machine that `make` builds around these rows, while `check` passes. Returns the spans that it supplied.
    pub fn supply(
        self,
        cluster: &Cluster,
        make: impl FnOnce(Donor) -> Supply,
        mut check: impl FnMut() -> Result<()>,
    ) -> Result<Spans> {
        let (spinner, all) = (spinner("Sending rows"), width(self.rows.whole()));
        let (began, mut reported) = (hence_net::now(), Instant::now());
        let mut watch = |supply: &Supply| {
            ensure!(!interrupted(), "interrupted");
            let heard = supply.status().map_or(began, |(_, heard)| *heard);
            ensure!(hence_net::now().since(heard) < SILENCE_TIMEOUT, "no controller answers");
            spinner.set_message(describe(supply, all));
            if reported.elapsed() > REPORT_EVERY {
                reported = Instant::now();
                let obstacles = supply.status().map(|(status, _)| obstacles(status)).unwrap_or_default();
                let lines = [vec![describe(supply, all)], obstacles].concat();
                spinner.suspend(|| eprintln!("{}", lines.join("\n  ")));
            }
            check()
        };
        let mut watched = Instant::now();
        let outcome = |supply: &mut Supply| match supply.outcome() {
            None if watched.elapsed() > WATCH_EVERY => {
                watched = Instant::now();
                watch(supply).err().map(Err)
            }
            outcome => outcome.map(|outcome| Ok(outcome?)),
        };
        cluster
            .run_with(|waker| make(Donor::with_threads(self.rows, self.cut, move || waker.wake())), outcome)?
    }
}

/// What the cluster is waiting for, apart from this command.
fn obstacles(status: &Status) -> Vec<String> {
    let down = status.roles.iter().filter(|it| it.role == Role::Store && !it.up);
    let down = down.map(|store| format!("{} is down", status.map.nodes[&store.node].name));
    down.chain(complaints(status)).filter(|obstacle| obstacle != BEING_RESTORED).collect()
}

fn width(spans: &Spans) -> f64 {
    spans.iter().map(Span::fraction).sum()
}

fn describe(supply: &Supply, all: f64) -> String {
    match supply.progress() {
        Some(Progress::Rows(rest)) => {
            let roles = supply.status().into_iter().flat_map(|(status, _)| &status.roles);
            let megabytes = roles.filter_map(|role| Some(role.report.space?.used)).sum::<u64>() / 1_000_000;
            let percent = 100.0 * (1.0 - width(&rest) / all);
            format!(
                "Sending rows: the stores hold {megabytes} MB, and {percent:.0}% are on all their replicas"
            )
        }
        Some(Progress::Receipts(ledger)) => format!("Sending receipts to ledger {ledger}"),
        None => "Done".into(),
    }
}
