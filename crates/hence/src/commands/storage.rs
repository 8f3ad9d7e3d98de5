//! An operator's say over where data is kept.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hence_wire::message::admin::Edit;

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
        // Off by default, as a drain is mostly for a machine that is to be stopped. Give it to keep the nodes for a
        // later `hence storage fill`. See journal/switches-without-a-figure.md.
        /// Leave them in the cluster, empty
        #[arg(long)]
        keep: bool,
    },
    /// Lets a drained node hold data again
    Fill { id: String },
    /// Lists the spans of ids that no store can read, and changes nothing
    Lost {
        /// List those of these ids that are lost instead; `-` reads them from standard input, one a line
        #[arg(value_name = "KEY_ID")]
        ids: Vec<String>,
    },
    /// Deletes ids that no store can read, so that a cluster with no backup can go on without them
    ///
    /// Every key with such an id is deleted, in every app and family. Writes that have come since the loss are
    /// kept. It cannot be undone, though the stores keep the files. To delete all that is lost:
    /// `hence storage lost | hence storage delete --spans -`
    Delete {
        /// The ids; `-` reads them from standard input, one a line
        #[arg(required = true, value_name = "KEY_ID")]
        names: Vec<String>,
        /// They are spans, as `hence storage lost` prints them
        #[arg(long)]
        spans: bool,
        /// Also erase the sound writes that they have had lately
        #[arg(long)]
        with_later_writes: bool,
        // Off by default, as it stops every call that reads an index. Give it if these ids matter more. It has no gain to measure.
        // See journal/bugs/one-deleted-id-closes-every-index.md.
        /// Go ahead though other ids stay lost, so that no index can be built until those are repaired or deleted
        #[arg(long)]
        close_indexes: bool,
    },
    /// Repairs from the backup the ids that no store can read, with every write
    Recover {
        #[command(flatten)]
        repair: super::repair::Options,
    },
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
            Storage::Lost { ids } => super::lost::list(&cluster, ids),
            Storage::Delete { names, spans, with_later_writes, close_indexes } => {
                super::lost::delete(&cluster, names, spans, with_later_writes, close_indexes)
            }
            Storage::Recover { repair } => super::lost::recover(&cluster, &repair),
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
    wait("Joining", Duration::from_secs(60), || {
        let map = cluster.status()?.map;
        Ok(added.iter().find_map(|node| node_named(&map, &node.name()).err()).map(|error| error.to_string()))
    })?;
    added.iter().for_each(|node| print(node.name()));
    Ok(())
}

pub(super) fn drain(cluster: &Cluster, names: &[String]) -> Result<()> {
    let map = cluster.status()?.map;
    let leaving = names.iter().map(|name| node_named(&map, name)).collect::<Result<Vec<_>>>()?;
    if let Some((name, _)) = names.iter().zip(&leaving).find(|&(_, &node)| hence_wire::guest::is_guest(node))
    {
        anyhow::bail!("{name} only serves, and holds no data: send it SIGTERM to retire it");
    }
    for (done, &node) in leaving.iter().enumerate() {
        cluster.edit(Edit::Drain { node, draining: true }).map_err(|error| match &names[..done] {
            [] => error,
            draining => anyhow!(
                "{error:#}. These go on draining, until `hence storage fill`: {}",
                draining.join(", ")
            ),
        })?;
    }
    wait("Draining", Duration::MAX, || {
        let status = cluster.status()?;
        let held: usize = leaving.iter().map(|&node| status.map.holdings(node)).sum();
        let copying = || super::verify::ledger_in_need(&status);
        Ok((held > 0).then(|| format!("{held} ranges and ledgers to go")).or_else(copying))
    })
}
