//! A node's disk, seen as the files of its ledgers, and what is done about those that are damaged.
//!
//! A file that could not be read is never deleted or reused. It keeps its name, and so is read again, until all that it
//! may hold has been copied. Only then is it **set aside**, under its name and `.damaged`, and reported until an
//! operator removes it. Its data must go once it is deleted, so the file is emptied a while later. A **mark**,
//! an empty file beside it, says from when that while counts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_wire::flow::Hop;
use hence_wire::growth::Threshold;
use hence_wire::level::Level;
use hence_wire::map::Epoch;
use hence_wire::message::replicate::{Age, Batch, Receipt};
use hence_wire::{Io, Room};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::frames::{Framing, Kind, Name, decode};
use super::table::Summary;
use crate::clock::Timings;
use crate::detector::RecentSync;
use crate::disk::{Chore, Disk, Inspection};

/// The version of the files and their frames. A change to the types inside them needs no new one.
const LAYOUT: u32 = 3;
const LABEL: &str = "label";
/// The name and the text of a file that a node puts in its folder just before it first joins. It tells a new disk from
/// an emptied one (rule 103), for as long as it is blank to some ledger.
pub const NEWCOMERS_NOTE: (&str, &[u8]) = ("new", b"This node joined its cluster with this folder.\n");
const SET_ASIDE: &str = ".damaged";
const COPIED: &str = ".copied-";
/// As much as an audit reads at once. All other chores wait behind them.
const FILES_AHEAD: usize = 8;
/// The most that the ages of a ledger's receipts can take.
const AGES_BYTES: usize = 1 + 25 * super::ages::MAX_NOTES;

/// Returns the format of a ledger node's folder: its layout, and the shape of all that is kept there.
pub fn folder_format() -> hence_disk::Format {
    // What later levels add is not written until the cluster has reached them.
    let shape = Level::FIRST.apply(hence_wire::shape::fingerprint::<(Label, Batch, Vec<Receipt>, Summary)>);
    let version = format!("{LAYOUT}-{shape:016x}");
    match version.as_str() {
        // It only added last variants to `Op` and to `Issued`, a form of `Origin`, and files that may be missing.
        "3-db586b153848d075" => hence_disk::Format::new(version)
            .extending("3-a619fe757c0420ac")
            .extending("3-598e31130d526626")
            .extending("3-fefc7d62855463c1")
            .extending("3-9443fc1165872ba3")
            .extending("3-966c5c00e9a0df73")
            .extending("3-3444ae7c60abf342"),
        _ => hence_disk::Format::new(version),
    }
}

fn epoch_file(ledger: LedgerId) -> String {
    format!("{ledger}.epoch")
}

fn mark_file(name: Name, since: Time) -> String {
    format!("{name}{COPIED}{}", since.0)
}

fn ages_file(ledger: LedgerId) -> String {
    format!("{ledger}.ages")
}

/// What the file of a ledger's epoch holds. It is JSON, as in the registry, so that it is no part of the folder's format.
#[derive(Default, Serialize, Deserialize)]
pub struct Entered {
    #[serde(flatten)]
    pub epoch: Epoch,
    /// See [`Standing::is_blank`](hence_wire::message::replicate::Standing::is_blank).
    #[serde(default)]
    pub is_blank: bool,
    /// A second copy of the label's [`Files::disk_id`]. Earlier releases wrote none.
    #[serde(default)]
    pub disk: Option<u64>,
    #[serde(default)]
    pub threshold: Option<Threshold>,
}

fn decode_epoch(bytes: &[u8]) -> Option<Entered> {
    serde_json::from_slice(Framing::new(0).frames(bytes).next()?.1).ok()
}

/// Says whose disk this is.
#[derive(Serialize, Deserialize)]
struct Label {
    cluster: u64,
    disk: u64,
    /// The ledgers to which this is another disk, since it lost the end of their logs.
    replaced: BTreeMap<LedgerId, u64>,
}

impl Label {
    fn bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Framing::new(0).append(self, &mut bytes);
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Label> {
        decode(Framing::new(0).frames(bytes).next()?.1)
    }
}

/// Fails if a log's disk id is in neither the label nor the epoch's file, and one of those only failed to read.
/// [`Files::open`] would draw a new id, and the log would never again count as a member's.
pub fn check_ids_are_readable(disk: &mut dyn Disk) -> io::Result<()> {
    let listing = disk.list()?;
    let mut read = |name: &str| match listing.iter().any(|found| found == name) {
        true => disk.read(name, 0, u32::MAX as usize).map(|bytes| (bytes, !disk.unread().is_empty())),
        false => Ok((Vec::new(), false)),
    };
    let (label, is_label_unread) = read(LABEL)?;
    if Label::decode(&label).is_some() {
        return Ok(());
    }
    for ledger in BTreeSet::from_iter(listing.iter().filter_map(|name| Some(Name::parse(name)?.ledger))) {
        let name = epoch_file(ledger);
        let (epoch, is_epoch_unread) = read(&name)?;
        if (is_label_unread || is_epoch_unread) && decode_epoch(&epoch).is_none_or(|it| it.disk.is_none()) {
            return Err(io::Error::other(format!(
                "neither {LABEL} nor {name} gives this disk's id, as a read fails. Nothing has been changed: mend \
                 the disk and start the node again. If they will never be read, move those two files away first"
            )));
        }
    }
    Ok(())
}

/// A chore's place in the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// A node's disk, seen as named files of frames.
pub struct Files {
    disk: Box<dyn Disk>,
    label: Label,
    /// Whether it was damaged or missing when the disk was opened.
    was_label_lost: bool,
    /// Ids that stand in for the label's, for logs whose ends failed to read. See [`Files::doubt_disk_id`].
    provisional: BTreeMap<LedgerId, u64>,
    /// How often this process has written the label.
    pub label_writes: u64,
    /// Whether it had the [`NEWCOMERS_NOTE`] when it was opened, and whether it still has.
    pub is_new: bool,
    has_note: bool,
    /// The ledgers whose epochs have a file, and whether that says that the disk is blank.
    epochs: BTreeMap<LedgerId, bool>,
    sequence: u64,
    salt: u32,
    queued: Ticket,
    done: Ticket,
    /// Files that are still waiting their turn are read from here.
    unwritten: VecDeque<(Ticket, Name, Arc<Vec<u8>>)>,
    /// The last few syncs. A disk is slow only if all of them were, as one may have met a pause.
    pub syncs: Timings,
    /// The mean and spread of the syncs, for the failure detector.
    pub sync_estimate: Hop,
    pub recent_sync: RecentSync,
    /// How often this process has found a file damaged.
    pub damaged: u64,
    /// The files that are to be set aside rather than removed.
    to_keep: BTreeSet<Name>,
    /// The files that are not in use, and stay until their ledger's copy is whole.
    unused: BTreeSet<Name>,
    /// The files that have been set aside, and the chores that do so.
    set_aside: BTreeMap<String, Ticket>,
    /// Those of them that are to be emptied, each with the date in its mark.
    copied: BTreeMap<Name, Time>,
    /// The date for a new mark, as [`Files::empty_copied`] was last given it.
    time: Time,
    /// Which mutations the disk had room for when it was last measured.
    pub room: Room,
}

impl Files {
    /// Labels the disk if it is new, and lists what it holds, each kind oldest first.
    pub fn open(
        mut disk: Box<dyn Disk>,
        secret: &[u8; 32],
        mut random: impl FnMut() -> u64,
    ) -> io::Result<(Files, Vec<Name>)> {
        let listing = disk.list()?;
        let cluster = xxh3_64(secret);
        let is_labelled = listing.iter().any(|name| name == LABEL);
        let found = if is_labelled { Label::decode(&disk.read(LABEL, 0, u32::MAX as usize)?) } else { None };
        if found.as_ref().is_some_and(|found| found.cluster != cluster) {
            return Err(io::Error::new(ErrorKind::InvalidData, "it belongs to another cluster"));
        }
        let is_label_lost = found.is_none();
        let label = found.unwrap_or(Label { cluster, disk: random(), replaced: BTreeMap::new() });
        let set_aside = listing.iter().filter(|name| name.ends_with(SET_ASIDE));
        let mut names: Vec<Name> = listing.iter().filter_map(|name| Name::parse(name)).collect();
        names.sort();
        let is_new = listing.iter().any(|name| name == NEWCOMERS_NOTE.0);
        let parse_mark = |mark: &String| {
            let (name, time) = mark.split_once(COPIED)?;
            Some((Name::parse(name)?, Time(time.parse().ok()?)))
        };
        let mut files = Files {
            disk,
            label,
            was_label_lost: is_label_lost,
            provisional: BTreeMap::new(),
            label_writes: 0,
            is_new,
            has_note: is_new,
            epochs: BTreeMap::new(),
            sequence: names.iter().map(|name| name.sequence).max().unwrap_or(0),
            salt: random() as u32,
            queued: Ticket(0),
            done: Ticket(0),
            unwritten: VecDeque::new(),
            syncs: Timings::default(),
            sync_estimate: Hop::new(Duration::ZERO),
            recent_sync: RecentSync::default(),
            damaged: 0,
            to_keep: BTreeSet::new(),
            unused: BTreeSet::new(),
            set_aside: set_aside.map(|name| (name.clone(), Ticket(0))).collect(),
            copied: listing.iter().filter_map(parse_mark).collect(),
            time: Time::ZERO,
            room: Room::Ample,
        };
        // With no other file, the label was the last write and may be torn.
        if is_label_lost && !names.is_empty() {
            files.replace_damaged_label()?;
        } else {
            files.write_label()?;
        }
        Ok((files, names))
    }

    fn write_label(&mut self) -> io::Result<()> {
        self.label_writes += 1;
        self.disk.commit(LABEL, 0, &self.label.bytes())
    }

    /// Writes the label again, and keeps whatever was in its place.
    pub fn replace_damaged_label(&mut self) -> io::Result<()> {
        self.damaged += 1;
        let name = format!("{LABEL}-{:08x}-{}{SET_ASIDE}", self.salt, self.damaged);
        tracing::warn!("the ledgers' {LABEL} is damaged or missing; what is left is kept as {name}");
        if self.disk.list()?.iter().any(|found| found == LABEL) {
            // The new one must not lie on the same sector, which may be a bad one.
            self.queue(Chore::Rename { name: LABEL.into(), to: name.clone() });
            self.finish_chores()?;
        } else {
            self.disk.commit(&name, 0, &[])?;
        }
        self.set_aside.insert(name, Ticket(0));
        self.write_label()
    }

    /// Tells whether the label is sound.
    /// The label is written out of turn, so the answer means nothing if `label_writes` has changed meanwhile.
    pub fn label_inspection(&self, tell: impl FnOnce(bool) + Send + 'static) -> Inspection {
        let label = self.label.bytes();
        Inspection::new(LABEL, label.len() as u64, move |bytes| tell(bytes == label))
    }

    /// Returns what a ledger knows this disk by. It is random, and new whenever the disk is found
    /// empty or has lost the end of that ledger's log.
    pub fn disk_id(&self, ledger: LedgerId) -> u64 {
        self.provisional.get(&ledger).copied().unwrap_or_else(|| self.labelled_disk_id(ledger))
    }

    /// The same, but never a provisional one.
    pub fn labelled_disk_id(&self, ledger: LedgerId) -> u64 {
        *self.label.replaced.get(&ledger).unwrap_or(&self.label.disk)
    }

    /// Makes this a new disk to one ledger, so that its log is no longer evidence of what was saved.
    pub fn replace_disk_id(&mut self, ledger: LedgerId, io: &mut dyn Io) -> io::Result<()> {
        self.set_disk_id(ledger, io.random())
    }

    /// Does the same in memory alone, for a log whose end may yet be read.
    pub fn doubt_disk_id(&mut self, ledger: LedgerId, io: &mut dyn Io) {
        self.provisional.insert(ledger, io.random());
    }

    pub fn is_disk_id_provisional(&self, ledger: LedgerId) -> bool {
        self.provisional.contains_key(&ledger)
    }

    /// Undoes [`Files::doubt_disk_id`].
    pub fn restore_disk_id(&mut self, ledger: LedgerId) {
        self.provisional.remove(&ledger);
    }

    /// Returns once the label has the id.
    pub fn set_disk_id(&mut self, ledger: LedgerId, id: u64) -> io::Result<()> {
        self.provisional.remove(&ledger);
        self.label.replaced.insert(ledger, id);
        self.write_label()
    }

    /// Returns the latest epoch of a ledger that was written here, unless its file is missing or damaged.
    /// A disk that has lost its label, and still `has_log`, gets its id back from there.
    pub fn read_epoch(&mut self, ledger: LedgerId, has_log: bool) -> io::Result<Option<Entered>> {
        let name = epoch_file(ledger);
        let bytes = match self.disk.read(&name, 0, u32::MAX as usize) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let entered = decode_epoch(&bytes);
        if let Some(entered) = &entered {
            self.epochs.insert(ledger, entered.is_blank);
            if let Some(id) = entered.disk.filter(|_| self.was_label_lost && has_log) {
                self.set_disk_id(ledger, id)?;
            }
        } else {
            self.set_epoch_aside(ledger);
        }
        Ok(entered)
    }

    /// Tells whether the file of a ledger's epoch is sound. `None` if there is none yet.
    pub fn epoch_inspection(
        &self,
        ledger: LedgerId,
        tell: impl FnOnce(bool) + Send + 'static,
    ) -> Option<Inspection> {
        let judge = move |bytes: &[u8]| tell(decode_epoch(bytes).is_some());
        self.epochs.contains_key(&ledger).then(|| Inspection::new(epoch_file(ledger), u64::MAX, judge))
    }

    /// Keeps the damaged file of a ledger's epoch under another name.
    pub fn set_epoch_aside(&mut self, ledger: LedgerId) {
        self.damaged += 1;
        let name = epoch_file(ledger);
        let to = format!("{name}-{:08x}-{}{SET_ASIDE}", self.salt, self.damaged);
        tracing::warn!("{name} is damaged; it is kept as {to}");
        let ticket = self.queue(Chore::Rename { name, to: to.clone() });
        self.set_aside.insert(to, ticket);
    }

    /// Has an epoch written before any later chore is done.
    pub fn write_epoch(&mut self, ledger: LedgerId, entered: &Entered) {
        let mut bytes = Vec::new();
        Framing::new(0)
            .append_encoded(&serde_json::to_vec(entered).expect("an epoch serializes"), &mut bytes);
        self.queue(Chore::Put { name: epoch_file(ledger), bytes: Arc::new(bytes) });
        self.epochs.insert(ledger, entered.is_blank);
    }

    /// Removes the [`NEWCOMERS_NOTE`], if the disk is blank to none of so many ledgers.
    pub fn remove_newcomers_note(&mut self, ledgers: usize) {
        let witnessed = self.epochs.values().filter(|is_blank| !**is_blank).count();
        if witnessed >= ledgers && std::mem::take(&mut self.has_note) {
            self.queue(Chore::Remove { name: NEWCOMERS_NOTE.0.into() });
        }
    }

    /// Logs and counts damage to a file, and sees to it that the file is kept.
    pub fn note_damage(&mut self, name: Name, what: impl std::fmt::Display) {
        if self.to_keep.insert(name) {
            tracing::warn!(
                "{name} is damaged: {what}; it will be kept, and what it held copied from other nodes"
            );
            self.damaged += 1;
        }
    }

    /// Has `remove` set this file aside instead, as it may be the last of its kind.
    pub fn keep(&mut self, name: Name) {
        self.to_keep.insert(name);
    }

    /// Tells whether a file must be neither deleted nor reused.
    pub fn must_keep(&self, name: Name) -> bool {
        self.to_keep.contains(&name)
    }

    /// A ledger's files that are kept and have not been set aside.
    pub fn kept_of(&self, ledger: LedgerId) -> Vec<Name> {
        self.to_keep.iter().copied().filter(|name| name.ledger == ledger).collect()
    }

    /// Lists a ledger's files as [`Files::open`] would now. It waits for the disk.
    pub fn list(&mut self, ledger: LedgerId) -> io::Result<Vec<Name>> {
        self.finish_chores()?;
        let names = BTreeSet::from_iter(self.disk.list()?.iter().filter_map(|name| Name::parse(name)));
        Ok(names.into_iter().filter(|name| name.ledger == ledger).collect())
    }

    /// Returns the names of the files that are being kept because of damage.
    pub fn kept(&self) -> Vec<String> {
        self.to_keep.iter().map(Name::to_string).chain(self.set_aside.keys().cloned()).collect()
    }

    /// Stops reporting the files that were set aside and that an operator has since removed.
    pub fn forget_removed(&mut self) -> io::Result<()> {
        if !self.set_aside.is_empty() {
            let listing = self.disk.list()?;
            self.set_aside.retain(|name, ticket| *ticket > self.done || listing.contains(name));
        }
        Ok(())
    }

    pub fn new_name(&mut self, ledger: LedgerId, kind: Kind) -> Name {
        self.sequence += 1;
        Name { ledger, kind, sequence: self.sequence, salt: self.salt }
    }

    /// Writes and syncs. Whatever is waiting to be sent leaves first, so that others sync meanwhile.
    pub fn commit(&mut self, name: Name, offset: u64, bytes: &[u8], io: &mut dyn Io) -> io::Result<()> {
        io.flush();

        let began = io.now();
        self.disk.commit(&name.to_string(), offset, bytes)?;
        let now = io.now();
        self.syncs.add(now.since(began));
        self.sync_estimate.measure(now.since(began));
        self.recent_sync.add(now.since(began), now);
        Ok(())
    }

    /// Records that a segment has been synced as far as `length`. The record itself is not synced: it
    /// may come to say less than is true, but never more.
    pub fn write_watermark(&mut self, segment: Name, length: u64) -> io::Result<()> {
        let (name, mut bytes) = (segment.with_kind(Kind::Watermark), Vec::with_capacity(32));
        name.framing().append(&length.to_le_bytes(), &mut bytes);
        self.disk.write_unsynced(&name.to_string(), &bytes)
    }

    /// Returns the length in a watermark, or zero if it is torn.
    pub fn read_watermark(&mut self, name: Name) -> io::Result<u64> {
        let bytes = self.read_whole(name)?;
        Ok(name
            .framing()
            .frames(&bytes)
            .next()
            .and_then(|(_, body)| decode(body))
            .map_or(0, u64::from_le_bytes))
    }

    /// Writes the ages of a ledger's receipts over the last, and does not sync them.
    pub fn write_ages(&mut self, ledger: LedgerId, ages: &[Age]) -> io::Result<()> {
        // The file keeps its size, and so needs no room on a disk that has filled.
        let (mut body, mut bytes) = (postcard::to_stdvec(ages).expect("ages serialize"), Vec::new());
        body.resize(AGES_BYTES, 0);
        Framing::new(0).append_encoded(&body, &mut bytes);
        self.disk.write_unsynced(&ages_file(ledger), &bytes)
    }

    /// Returns none if the file is missing or torn.
    pub fn read_ages(&mut self, ledger: LedgerId) -> io::Result<Vec<Age>> {
        let bytes = match self.disk.read(&ages_file(ledger), 0, u32::MAX as usize) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let frame = Framing::new(0).frames(&bytes).next();
        Ok(frame.and_then(|(_, body)| postcard::from_bytes(body).ok()).unwrap_or_default())
    }

    pub fn remove_ages(&mut self, ledger: LedgerId) {
        self.remove_if_there(ages_file(ledger));
    }

    /// Whether the disk would still have ample room after `bytes` more.
    pub fn has_room_for(&mut self, bytes: u64, reserve: u64) -> bool {
        self.disk.free_space().room(reserve.saturating_add(bytes)) == Room::Ample
    }

    /// Brings `room` up to date.
    pub fn measure_room(&mut self, reserve: u64) {
        let room = self.disk.free_space().room(reserve);
        match room {
            _ if room == self.room => {}
            Room::Ample => tracing::info!("the ledgers' disk has room again"),
            Room::ForDeletes => tracing::warn!("the ledgers' disk has room only for deletes"),
            Room::Exhausted => tracing::warn!("the ledgers' disk has no room for any mutation"),
        }
        self.room = room;
    }

    pub fn read(&mut self, name: Name, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (start, end) = (range.start as usize, range.end as usize);
        match self.unwritten.iter().find(|(_, unwritten, _)| *unwritten == name) {
            Some((.., bytes)) => Ok(bytes[start..end.min(bytes.len())].to_vec()),
            None => self.disk.read(&name.to_string(), range.start, end - start),
        }
    }

    pub fn read_whole(&mut self, name: Name) -> io::Result<Vec<u8>> {
        self.read(name, 0..u64::from(u32::MAX))
    }

    /// See [`Disk::unread`].
    pub fn unread(&self) -> Vec<Range<u64>> {
        self.disk.unread()
    }

    pub fn put(&mut self, name: Name, bytes: Vec<u8>) {
        let bytes = Arc::new(bytes);
        let ticket = self.queue(Chore::Put { name: name.to_string(), bytes: bytes.clone() });
        self.unwritten.push_back((ticket, name, bytes));
    }

    pub fn prepare(&mut self, name: Name, length: u64, reuse: Option<Name>) -> Ticket {
        self.queue(Chore::Prepare { name: name.to_string(), length, reuse: reuse.map(|old| old.to_string()) })
    }

    /// Deletes a file. One that must be kept is [left](Files::leave) instead.
    pub fn remove(&mut self, name: Name) {
        if self.must_keep(name) {
            self.leave(name);
        } else {
            self.queue(Chore::Remove { name: name.to_string() });
        }
    }

    /// Leaves a file that is not in use as it is, until [`Files::clear_unused`].
    pub fn leave(&mut self, name: Name) {
        self.unused.insert(name);
    }

    pub fn has_unused(&self) -> bool {
        !self.unused.is_empty()
    }

    /// Sets aside or deletes the files that were left. Call it only once all that they may hold has been copied.
    pub fn clear_unused(&mut self, ledger: LedgerId) {
        for name in Vec::from_iter(self.unused.extract_if(.., |name| name.ledger == ledger)) {
            if self.to_keep.remove(&name) {
                // The mark comes first, or a stop could leave the file whole for good. So a stop may have left one.
                self.remove_mark(name);
                self.add_mark(name);
                let to = format!("{name}{SET_ASIDE}");
                let ticket = self.queue(Chore::Rename { name: name.to_string(), to: to.clone() });
                self.set_aside.insert(to, ticket);
            } else {
                self.remove(name);
            }
        }
    }

    /// Empties the files that were marked at least `delay` from the date `now`, which may have jumped either way.
    pub fn empty_copied(&mut self, now: Time, delay: Duration) -> io::Result<()> {
        if std::mem::replace(&mut self.time, now) == Time::ZERO {
            // A mark from before the date was known would have its file emptied at once.
            for (name, _) in self.copied.clone().into_iter().filter(|&(_, since)| since == Time::ZERO) {
                self.remove_mark(name);
            }
            // Earlier releases, too, left some without marks.
            let names = self.set_aside.keys().filter_map(|file| Name::parse(file.strip_suffix(SET_ASIDE)?));
            let unmarked = Vec::from_iter(names.filter(|name| !self.copied.contains_key(name)));
            unmarked.into_iter().for_each(|name| self.add_mark(name));
        }
        for (name, since) in self.copied.clone() {
            let file = format!("{name}{SET_ASIDE}");
            if now.since(since).max(since.since(now)) >= delay
                && self.set_aside.get(&file).is_none_or(|it| self.is_done(*it))
            {
                // An operator may have removed it.
                if self.disk.list()?.contains(&file) {
                    self.put_empty(file);
                }
                self.remove_mark(name);
            }
        }
        Ok(())
    }

    fn add_mark(&mut self, name: Name) {
        self.put_empty(mark_file(name, self.time));
        self.copied.insert(name, self.time);
    }

    fn remove_mark(&mut self, name: Name) {
        if let Some(since) = self.copied.remove(&name) {
            self.remove_if_there(mark_file(name, since));
        }
    }

    fn put_empty(&mut self, name: String) {
        self.queue(Chore::Put { name, bytes: Arc::default() });
    }

    /// It may never have been written, or be waiting to be removed already.
    fn remove_if_there(&mut self, name: String) {
        self.put_empty(name.clone());
        self.queue(Chore::Remove { name });
    }

    /// Forgets which of a ledger's files were damaged, before they are all loaded again.
    pub fn forget_damage(&mut self, ledger: LedgerId) {
        self.to_keep.retain(|name| name.ledger != ledger);
        self.unused.retain(|name| name.ledger != ledger);
    }

    /// Frees something large on the chores' thread, where that holds up no commit.
    pub fn release(&mut self, memory: impl Send + 'static) {
        self.queue(Chore::Release(Box::new(memory)));
    }

    pub fn inspect(&mut self, inspections: Vec<Inspection>) -> Ticket {
        self.queue(Chore::Inspect(inspections))
    }

    fn queue(&mut self, chore: Chore) -> Ticket {
        self.disk.queue(chore);
        self.queued.0 += 1;
        self.queued
    }

    pub fn last_ticket(&self) -> Ticket {
        self.queued
    }

    pub fn is_done(&self, ticket: Ticket) -> bool {
        ticket <= self.done
    }

    /// Whether so many files are waiting to be written that no more should be made.
    pub fn is_swamped(&self) -> bool {
        self.unwritten.len() > 64
    }

    /// Whether a copy may fetch another piece before its last is written, which may wait behind a scrub's reading.
    pub fn can_run_ahead(&self) -> bool {
        self.unwritten.len() < FILES_AHEAD && self.room == Room::Ample
    }

    /// Waits for the disk, and so holds up every ledger of this node.
    pub fn finish_chores(&mut self) -> io::Result<()> {
        while self.done < self.queued {
            self.poll()?;
            std::thread::yield_now();
        }
        Ok(())
    }

    /// Notes which chores have been finished.
    pub fn poll(&mut self) -> io::Result<()> {
        if self.done < self.queued {
            self.done = Ticket(self.disk.chores_done()?);
            self.unwritten.retain(|(ticket, ..)| *ticket > self.done);
        }
        Ok(())
    }
}
