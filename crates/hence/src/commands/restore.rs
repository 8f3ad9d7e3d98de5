//! `hence restore`: founds a new cluster from a backup, and fills it.
//!
//! All that is needed is read, and so checked, before anything is founded. From then on the map says that the cluster
//! is being restored, and from which cut, so the same command goes on with one that was interrupted.

use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_backup::{Backup, Plan};
use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_restore::Supply;
use hence_wire::import::MAX_PARTS;
use hence_wire::message::admin::Edit;
use hence_wire::restore::Restoring;

use super::backup::Location;
use super::rebuilt::{Rebuilt, Scratch};
use super::up::Up;
use crate::cluster::{Cluster, RESTORE_NOTE, write_file};
use crate::local::{Local, take_turn};
use crate::terminal::{interrupted, print, wait};

const REGISTRY_TIMEOUT: Duration = Duration::from_secs(30);
const ONLY_ON_MANY_MACHINES: &str = "--part needs a folder that `hence init --for-restore` has made";

/// Makes a new cluster from a backup, with its apps, keys and data
///
/// It is on this machine, unless --dir is a folder that `hence init --for-restore` has made. Its machines may then be
/// started before or after this. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Restore {
    /// The folder or s3://BUCKET/PREFIX that `hence backup start` was given
    to: String,
    /// The date to go back to, in milliseconds since 1970; `hence backup status TO` shows the choice [default: the latest]
    #[arg(long, value_name = "MS")]
    at: Option<u64>,
    /// Which time that date was shown, if the cluster's clocks were put back: 1 for the first
    #[arg(long, value_name = "N", requires = "at")]
    occurrence: Option<NonZeroUsize>,
    // Off by default, as each part reads the whole log. It divides the images, so turn it on if they are more than one
    // machine can read in good time. See journal/restores-and-exports-at-size.md.
    /// Shares the work among N commands, on any machines. Part 0 founds the cluster, and returns when all is restored
    #[arg(long, value_name = "I/N", value_parser = super::import::part, requires = "at")]
    part: Option<(u32, u32)>,
    #[command(flatten)]
    scratch: Scratch,
    #[command(flatten)]
    up: Up,
}

impl Restore {
    pub fn run(self, dir: &Path) -> Result<()> {
        if let Some((index @ 1.., count)) = self.part {
            self.send_part(dir).with_context(|| format!("cannot restore this part of {}", self.to))?;
            print(format!("Part {index}/{count} is restored"));
            return Ok(());
        }
        let prepared = self.prepare(dir);
        let (cluster, plan, rows) = prepared.with_context(|| format!("cannot restore {}", self.to))?;
        if cluster.description.local.is_some() {
            return self.up.run_with(
                dir,
                |cluster, started| {
                    fill(cluster, plan, rows, || {
                        ensure!(!interrupted(), "interrupted");
                        started.check()
                    })
                },
                build_indexes,
            );
        }
        await_machines(&cluster)?;
        fill(&cluster, plan, rows, || Ok(()))?;
        build_indexes(&cluster);
        print("Restored");
        Ok(())
    }

    /// Any part but the first is a repair, of the cluster that the first founds.
    fn send_part(&self, dir: &Path) -> Result<()> {
        let (cluster, backup) =
            (Cluster::open(dir).context(ONLY_ON_MANY_MACHINES)?, Location::new(&self.to, None)?.open()?);
        ensure!(cluster.description.is_for_restore, ONLY_ON_MANY_MACHINES);
        let plan = backup.plan(
            cut_at(&backup, self.at.expect("--part requires it"), self.occurrence)?,
            &share(self.part)?,
        )?;
        let rows = self.scratch.rebuild(dir, &plan)?;
        await_machines(&cluster)?;
        // The cluster must be restoring this very cut, as it would take rows of another date like any others.
        begun_in(&cluster, &backup, Some(plan.cut))?.context("no restore has begun there")?;
        // The first part may have stopped before it founded them, and stores take no rows without them.
        super::found::found_ledgers(&cluster, "Founding", std::time::Duration::MAX, || Ok(()))?;
        let map = cluster.status()?.map;
        rows.supply(&cluster, |donor| Supply::repair(map, donor), || Ok(())).map(drop)
    }

    /// Rebuilds the rows, and founds the cluster unless an earlier run has.
    fn prepare(&self, dir: &Path) -> Result<(Cluster, Plan, Rebuilt)> {
        let backup = Location::new(&self.to, None)?.open()?;
        let chosen = self.at.map(|date_ms| cut_at(&backup, date_ms, self.occurrence)).transpose()?;
        let latest = backup.window()?.latest;
        Cluster::make_folder(dir)?;
        let _turn = take_turn(dir)?;
        let cluster = self.up.describe(dir)?;
        ensure!(self.part.is_none() || cluster.description.local.is_none(), ONLY_ON_MANY_MACHINES);
        let begun = begun_in(&cluster, &backup, chosen)?;
        let cut = begun.or(chosen).unwrap_or(latest.time);
        let mut plan = backup.plan(cut, &share(self.part)?)?;
        if begun.is_some() {
            eprintln!("Going on with the restore that was begun in {}", dir.display());
            let rows = self.scratch.rebuild(dir, &plan)?;
            return Ok((cluster, plan, rows));
        }
        if self.at.is_none() {
            check_latest(&backup, latest.date_ms)?;
        }
        let date = super::logs::date(Time::from_millis(self.at.unwrap_or(latest.date_ms)));
        eprintln!("Restoring the cluster as it was at {date}");
        revoke_keys(&backup, &mut plan);
        // Until there is a map to say so. Otherwise `hence up` would make an empty cluster here if this were killed.
        write_file(&dir.join(RESTORE_NOTE), "A restore into this folder has begun.\n")?;
        let founded = self.found(cluster, &backup, &plan);
        std::fs::remove_file(dir.join(RESTORE_NOTE))?;
        founded.map(|(cluster, rows)| (cluster, plan, rows))
    }

    fn found(&self, mut cluster: Cluster, backup: &Backup, plan: &Plan) -> Result<(Cluster, Rebuilt)> {
        let ledgers = plan.map.ledgers.len();
        ensure!(
            self.up.ledgers.is_none_or(|wanted| usize::from(wanted) == ledgers),
            "its cluster's number of ledgers is {ledgers}; leave out --ledgers, and use `hence ledger grow` afterwards"
        );
        cluster.description.ledgers = ledgers as u16;
        let settings =
            self.up.tuning.applied_to(cluster.description.tuning.applied_to(plan.map.settings.clone())?)?;
        let (nodes, stores) = match &cluster.description.local {
            Some(local) => {
                Local::of(&cluster)?.startable(&local.nodes)?;
                (local.nodes(&cluster.dir).collect(), 0)
            }
            None => (
                Vec::new(),
                self.up
                    .storage
                    .context("say with --storage how many stores will join, not counting spares")?,
            ),
        };
        let code: Vec<_> = plan.code().collect::<Result<_, _>>()?;
        hence_restore::check_receipts(plan)?;
        let rows = self.scratch.rebuild(&cluster.dir, plan)?;

        let restoring = Restoring { backup: backup.id(), cut: plan.cut, stores: stores.into() };
        let empty = hence_control::found(crate::random(), settings, ledgers, nodes);
        let map = hence_restore::first_map(empty, plan, &rows.rows, restoring);
        ensure!(
            map.apps.keys().all(|app| hence_control::check_against_deletions(app, &map).is_ok()),
            "a deletion was about to end then, and it has only the code from after that; choose another date with --at"
        );
        let registry = cluster.registry()?;
        code.iter().try_for_each(|(id, bundle)| registry.put_code(*id, bundle))?;
        ensure!(registry.create(&map)?, "another restore has founded the cluster meanwhile");
        cluster.remember(&map);
        cluster.save()?;
        Ok((cluster, rows))
    }
}

pub(super) fn cut_at(backup: &Backup, date_ms: u64, occurrence: Option<NonZeroUsize>) -> Result<Time> {
    let Some(number) = occurrence else { return Ok(backup.cut_at(date_ms)?) };
    let cut = backup.cuts_at(date_ms)?.get(number.get() - 1).copied();
    cut.with_context(|| format!("the cluster's clocks did not show that date {number} times"))
}

/// The places that a command with this `--part` is for.
pub(super) fn share(part: Option<(u32, u32)>) -> Result<Spans> {
    let (index, count) = part.unwrap_or((0, 1));
    ensure!(count <= MAX_PARTS, "there may be {MAX_PARTS} parts at most");
    Spans::from(Span::ALL).divide(count as usize).nth(index as usize).context("there is no such part")
}

/// Nothing tells a clone from its original, so only the operator knows which of two histories is wanted.
pub(super) fn check_latest(backup: &Backup, latest_ms: u64) -> Result<()> {
    let Some(date_ms) = backup.other_history_ran_at()? else { return Ok(()) };
    bail!(
        "its cluster was running at {}, with another history, of which the backup has nothing. Either it was cloned, and the \
         backup may be the clone's, or its disks went back in time. To restore the history that it has, give --at {latest_ms}",
        super::logs::date(Time::from_millis(date_ms))
    )
}

fn revoke_keys(backup: &Backup, plan: &mut Plan) {
    let before = plan.map.apps.clone();
    if let Err(error) = backup.revoke_keys(&mut plan.map, plan.cut) {
        eprintln!(
            "Keys that may have been revoked since are left out, as {error}. Make others with `hence key APP --new`"
        );
    }
    for (name, app) in before {
        for key in app.keys.iter().filter(|key| !plan.map.apps[&name].keys.contains(key)) {
            eprintln!("The key {} of {name} stays revoked", key.label);
        }
    }
}

fn await_machines(cluster: &Cluster) -> Result<()> {
    eprintln!("The rows are ready, and are sent once the machines have joined");
    wait("Waiting for a controller", Duration::MAX, || Ok(cluster.status().err().map(|it| it.to_string())))
}

/// The cut of the restore that has been begun in this cluster, if any. It must be of this `backup`, and any `chosen` cut.
fn begun_in(cluster: &Cluster, backup: &Backup, chosen: Option<Time>) -> Result<Option<Time>> {
    let (registry, mut stored) = (cluster.registry()?, None);
    wait("Reading the registry", REGISTRY_TIMEOUT, || {
        Ok(registry.read().map(|map| stored = map).err().map(|error| error.to_string()))
    })?;
    if stored.is_none() && !(Cluster::exists(&cluster.dir) && cluster.has_been_founded()) {
        return Ok(None);
    }
    let dir = cluster.dir.display();
    let begun = stored.and_then(|map| map.restoring);
    let begun = begun.with_context(|| format!("{dir} holds a cluster already; choose another --dir"))?;
    ensure!(
        begun.backup == backup.id() && chosen.is_none_or(|cut| cut == begun.cut),
        "{dir} holds an unfinished restore of another backup or date; choose another --dir"
    );
    cluster.save()?;
    Ok(Some(begun.cut))
}

/// The command that was building or had closed them is gone with the old cluster. The restore has ended even if this fails.
fn build_indexes(cluster: &Cluster) {
    if let Err(error) = super::indexes::fill_those_of_level_1(cluster) {
        eprintln!("hence: run `hence upgrade finalise` to try this again: {error:#}");
    }
    if let Err(error) = super::indexes::build_all(cluster) {
        eprintln!("hence: the controllers will build any unbuilt index: {error:#}");
    }
}

/// Gives the running nodes all that the backup has, for as long as `check` passes.
fn fill(cluster: &Cluster, plan: Plan, rows: Rebuilt, mut check: impl FnMut() -> Result<()>) -> Result<()> {
    let fill = || {
        let map = Arc::new(cluster.registry()?.read()?.context(crate::cluster::LOST_MAP)?);
        if map.restoring.is_none() {
            return Ok(());
        }
        super::found::found_ledgers(cluster, "Founding", std::time::Duration::MAX, &mut check)?;
        let table_bytes = hence_ledger::Tuning::default().table_bytes;
        rows.supply(cluster, |donor| Supply::restore(map, donor, plan.into(), table_bytes), check)?;
        let restored = cluster.edit(Edit::EndRestore)?;
        for (app, _) in restored.apps.iter().filter(|(_, app)| app.jobs_paused) {
            eprintln!("The jobs of {app} are paused, until `hence jobs {app} --resume`");
        }
        restored.apps.iter().for_each(|(name, app)| super::indexes::rewound::announce(name, app));
        anyhow::Ok(())
    };
    fill().context("the restore is unfinished, and goes on when you run this again")
}
