//! Merging runs. The same code compacts a store's own runs and reads out a span for a copy or a
//! comparison, which is why those agree however each replica's runs happen to lie.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use hence_lattice::{Kind, Place};
use smallvec::SmallVec;

use super::collection;
use super::dates::{self, Expired};
use super::feed::combine::{Combined, Fragment, Plan, Survey};
use super::feed::{CHUNK_BYTES, FragmentWriter, Head};
use super::scalar::Number;
use crate::engine::{
    Cell, Cursor, Fault, Mode, Reader, Result, RowKey, RowKeyBuf, Rows, RunCursor, Sink, Slice,
};
use crate::erasure::Value;

/// Turns the rows of adjacent runs into those of one. It can be put down between any two steps.
pub struct Merger {
    /// Newest first.
    runs: Vec<RunCursor>,
    reader: Reader,
    /// Whether there is no older run, so that what only hides older rows can go.
    is_bottom: bool,
    /// It counts only if there is no older run.
    pub expired: Expired,
    /// The place of the last step.
    place: Option<Place>,
    /// The runs that have the current key and have not been passed, oldest first.
    sources: Vec<usize>,
    /// The rest of the feed that is being merged.
    entries: Option<Entries>,
    feed: FragmentWriter,
    pub passed: Passed,
    /// Whether it has dropped anything that was deleted, overwritten or trimmed. Adding up the parts of a
    /// counter, joining those of a feed, or replacing the head of a set or a map that has only grown, is none of those.
    pub has_dropped: bool,
}

enum Entries {
    /// So many more of the sources' entries, end to end. Blobs are moved unread.
    Next(u64),
    /// The runs have passed the feed's rows, and these go through them again.
    Combined(Box<Combined>),
}

/// The bytes that a merger has passed.
#[derive(Default)]
pub struct Passed {
    /// Those of each table, by its number, with their blobs.
    pub tables: Vec<(u64, u64)>,
    /// Those of all tables, without their blobs.
    pub rows: u64,
    /// Those of each file of blobs, by its number.
    pub blobs: BTreeMap<u64, u64>,
    /// Each of the blobs, if it is given a set for them.
    pub values: Option<BTreeSet<Value>>,
    /// For each run, where in `tables` its last row was counted.
    latest: Vec<usize>,
}

impl Passed {
    #[inline]
    fn add(&mut self, run: usize, row: &Cursor) -> Result<()> {
        let (key_bytes, cell) = (row.key().stored_bytes(), row.cell()?);
        self.rows += key_bytes + cell.stored_bytes();
        if let Cell::Blob(blob) = cell {
            *self.blobs.entry(blob.file.number()).or_default() += blob.length;
            self.values.as_mut().map(|values| values.insert((blob.file.number(), blob.offset, blob.length)));
        }
        let (number, latest) = (row.table_number(), &mut self.latest[run]);
        if self.tables.get(*latest).is_none_or(|(table, _)| *table != number) {
            *latest = self.tables.iter().rposition(|(table, _)| *table == number).unwrap_or_else(|| {
                self.tables.push((number, 0));
                self.tables.len() - 1
            });
        }
        self.tables[*latest].1 += key_bytes + cell.length();
        Ok(())
    }

    /// Those of all tables, with their blobs.
    pub fn total(&self) -> u64 {
        self.tables.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Merger {
    /// Begins on the slices of some runs, newest first.
    pub fn new(runs: Vec<Vec<Slice>>, is_bottom: bool) -> Result<Merger> {
        Merger::in_mode(Mode::Scan, runs, is_bottom)
    }

    /// Does as [`Merger::new`] does, with another way of scanning.
    pub fn in_mode(mode: Mode, runs: Vec<Vec<Slice>>, is_bottom: bool) -> Result<Merger> {
        let reader = Reader::new(Rows::default(), mode);
        let passed = Passed { latest: vec![0; runs.len()], ..Passed::default() };
        let runs = runs.into_iter().map(|slices| RunCursor::new(slices, &reader)).collect::<Result<_>>()?;
        let (place, sources, entries, feed, has_dropped, expired) = Default::default();
        Ok(Merger { runs, reader, is_bottom, expired, place, sources, entries, feed, passed, has_dropped })
    }

    /// The place of the next step, if it has done all that is below and nothing else.
    pub fn boundary(&self) -> Option<Place> {
        let next = self.runs.iter().filter_map(|run| run.current.as_ref()).map(Cursor::place).min();
        next.filter(|_| self.entries.is_none() && next > self.place)
    }

    /// Writes the next few rows, if any. Returns false once there is nothing left to do.
    pub fn step(&mut self, sink: &mut Sink) -> Result<bool> {
        if self.entries.is_none() && !self.find_sources() {
            return Ok(false);
        }
        let outcome = if self.entries.is_none() { self.merge_row(sink) } else { self.merge_entries(sink) };
        outcome.map(|()| true).map_err(|fault| fault.at(self.place.unwrap_or(Place(0))))
    }

    /// Finds the runs whose row has the lowest key, and returns whether there are any.
    fn find_sources(&mut self) -> bool {
        // Which runs are at the lowest place is as good as random, so these two loops do not branch on it.
        let places =
            || self.runs.iter().enumerate().filter_map(|(at, run)| Some((at, run.current.as_ref()?.place())));
        let Some(place) = places().map(|(_, place)| place.0).min().map(Place) else { return false };
        self.place = Some(place);
        self.sources.resize(self.runs.len(), 0);
        let mut here = 0;
        for (index, own) in places().rev() {
            self.sources[here] = index;
            here += usize::from(own == place);
        }
        let key = |index: usize| self.runs[index].current.as_ref().expect("it has a place").key();
        let (mut lowest, mut found) = (key(self.sources[0]), 1);
        for at in 1..here {
            let (index, own) = (self.sources[at], key(self.sources[at]));
            match own.cmp(&lowest) {
                Ordering::Greater => continue,
                Ordering::Equal => {}
                Ordering::Less => (lowest, found) = (own, 0),
            }
            self.sources[found] = index;
            found += 1;
        }
        self.sources.truncate(found);
        true
    }

    /// If a source resets the key, moves the older runs past all its rows. Returns whether one does.
    fn skip_hidden(&mut self) -> Result<bool> {
        let row = |&index: &usize| self.runs[index].current.as_ref();
        let Some(at) = self.sources.iter().rposition(|index| row(index).is_some_and(Cursor::resets)) else {
            return Ok(false);
        };
        self.sources.drain(..at);
        let (newer, older) = self.runs.split_at_mut(self.sources[0] + 1);
        let older = (newer.len()..).zip(older);
        let head = newer.last().and_then(|run| run.current.as_ref()).expect("it is a source").key();
        self.has_dropped |= pass_key(older, head, &self.reader, &mut self.passed)?;
        Ok(true)
    }

    fn merge_row(&mut self, sink: &mut Sink) -> Result<()> {
        let resets = self.skip_hidden()? && !self.is_bottom;
        let mut rows = self.sources.iter().rev().filter_map(|&index| self.runs[index].current.as_ref());
        let newest = rows.clone().next().expect("there is a source");
        let (mut key, settled) = (RowKey { resets, ..newest.key() }, &mut Vec::new());
        if self.is_bottom && !key.life.is_empty() {
            let Some(life) = self.expired.life_of(key)? else {
                let mut head = RowKeyBuf::default();
                head.set(key);
                self.has_dropped |=
                    pass_key((0..).zip(&mut self.runs), head.get(), &self.reader, &mut self.passed)?;
                return Ok(());
            };
            *settled = dates::pack(life);
            self.has_dropped |= settled.is_empty();
            key.life = settled;
        }
        let kind = key.family.kind();
        self.has_dropped = self.has_dropped
            || match (kind, key.part) {
                (Kind::Feed | Kind::Counter, _) => false,
                (Kind::Set | Kind::Map, None) => {
                    let mut older = rows.clone().skip(1);
                    older.try_fold(false, |has, older| -> Result<bool> {
                        Ok(has || !collection::is_within(kind, older.cell()?, newest.cell()?))
                    })?
                }
                _ => self.sources.len() > 1,
            };
        match kind {
            Kind::Feed if key.part.is_some() => return Err(Fault::Malformed),
            Kind::Feed => {
                let (mut plan, mut held, mut heads) = (Plan::NONE, 0, SmallVec::<[_; 16]>::new());
                for row in rows.clone() {
                    let (head, entries) = Head::unpack(row.cell()?)?;
                    if !plan.is_final {
                        heads.push((head, entries));
                    }
                    held += head.held();
                    plan.add_older(head);
                }
                plan.is_final |= self.is_bottom;
                let is_gone = self.is_bottom && plan.growth.count == 0 && key.life.is_empty();
                let Survey { end_to_end, are_whole } = Survey::of(plan, &heads)?;
                if let Some(form) = end_to_end {
                    self.feed.begin(key, Head::new(plan.growth, form, plan.is_final));
                    self.entries = Some(Entries::Next(plan.growth.count));
                } else {
                    let fragments = rows.take(heads.len()).map(|row| Fragment::at(row.clone(), &self.reader));
                    let combined = Combined::of(plan, fragments.collect::<Result<_>>()?, &self.reader)?;
                    self.feed.begin(key, combined.head);
                    self.has_dropped |= combined.head.held() < held;
                    self.entries = Some(Entries::Combined(combined.into()));
                }
                if is_gone {
                    self.feed.abandon();
                    self.has_dropped = true;
                }
                if !are_whole || held != plan.growth.count || heads.len() < self.sources.len() {
                    drop(heads);
                    if end_to_end.is_none() {
                        pass_key(
                            (0..).zip(&mut self.runs),
                            self.feed.head(),
                            &self.reader,
                            &mut self.passed,
                        )?;
                    }
                    return self.merge_entries(sink);
                }
                self.entries = None;
                heads.iter().try_for_each(|(_, entries)| self.feed.push_all(entries, sink))?;
                self.feed.flush(sink)?;
            }
            kind @ (Kind::Counter | Kind::Max) => {
                let mut number = Number::new(kind);
                rows.try_for_each(|row| number.add_older(row.cell()?))?;
                self.has_dropped |= self.is_bottom && number.is_empty();
                dates::with_life(key, sink, |sink| number.write(key, sink))?;
            }
            _ => match newest.cell()? {
                Cell::Tombstone if self.is_bottom && key.life.is_empty() => self.has_dropped = true,
                cell => sink(key, cell)?,
            },
        }
        for &index in &self.sources {
            let run = &mut self.runs[index];
            run.current.iter().try_for_each(|row| self.passed.add(index, row))?;
            run.advance(&self.reader)?;
        }
        Ok(())
    }

    /// Goes on through a feed's fragments, and stops after one part or at the end.
    fn merge_entries(&mut self, sink: &mut Sink) -> Result<()> {
        let left = match self.entries.as_mut().expect("a feed is being merged") {
            Entries::Next(left) => left,
            Entries::Combined(combined) => {
                let mut bytes = 0;
                while let Some(entry) = combined.next(&self.reader)? {
                    self.feed.push(entry, sink)?;
                    bytes += entry.len();
                    if bytes >= CHUNK_BYTES {
                        return Ok(());
                    }
                }
                self.entries = None;
                return self.feed.flush(sink);
            }
        };
        while let Some(&index) = self.sources.last() {
            let run = &mut self.runs[index];
            let is_here =
                |row: &&Cursor| Some(row.place()) == self.place && row.key().is_same_key(self.feed.head());
            let Some(row) = run.current.as_ref().filter(is_here) else {
                self.sources.pop();
                continue;
            };
            let (cell, is_part) = (row.cell()?, row.key().part.is_some());
            self.passed.add(index, row)?;
            let mut entries = match cell {
                _ if !is_part => Head::unpack(cell)?.1,
                Cell::Inline(entries) => entries,
                Cell::Blob(_) if *left > 0 => {
                    *left -= 1;
                    self.feed.push_alone(cell, sink)?;
                    &[]
                }
                _ => {
                    self.has_dropped = true;
                    &[]
                }
            };
            self.feed.push_from(&mut entries, left, sink)?;
            self.has_dropped |= !entries.is_empty();
            run.advance(&self.reader)?;
            if is_part {
                return Ok(());
            }
        }
        if let Some(Entries::Next(0)) = self.entries.take() {
            self.feed.flush(sink)
        } else {
            Err(Fault::Malformed)
        }
    }
}

/// Moves some runs past all their rows of a key, and returns whether they had any.
fn pass_key<'r>(
    runs: impl Iterator<Item = (usize, &'r mut RunCursor)>,
    head: RowKey,
    reader: &Reader,
    passed: &mut Passed,
) -> Result<bool> {
    let mut had_rows = false;
    for (index, run) in runs {
        while let Some(row) = run.current.as_ref().filter(|row| row.key().is_same_key(head)) {
            passed.add(index, row)?;
            had_rows = true;
            run.advance(reader)?;
        }
    }
    Ok(had_rows)
}
