//! Drops the cuts that are older than the kept window, and removes the objects that only they need.
//!
//! A commit first says what has expired, and only then is anything removed. So the window is true whenever a writer stops.
//!
//! Each object's name has the time at which it was put, which is no earlier than anything in it. So all that is named
//! for a time before the oldest needed commit can go, with what crashes have left. Only maps and code can be older,
//! and still be in use. Commits that are needed only for their receipts are [condensed](super::condense).

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::message::invoke::Bundle;

use crate::format::{Commit, Contents, Entries, ImageIndex, Object, Receipts, Rows, SavedMap, Window};
use crate::reader::Objects;
use crate::storage::{Pending, Storage};
use crate::{Backup, Flaw, Result};

/// Cuts expire in steps of one part in this many of the window.
const STEPS: u32 = 32;
/// The most calls to the storage between two commits.
const CALLS_A_SWEEP: usize = 512;
/// The most listings that are under way at once.
const LISTINGS: usize = 16;

#[derive(Default)]
pub struct Expiry {
    /// When to look again, by the cluster's time.
    due: Time,
    /// Of the log up to here only the receipts are needed.
    pub unneeded: Time,
    /// The [`Commit::expired`] and the [`Commit::data_expired`] that the sweep is for.
    swept: (Time, Time),
    in_use: BTreeSet<String>,
    /// What the sweep has yet to do. The last comes first.
    steps: Vec<Step>,
}

enum Step {
    List(Listing),
    /// No commit waits for it, as a large folder takes minutes.
    Await(Listing, Pending<Vec<String>>),
    Remove(String),
}

/// Of a folder whose objects are `depth` levels down. The sweep goes on to all in it whose name is `below` this.
struct Listing {
    folder: String,
    depth: u8,
    below: String,
}

impl Expiry {
    /// Has the `next` commit of a backup drop what is older than `keep`, if it is time for that. That is counted from
    /// the latest cut, so a backup that is held up loses nothing, and leaves out the jumps of cluster time.
    pub fn shorten(
        &mut self,
        next: &mut Commit,
        keep: Duration,
        backup: impl FnOnce() -> Option<Backup>,
    ) -> Result<()> {
        let is_due = |it: &Window| it.latest.time >= self.due.max(it.earliest.time + keep);
        let Some(window) = next.window.filter(is_due) else { return Ok(()) };
        let Some(backup) = backup() else { return Ok(()) };
        self.due = window.latest.time + keep / STEPS;
        let limit = window.latest.time - next.clocks.skipped - keep;
        let mut base = backup.stored(backup.first_commit(|commit| commit.elapsed() > limit)?.number)?;
        if base.elapsed() > limit && base.number > next.oldest {
            base = backup.stored(base.number - 1)?;
        }
        if !base.is_restorable() || base.elapsed() > limit || base.end.time <= window.earliest.time {
            return Ok(());
        }

        let index: ImageIndex = backup.objects.get_or_default(base.images.as_ref())?;
        let snapshots = index.images.iter().map(|image| image.snapshot);
        let remembering = base.ledgers.iter().filter(|part| part.last_entry > Some(part.forgotten));
        let receipts = remembering.map(|part| part.forgotten.max(base.log_start));
        let replayed = snapshots.filter(|_| rules::holds(554)).fold(base.after, Time::min);
        // A replay from there may go back for a deletion, and needs any rows that were then copied for an import.
        let go_back =
            |from: Time, &(through, time): &(Time, Time)| if from < time { from.min(through) } else { from };
        let replayed = next.deletions.iter().rev().fold(replayed, go_back);
        let prepared = backup.first_commit(|commit| commit.end.time > replayed)?.prepared;
        let replayed = prepared.and_then(|it| it.since).map_or(replayed, |since| since.min(replayed));
        let needed = receipts.filter(|_| rules::holds(554)).fold(replayed, Time::min);
        let oldest = backup.first_commit(|commit| commit.end.time > needed)?;
        if needed < replayed {
            self.unneeded = backup.first_commit(|commit| commit.end.time > replayed)?.after;
        }
        next.oldest = oldest.number.min(base.number);
        next.expired = oldest.after.max(next.expired);
        next.window = Some(Window { earliest: base.end, ..window });
        Ok(())
    }

    /// Removes some of what the `last` commit of a backup says has expired.
    pub fn sweep(
        &mut self,
        last: &Commit,
        objects: &Objects,
        backup: impl FnOnce() -> Option<Backup>,
    ) -> Result<()> {
        let expired = (last.expired, last.data_expired());
        if self.steps.is_empty() && expired > self.swept {
            self.swept = expired;
            backup().map_or(Ok(()), |backup| self.begin_sweep(&backup))?;
        }
        self.take_steps(&*objects.storage)
    }

    /// Takes some of the steps that need not wait for a listing.
    fn take_steps(&mut self, storage: &dyn Storage) -> Result<()> {
        let (mut expired, mut awaited, mut failure) = (Vec::new(), Vec::new(), Ok(()));
        let (mut calls, mut listings) = (0, 0);
        while calls < CALLS_A_SWEEP && listings < LISTINGS && failure.is_ok() {
            let Some(step) = self.steps.pop() else { break };
            calls += 1;
            match step {
                Step::List(listing) => {
                    let names = storage.begin_list(&listing.folder);
                    self.steps.push(Step::Await(listing, names));
                }
                Step::Await(listing, names) if names.has_ended() => match names.wait() {
                    Ok(names) => self.list(&names, &listing),
                    Err(error) => failure = Err(Flaw::from(error).of(&listing.folder)),
                },
                Step::Await(..) => {
                    listings += 1;
                    awaited.push(step);
                }
                // A folder is removed after all that is in it.
                Step::Remove(ref name)
                    if awaited
                        .iter()
                        .any(|it| matches!(it, Step::Await(listing, _) if listing.folder == *name)) =>
                {
                    awaited.push(step);
                }
                Step::Remove(name) => expired.push(name),
            }
        }
        self.steps.extend(awaited.into_iter().rev());
        let Some(first) = expired.first() else { return failure };
        storage
            .remove_all(&expired)
            .map_err(|error| Flaw::from(error).of(&format!("{first}, or a later one,")))
            .and(failure)
    }

    fn begin_sweep(&mut self, backup: &Backup) -> Result<()> {
        let earliest = backup.window()?.earliest.time;
        self.in_use.clear();
        for (_, link) in backup.first_commit(|commit| commit.end.time >= earliest)?.maps {
            let SavedMap { code, .. } = backup.objects.get(&link)?;
            self.in_use.extend(code.into_values().chain([link]).map(|link| link.name));
        }
        let data = [
            Entries::names_from,
            Rows::names_from,
            Contents::names_from,
            SavedMap::names_from,
            Bundle::names_from,
        ];
        let (expired, data_expired) = self.swept;
        let rest = [
            Receipts::names_from(expired),
            ImageIndex::names_from(expired),
            Commit::name(backup.last.oldest),
        ];
        for below in data.map(|names_from| names_from(data_expired)).into_iter().chain(rest) {
            let (folder, _) = below.split_once('/').expect("each kind has a folder");
            self.steps.push(Step::List(Listing { folder: folder.into(), depth: 2, below }));
        }
        Ok(())
    }

    fn list(&mut self, names: &[String], Listing { depth, below, .. }: &Listing) {
        for name in names.iter().rev().filter(|&name| name < below && !self.in_use.contains(name)) {
            if !below.starts_with(name) {
                self.steps.push(Step::Remove(name.clone()));
            }
            if *depth > 1 {
                self.steps.push(Step::List(Listing {
                    folder: name.clone(),
                    depth: depth - 1,
                    below: below.clone(),
                }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;
    use crate::storage::Memory;

    #[test]
    fn a_long_listing_holds_up_nothing_but_its_own_folder() {
        let (storage, has_ended) = (Memory::default(), Arc::new(AtomicBool::new(false)));
        ["rows/1/a", "rows/2/a", "rows/3/a"].iter().for_each(|name| storage.create(name, b"").unwrap());
        let listing = |folder: &str| Listing { folder: folder.into(), depth: 1, below: "rows/3".into() };
        let slow = Pending::UnderWay {
            has_ended: Box::new({
                let has_ended = has_ended.clone();
                move || has_ended.load(Relaxed)
            }),
            wait: Box::new(|| Ok(vec!["rows/1/a".into()])),
        };
        let steps = vec![Step::List(listing("rows/2")), Step::Await(listing("rows/1"), slow)];
        let mut expiry = Expiry { steps, ..Expiry::default() };
        expiry.take_steps(&storage).unwrap();
        assert_eq!(storage.list("rows").unwrap(), ["rows/1", "rows/3"]);
        has_ended.store(true, Relaxed);
        expiry.take_steps(&storage).unwrap();
        assert_eq!(storage.list("rows").unwrap(), ["rows/3"]);
    }
}
