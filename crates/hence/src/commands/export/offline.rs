//! An export from the folders of a cluster that is stopped. It changes none of their files.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::map::{Node, Role};

use super::report::{self, Report};
use super::{Draft, Export, Written, finish_part, thread_count};
use crate::cluster::{Cluster, in_parallel, maps, write_json};
use crate::local::Local;
use crate::node::role_name;
use crate::terminal::spinner;

pub fn write(export: &Export, cluster: &Cluster) -> Result<Written> {
    ensure!(
        !has_running_storage(cluster),
        "storage nodes are running, and could change their files; stop them all"
    );
    let nodes = export.data_folders(cluster)?;
    let node = |folder: &PathBuf| Node { dir: folder.display().to_string(), ..Node::default() };
    // An old map would lack the newer families.
    let map = maps::newest(&*cluster.registry()?, &Vec::from_iter(nodes.iter().map(node)))?;
    let map = map.context("neither the registry nor any of the folders has a map")?;
    let (mut draft, _spinner) = (Draft::new(export, &map)?, spinner("Exporting"));

    let stores =
        hence_store::offline::Remains::open(&of_role(&nodes, Role::Store)?, &map, draft.scratch.path())?;
    let ledgers = hence_ledger::Remains::open(&of_role(&nodes, Role::Ledger)?, &map, stores.newest())?;
    draft.reach(stores.newest().max(ledgers.newest()));
    let shares = Vec::from_iter(Spans::from(Span::ALL).divide(thread_count()).enumerate());
    let written = in_parallel(&shares, |(number, share)| {
        let mut part = draft.begin_part(*number)?;
        let sources = stores.export(share.clone(), |after| ledgers.records(after), &mut part)?;
        Ok((sources, finish_part(part)?))
    });
    let written = written.into_iter().collect::<Result<_>>().context("nothing was exported")?;
    draft.write_used_keys(|write| ledgers.read_receipts(write))?;
    let report = Report::new(written, &stores, &ledgers);
    if !report.whole {
        draft.rewind(Time::ZERO);
    }
    write_json(&draft.folder.path().join(report::FILE), &report)?;
    Ok((draft, report.keys, report.findings()))
}

impl Export {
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
