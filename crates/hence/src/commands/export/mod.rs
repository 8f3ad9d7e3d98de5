//! `hence export`: an app's keys, as lines for `hence import`, from the folders of a cluster that is stopped.

mod report;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Kind, Span, Text};
use hence_store::jsonl::{Lines, Summary};
use hence_store::offline::Source;
use hence_wire::map::{Declaration, Node, Role};
use tempfile::TempDir;

use crate::cluster::{Cluster, app_named, keep_new_files_private, maps, write_json};
use crate::local::Local;
use crate::node::role_name;
use crate::terminal::{print, spinner};
use report::Report;

const MAX_THREADS: usize = 8;
/// The folder for families that the app's code no longer declares, which an import would refuse.
const RETIRED: &str = "retired";

/// Writes an app's keys as JSON lines for `hence import`, and says what is lost
///
/// It is the way into a new cluster when a ledger is lost and there is no backup. It changes no file of the old one.
#[derive(clap::Args)]
pub struct Export {
    app: String,
    /// The folder to make
    #[arg(value_name = "OUT")]
    out: PathBuf,
    /// Read the storage nodes' folders. They must all be stopped
    #[arg(long, required = true)]
    offline: bool,
    /// The storage nodes' data folders, or copies or mounts of them [default: those of a local cluster]
    #[arg(long, value_name = "FOLDER", num_args = 1..)]
    data: Vec<PathBuf>,
}

/// What is left of a cluster, and the families to take from it.
struct Job<'a> {
    stores: hence_store::offline::Remains,
    ledgers: hence_ledger::Remains,
    /// Each folder to write to, and its families by name.
    outputs: Vec<(PathBuf, BTreeMap<Family, Text>)>,
    scratch: &'a Path,
    /// Since 1970. The old cluster may have applied any idempotency key that is dated earlier.
    date: Duration,
}

impl Export {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let out = std::path::absolute(&self.out)?;
        ensure!(!out.exists(), "{} exists already; name a folder that is to be made", out.display());
        ensure!(
            !has_running_storage(cluster),
            "storage nodes are running, and could change their files; stop them all"
        );
        let nodes = self.data_folders(cluster)?;
        let node = |folder: &PathBuf| Node { dir: folder.display().to_string(), ..Node::default() };
        // An old map would lack the newer families.
        let map = maps::newest(&*cluster.registry()?, &Vec::from_iter(nodes.iter().map(node)))?;
        let map = map.context("neither the registry nor any of the folders has a map")?;
        let app = app_named(&map, &self.app)?;

        // It gets its name only once it is whole.
        keep_new_files_private();
        let parent = out.parent().expect("the root exists");
        let beside = || TempDir::with_prefix_in("unfinished-export-", parent);
        let draft = beside().with_context(|| format!("cannot write in {}", parent.display()))?;
        let (scratch, progress) = (beside()?, spinner("Exporting"));

        let stores =
            hence_store::offline::Remains::open(&of_role(&nodes, Role::Store)?, &map, scratch.path())?;
        let ledgers = hence_ledger::Remains::open(&of_role(&nodes, Role::Ledger)?, &map, stores.newest())?;
        let named = |(name, it): (&Text, &Declaration)| (Family::new(&self.app, name, it.kind), name.clone());
        let declared = BTreeMap::from_iter(app.manifest.families.iter().map(named));
        // Only a deploy that allows a loss can change a kind, and the map does not say from which.
        let of_any_kind = app.retired.losses.keys().flat_map(|name| {
            Kind::ALL.map(|kind| {
                let kind_name = format!("{kind:?}").to_lowercase();
                (Family::new(&self.app, name, kind), format!("{name}-as-{kind_name}").into())
            })
        });
        let retired = of_any_kind.chain(app.retired.families.iter().map(named));
        let retired = retired.filter(|(family, _)| !declared.contains_key(family));
        let retired = Some((draft.path().join(RETIRED), BTreeMap::from_iter(retired)));
        let mut outputs = vec![(draft.path().into(), declared)];
        outputs.extend(retired.filter(|(_, families)| !families.is_empty()));
        let report =
            Job { stores, ledgers, outputs, scratch: scratch.path(), date: UNIX_EPOCH.elapsed()? }.run()?;

        write_json(&draft.path().join(report::FILE), &report)?;
        fs::rename(draft.path(), &out).and_then(|()| File::open(parent)?.sync_all())?;
        drop(progress);
        print(format!("Exported {} keys of {} to {}", report.keys, self.app, out.display()));
        report.findings().into_iter().for_each(print);
        Ok(())
    }

    fn data_folders(&self, cluster: &Cluster) -> Result<Vec<PathBuf>> {
        if self.data.is_empty() {
            let plan = cluster.description.local.as_ref();
            let plan =
                plan.context("copy or mount the storage nodes' folders here, and name them with --data")?;
            return Ok(plan.nodes(&cluster.dir).map(|node| node.dir.into()).collect());
        }
        let checked = |folder: &PathBuf| {
            let has_data =
                [Role::Store, Role::Ledger].iter().any(|&role| folder.join(role_name(role)).is_dir());
            ensure!(
                has_data,
                "{} is no storage node's folder: it has no `store` and no `ledger`",
                folder.display()
            );
            Ok(folder.canonicalize()?)
        };
        let folders = self.data.iter().map(checked).collect::<Result<std::collections::BTreeSet<_>>>()?;
        Ok(folders.into_iter().collect())
    }
}

impl Job<'_> {
    fn run(&self) -> Result<Report> {
        self.outputs.iter().try_for_each(|(folder, _)| fs::create_dir_all(folder))?;
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let shares = std::thread::scope(|scope| {
            let start = |(index, share)| scope.spawn(move || self.write_share(index, share));
            let threads = Vec::from_iter(Spans::from(Span::ALL).divide(threads).enumerate().map(start));
            threads.into_iter().map(|it| it.join().expect("a panic ends the process")).collect::<Result<_>>()
        });
        let shares = shares.context("nothing was exported")?;
        self.outputs.iter().try_for_each(|(folder, _)| File::open(folder)?.sync_all())?;
        Ok(Report::new(shares, &self.stores, &self.ledgers))
    }

    /// Writes one file to each of the outputs.
    fn write_share(&self, index: usize, share: Spans) -> Result<(Vec<Source>, Vec<Summary>)> {
        let begin = |(folder, families): &(PathBuf, BTreeMap<_, _>)| {
            let mut file =
                BufWriter::with_capacity(1 << 20, File::create_new(folder.join(format!("{index}.jsonl")))?);
            writeln!(file, r#"{{"exported":{}}}"#, self.date.as_millis())?;
            Ok(Lines::new(families.clone(), file, tempfile::tempfile_in(self.scratch)?))
        };
        let mut outputs = self.outputs.iter().map(begin).collect::<Result<Vec<_>>>()?;
        let sources = self.stores.export(share, |after| self.ledgers.records(after), &mut outputs)?;
        let finish = |lines: Lines<BufWriter<File>>| {
            let (file, summary) = lines.finish()?;
            file.into_inner()?.sync_all()?;
            Ok(summary)
        };
        Ok((sources, outputs.into_iter().map(finish).collect::<Result<_>>()?))
    }
}

fn has_running_storage(cluster: &Cluster) -> bool {
    match Local::of(cluster) {
        Ok(local) => local.is_running(),
        Err(_) => cluster.status().is_ok_and(|status| {
            status.roles.iter().any(|it| it.up && matches!(it.role, Role::Store | Role::Ledger))
        }),
    }
}

/// The folders that these nodes have for a role. It fails if one is of another format.
fn of_role(nodes: &[PathBuf], role: Role) -> Result<Vec<PathBuf>> {
    let folders = Vec::from_iter(nodes.iter().map(|it| it.join(role_name(role))).filter(|it| it.exists()));
    let format = crate::node::folder_format(role).expect("the role keeps data");
    folders.iter().try_for_each(|folder| format.check(folder))?;
    Ok(folders)
}
