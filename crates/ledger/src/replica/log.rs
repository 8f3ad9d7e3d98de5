//! A ledger's entries on one disk.
//!
//! The log is a sequence of batches, each of which names the entry that it follows. One that
//! follows an earlier entry than the last cuts the log back; one that follows a later entry leaves
//! a gap. Loading replays the same batches through the same code.
//!
//! Damage loses a frame or the rest of a file, and perhaps a batch that cut the log. The void entries
//! stay void: no time is stamped twice, so the next batch that is read cannot follow one of them.
//! It follows an earlier entry, and cuts them again, or a later one, and a gap between two epochs drops
//! whatever was not known to be saved.
//!
//! If no batch follows, the log has lost its end, and must not pass for a shorter one. A
//! torn last write looks much the same, but was never acknowledged. Three things show that bytes were
//! synced, and so tell damage from a torn write: a checksum that holds, a sound frame further on, and
//! the segment's **watermark**, which is written after each sync and before each acknowledgement. A
//! disk that has lost the end of a log takes a new id, and recovery then treats it as a replacement.
//! If the disk only failed to read, that can be undone: see [`reread`](super::reread).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::map::{End, Epoch};
use hence_wire::message::replicate::{Batch, Entry, Marks, Stretch};

use super::files::Files;
use super::frames::{self, Kind, Name};
use super::segments::Segments;
use super::{above, gaps};
use crate::context::Context;

/// Small batches share an extent until it is this long, which keeps the index small.
const EXTENT_BYTES: u64 = 64 << 10;
/// However large they are, entries stay in memory for as long as it usually takes to publish them.
const PUBLISHED_WITHIN: Duration = Duration::from_millis(20);
/// Followers and fetches fall this far behind under load, when decoding batches again would delay commits most.
const WANTED_WITHIN: Duration = Duration::from_secs(3);
/// Entries that are older stay only while all of them take less than this.
const QUIET_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct Log {
    /// Gaps aside, this log is a prefix of that epoch's leader's.
    pub epoch: u64,
    pub marks: Marks,
    /// The reservation before the last. One batch is in flight at a time, so all three members had synced it.
    pub confirmed: Time,
    pub last: Time,
    /// By the end of their stretch. They never overlap.
    extents: BTreeMap<Time, Extent>,
    segments: Segments,
    /// Every entry after `recent_after`. That is all the unsaved ones, and some more. Their times and weights
    /// are kept beside them, as searching through the pointers was the top cost outside the kernel.
    recent: VecDeque<Recent>,
    recent_after: Time,
    recent_bytes: usize,
    /// Known to have no gap above the horizon.
    complete: bool,
    /// The log once went further than its last batch that can be read.
    pub has_lost_its_end: bool,
    /// What the disk failed to read of each segment, when the log was loaded.
    pub unread: BTreeMap<Name, Vec<Range<u64>>>,
}

struct Recent {
    time: Time,
    weight: usize,
    entry: Arc<Entry>,
}

/// Where the entries of a stretch are.
#[derive(Clone)]
struct Extent {
    stretch: Stretch,
    file: Name,
    bytes: Range<u64>,
}

impl Log {
    /// Reads a log from those of `names` that are its files, and removes any that add nothing to it.
    pub fn load(names: &[Name], cx: &mut Context) -> io::Result<Log> {
        let (log, unused) = Log::read_files(names, cx.files, cx.tuning.recent_bytes)?;
        // This comes before anything is removed, so that no crash can hide the loss.
        if log.has_lost_its_end && rules::holds(20) {
            tracing::warn!(
                "ledger {} has lost the end of its log here, and relies on other nodes",
                cx.ledger
            );
            if !log.unread.is_empty() && rules::holds(540) {
                cx.files.doubt_disk_id(cx.ledger, cx.io);
            } else {
                cx.files.replace_disk_id(cx.ledger, cx.io)?;
            }
        }
        for name in unused.into_iter().filter(|name| names.contains(name)) {
            // What lies beyond the end that is left may be the last copy of it.
            if log.has_lost_its_end && name.kind == Kind::Copy {
                cx.files.keep(name);
            }
            // A watermark may be all that shows the damage to the next start.
            let is_evidence = log.has_lost_its_end || cx.files.must_keep(name.with_kind(Kind::Log));
            if is_evidence { cx.files.leave(name) } else { cx.files.remove(name) }
        }
        Ok(log)
    }

    /// Returns the log that its files hold, and those that add nothing to it.
    pub(super) fn read_files(
        names: &[Name],
        files: &mut Files,
        recent_bytes: usize,
    ) -> io::Result<(Log, Vec<Name>)> {
        let (mut log, mut unused) = (Log::default(), Vec::new());
        let segments = names.iter().filter(|name| matches!(name.kind, Kind::Log | Kind::Watermark));
        for segment in segments.map(|name| name.with_kind(Kind::Log)).collect::<BTreeSet<_>>() {
            if !log.load_segment(segment, names, files, recent_bytes)? {
                unused.extend([segment, segment.with_kind(Kind::Watermark)]);
            }
        }
        for &copy in names.iter().filter(|name| name.kind == Kind::Copy) {
            if !log.load_copy(copy, files)? {
                unused.push(copy);
            }
        }
        // Only saved entries can be copied again. A log that has lost others ends before them, or
        // it could be the longest of all and yet have no tail to give.
        let unsaved = Stretch { after: log.marks.saved, through: log.last };
        if !gaps(unsaved, log.held(unsaved)).is_empty() {
            log.cut(unsaved.after);
            log.last = unsaved.after;
            log.has_lost_its_end = true;
        }
        Ok((log, unused))
    }

    /// Replays every batch of a segment that can be read, and returns whether there were any.
    fn load_segment(
        &mut self,
        name: Name,
        names: &[Name],
        files: &mut Files,
        recent_bytes: usize,
    ) -> io::Result<bool> {
        let watermark = name.with_kind(Kind::Watermark);
        let mut synced = if names.contains(&watermark) { files.read_watermark(watermark)? } else { 0 };
        let exists = names.contains(&name);
        let bytes = if exists { files.read_whole(name)? } else { Vec::new() };
        let unread = if exists { files.unread() } else { Vec::new() };
        let (mut end, mut damaged_at) = (0, None);
        for (range, body) in name.framing().frames_past_damage(&bytes) {
            synced = synced.max(range.end);
            let Some(batch) = decode(body) else { continue };
            if range.start > end {
                damaged_at.get_or_insert(end);
            }
            end = range.end;
            self.apply(&batch, name, range, Some(recent_bytes));
            self.segments.note(name, &batch, end);
        }
        // A watermark may be stale, unread or gone, so a next frame that cannot be read may have been synced.
        let is_end_unknown = name.framing().may_reach(&unread, end, &bytes);
        if end < synced || is_end_unknown {
            damaged_at.get_or_insert(end);
            self.has_lost_its_end = true;
        }
        match damaged_at {
            Some(at) if exists => files.note_damage(name, format_args!("byte {at} is unreadable")),
            Some(_) => files.note_damage(watermark, format_args!("its segment of {synced} bytes is missing")),
            None => {}
        }
        // A crash may have come between a sync and its watermark. That batch counts from now on.
        if end > 0 && !(is_end_unknown && names.contains(&watermark)) {
            files.write_watermark(name, synced)?;
        }
        self.unread.extend((!unread.is_empty()).then_some((name, unread)));
        Ok(end > 0)
    }

    /// Takes the entries of a copy, and returns whether any were lacking.
    fn load_copy(&mut self, name: Name, files: &mut Files) -> io::Result<bool> {
        let Some((range, batch)) = batches(name, &files.read_whole(name)?).next() else {
            files.note_damage(name, "its records are unreadable");
            return Ok(false);
        };
        let end = range.end;
        let is_used = self.apply_copy(&batch, name, range);
        if is_used {
            self.segments.note(name, &batch, end);
        }
        Ok(is_used)
    }

    /// Takes what can be read of one more segment or copy into a log that is never written, and changes no file.
    /// Any of a log's segments may be replayed so, in order, since to leave one out is no worse than damage.
    pub fn replay(&mut self, name: Name, files: &mut Files) -> io::Result<()> {
        let bytes = files.read_whole(name)?;
        for (range, body) in name.framing().frames_past_damage(&bytes) {
            decode(body).into_iter().for_each(|batch| self.apply(&batch, name, range.clone(), None));
        }
        Ok(())
    }

    /// Takes a log that has lost its end into a later epoch, and writes nothing. A batch that said where it now ends
    /// would cut off the rest, should that be read again.
    pub fn skip_to_epoch(&mut self, epoch: u64) {
        self.cut(self.marks.saved);
        self.last = self.marks.saved;
        self.epoch = epoch;
    }

    /// Where its own epoch ended, if `epoch` is a later one. It is `Time::MAX` if the log has only been handed over since.
    pub fn end_before(&self, epoch: &Epoch) -> Option<Time> {
        let ends = epoch.ends.get(..epoch.number.checked_sub(self.epoch)? as usize);
        let end = ends
            .map_or(Some(self.marks.saved), |ends| (!ends.is_empty()).then(|| End::cut(ends, self.last)))?;
        let forced = epoch.forced.iter().filter(|(number, _)| *number >= self.epoch);
        Some(forced.fold(end, |end, &(_, forced)| end.min(forced)))
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Returns once the batch is synced.
    pub fn append(&mut self, batch: &Batch, cx: &mut Context) -> io::Result<()> {
        let (file, bytes) = self.segments.write(batch, cx)?;
        self.apply(batch, file, bytes, Some(cx.tuning.recent_bytes));
        Ok(())
    }

    fn apply(&mut self, batch: &Batch, file: Name, bytes: Range<u64>, recent_limit: Option<usize>) {
        if batch.after > self.last {
            // The gap may be a lost segment, and that may have cut off what was not yet saved.
            // Only a new epoch does that, so within one the later batch can say what was (rule 320).
            let vouched = if batch.epoch == self.epoch { batch.marks.saved } else { Time::ZERO };
            self.cut(self.marks.saved.max(vouched));
            self.recent.clear();
            (self.recent_after, self.recent_bytes, self.complete) = (batch.after, 0, false);
        } else if batch.after < self.last {
            self.cut(batch.after);
        }
        self.has_lost_its_end = false;
        self.epoch = batch.epoch;
        self.last = batch.entries.last().map_or(batch.after, |entry| entry.time());
        self.marks.saved = self.marks.saved.max(batch.marks.saved);
        if batch.marks.reserved > self.marks.reserved {
            self.confirmed = std::mem::replace(&mut self.marks.reserved, batch.marks.reserved);
        }
        self.marks.horizon.join(batch.marks.horizon);

        let mut extent = Extent { stretch: Stretch { after: batch.after, through: self.last }, file, bytes };
        if !extent.stretch.is_empty() {
            if let Some(previous) = self.extents.last_entry().filter(|last| last.get().leads_into(&extent)) {
                let previous = previous.remove();
                (extent.stretch.after, extent.bytes.start) = (previous.stretch.after, previous.bytes.start);
            }
            self.extents.insert(self.last, extent);
        }

        for entry in &batch.entries {
            let weight = entry.weight();
            self.recent_bytes += weight;
            self.recent.push_back(Recent { time: entry.time(), weight, entry: entry.clone() });
        }
        let Some(recent_limit) = recent_limit else { return };
        let published = self.marks.saved - PUBLISHED_WITHIN;
        // The reservation keeps up with the clock while nothing is written.
        let unwanted = published.min(self.marks.reserved - WANTED_WITHIN);
        while self.recent_bytes > recent_limit.min(QUIET_BYTES)
            && let through = if self.recent_bytes > recent_limit { published } else { unwanted }
            && let Some(oldest) = self.recent.pop_front_if(|it| it.time <= through)
        {
            self.recent_after = oldest.time;
            self.recent_bytes -= oldest.weight;
        }
    }

    fn cut(&mut self, last: Time) {
        let beyond = self.extents.split_off(&Time(last.0 + 1));
        if let Some(mut extent) = beyond.into_values().next().filter(|extent| extent.stretch.after < last) {
            extent.stretch.through = last;
            self.extents.insert(last, extent);
        }
        while let Some(void) = self.recent.pop_back_if(|it| it.time > last) {
            self.recent_bytes -= void.weight;
        }
        self.recent_after = self.recent_after.min(last);
    }

    /// Takes saved entries that another node has sent, if they fit a gap.
    pub fn fill(&mut self, stretch: Stretch, entries: Vec<Arc<Entry>>, cx: &mut Context) {
        let marks = Marks { saved: stretch.through, ..Marks::default() };
        let batch = Batch { epoch: self.epoch, after: stretch.after, entries, marks };
        let (name, mut bytes) = (cx.files.new_name(cx.ledger, Kind::Copy), Vec::new());
        name.framing().append(&batch, &mut bytes);
        if self.apply_copy(&batch, name, 0..bytes.len() as u64) {
            self.segments.note(name, &batch, bytes.len() as u64);
            cx.files.put(name, bytes);
        }
    }

    fn apply_copy(&mut self, batch: &Batch, file: Name, bytes: Range<u64>) -> bool {
        let stretch = Stretch { after: batch.after, through: batch.marks.saved };
        if stretch.through > self.marks.saved {
            return false;
        }
        // After a restart, the sound start of a damaged segment may hold some of the same entries.
        let missing = gaps(stretch, self.held(stretch));
        for &stretch in &missing {
            self.extents.insert(stretch.through, Extent { stretch, file, bytes: bytes.clone() });
        }
        !missing.is_empty()
    }

    /// How much of each file a restart is expected to read, in the order that it would.
    pub fn lengths(&self) -> &BTreeMap<Name, u64> {
        self.segments.lengths()
    }

    /// The segments whose last entries were dropped, as no batch that could be read said that they were saved.
    pub fn cut_segments(&self) -> impl Iterator<Item = Name> {
        let is_held =
            |time: Time| self.extents.range(time..).next().is_some_and(|(_, it)| it.stretch.contains(time));
        let with_entries = self.segments.newest().iter().filter(|(_, newest)| **newest > Time::ZERO);
        with_entries.filter(move |(_, newest)| !is_held(**newest)).map(|(&name, _)| name)
    }

    /// The size of its files, less what is only prepared.
    pub fn bytes(&self) -> u64 {
        self.lengths().values().sum()
    }

    /// Writes again whatever a restart could lose by stopping at byte `end` of `file`, knowing only
    /// that entries through `saved` were saved. What cannot be read any more becomes a gap.
    pub fn rescue(&mut self, file: Name, end: u64, saved: Time, cx: &mut Context) -> io::Result<()> {
        cx.files.note_damage(file, format_args!("byte {end} is unreadable"));
        self.segments.end_at(file, end, cx.files);
        if file.kind == Kind::Log {
            let entries: Vec<_> = self.unsaved().cloned().collect();
            let after = if entries.is_empty() { self.last } else { self.marks.saved };
            self.append(&Batch { epoch: self.epoch, after, entries, marks: self.marks }, cx)?;
        }
        let is_lost = |at: &&Extent| {
            let in_doubt = at.file.kind == Kind::Log && at.file <= file && at.stretch.through > saved;
            (at.file == file && at.bytes.end > end) || (file.kind == Kind::Log && in_doubt)
        };
        let lost = self.extents.values().filter(is_lost).map(|at| at.stretch);
        let mut lost: VecDeque<Stretch> = lost.filter(|lost| lost.through <= self.marks.saved).collect();
        let mut copies: Vec<(Stretch, Vec<Arc<Entry>>, usize)> = Vec::new();
        while let Some(stretch) = lost.pop_front() {
            let (entries, reached) = self.read(stretch, usize::MAX, cx.files)?;
            self.complete = false;
            if reached < stretch.through {
                lost.extend(self.held(stretch));
                continue;
            }
            self.extents.extract_if(Time(stretch.after.0 + 1)..=stretch.through, |_, _| true).for_each(drop);
            let weight = entries.iter().map(|entry| entry.weight()).sum();
            match copies.last_mut() {
                Some((run, all, bytes)) if run.through == stretch.after && *bytes < cx.tuning.batch_bytes => {
                    (run.through, *bytes) = (stretch.through, *bytes + weight);
                    all.extend(entries);
                }
                _ => copies.push((stretch, entries, weight)),
            }
        }
        copies.into_iter().for_each(|(stretch, entries, _)| self.fill(stretch, entries, cx));
        Ok(())
    }

    /// The parts of `stretch` that this log holds, oldest first.
    pub fn held(&self, stretch: Stretch) -> impl Iterator<Item = Stretch> {
        let parts = self.extents.range(above(stretch.after)).map(move |(_, at)| at.stretch.within(stretch));
        parts.take_while(|part| !part.is_empty())
    }

    /// The newest stretch that it ought to hold and does not.
    pub fn gap(&mut self) -> Option<Stretch> {
        if self.complete {
            return None;
        }
        let needed = Stretch { after: self.marks.horizon.trimmed, through: self.marks.saved };
        let gap = gaps(needed, self.held(needed)).pop();
        // A hole among the entries that are not yet saved becomes a gap once they are.
        let unsaved = Stretch { after: needed.through, through: self.last };
        self.complete = gap.is_none() && gaps(unsaved, self.held(unsaved)).is_empty();
        gap
    }

    /// The entries that are not known to be saved.
    pub fn unsaved(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.recent_from(self.marks.saved).map(|it| &it.entry)
    }

    /// Whether reading what it has at this time needs no disk.
    pub fn is_in_memory(&self, time: Time) -> bool {
        time > self.recent_after
    }

    /// The weight of the entries that [`Log::read`] has just returned. It goes through their ids only if it has not before.
    pub fn weigh(&self, entries: &[Arc<Entry>]) -> usize {
        match entries.first().map(|first| first.time()).filter(|&first| self.is_in_memory(first)) {
            Some(first) => self.recent_from(Time(first.0 - 1)).take(entries.len()).map(|it| it.weight).sum(),
            None => entries.iter().map(|entry| entry.weight()).sum(),
        }
    }

    fn recent_from(&self, after: Time) -> impl Iterator<Item = &Recent> {
        self.recent.range(self.recent.partition_point(|it| it.time <= after)..)
    }

    /// Reads the start of `stretch`, as far as a gap or about `limit` bytes. Returns the entries
    /// and the time that they are complete through.
    pub fn read(
        &mut self,
        stretch: Stretch,
        limit: usize,
        files: &mut Files,
    ) -> io::Result<(Vec<Arc<Entry>>, Time)> {
        let (mut entries, mut bytes, mut reached) = (Vec::new(), 0, stretch.after);
        while reached < stretch.through.min(self.recent_after) {
            let next = self.extents.range(above(reached)).next().map(|(_, extent)| extent.clone());
            let Some(extent) = next.filter(|extent| extent.stretch.after <= reached && bytes < limit) else {
                return Ok((entries, reached));
            };
            let contents = files.read(extent.file, extent.bytes.clone())?;
            let Some(found) = extent.entries(&contents) else {
                files.note_damage(extent.file, format_args!("bytes {:?} are unreadable", extent.bytes));
                self.extents.remove(&extent.stretch.through);
                self.extents.extend(extent.sound_parts(&contents).map(|part| (part.stretch.through, part)));
                self.complete = false;
                continue;
            };
            let wanted = extent.stretch.within(Stretch { after: reached, ..stretch });
            entries.extend(found.into_iter().filter(|entry| wanted.contains(entry.time())));
            (bytes, reached) = (bytes + extent.length(), wanted.through);
        }
        for Recent { time, weight, entry } in
            self.recent_from(reached).take_while(|it| it.time <= stretch.through)
        {
            if bytes >= limit {
                return Ok((entries, reached));
            }
            (bytes, reached) = (bytes + weight, *time);
            entries.push(entry.clone());
        }
        Ok((entries, stretch.through))
    }

    /// The end of `stretch`, back to a gap or about `limit` bytes.
    pub fn newest_of(&self, stretch: Stretch, limit: usize) -> Stretch {
        let (mut after, mut bytes) = (stretch.through, 0);
        while after > stretch.after
            && bytes < limit
            && let Some((_, extent)) = self.extents.range(after..).next()
            && extent.stretch.contains(after)
        {
            (after, bytes) = (extent.stretch.after, bytes + extent.length());
        }
        stretch.within(Stretch { after, ..stretch })
    }

    /// Gives up the files that hold nothing after `through`, and returns the newest entry's time in them.
    pub fn trim(&mut self, through: Time, files: &mut Files) -> Time {
        let removed = self.segments.trim(through, files);
        if !removed.is_empty() {
            self.extents.retain(|_, extent| !removed.contains_key(&extent.file));
        }
        removed.into_values().max().unwrap_or_default()
    }

    pub fn discard(self, files: &mut Files) {
        self.segments.discard(files);
    }
}

impl Extent {
    fn length(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }

    fn leads_into(&self, next: &Extent) -> bool {
        // A cut is a batch of its own, so bytes that adjoin hold no void entries between them.
        self.file == next.file
            && self.bytes.end == next.bytes.start
            && self.stretch.through == next.stretch.after
            && next.bytes.end - self.bytes.start <= EXTENT_BYTES
    }

    /// `None` if the bytes are not as they were written.
    fn entries(&self, bytes: &[u8]) -> Option<Vec<Arc<Entry>>> {
        let (mut entries, mut end) = (Vec::new(), 0);
        for (range, batch) in batches(self.file, bytes) {
            entries.extend(batch.entries);
            end = range.end as usize;
        }
        (end == self.length()).then_some(entries)
    }

    /// An extent for each of its batches that is sound. No other node may have them.
    fn sound_parts(&self, bytes: &[u8]) -> impl Iterator<Item = Extent> {
        self.file.framing().frames_past_damage(bytes).filter_map(|(range, body)| {
            let batch = decode(body)?;
            let stretch = Stretch { after: batch.after, through: batch.entries.last()?.time() };
            let bytes = self.bytes.start + range.start..self.bytes.start + range.end;
            let part = Extent { stretch: stretch.within(self.stretch), file: self.file, bytes };
            (!part.stretch.is_empty()).then_some(part)
        })
    }
}

/// Returns a file's batches and where they lie, as far as the first that cannot be read.
pub(super) fn batches(name: Name, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, Batch)> {
    name.framing().frames(bytes).map_while(|(range, body)| Some((range, decode(body)?)))
}

fn decode(body: &[u8]) -> Option<Batch> {
    frames::decode(body).filter(|batch: &Batch| is_in_order(batch.after, &batch.entries))
}

/// Tells whether entries follow `after` and then each other, as every leader's do.
pub fn is_in_order(after: Time, entries: &[Arc<Entry>]) -> bool {
    std::iter::once(after)
        .chain(entries.iter().map(|entry| entry.time()))
        .is_sorted_by(|earlier, later| earlier < later)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_among_unsaved_entries_is_a_gap_once_they_are_saved() {
        let (mut log, stretch) =
            (Log::default(), |after, through| Stretch { after: Time(after), through: Time(through) });
        let file = Name { ledger: 0, kind: Kind::Log, sequence: 0, salt: 0 };
        for stretch in [stretch(0, 1), stretch(2, 3)] {
            log.extents.insert(stretch.through, Extent { stretch, file, bytes: 0..0 });
        }
        log.last = Time(3);
        log.marks.saved = Time(1);
        assert_eq!(log.gap(), None);
        log.marks.saved = Time(3);
        assert_eq!(log.gap(), Some(stretch(1, 2)));
    }
}
