//! An operator's say over where data is kept.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use causal::{LedgerId, Time};
use wire::map::{Map, Role};
use wire::message::admin::{Edit, Status};
use wire::message::control::{Detail, LedgerReport};
use wire::message::oversee::Oversee;

use crate::cluster::{Cluster, node_named};
use crate::local::{Kind, Local, take_turn};
use crate::terminal::{print, wait};

#[derive(clap::Subcommand)]
pub enum Storage {
    /// Starts more storage nodes in a local cluster. On many machines, use `hence join`
    Add {
        #[arg(default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=999))]
        count: u16,
    },
    /// Moves everything off some nodes, then takes them out of the cluster
    Drain {
        #[arg(required = true, value_name = "ID")]
        nodes: Vec<String>,
        /// Leave them in the cluster, empty
        #[arg(long)]
        keep: bool,
    },
    /// Lets a drained node hold data again
    Fill { id: String },
}

impl Storage {
    pub fn run(self, dir: &Path) -> Result<()> {
        let cluster = Cluster::open(dir)?;
        match self {
            Storage::Add { count } => add(dir, count),
            Storage::Drain { nodes, keep } => {
                drain(&cluster, &nodes)?;
                if keep { Ok(()) } else { nodes.iter().try_for_each(|name| super::up::remove(dir, name)) }
            }
            Storage::Fill { id } => {
                let node = node_named(&cluster.status()?.map, &id)?;
                cluster.edit(Edit::Drain { node, draining: false }).map(drop)
            }
        }
    }
}

fn add(dir: &Path, count: u16) -> Result<()> {
    let _turn = take_turn(dir)?;
    let mut cluster = Cluster::open(dir)?;
    cluster.status()?;
    let plan =
        cluster.description.local.as_mut().context("run `hence join --roles storage` on each new machine")?;
    let added = (0..count).map(|_| plan.add(Kind::Storage)).collect::<Result<Vec<_>>>()?;
    let local = Local::of(&cluster)?;
    local.startable(&added)?;
    cluster.save()?;
    super::up::start_nodes(&local, &added)?;
    added.iter().for_each(|node| print(node.name()));
    Ok(())
}

fn drain(cluster: &Cluster, names: &[String]) -> Result<()> {
    let map = cluster.status()?.map;
    let leaving = names.iter().map(|name| node_named(&map, name)).collect::<Result<Vec<_>>>()?;
    for &node in &leaving {
        cluster.edit(Edit::Drain { node, draining: true })?;
    }
    wait("Draining", Duration::MAX, || {
        let status = cluster.status()?;
        let held: usize = leaving.iter().map(|&node| status.map.holdings(node)).sum();
        let copying = || super::verify::ledger_in_need(&status);
        Ok((held > 0).then(|| format!("{held} ranges and ledgers to go")).or_else(copying))
    })
}

#[derive(clap::Subcommand)]
pub enum Ledger {
    /// Restarts a ledger without the members that it is waiting for
    ///
    /// Use it only when `hence status` names it and those members are gone for good. Whatever only
    /// they held is lost.
    Recover { ledger: u16 },
}

impl Ledger {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let Ledger::Recover { ledger } = self;
        let epoch_in = |map: &Map| map.ledgers.get(usize::from(ledger)).map(|epoch| epoch.number);
        let status = cluster.status()?;
        let map = &status.map;
        let epoch =
            epoch_in(map).with_context(|| format!("there is no ledger {ledger}; see `hence status`"))?;
        // The order would otherwise stand for a minute, and any failure in that time would be forced.
        if is_sound(&status, ledger, epoch) {
            print(format!("Ledger {ledger} is working, and needs no help"));
            return Ok(());
        }
        let mut nodes =
            map.with_role(Role::Ledger).map(|(_, at)| cluster.connect(at)).collect::<Result<Vec<_>>>()?;
        wait("Recovering", Duration::from_secs(60), || {
            for node in &mut nodes {
                node.send(Oversee::Recover { ledger, epoch });
                // There is no reply; this lets the message leave.
                let _ = node.receive(Duration::from_millis(20));
            }
            Ok((epoch_in(&cluster.status()?.map) == Some(epoch)).then(|| "it has no new epoch".into()))
        })
    }
}

/// Whether the epoch has a leader at work, and no node asks for the ledger to be recovered.
fn is_sound(status: &Status, ledger: LedgerId, epoch: u64) -> bool {
    let mut reports = status.roles.iter().filter(|role| role.up).map(|role| &role.report);
    let advice = format!("`hence ledger recover {ledger}`");
    let leads = |its: &LedgerReport| (its.ledger, its.epoch) == (ledger, epoch) && its.closed > Time::ZERO;
    reports.clone().flat_map(|report| &report.waiting_for).all(|excuse| !excuse.contains(&advice))
        && reports
            .any(|report| matches!(&report.detail, Detail::Ledger(ledgers) if ledgers.iter().any(leads)))
}
