//! An export from a running cluster's stores, at one snapshot.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hence_causal::Time;
use hence_store::Page;
use hence_store::jsonl::Summary;
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use hence_wire::message::replicate::{Part, Piece, Stretch};
use hence_wire::message::survey::Selection;

use super::{Draft, Export, Written, finish_part, thread_count};
use crate::cluster::Cluster;
use crate::commands::ledger_logs;
use crate::commands::scans::{self, status_after_all_writes};
use crate::terminal::{spinner, wait};

pub fn write(export: &Export, cluster: &Cluster) -> Result<Written> {
    await_last_calls(cluster, &export.app)?;
    scans::with_retries(|| {
        let status = status_after_all_writes(cluster)?;
        let (mut draft, _spinner) = (Draft::new(export, &status.map)?, spinner("Exporting"));
        draft.reach(status.frontier);
        let summaries = write_snapshot(cluster, &status, &draft).context("nothing was exported")?;
        let so_far = Stretch { after: Time::ZERO, through: status.frontier };
        draft.write_used_keys(|write| {
            ledger_logs::read(cluster, Part::Receipts, so_far, |piece| match piece {
                Piece::Receipts(_, receipts) => write(&receipts),
                _ => bail!("a ledger has answered another question"),
            })
        })?;
        Ok((draft, summaries.iter().map(|it| it.keys).sum(), Vec::new()))
    })
}

/// An app is stopped in order to be moved whole, so the calls that it was still running must end before the snapshot.
fn await_last_calls(cluster: &Cluster, app: &str) -> Result<()> {
    let began = Instant::now();
    wait("Waiting for the app's last calls", Duration::MAX, || {
        let Status { map, roles, executors, .. } = cluster.status()?;
        let may_run = executors.iter().any(|it| it.app == app)
            || roles.iter().any(|it| it.role == Role::Agent && !it.up);
        let is_stopped = map.apps.get(app).is_some_and(|it| it.scale.max == 0);
        Ok((is_stopped && may_run && began.elapsed() < map.settings.request_limit)
            .then(|| "an executor may be at work".into()))
    })
}

/// Each stream's pages go to one thread. While that is behind, the stores wait.
fn write_snapshot(cluster: &Cluster, status: &Status, draft: &Draft) -> Result<Vec<Summary>> {
    let selection =
        Selection::rows_of(draft.outputs.iter().flat_map(|(_, families)| families.keys().copied()));
    std::thread::scope(|scope| {
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..thread_count()).map(|_| sync_channel(4)).unzip();
        let threads =
            Vec::from_iter(receivers.into_iter().map(|pages| scope.spawn(|| write_pages(pages, draft))));
        let send = move |page: Page| {
            senders[page.stream % senders.len()].send(page).ok().context("a writer has failed")
        };
        let scanned = scans::scan(cluster, status, selection, send);
        let written = threads.into_iter().map(|it| it.join().expect("a panic ends the process"));
        let summaries = written.collect::<Result<Vec<_>>>()?;
        scanned.map(|()| summaries.into_iter().flatten().flatten().collect())
    })
}

fn write_pages(pages: Receiver<Page>, draft: &Draft) -> Result<Vec<Vec<Summary>>> {
    let mut parts = BTreeMap::new();
    for page in pages {
        let part = match parts.entry(page.stream) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(draft.begin_part(page.stream)?),
        };
        part.iter_mut().try_for_each(|lines| page.write_to(lines))?;
    }
    parts.into_values().map(finish_part).collect()
}
