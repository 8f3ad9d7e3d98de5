//! Reads what is left of the ledgers in the folders of stopped nodes, and says what is not. It changes no file.
//!
//! A log is loaded as a restart would load it. Of the latest epoch's logs every entry counts, as the last batch may have
//! been acknowledged before any log said that it was saved. An older log counts as far as its epoch's end.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use hence_causal::{LedgerId, Time};
use hence_lattice::Record;
use hence_wire::Moment;
use hence_wire::map::{Epoch, Map};
use hence_wire::message::replicate::{Entry, Receipt, Stretch};
use itertools::Itertools;

use super::frames::{Kind, Name};
use super::table::Table;
use super::{Files, Log, gaps};
use crate::disk::ReadOnlyDisk;

const READ_BYTES: usize = 1 << 20;
const RECEIPTS_AT_ONCE: usize = 256;

/// The logs in some nodes' folders.
pub struct Remains {
    disks: Vec<Mutex<Disk>>,
    ledgers: Vec<Ledger>,
}

struct Disk {
    folder: PathBuf,
    files: Files,
    /// By ledger.
    logs: Vec<Log>,
    tables: Vec<Name>,
}

struct Ledger {
    /// The stretches that are held, in order and apart, each with a disk that has it.
    pieces: Vec<(Stretch, usize)>,
    /// Its last entry's time, or `Time::MAX` if no log is known to go to the end.
    end: Time,
    /// How many logs go to the end.
    copies: usize,
}

impl Remains {
    /// `reached` is a time that every ledger is known to have closed. It shows some old disks for what they are.
    pub fn open(folders: &[PathBuf], map: &Map, reached: Time) -> io::Result<Remains> {
        let open = |folder: &PathBuf| {
            let named =
                |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", folder.display()));
            Disk::open(folder.clone(), map).map_err(named)
        };
        let mut disks: Vec<Disk> = folders.iter().map(open).try_collect()?;
        // The map may be from before ledgers were added.
        let used = disks.iter().filter_map(|disk| disk.logs.iter().rposition(|log| log.last > Time::ZERO));
        let count = used.map(|ledger| ledger + 1).fold(map.followed_ledgers().into(), usize::max);
        disks.iter_mut().for_each(|disk| disk.logs.resize_with(count, Log::default));
        let ledger = |index: usize| {
            let logs = Vec::from_iter(disks.iter().map(|disk| &disk.logs[index]));
            let is_shown = map.unfollowed_through(index as LedgerId).is_none_or(|time| reached > time);
            let epoch = map.ledgers.get(index).cloned().unwrap_or_default();
            let ids = Vec::from_iter(disks.iter().map(|disk| disk.files.disk_id(index as LedgerId)));
            Ledger::of(&logs, &ids, &epoch, if is_shown { reached } else { Time::ZERO })
        };
        let ledgers = (0..count).map(ledger).collect();
        Ok(Remains { disks: disks.into_iter().map(Mutex::new).collect(), ledgers })
    }

    /// The stretches after a time of which a ledger's records are lost. One that goes to `Time::MAX` is its end.
    pub fn missing(&self, after: Time) -> Vec<(LedgerId, Stretch)> {
        let missing = |(id, ledger): (LedgerId, &Ledger)| {
            let needed = Stretch { after, through: ledger.end };
            let held =
                ledger.pieces.iter().map(|(held, _)| held.within(needed)).filter(|held| !held.is_empty());
            gaps(needed, held).into_iter().map(move |gap| (id, gap))
        };
        (0..).zip(&self.ledgers).flat_map(missing).collect()
    }

    /// No record that is left is later than this.
    pub fn newest(&self) -> Time {
        let pieces = self.ledgers.iter().flat_map(|ledger| &ledger.pieces);
        pieces.map(|(held, _)| held.through).max().unwrap_or(Time::ZERO)
    }

    /// For each ledger, how many logs go to its end.
    pub fn copies(&self) -> impl Iterator<Item = usize> {
        self.ledgers.iter().map(|ledger| ledger.copies)
    }

    /// All the records after a time that are left, in the order of their stamps.
    pub fn records(&self, after: Time) -> impl Iterator<Item = io::Result<Arc<Record>>> {
        let stamp = |record: &io::Result<Arc<Record>>| record.as_ref().ok().map(|record| record.stamp());
        let ledgers = (0..self.ledgers.len())
            .map(move |ledger| self.entries_of(ledger, after).map_ok(|entry| entry.record.clone()));
        ledgers.kmerge_by(move |one, other| stamp(one) < stamp(other))
    }

    /// Shows `take` all the receipts that are left, some more than once.
    pub fn read_receipts<E: From<io::Error>>(
        &self,
        mut take: impl FnMut(&[Receipt]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut read = BTreeSet::new();
        for disk in &self.disks {
            let Disk { files, tables, .. } = &mut *disk.lock().expect("a panic ends the process");
            for &name in &*tables {
                let Some((table, _)) = Table::decode(name, &files.read_whole(name)?, Moment(0)) else {
                    continue;
                };
                let Stretch { after, through } = table.summary.stretch;
                if let Some(receipts) =
                    table.all(files)?.filter(|_| read.insert((name.ledger, after, through)))
                {
                    take(&receipts)?;
                }
            }
        }
        let entries = (0..self.ledgers.len()).flat_map(|ledger| self.entries_of(ledger, Time::ZERO));
        for entries in &entries.chunks(RECEIPTS_AT_ONCE) {
            take(&entries.map_ok(|entry| entry.receipt()).collect::<io::Result<Vec<_>>>()?)?;
        }
        Ok(())
    }

    fn entries_of(&self, ledger: usize, mut after: Time) -> impl Iterator<Item = io::Result<Arc<Entry>>> {
        let pieces = &self.ledgers[ledger].pieces;
        let next = move || {
            let &(held, disk) = pieces.get(pieces.partition_point(|(held, _)| held.through <= after))?;
            let wanted = Stretch { after: after.max(held.after), ..held };
            let read = self.disks[disk].lock().expect("a panic ends the process").read(ledger, wanted);
            after = read.as_ref().map_or(Time::MAX, |(_, reached)| *reached);
            Some(read.map(|(entries, _)| entries))
        };
        std::iter::from_fn(next).flatten_ok()
    }
}

impl Disk {
    fn open(folder: PathBuf, map: &Map) -> io::Result<Disk> {
        // Random bits go only into what is written.
        let (mut files, names) = Files::open(Box::new(ReadOnlyDisk::new(folder.clone())), &map.secret, || 0)?;
        let load = |ledger| {
            let names = Vec::from_iter(names.iter().copied().filter(|name| name.ledger == ledger));
            Log::read_files(&names, &mut files, 0).map(|(log, _)| log)
        };
        let logs = (0..=names.iter().map(|name| name.ledger).max().unwrap_or(0)).map(load).try_collect()?;
        let tables = names.into_iter().filter(|name| name.kind == Kind::Receipts).collect();
        Ok(Disk { folder, files, logs, tables })
    }

    /// The first entries of a stretch that it held when it was opened, and the time that they go to.
    fn read(&mut self, ledger: usize, stretch: Stretch) -> io::Result<(Vec<Arc<Entry>>, Time)> {
        let (entries, reached) = self.logs[ledger].read(stretch, READ_BYTES, &mut self.files)?;
        if reached == stretch.after {
            let folder = self.folder.display();
            return Err(io::Error::other(format!("{folder} no longer reads as it did a moment ago")));
        }
        Ok((entries, reached))
    }
}

impl Ledger {
    /// `ids` are those of the logs' disks.
    fn of(logs: &[&Log], ids: &[u64], epoch: &Epoch, reached: Time) -> Ledger {
        let latest = logs.iter().map(|log| log.epoch).fold(epoch.number, u64::max);
        let counts_through = |log: &Log| match log.epoch {
            number if number == latest => log.last,
            _ if latest == epoch.number => log.end_before(epoch).map_or(log.last, |end| end.min(log.last)),
            _ => log.marks.saved,
        };
        let held = logs.iter().enumerate().flat_map(|(disk, log)| {
            log.held(Stretch { after: Time::ZERO, through: counts_through(log) })
                .map(move |held| (held, disk))
        });
        let mut pieces: Vec<(Stretch, usize)> = Vec::new();
        for (held, disk) in held.sorted_by_key(|(held, _)| held.after) {
            let after = pieces.last().map_or(held.after, |(last, _)| last.through.max(held.after));
            pieces.extend(Some((Stretch { after, ..held }, disk)).filter(|(rest, _)| !rest.is_empty()));
        }

        let has_its_end = |log: &Log| !log.is_empty() && !log.has_lost_its_end;
        // Members have the last epoch's end before they are proposed, and each enters the new one before that saves anything.
        let is_ready =
            |log: &Log| has_its_end(log) && epoch.ends.first().is_some_and(|end| log.last >= end.last);
        let is_unentered = logs.iter().all(|log| log.epoch < latest)
            && epoch
                .members
                .iter()
                .all(|it| ids.iter().zip(logs).any(|(&id, log)| id == it.disk && is_ready(log)));
        let goes_to_the_end = |log: &&&Log| {
            let is_current =
                if is_unentered { is_ready(log) } else { log.epoch == latest && has_its_end(log) };
            is_current && log.marks.reserved >= reached
        };
        let copies = logs.iter().filter(goes_to_the_end).count();
        let end = logs.iter().map(|log| counts_through(log)).max().filter(|_| copies > 0);
        Ledger { pieces, end: end.unwrap_or(Time::MAX), copies }
    }
}
