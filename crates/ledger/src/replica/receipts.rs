//! What a ledger remembers of each saved attempt, long after its record has been trimmed.
//!
//! New receipts gather in memory, and go to disk a [`Table`] at a time. Until then the log is their
//! only copy, so it is not trimmed past them (rule 4). Tables are never merged: they are in time
//! order, and the oldest is simply removed when its life is over. One [`Index`] says which
//! table holds a key, so the cost of a look-up does not depend on how many there are.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::message::append::Claim;
use hence_wire::message::replicate::{Entry, Piece, Receipt, Stretch};
use serde_bytes::ByteBuf;

use super::ages::Ages;
use super::files::Files;
use super::frames::{Kind, Name};
use super::index::{Index, Number};
use super::log::Log;
use super::table::{Hashed, Table, dates_of};
use super::{above, gaps};
use crate::context::Context;

/// A table is made between two commits. A busy guard's tokens have hundreds of references, each of which takes about
/// as long to encode as this many other bytes.
const REFERENCE_WEIGHT: usize = 4;

#[derive(Default)]
pub struct Receipts {
    /// By the end of their stretch. They never overlap.
    tables: BTreeMap<Time, (Table, Number)>,
    index: Index,
    open: Open,
    pub ages: Ages,
    /// It is known to hold every receipt after this time.
    complete_after: Option<Time>,
}

/// The receipts that are not in a table yet.
#[derive(Default)]
struct Open {
    stretch: Stretch,
    receipts: Vec<Receipt>,
    /// From a claim's key, and from a guard, to its newest receipt.
    claims: hence_wire::SecretTable<u128, usize>,
    guards: hence_wire::SecretTable<u128, usize>,
    bytes: usize,
    /// How much of the log they keep from being trimmed.
    log_bytes: u64,
    since: Option<Moment>,
}

impl Receipts {
    /// Reads the tables among `names`, and removes those that do not go with `log`.
    pub fn load(names: &[Name], log: &Log, cx: &mut Context) -> io::Result<Receipts> {
        let mut receipts = Receipts::default();
        receipts.ages.learn(cx.files.read_ages(cx.ledger)?, cx.now());
        for &name in names.iter().filter(|name| name.kind == Kind::Receipts) {
            match Table::load(name, cx)? {
                Some((table, fingerprints)) if receipts.fits(table.summary.stretch, log.marks.saved) => {
                    receipts.insert(table, &fingerprints);
                    continue;
                }
                // What lies beyond the end that is left may be the last copy of it.
                Some(_) if log.has_lost_its_end => cx.files.keep(name),
                // So may the rest of a table that overlaps one which an earlier start could not read.
                Some((table, _)) if receipts.lacks_part_of(table.summary.stretch, log.marks.saved) => {
                    cx.files.keep(name)
                }
                Some(_) => {}
                None => cx.files.note_damage(name, "its receipts are unreadable"),
            }
            cx.files.remove(name);
        }
        Ok(receipts)
    }

    fn insert(&mut self, table: Table, fingerprints: &[u64]) {
        let end = table.summary.stretch.through;
        self.tables.insert(end, (table, self.index.insert(end, fingerprints)));
    }

    /// Takes out the table that ends at `end`, and returns the name of its file.
    fn remove(&mut self, end: Time) -> Option<Name> {
        let (table, number) = self.tables.remove(&end)?;
        self.index.remove(number);
        Some(table.name)
    }

    /// The tables that end after `time`, oldest first.
    pub fn after(&self, time: Time) -> impl DoubleEndedIterator<Item = &Table> {
        self.tables.range(above(time)).map(|(_, (table, _))| table)
    }

    /// Covers the dates of all the UUIDv7 keys that it holds.
    pub fn dates(&self) -> impl Iterator<Item = Stretch> {
        self.after(Time::ZERO)
            .flat_map(|table| table.summary.dates.stretches())
            .chain(dates_of(&self.open.receipts))
    }

    /// For how long all of a table's receipts have surely been held, here or elsewhere.
    pub fn age(&self, table: &Table, now: Moment) -> Duration {
        now.since(table.held_since).max(self.ages.of(table.summary.stretch.through, now))
    }

    fn fits(&self, stretch: Stretch, limit: Time) -> bool {
        stretch.through <= limit && self.held(stretch).next().is_none()
    }

    fn lacks_part_of(&self, stretch: Stretch, limit: Time) -> bool {
        stretch.through <= limit && !gaps(stretch, self.held(stretch)).is_empty()
    }

    /// The parts of `stretch` that it holds, oldest first.
    pub fn held(&self, stretch: Stretch) -> impl Iterator<Item = Stretch> {
        let tables = self.after(stretch.after).map(|table| table.summary.stretch);
        tables
            .take_while(move |held| held.after < stretch.through)
            .chain([self.open.stretch])
            .map(move |held| held.within(stretch))
            .filter(|part| !part.is_empty())
    }

    /// The stretch whose receipts are in memory alone.
    pub fn open(&self) -> Stretch {
        self.open.stretch
    }

    /// The newest stretch that it ought to hold and does not.
    pub fn gap(&mut self, forgotten: Time) -> Option<Stretch> {
        let through = self.complete_after.get_or_insert(self.open.stretch.after);
        while *through > forgotten {
            match self.tables.range(..=*through).next_back().map(|(_, (table, _))| table.summary.stretch) {
                Some(held) if held.through == *through => *through = held.after,
                older => {
                    let after = older.map_or(forgotten, |held| held.through.max(forgotten));
                    return Some(Stretch { after, through: *through });
                }
            }
        }
        None
    }

    /// Takes the receipts of all the entries that were saved in a stretch.
    pub fn add(&mut self, stretch: Stretch, entries: &[Arc<Entry>], weight: usize, cx: &mut Context) {
        self.skip_to(stretch.after, cx);
        let open = &mut self.open;
        open.stretch.through = stretch.through;
        open.log_bytes += weight as u64;
        open.since.get_or_insert_with(|| cx.now());
        for entry in entries {
            let receipt = entry.receipt();
            open.claims.insert(receipt.claim.key, open.receipts.len());
            open.guards.extend(receipt.guard.map(|guard| (guard, open.receipts.len())));
            open.bytes += receipt.weight() + REFERENCE_WEIGHT * receipt.token.references().len();
            open.receipts.push(receipt);
        }
        if open.bytes >= cx.tuning.table_bytes || open.log_bytes >= 2 * cx.tuning.segment_bytes {
            self.close(cx);
        }
    }

    /// Goes on from `time`, leaving a gap if it has not got that far.
    pub fn skip_to(&mut self, time: Time, cx: &mut Context) {
        if time != self.open.stretch.through {
            self.close(cx);
            self.open.stretch = Stretch { after: time, through: time };
            self.complete_after = None;
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        let Open { stretch, receipts, .. } = std::mem::take(&mut self.open);
        self.open.stretch = Stretch { after: stretch.through, ..stretch };
        self.fill(stretch, &receipts, cx);
    }

    /// Makes a table of the receipts of a stretch, if that fits a gap.
    pub fn fill(&mut self, stretch: Stretch, receipts: &[Receipt], cx: &mut Context) {
        if self.fits_a_gap(stretch) {
            let (table, fingerprints) = Table::write(stretch, receipts, cx);
            self.insert(table, &fingerprints);
        }
    }

    /// Makes a copy of another node's table, if that fits a gap.
    pub fn fill_with_table(&mut self, frames: &[ByteBuf], cx: &mut Context) {
        if let Some((table, fingerprints)) = Table::copy(frames, |stretch| self.fits_a_gap(stretch), cx) {
            self.insert(table, &fingerprints);
        }
    }

    fn fits_a_gap(&self, stretch: Stretch) -> bool {
        !stretch.is_empty() && self.fits(stretch, self.open.stretch.after)
    }

    /// A search may find a table damaged and drop it: ask for the `gap` before believing this.
    pub fn of_claim(&mut self, claim: &Claim, files: &mut Files) -> io::Result<Option<Receipt>> {
        if let Some(&index) = self.open.claims.get(&claim.key) {
            return Ok(Some(self.open.receipts[index].clone()));
        }
        let key = Hashed::new(claim.key);
        let ends = self.index.find(key.fingerprint());
        self.search(key, ends, |receipt| receipt.claim.key == claim.key, files)
    }

    /// The last write under a guard. It may be left out if it is not after `after`.
    pub fn of_guard(&mut self, guard: u128, after: Time, files: &mut Files) -> io::Result<Option<Receipt>> {
        if let Some(&index) = self.open.guards.get(&guard) {
            return Ok(Some(self.open.receipts[index].clone()));
        }
        // A snapshot is recent, so few tables end after it.
        let key = Hashed::new(guard);
        let tables = self.after(after).rev().filter(|table| table.may_hold_guard(key));
        let ends = tables.map(|table| table.summary.stretch.through).collect();
        self.search(key, ends, |receipt| receipt.guard == Some(guard), files)
    }

    /// Reads the tables with these ends, in turn, until one has the receipt.
    fn search(
        &mut self,
        key: Hashed,
        ends: Vec<Time>,
        is_it: impl Fn(&Receipt) -> bool,
        files: &mut Files,
    ) -> io::Result<Option<Receipt>> {
        for end in ends {
            let Some(block) = self.tables[&end].0.block(key, files)? else {
                self.drop_damaged(end, files);
                return Ok(None);
            };
            if let Some(receipt) = block.into_iter().rfind(&is_it) {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// How many of the index's entries have been gone over so far, which is most of the work on receipts.
    pub fn steps(&self) -> u64 {
        self.index.steps
    }

    /// The end of each table's stretch, and its file.
    pub fn tables(&self) -> impl Iterator<Item = (Time, Name)> {
        self.tables.iter().map(|(&end, (table, _))| (end, table.name))
    }

    /// `None` if that table has gone.
    pub fn size_of(&self, end: Time, name: Name) -> Option<u64> {
        self.tables.get(&end).filter(|(table, _)| table.name == name).map(|(table, _)| table.size())
    }

    /// A restart could not load this table. It is written again, or else becomes a gap.
    pub fn rescue(&mut self, end: Time, cx: &mut Context) -> io::Result<()> {
        let (table, _) = &self.tables[&end];
        let (stretch, receipts) = (table.summary.stretch, table.all(cx.files)?);
        self.drop_damaged(end, cx.files);
        receipts.into_iter().for_each(|receipts| self.fill(stretch, &receipts, cx));
        Ok(())
    }

    fn drop_damaged(&mut self, end: Time, files: &mut Files) {
        if let Some(name) = self.remove(end) {
            files.note_damage(name, "its receipts are unreadable");
            files.remove(name);
            self.complete_after = None;
        }
    }

    /// The end of `stretch`, for another node to fill a gap with. It is a whole table wherever it can be.
    pub fn piece(&mut self, stretch: Stretch, files: &mut Files) -> io::Result<Option<Piece>> {
        let Some((table, _)) =
            self.tables.get(&stretch.through).filter(|(it, _)| it.summary.stretch.after >= stretch.after)
        else {
            return Ok(self
                .newest_of(stretch, files)?
                .map(|(part, receipts)| Piece::Receipts(part, receipts)));
        };
        let frames = table.frames(files)?;
        if frames.is_none() {
            self.drop_damaged(stretch.through, files);
        }
        Ok(frames.map(Piece::Table))
    }

    /// The receipts at the end of `stretch`, as far back as one table goes.
    pub fn newest_of(
        &mut self,
        stretch: Stretch,
        files: &mut Files,
    ) -> io::Result<Option<(Stretch, Vec<Receipt>)>> {
        let (held, mut receipts) = match self.tables.range(stretch.through..).next() {
            _ if self.open.stretch.contains(stretch.through) => {
                (self.open.stretch, self.open.receipts.clone())
            }
            Some((&end, (table, _))) if table.summary.stretch.contains(stretch.through) => {
                match table.all(files)? {
                    Some(receipts) => (table.summary.stretch, receipts),
                    None => {
                        self.drop_damaged(end, files);
                        return Ok(None);
                    }
                }
            }
            _ => return Ok(None),
        };
        receipts.retain(|receipt| stretch.contains(receipt.time));
        Ok(Some((held.within(stretch), receipts)))
    }

    pub fn forget(&mut self, through: Time, cx: &mut Context) {
        while let Some((&end, _)) = self.tables.range(..=through).next() {
            self.remove(end).into_iter().for_each(|name| cx.files.remove(name));
        }
        self.index.sweep();
        // On a quiet ledger too, receipts must reach a table if they are to expire and their records to go.
        let longest = cx.map.settings.receipt_life.min(cx.map.settings.purge_after) / 8;
        let oldest = self.open.receipts.first().map(|receipt| self.ages.of(receipt.time, cx.now()));
        if self.open.since.map(|since| cx.now().since(since)).max(oldest) > Some(longest) {
            self.close(cx);
        }
    }

    pub fn discard(self, files: &mut Files) {
        self.tables().for_each(|(_, name)| files.remove(name));
        files.release(self);
    }
}
