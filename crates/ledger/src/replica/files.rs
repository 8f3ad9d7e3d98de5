//! The disk format. Every file is a run of frames: a length, a checksum, then a value in postcard.
//!
//! A checksum is seeded with its file's name, and no name is used twice. So whatever a reused file
//! still holds reads as the end of it, just as a torn or damaged frame does.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use causal::LedgerId;
use serde::{Deserialize, Serialize};
use wire::Io;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::clock::Timings;
use crate::disk::{Chore, Disk, Inspection};
use crate::laggards::Slowest;

/// The version of everything in the folder. It is the first byte of the label.
const FORMAT: u8 = 1;
const LABEL: &str = "label";
const FRAME_HEADER: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A segment of the log: batches, as they came.
    Log,
    /// Older entries, copied from another node.
    Copy,
    Receipts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub ledger: LedgerId,
    pub kind: Kind,
    sequence: u64,
    /// The sequence alone could repeat, on a disk that was rolled back.
    salt: u32,
}

impl Kind {
    const ALL: [Kind; 3] = [Kind::Log, Kind::Copy, Kind::Receipts];

    fn extension(self) -> &'static str {
        ["log", "copy", "receipts"][self as usize]
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08}-{:08x}.{}", self.ledger, self.sequence, self.salt, self.kind.extension())
    }
}

impl Name {
    pub(super) fn parse(text: &str) -> Option<Name> {
        let (stem, extension) = text.split_once('.')?;
        let mut numbers = stem.split('-');
        let name = Name {
            ledger: numbers.next()?.parse().ok()?,
            kind: Kind::ALL.into_iter().find(|kind| kind.extension() == extension)?,
            sequence: numbers.next()?.parse().ok()?,
            salt: u32::from_str_radix(numbers.next()?, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }

    fn seed(self) -> u64 {
        self.sequence << 32 | u64::from(self.salt)
    }

    /// Appends `value` as a frame of this file.
    pub fn frame(self, value: &impl Serialize, bytes: &mut Vec<u8>) {
        frame(self.seed(), value, bytes);
    }

    /// Where each frame lies and what it holds, as far as the first that is not sound.
    pub fn frames(self, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        frames(self.seed(), bytes)
    }

    /// Likewise, but it passes over a damaged frame whose length leads to a sound one. A torn frame
    /// is the last that was written, so that one has rotted.
    pub fn frames_past_rot(self, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        let sound_at = move |start: usize| {
            let (range, body) = self.frames(bytes.get(start..)?).next()?;
            Some((start as u64..start as u64 + range.end, body))
        };
        let next_from = move |start: usize| {
            let length = u32::from_le_bytes(*bytes[start..].first_chunk()?) as usize;
            sound_at(start).or_else(|| sound_at(start + FRAME_HEADER + length))
        };
        std::iter::successors(next_from(0), move |(range, _)| next_from(range.end as usize))
    }
}

fn frame(seed: u64, value: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; FRAME_HEADER]);
    postcard::to_io(value, &mut *bytes).expect("values serialize, and a Vec takes every write");
    let (header, body) = bytes[start..].split_at_mut(FRAME_HEADER);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64_with_seed(body, seed).to_le_bytes());
}

fn frames(seed: u64, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (length, rest) = bytes[end..].split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        if xxh3_64_with_seed(body, seed) != u64::from_le_bytes(*checksum) {
            return None;
        }
        let start = end;
        end += FRAME_HEADER + body.len();
        Some((start as u64..end as u64, body))
    })
}

/// Says whose disk this is.
#[derive(Serialize, Deserialize)]
struct Label {
    format: u8,
    cluster: u64,
    disk: u64,
}

impl Label {
    fn bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame(0, self, &mut bytes);
        bytes
    }
}

/// A chore's place in the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// A node's disk, seen as named files of frames.
pub struct Files {
    disk: Box<dyn Disk>,
    label: Label,
    sequence: u64,
    salt: u32,
    queued: Ticket,
    done: Ticket,
    /// Files that are still waiting their turn are read from here.
    unwritten: VecDeque<(Ticket, Name, Arc<Vec<u8>>)>,
    pub syncs: Timings,
    pub slowest: Slowest,
    /// How many files scrubs have found damaged.
    pub damaged: u64,
}

impl Files {
    /// Labels the disk if it is new, and lists what it holds, each kind oldest first.
    pub fn open(
        mut disk: Box<dyn Disk>,
        secret: &[u8; 32],
        io: &mut dyn Io,
    ) -> io::Result<(Files, Vec<Name>)> {
        let listing = disk.list()?;
        let mut label = Label { format: FORMAT, cluster: xxh3_64(secret), disk: io.random() };
        if listing.iter().any(|name| name == LABEL)
            && let Some((_, body)) = frames(0, &disk.read(LABEL, 0, 4096)?).next()
        {
            let refusal = |reason| io::Error::new(ErrorKind::InvalidData, reason);
            if body.first() != Some(&FORMAT) {
                return Err(refusal("it was written by another version of Hence"));
            }
            let found =
                postcard::from_bytes::<Label>(body).ok().filter(|found| found.cluster == label.cluster);
            label = found.ok_or_else(|| refusal("it belongs to another cluster"))?;
        }
        let mut names: Vec<Name> = listing.iter().filter_map(|name| Name::parse(name)).collect();
        names.sort();
        let mut files = Files {
            disk,
            label,
            sequence: names.iter().map(|name| name.sequence).max().unwrap_or(0),
            salt: io.random() as u32,
            queued: Ticket(0),
            done: Ticket(0),
            unwritten: VecDeque::new(),
            syncs: Timings::default(),
            slowest: Slowest::default(),
            damaged: 0,
        };
        files.write_label()?;
        Ok((files, names))
    }

    pub fn write_label(&mut self) -> io::Result<()> {
        self.disk.commit(LABEL, 0, &self.label.bytes())
    }

    /// Tells whether the label is sound. If not, a restart would take this for another disk.
    pub fn label_inspection(&self, tell: impl FnOnce(bool) + Send + 'static) -> Inspection {
        let label = self.label.bytes();
        Inspection::new(LABEL, label.len() as u64, move |bytes| tell(bytes == label))
    }

    /// Random, and new whenever the disk is found empty.
    pub fn disk_id(&self) -> u64 {
        self.label.disk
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
        self.slowest.add(now.since(began), now);
        Ok(())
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

    pub fn put(&mut self, name: Name, bytes: Vec<u8>) {
        let bytes = Arc::new(bytes);
        let ticket = self.queue(Chore::Put { name: name.to_string(), bytes: bytes.clone() });
        self.unwritten.push_back((ticket, name, bytes));
    }

    pub fn prepare(&mut self, name: Name, length: u64, reuse: Option<Name>) -> Ticket {
        self.queue(Chore::Prepare { name: name.to_string(), length, reuse: reuse.map(|old| old.to_string()) })
    }

    pub fn remove(&mut self, name: Name) {
        self.queue(Chore::Remove { name: name.to_string() });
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
