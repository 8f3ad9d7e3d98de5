//! `hence export`: an app's keys, as lines for `hence import`, from a running cluster, a backup, or the folders of a stopped cluster.

mod from_backup;
mod offline;
mod online;
mod report;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_jobs::Hidden;
use hence_lattice::{Family, Kind, Text};
use hence_store::jsonl::{Lines, Summary};
use hence_wire::map::{App, Declaration, Map};
use hence_wire::message::replicate::Receipt;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use tempfile::TempDir;

use super::indexes::moved_streams;
use super::used_keys;
use crate::cluster::{Cluster, app_named, keep_new_files_private};
use crate::terminal::print;

const MAX_THREADS: usize = 8;
/// Cluster time may be this far ahead of a clock that is right.
const USUAL_SKEW: Duration = Duration::from_secs(1);
/// The folder for families that the app's code no longer declares, which an import would refuse.
const RETIRED: &str = "retired";

/// Writes an app's keys as JSON lines for `hence import`
///
/// They are one snapshot, with all that was acknowledged before the command began. The app goes on serving.
#[derive(clap::Args)]
pub struct Export {
    app: String,
    /// The folder to make
    #[arg(value_name = "OUT")]
    out: PathBuf,
    /// Read the folders of stopped storage nodes, and say what is lost. It is the way on when a ledger is lost and there is no backup
    #[arg(long)]
    offline: bool,
    /// The storage nodes' data folders, or copies or mounts of them [default: those of a local cluster]
    #[arg(long, value_name = "FOLDER", num_args = 1.., requires = "offline")]
    data: Vec<PathBuf>,
    /// Read this backup, a folder or s3://BUCKET/PREFIX, and no cluster
    #[arg(long, value_name = "BACKUP", conflicts_with = "offline")]
    from: Option<String>,
    /// The date to export, in milliseconds since 1970; `hence backup status BACKUP` shows the choice [default: the latest]
    #[arg(long, value_name = "MS", requires = "from")]
    at: Option<u64>,
    /// Which time that date was shown, if the cluster's clocks were put back: 1 for the first
    #[arg(long, value_name = "N", requires = "at")]
    occurrence: Option<std::num::NonZeroUsize>,
    /// Shares the work among N commands, on any machines. Each makes a folder of its own
    #[arg(long, value_name = "I/N", value_parser = super::import::part, requires = "at")]
    part: Option<(u32, u32)>,
}

/// An export that is being written. It gets its name only once it is whole.
struct Draft {
    /// Those that its app has inherited keys from, and then its own.
    namespaces: Vec<Text>,
    folder: TempDir,
    scratch: TempDir,
    /// For the lines of its streams' families, from which their deletions are then listed.
    streams: TempDir,
    app: App,
    /// It may lack writes, and streams, that the app had after this time.
    lost_after: Option<Time>,
    /// Each folder to write to, and its families by name. The first is `streams`.
    outputs: Vec<(PathBuf, BTreeMap<Family, Text>)>,
    /// Since 1970. The cluster may have applied any idempotency key that is dated earlier.
    date: Duration,
    /// Its keys hold no later cluster time, in milliseconds. It is left out unless it is later than `date`.
    time: Option<u64>,
}

/// A file in each of a draft's outputs.
type Part = Vec<Lines<BufWriter<File>>>;

/// A whole export, its number of keys, and what the operator should know of it.
type Written = (Draft, u64, Vec<String>);

impl Export {
    pub fn run(mut self, cluster: impl FnOnce() -> Result<Cluster>) -> Result<()> {
        // The finished export is renamed to it, which neither follows a link nor enters a volume.
        self.out = if self.out.exists() || self.out.is_symlink() {
            self.out.canonicalize()
        } else {
            std::path::absolute(&self.out)
        }
        .with_context(|| format!("cannot make {}", self.out.display()))?;
        let out = self.out.display();
        let is_free = !self.out.exists() || self.out.read_dir().is_ok_and(|mut names| names.next().is_none());
        ensure!(is_free, "{out} exists already; name a folder that is new or empty");
        ensure!(
            !is_mount_point(&self.out),
            "{out} is a volume; name a new folder in it, such as {out}/export"
        );
        let (draft, keys, findings) = match &self.from {
            Some(backup) => {
                from_backup::write(&self, backup).with_context(|| format!("cannot export from {backup}"))
            }
            None if self.offline => offline::write(&self, &cluster()?),
            None => online::write(&self, &cluster()?),
        }?;
        moved_streams::write(
            &draft.app,
            draft.lost_after,
            draft.streams.path(),
            draft.folder.path(),
            draft.date.as_millis() as u64,
            self.part.map(|(part, _)| part),
        )?;
        draft.outputs.iter().try_for_each(|(folder, _)| File::open(folder)?.sync_all())?;
        let named =
            fs::rename(draft.folder.path(), &self.out).and_then(|()| File::open(self.parent())?.sync_all());
        named.with_context(|| format!("cannot make {out}"))?;
        print(format!("Exported {keys} keys of {} to {out}", self.app));
        findings.into_iter().for_each(print);
        Ok(())
    }

    fn parent(&self) -> &Path {
        self.out.parent().expect("the root is not empty")
    }
}

impl Draft {
    fn new(export: &Export, map: &Map) -> Result<Draft> {
        let (app, namespace) = (app_named(map, &export.app)?, map.namespace(&export.app));
        keep_new_files_private();
        let beside = || TempDir::with_prefix_in("unfinished-export-", export.parent());
        let folder = beside().with_context(|| format!("cannot write in {}", export.parent().display()))?;

        let named = |(name, it): (&Text, &Declaration)| (Family::new(namespace, name, it.kind), name.clone());
        // Jobs run whether or not the present code schedules any.
        let is_of_jobs = |name: &str| [Hidden::Jobs, Hidden::Failed].map(Hidden::name).contains(&name);
        let jobs = app.retired.families.iter().filter(|(name, _)| is_of_jobs(name));
        // An import builds indexes anew.
        let is_data = |(name, _): &(&Text, &Declaration)| !hence_wire::index::is_reserved(name);
        let declared =
            BTreeMap::from_iter(app.manifest.families.iter().filter(is_data).chain(jobs).map(named));
        // Only a deploy that allows a loss can change a kind, and the map does not say from which.
        let of_any_kind = app.retired.losses.keys().flat_map(|name| {
            Kind::ALL.map(|kind| {
                let kind_name = format!("{kind:?}").to_lowercase();
                (Family::new(namespace, name, kind), format!("{name}-as-{kind_name}").into())
            })
        });
        let retired = of_any_kind.chain(app.retired.families.iter().filter(is_data).map(named));
        let retired = retired.filter(|(family, _)| !declared.contains_key(family));
        let retired = Some((folder.path().join(RETIRED), BTreeMap::from_iter(retired)));
        let streams = beside()?;
        let of_streams = (streams.path().into(), moved_streams::families(&app.manifest, namespace));
        let mut outputs = vec![of_streams, (folder.path().into(), declared)];
        outputs.extend(retired.filter(|(_, families)| !families.is_empty()));
        outputs.iter().try_for_each(|(folder, _)| fs::create_dir_all(folder))?;
        Ok(Draft {
            namespaces: app.retired.namespaces.iter().cloned().chain([namespace.into()]).collect(),
            folder,
            scratch: beside()?,
            streams,
            app: app.clone(),
            lost_after: map.restored_to.0,
            outputs,
            date: UNIX_EPOCH.elapsed()?,
            time: None,
        })
    }

    /// Notes that its streams' receivers may have records above this version that it lacks.
    fn rewind(&mut self, version: Time) {
        self.app.rewind_streams(version);
        self.lost_after = Some(self.lost_after.map_or(version, |it| it.min(version)));
    }

    /// Notes that its keys may hold cluster times up to this one, which may be ahead of this machine's clock. It comes before any part.
    fn reach(&mut self, time: Time) {
        match Duration::from_millis(time.as_millis() + 1) {
            time if time <= self.date + USUAL_SKEW => self.date = self.date.max(time),
            time => self.time = Some(time.as_millis() as u64),
        }
    }

    /// `read` shows its argument the cluster's receipts. There is no file unless it needs one.
    fn write_used_keys(
        &self,
        read: impl FnOnce(&mut dyn FnMut(&[Receipt]) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let path = self.folder.path().join("used-keys.jsonl");
        let mut file = BufWriter::new(File::create_new(&path)?);
        read(&mut |receipts| {
            used_keys::write(receipts, &self.namespaces, self.date.as_millis() as u64, &mut file)
        })?;
        let file = file.into_inner()?;
        Ok(if file.metadata()?.len() == 0 { fs::remove_file(path) } else { file.sync_all() }?)
    }

    fn begin_part(&self, number: usize) -> Result<Part> {
        let begin = |(folder, families): &(PathBuf, BTreeMap<_, _>)| {
            let mut file =
                BufWriter::with_capacity(1 << 20, File::create_new(folder.join(format!("{number}.jsonl")))?);
            let time = self.time.map(|time| format!(r#","time":{time}"#)).unwrap_or_default();
            writeln!(file, r#"{{"exported":{}{time}}}"#, self.date.as_millis())?;
            Ok(Lines::new(families.clone(), file, tempfile::tempfile_in(&self.scratch)?))
        };
        self.outputs.iter().map(begin).collect()
    }
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn finish_part(part: Part) -> Result<Vec<Summary>> {
    let finish = |lines: Lines<BufWriter<File>>| {
        let (file, summary) = lines.finish()?;
        file.into_inner()?.sync_all()?;
        Ok(summary)
    };
    let summaries = part.into_iter().map(finish).collect::<Result<Vec<_>>>()?;
    // The streams' keys are not in the export.
    Ok(summaries.into_iter().skip(1).collect())
}

fn thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}
