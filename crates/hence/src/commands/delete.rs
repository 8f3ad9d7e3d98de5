//! `hence delete`: takes an app, or a family that it has dropped, out of the map, and clears its keys with ordinary writes.
//! So caches, backups and the purge of the disks need nothing of their own.
//!
//! A command that was paused must not clear keys once another has finished, and the family is in use again. So all its records
//! have one guard, and each is saved only if no other command's has come since its last (rule 835). One record comes before the
//! edit that begins the deletion, and one after the last key. The map lets only the last command to have begun it end it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_jobs::{Hidden, each, old_expiries};
use hence_lattice::{Family, Key, Kind, Op, Write};
use hence_wire::deletion::{Deletion, DeletionEdit};
use hence_wire::message::admin::Edit;
use hence_wire::message::survey::Selection;

use super::export_date::{LEDGERS_HEAR_WITHIN, await_ledgers};
use super::lost::{append_under, has_cleared};
use super::scans::{self, status_after_all_writes};
use crate::cluster::Cluster;
use crate::terminal::{print, spinner, wait};

/// Few enough that no follower of the ledgers is held up for long.
const KEYS_A_RECORD: usize = 2000;

/// Deletes an app with its code, keys, secrets, jobs and data; or the data of a family that it no longer declares
///
/// If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Delete {
    app: String,
    /// Only this family
    #[arg(long)]
    family: Option<String>,
    /// Confirms it. Only a backup can undo it
    #[arg(long)]
    yes: bool,
}

/// One command's records.
struct Records<'a> {
    cluster: &'a Cluster,
    /// No app has it. It names the guard, and is written to when nothing else is, as a guard counts only records that write.
    fence: Family,
    last: Mutex<Time>,
}

impl Delete {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let what =
            self.family.as_ref().map_or(self.app.clone(), |it| format!("the family {it} of {}", self.app));
        ensure!(self.yes, "this would delete {what} for good; give --yes to go ahead");
        if cluster
            .controllers_map()?
            .deletions
            .unfinished
            .get(self.app.as_str())
            .is_none_or(|it| it.family.as_deref() != self.family.as_deref())
        {
            super::backup::await_backup(cluster)?;
        }
        let (app, command) = (self.app.as_str(), crate::random_seed());
        let records = Records {
            cluster,
            fence: Family::new("", app, Kind::Register),
            last: status_after_all_writes(cluster)?.frontier.into(),
        };
        records.clear(&[])?;
        let begin = DeletionEdit::Begin { app: app.into(), family: self.family.map(Into::into), command };
        let map = cluster.edit(Edit::Deletion(begin))?;
        let deletion = map.deletions.unfinished.get(app).filter(|it| it.command == command);
        let deletion = deletion.context("another `hence delete` has taken over")?;

        let finish = || {
            let waiting = spinner("Waiting for the requests that are under way");
            std::thread::sleep(map.settings.request_limit);
            drop(waiting);
            // Once the ledgers have this map they take no write that the scan could miss.
            await_ledgers("Deleting", map.version, cluster)?;
            // A date that came after the scan would be given to what is written once the family is declared again.
            wait("Converting expiries", Duration::MAX, || {
                let is_due = cluster.status()?.map.apps.get(app).is_some_and(old_expiries::may_be_in);
                Ok(is_due.then(|| "see `hence status`".into()))
            })?;
            let keys = records.clear_all(deletion)?;
            let cleared = records.conclude()?;
            let end = DeletionEdit::End { app: app.into(), command, cleared };
            anyhow::Ok((keys, cluster.edit(Edit::Deletion(end))?.version))
        };
        let (keys, ended) = records
            .keep_guard(map.settings.receipt_life / 4, finish)
            .context("this command has not finished the deletion; see `hence status`")?;
        await_ledgers("Deleting", ended, cluster)
            .context("it is deleted, but writes may wait if it is declared again; see `hence status`")?;
        print(format!("Deleted {what}, with {keys} keys"));
        Ok(())
    }
}

impl Records<'_> {
    /// Saves a record `every` so often during `work`. Once the last one's receipt has gone, the ledger cannot tell that no
    /// other command's has followed.
    fn keep_guard<T>(&self, every: Duration, work: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let (_working, ended) = channel::<()>();
            // After a failure, the next record of the work says why.
            scope.spawn(move || {
                while ended.recv_timeout(every) == Err(RecvTimeoutError::Timeout) && self.clear(&[]).is_ok() {
                }
            });
            work()
        })
    }

    fn last(&self) -> MutexGuard<'_, Time> {
        self.last.lock().expect("no holder of the lock panics")
    }

    /// Returns how many keys there were.
    fn clear_all(&self, deletion: &Deletion) -> Result<usize> {
        let (cluster, families, progress) = (self.cluster, deletion.families(), spinner("Deleting"));
        // What `hence each` has done to a family says nothing of its successor.
        let (jobs, logs) =
            (Hidden::Jobs.family(&deletion.namespace), deletion.family.as_deref().map(each::prefix_of));
        let is_log = |key: &Key| key.family == jobs && logs.as_ref().is_some_and(|it| key.id.starts_with(it));
        let (mut count, selection) = (0, Selection::keys_of(&families | &BTreeSet::from([jobs])));
        let mut clear = |keys: BTreeSet<Key>| {
            let keys =
                Vec::from_iter(keys.into_iter().filter(|key| families.contains(&key.family) || is_log(key)));
            count += keys.iter().filter(|key| !is_log(key)).count();
            progress.set_message(format!("Deleting: {count} keys"));
            keys.chunks(KEYS_A_RECORD).try_for_each(|keys| self.clear(keys))
        };
        scans::with_retries(|| {
            scans::scan(cluster, &status_after_all_writes(cluster)?, selection, |page| clear(page.heads()?))
        })?;
        Ok(count)
    }

    /// Saves the last record, and returns its time once every new request sees it.
    fn conclude(&self) -> Result<Time> {
        let cluster = self.cluster;
        self.clear(&[])?;
        let last = *self.last();
        wait("Deleting", LEDGERS_HEAR_WITHIN, || {
            let is_done = has_cleared(cluster, &cluster.status()?, last);
            Ok((!is_done).then(|| "gateways may still read from before that".into()))
        })?;
        Ok(last)
    }

    fn clear(&self, keys: &[Key]) -> Result<()> {
        let fence = [Key { family: self.fence, id: "".into() }];
        let mut writes = BTreeMap::new();
        for Key { family, id } in if keys.is_empty() { &fence } else { keys } {
            let write = Write { family: *family, op: Op::Clear, ids: Default::default() };
            writes.entry(family).or_insert(write).ids.push(id.clone());
        }
        self.append(writes.into_values().collect())
    }

    fn append(&self, writes: Vec<Write>) -> Result<()> {
        let mut last = self.last();
        *last = append_under(Some(self.fence.0.into()), self.cluster, 0, writes, *last)?;
        Ok(())
    }
}
