//! What one node keeps of one ledger: a log of recent entries, and the receipts of older ones.
//!
//! Either may have gaps. A replica that has none above the horizon is **whole**.

mod ages;
mod files;
mod frames;
pub mod fuzz;
mod index;
mod log;
mod offline;
mod receipts;
mod reread;
mod scrub;
mod segments;
mod table;

use std::io;
use std::ops::Bound;
use std::time::Duration;

use files::{Entered, Ticket};
pub use files::{Files, NEWCOMERS_NOTE, check_ids_are_readable, folder_format};
pub use frames::{FRAME_HEADER, Name};
use hence_causal::{Time, assert_rule, rules};
use hence_wire::Moment;
use hence_wire::growth::Threshold;
use hence_wire::map::Epoch;
use hence_wire::message::replicate::{Batch, Health, Horizon, Marks, Part, Piece, Stretch};
pub use log::{Log, is_in_order};
pub use offline::Remains;
use receipts::Receipts;
pub use scrub::{Progress, Scrub};

use crate::context::Context;
use crate::fan_outs::FanOuts;

/// A busy node sends a batch's worth of a copy in this many pieces. Its commits, of any ledger, wait while it decodes one.
const PIECES_WHILE_BUSY: usize = 8;

const TIDY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Replica {
    pub log: Log,
    pub receipts: Receipts,
    /// The latest epoch that it has entered. This stays on the disk when there is no copy.
    pub entered: Epoch,
    /// The disk may have been emptied of a later epoch than that. This stays on the disk too.
    pub is_blank: bool,
    /// So does this, which is as in its [`Standing`](hence_wire::message::replicate::Standing).
    pub threshold: Option<Threshold>,
    pub fan_outs: FanOuts,
    /// The chore that writes the last piece that was copied here.
    last_copy: Ticket,
    next_tidy: Moment,
    /// How many batches have been appended since this was last taken.
    pub batches: u64,
}

impl Replica {
    pub fn load(names: &[Name], cx: &mut Context) -> io::Result<Replica> {
        let entered = cx.files.read_epoch(cx.ledger, !names.is_empty())?;
        let log = Log::load(names, cx)?;
        cx.me.disk = cx.files.disk_id(cx.ledger);
        let Marks { saved, horizon, .. } = log.marks;
        let mut replica = Replica { receipts: Receipts::load(names, &log, cx)?, log, ..Replica::default() };
        let needed = Stretch { after: horizon.forgotten, through: saved };
        for gap in gaps(needed, replica.receipts.held(needed)) {
            replica.take_receipts(gap, cx)?;
        }
        replica.receipts.skip_to(saved, cx);
        let Entered { epoch, is_blank, disk, threshold } = entered.unwrap_or_default();
        replica.entered = epoch;
        replica.threshold = threshold;
        if replica.entered.number < replica.log.epoch {
            // All that is known of the log's epoch is its number, and what it must have come from.
            let Epoch { start, forced, ceilings, counts, .. } = replica.entered;
            replica.entered =
                Epoch { number: replica.log.epoch, start, forced, ceilings, counts, ..Epoch::default() };
        }
        replica.is_blank = replica.entered.number == 0 || (is_blank && rules::holds(130));
        if disk.is_some_and(|disk| disk != cx.files.labelled_disk_id(cx.ledger)) {
            replica.write_epoch(cx);
            cx.files.finish_chores()?;
        }
        Ok(replica)
    }

    /// Whether the latest epoch that it has entered names this disk as a member's.
    pub fn is_named(&self, cx: &Context) -> bool {
        self.entered.members.iter().any(|member| member.disk == cx.me.disk)
    }

    /// Whether it has a copy, or files of one that it cannot read.
    pub fn has_files(&self, cx: &Context) -> bool {
        !self.log.is_empty() || !cx.files.kept_of(cx.ledger).is_empty()
    }

    pub fn marks(&self) -> Marks {
        self.log.marks
    }

    /// Returns once the batch is synced.
    pub fn append(&mut self, batch: &Batch, cx: &mut Context) -> io::Result<()> {
        let saved = self.marks().saved.min(self.log.last);
        assert_rule!(7, batch.after >= saved, "the log is cut at {:?}, and {saved:?} was saved", batch.after);
        assert_rule!(2, is_in_order(batch.after, &batch.entries), "a time is stamped twice, or out of order");
        if cx.files.is_disk_id_provisional(cx.ledger) {
            // After this batch, nothing else will show that the log has lost an end.
            cx.files.set_disk_id(cx.ledger, cx.me.disk)?;
            self.write_epoch(cx);
            cx.files.finish_chores()?;
        }
        self.log.append(batch, cx)?;
        self.batches += 1;
        cx.files.measure_room(cx.map.settings.disk_reserve_bytes);
        self.mark_saved(batch.marks.saved, cx)?;
        // Files go only now, when the marks that excuse them are on disk.
        if cx.now() >= self.next_tidy {
            self.next_tidy = cx.now() + TIDY;
            let Horizon { trimmed, forgotten, .. } = batch.marks.horizon;
            let in_tables = if rules::holds(4) { self.receipts.open().after } else { Time::MAX };
            // Sound segments may have receipts that only a damaged one can show to have been saved.
            let may_reread = !cx.files.kept_of(cx.ledger).is_empty() && !self.has_all_receipts();
            let dropped =
                if may_reread { Time::ZERO } else { self.log.trim(trimmed.min(in_tables), cx.files) };
            assert_rule!(
                4,
                dropped <= self.receipts.open().after,
                "{dropped:?} is trimmed, and is in no table"
            );
            assert_rule!(
                9,
                dropped <= self.marks().horizon.trimmed,
                "{dropped:?} is trimmed, and is not stored"
            );
            self.receipts.forget(forgotten, cx);
            self.receipts.ages.keep(self.log.marks.saved, forgotten, cx)?;
        }
        Ok(())
    }

    pub fn mark_saved(&mut self, saved: Time, cx: &mut Context) -> io::Result<()> {
        let saved = self.log.marks.saved.max(saved);
        self.log.marks.saved = saved;
        self.take_receipts(Stretch { after: self.receipts.open().through, through: saved }, cx)?;
        self.receipts.skip_to(saved, cx);
        Ok(())
    }

    /// Makes receipts of whatever the log holds of a saved stretch.
    fn take_receipts(&mut self, stretch: Stretch, cx: &mut Context) -> io::Result<()> {
        assert_rule!(
            3,
            stretch.through <= self.marks().saved,
            "receipts are made of entries that are not saved"
        );
        for held in self.log.held(stretch).collect::<Vec<_>>() {
            let (entries, through) = self.log.read(held, usize::MAX, cx.files)?;
            self.receipts.add(Stretch { through, ..held }, &entries, self.log.weigh(&entries), cx);
        }
        Ok(())
    }

    /// Takes up an epoch that is no earlier than the last.
    pub fn enter(&mut self, epoch: &Epoch, cx: &mut Context) -> io::Result<()> {
        self.cut_for(epoch, cx)?;
        // An operator's recovery leaves the members out of an epoch that the registry has lost.
        if epoch.members.is_empty() && epoch.number == self.entered.number {
            return Ok(());
        }
        if self.entered != *epoch {
            let is_member = epoch.members.contains(&cx.me);
            let has_grown = is_member && self.entered.counts != epoch.counts;
            if has_grown && epoch.counts.first().is_some_and(|&founding| cx.ledger < founding) {
                let time = epoch.start.max(self.marks().reserved);
                self.threshold = Some(Threshold { ledgers: epoch.counts.ledgers(), time });
            }
            self.entered = epoch.clone();
            self.write_epoch(cx);
            // The log has only the epoch's number, so no member may work in it until its disk says which keys have moved.
            if has_grown {
                cx.files.finish_chores()?;
            }
        }
        Ok(())
    }

    pub fn write_epoch(&self, cx: &mut Context) {
        if rules::holds(71) {
            let entered = Entered {
                epoch: self.entered.clone(),
                is_blank: self.is_blank,
                disk: Some(cx.files.labelled_disk_id(cx.ledger)),
                threshold: self.threshold,
            };
            cx.files.write_epoch(cx.ledger, &entered);
            cx.files.remove_newcomers_note(cx.map.ledgers.len());
        }
    }

    /// Whether the ledger has come to `epoch` without entries that this log knows to be saved.
    pub fn is_left_out_by(&self, epoch: &Epoch) -> bool {
        self.log.end_before(epoch).is_some_and(|end| end < self.marks().saved)
    }

    /// Cuts the log where its own epoch ended. What remains is a prefix of `epoch`'s, and was saved
    /// unless the log has only been handed over since.
    fn cut_for(&mut self, epoch: &Epoch, cx: &mut Context) -> io::Result<()> {
        let Some(end) = self.log.end_before(epoch) else { return Ok(()) };
        // Files that cannot be read may go further than an operator's recovery, unless the log's end is known.
        let may_go_further = epoch.forced.len() > self.entered.forced.len()
            && !self.is_named(cx)
            && !cx.files.kept_of(cx.ledger).is_empty();
        if may_go_further {
            tracing::warn!("ledger {} was recovered without this node's copy, which is set aside", cx.ledger);
            self.set_aside(cx)?;
        }
        let is_counted_on = epoch.members.iter().any(|member| member.disk == cx.me.disk);
        if self.log.is_empty() || (self.log.has_lost_its_end && !is_counted_on) {
            self.log.skip_to_epoch(epoch.number);
            return Ok(());
        }
        let last = end.min(self.log.last);
        let marks = if end == Time::MAX { self.marks() } else { Marks { saved: last, ..self.marks() } };
        self.append(&Batch { epoch: epoch.number, after: last, entries: Vec::new(), marks }, cx)
    }

    /// What a log that ends at `last` needs in order to end like this one. Saved entries are left
    /// out: they can be copied later.
    pub fn tail(&self, last: Time) -> Batch {
        let entries = self.log.unsaved().filter(|entry| entry.time() > last).cloned().collect();
        Batch { epoch: self.log.epoch, after: last.max(self.marks().saved), entries, marks: self.marks() }
    }

    /// Adds whatever is new in another member's tail. Both are prefixes of one log.
    pub fn extend(&mut self, mut tail: Batch, cx: &mut Context) -> io::Result<()> {
        let last = self.log.last;
        tail.entries.retain(|entry| entry.time() > last);
        tail.after = tail.after.max(last);
        // A gap may only be among saved entries. This tail was meant for an earlier life of the log.
        if tail.after > last.max(tail.marks.saved) {
            return Ok(());
        }
        tail.marks.horizon.join(self.marks().horizon);
        self.append(&tail, cx)
    }

    /// Gives a log that has no reservation the least one, which its tails then carry.
    pub fn ensure_a_reservation(&mut self, cx: &mut Context) -> io::Result<()> {
        if self.marks().reserved > Time::ZERO {
            return Ok(());
        }
        let marks = Marks { reserved: Time(1), ..self.marks() };
        self.extend(Batch { marks, ..self.tail(self.log.last) }, cx)
    }

    /// Syncs again in the same place, which changes nothing.
    pub fn time_a_sync(&mut self, cx: &mut Context) -> io::Result<()> {
        self.extend(self.tail(self.log.last), cx)
    }

    /// The size of its log and its tables.
    pub fn bytes(&self) -> u64 {
        let tables = self.receipts.tables().filter_map(|(end, name)| self.receipts.size_of(end, name));
        self.log.bytes() + tables.sum::<u64>()
    }

    /// Whether another node would need long to copy it.
    pub fn is_long_to_copy(&self, cx: &Context) -> bool {
        let pieces = self.receipts.tables().count() + self.log.bytes() as usize / cx.tuning.batch_bytes;
        pieces > cx.tuning.short_copy_pieces
    }

    pub fn has_all_receipts(&mut self) -> bool {
        self.receipts.gap(self.log.marks.horizon.forgotten).is_none()
    }

    /// What to copy next. Records come first: there are fewer, and followers may be waiting.
    pub fn gap(&mut self) -> Option<(Part, Stretch)> {
        let records = self.log.gap().map(|gap| (Part::Records, gap));
        records.or_else(|| Some((Part::Receipts, self.receipts.gap(self.log.marks.horizon.forgotten)?)))
    }

    /// The parts of `stretch` that it holds, oldest first.
    pub fn held(&self, part: Part, stretch: Stretch) -> Vec<Stretch> {
        match part {
            Part::Records => self.log.held(stretch).collect(),
            Part::Receipts => self.receipts.held(stretch).collect(),
        }
    }

    /// What to copy next, leaving out the `holes`.
    pub fn gap_outside(&mut self, holes: &[(Part, Stretch)]) -> Option<(Part, Stretch)> {
        if holes.is_empty() {
            return self.gap();
        }
        let Marks { saved, horizon, .. } = self.marks();
        let records = Stretch { after: horizon.trimmed, through: saved };
        let receipts = Stretch { after: horizon.forgotten, through: self.receipts.open().after };
        [(Part::Records, records), (Part::Receipts, receipts)].into_iter().find_map(|(part, needed)| {
            let holes = holes.iter().filter(|(own, _)| *own == part).map(|(_, hole)| hole.within(needed));
            let mut known = self.held(part, needed);
            known.extend(holes.filter(|hole| !hole.is_empty()));
            known.sort_unstable_by_key(|stretch| stretch.after);
            Some((part, gaps(needed, known.into_iter()).pop()?))
        })
    }

    pub fn is_writing_a_copy(&self, files: &Files) -> bool {
        !files.is_done(self.last_copy)
    }

    pub fn health(&mut self, cx: &Context) -> Health {
        let files = &*cx.files;
        Health {
            whole: self.gap().is_none() && !self.is_writing_a_copy(files),
            sync: files.syncs.quickest(),
            sync_timeout: files.sync_estimate.timeout(),
            is_slow: cx.speeds.is_slow(cx.now()),
            is_busy: cx.io.is_busy(),
            lateness: cx.speeds.wakeups.total(),
            room: files.room,
            is_cut_off: cx.is_cut_off(&self.entered),
        }
    }

    /// The newest piece of a stretch, if this replica holds it and knows that it was saved.
    pub fn piece(&mut self, part: Part, stretch: Stretch, cx: &mut Context) -> io::Result<Option<Piece>> {
        if stretch.is_empty() || stretch.through > self.marks().saved {
            return Ok(None);
        }
        if part == Part::Receipts {
            return self.receipts.piece(stretch, cx.files);
        }
        let share = if cx.io.is_busy() { PIECES_WHILE_BUSY } else { 1 };
        let newest = self.log.newest_of(stretch, cx.tuning.batch_bytes / share);
        let (entries, reached) = self.log.read(newest, usize::MAX, cx.files)?;
        Ok((!newest.is_empty() && reached == newest.through).then_some(Piece::Records(newest, entries)))
    }

    /// The oldest piece of a stretch, likewise. It is never a [`Piece::Table`], as members cut their tables differently.
    pub fn oldest_piece(
        &mut self,
        part: Part,
        stretch: Stretch,
        cx: &mut Context,
    ) -> io::Result<Option<Piece>> {
        if stretch.through > self.marks().saved {
            return Ok(None);
        }
        if part == Part::Receipts {
            let oldest = self.receipts.held(stretch).next().filter(|held| held.after == stretch.after);
            let found = oldest.map_or(Ok(None), |oldest| self.receipts.newest_of(oldest, cx.files))?;
            return Ok(found.map(|(stretch, receipts)| Piece::Receipts(stretch, receipts)));
        }
        let (entries, through) = self.log.read(stretch, cx.tuning.batch_bytes, cx.files)?;
        Ok((through > stretch.after).then_some(Piece::Records(Stretch { through, ..stretch }, entries)))
    }

    pub fn fill(&mut self, piece: Piece, cx: &mut Context) {
        match piece {
            Piece::Records(stretch, entries) => self.log.fill(stretch, entries, cx),
            // To write what has expired would make it seem not whole, and so be sent the same again.
            Piece::Receipts(stretch, _) if stretch.through <= self.log.marks.horizon.forgotten => return,
            Piece::Receipts(stretch, receipts) => self.receipts.fill(stretch, &receipts, cx),
            Piece::Table(frames) => self.receipts.fill_with_table(&frames, cx),
        }
        self.last_copy = cx.files.last_ticket();
        cx.files.measure_room(cx.map.settings.disk_reserve_bytes);
    }

    /// The end of the log goes last, so that whatever a crash leaves still says what it belongs to.
    pub fn discard(&mut self, cx: &mut Context) -> io::Result<()> {
        // An empty log must not pass for the one that an epoch, or a proposal, knew on this disk.
        if rules::holds(71) {
            cx.files.replace_disk_id(cx.ledger, cx.io)?;
            cx.me.disk = cx.files.disk_id(cx.ledger);
            self.write_epoch(cx);
        }
        let Replica { log, receipts, entered, is_blank, .. } = std::mem::take(self);
        self.log.epoch = log.epoch;
        self.entered = entered;
        self.is_blank = is_blank;
        receipts.discard(cx.files);
        cx.files.remove_ages(cx.ledger);
        cx.files.clear_unused(cx.ledger);
        log.discard(cx.files);
        Ok(())
    }

    /// Gives up a copy that the ledger has gone on without. Its files are kept, as they may be the last of their kind.
    pub fn set_aside(&mut self, cx: &mut Context) -> io::Result<()> {
        let tables = self.receipts.tables().map(|(_, name)| name);
        self.log.lengths().keys().copied().chain(tables).for_each(|name| cx.files.keep(name));
        self.discard(cx)?;
        *self = Replica::default();
        // Beside a newer log, whatever a crash left of it would pass for saved.
        cx.files.finish_chores()
    }
}

fn above(time: Time) -> (Bound<Time>, Bound<Time>) {
    (Bound::Excluded(time), Bound::Unbounded)
}

/// What is left of `needed` without `held`, which are in order and within it.
fn gaps(needed: Stretch, held: impl Iterator<Item = Stretch>) -> Vec<Stretch> {
    let mut after = needed.after;
    let end = Stretch { after: needed.through, ..needed };
    let between = held.chain([end]).map(|next| {
        let gap = Stretch { after, through: next.after };
        after = after.max(next.through);
        gap
    });
    between.filter(|gap| !gap.is_empty()).collect()
}
