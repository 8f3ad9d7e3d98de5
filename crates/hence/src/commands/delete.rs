//! `hence delete`: takes an app, or a family that it has dropped, out of the map, and clears its keys with ordinary writes.
//! So caches, backups and the purge of the disks need nothing of their own.
//!
//! A command that was paused must not clear keys once another has finished, and the family is in use again. So all its records
//! have one guard, and each is saved only if no other command's has come since its last (rule 835). One record comes before the
//! edit that begins the deletion, and one after the last key. The map lets only the last command to have begun it end it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_lattice::{Family, Key, Kind, Op, Write};
use hence_wire::deletion::{Deletion, DeletionEdit};
use hence_wire::message::admin::Edit;
use hence_wire::message::survey::Selection;

use super::export_date::LEDGERS_HEAR_WITHIN;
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
    last: Time,
}

impl Delete {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let what =
            self.family.as_ref().map_or(self.app.clone(), |it| format!("the family {it} of {}", self.app));
        ensure!(self.yes, "this would delete {what} for good; give --yes to go ahead");
        let (app, command) = (self.app.as_str(), crate::random_seed());
        let mut records = Records {
            cluster,
            fence: Family::new("", app, Kind::Register),
            last: status_after_all_writes(cluster)?.frontier,
        };
        records.clear(&[])?;
        let begin = DeletionEdit::Begin { app: app.into(), family: self.family.map(Into::into), command };
        let map = cluster.edit(Edit::Deletion(begin))?;
        let deletion = map.deletions.unfinished.get(app).filter(|it| it.command == command);
        let deletion = deletion.context("another `hence delete` has taken over")?;

        let mut finish = || {
            let waiting = spinner("Waiting for the requests that are under way");
            std::thread::sleep(map.settings.request_limit);
            drop(waiting);
            let keys = records.clear_all(deletion)?;
            cluster.edit(Edit::Deletion(DeletionEdit::End { app: app.into(), command }))?;
            anyhow::Ok(keys)
        };
        let keys = finish().context("this command has not finished the deletion; see `hence status`")?;
        print(format!("Deleted {what}, with {keys} keys"));
        Ok(())
    }
}

impl Records<'_> {
    /// Returns how many keys there were, once no request can see one.
    fn clear_all(&mut self, deletion: &Deletion) -> Result<usize> {
        let (cluster, families, progress) = (self.cluster, deletion.families(), spinner("Deleting"));
        let (mut count, selection) = (0, Selection::keys_of(families.iter().copied()));
        let mut clear = |keys: BTreeSet<Key>| {
            let keys = Vec::from_iter(keys.into_iter().filter(|key| families.contains(&key.family)));
            count += keys.len();
            progress.set_message(format!("Deleting: {count} keys"));
            keys.chunks(KEYS_A_RECORD).try_for_each(|keys| self.clear(keys))
        };
        scans::with_retries(|| {
            scans::scan(cluster, &status_after_all_writes(cluster)?, selection, |page| clear(page.keys()?))
        })?;
        self.clear(&[])?;
        wait("Deleting", LEDGERS_HEAR_WITHIN, || {
            let is_done = has_cleared(cluster, &cluster.status()?, self.last);
            Ok((!is_done).then(|| "gateways may still read from before that".into()))
        })?;
        Ok(count)
    }

    fn clear(&mut self, keys: &[Key]) -> Result<()> {
        let fence = [Key { family: self.fence, id: "".into() }];
        let mut writes = BTreeMap::new();
        for Key { family, id } in if keys.is_empty() { &fence } else { keys } {
            let write = Write { family: *family, op: Op::Clear, ids: Default::default() };
            writes.entry(family).or_insert(write).ids.push(id.clone());
        }
        self.last = append_under(
            Some(self.fence.0.into()),
            self.cluster,
            0,
            writes.into_values().collect(),
            self.last,
        )?;
        Ok(())
    }
}
