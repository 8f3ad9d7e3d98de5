//! Sorts the entries of an ordered feed in bounded memory, by an external merge sort.
//!
//! Each sorted **batch** is a temporary table. No manifest lists it, so it goes when it is dropped, or after a crash.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use hence_disk::budget::Pacer;
use hence_lattice::{Family, Place, Span};

use crate::engine::{Cell, Engine, Fault, Mode, Reader, Result, RowKey, Rows, RunCursor, Slice};
use crate::layout::feed::combine::Entry;

/// So many batches are merged at a time. Each has a little read ahead, and one entry, in memory.
const WAYS: usize = 16;
/// Roughly what an entry takes in memory, apart from its bytes.
const BYTES_AN_ENTRY: usize = 64;

type Visitor<'v> = dyn FnMut(&[u8]) -> Result<()> + 'v;

/// Finds the `keep` greatest of the entries that it is given.
pub struct Sorter<'a> {
    engine: &'a Engine,
    place: Place,
    keep: u64,
    max_bytes: usize,
    entries: Vec<Entry>,
    bytes: usize,
    count: u64,
    /// Each with how often its entries have been merged. The most often come first.
    batches: Vec<(u32, Vec<Slice>)>,
}

impl<'a> Sorter<'a> {
    /// `place` is that of the feed.
    pub fn new(engine: &'a Engine, place: Place, keep: u64, max_bytes: usize) -> Sorter<'a> {
        Sorter {
            engine,
            place,
            keep,
            max_bytes,
            entries: Vec::new(),
            bytes: 0,
            count: 0,
            batches: Vec::new(),
        }
    }

    /// How many entries it will give.
    pub fn kept(&self) -> u64 {
        self.count.min(self.keep)
    }

    pub fn add(&mut self, entry: Entry) -> Result<()> {
        self.count += 1;
        self.bytes += weigh(&entry);
        self.entries.push(entry);
        if self.bytes > self.max_bytes {
            self.cut();
            if self.bytes > self.max_bytes / 2 {
                self.spill()?;
            }
        }
        Ok(())
    }

    /// Shows `visit` the entries that are kept, from the greatest.
    pub fn finish(mut self, visit: &mut Visitor) -> Result<()> {
        self.cut();
        if self.batches.is_empty() {
            return self.entries.iter().try_for_each(|entry| visit(&entry.0));
        }
        self.spill()?;
        while self.batches.len() > WAYS {
            self.merge_last()?;
        }
        merge(self.batches, self.keep, visit)
    }

    /// Sorts those in memory, and drops any that cannot be kept.
    fn cut(&mut self) {
        self.entries.sort_by(|a, b| b.cmp(a));
        self.entries.truncate(self.keep as usize);
        self.bytes = self.entries.iter().map(weigh).sum();
    }

    /// Writes those in memory, which have been cut.
    fn spill(&mut self) -> Result<()> {
        let entries = std::mem::take(&mut self.entries);
        self.bytes = 0;
        self.write(0, |visit| entries.into_iter().try_for_each(|entry| visit(&entry.0)))?;
        while self.batches.last_chunk::<WAYS>().is_some_and(|last| last[0].0 == last[WAYS - 1].0) {
            self.merge_last()?;
        }
        Ok(())
    }

    fn merge_last(&mut self) -> Result<()> {
        let (inputs, keep) = (self.batches.split_off(self.batches.len() - WAYS), self.keep);
        self.write(inputs[0].0 + 1, |visit| merge(inputs, keep, visit))
    }

    fn write(&mut self, merges: u32, entries: impl FnOnce(&mut Visitor) -> Result<()>) -> Result<()> {
        let (head, mut writer, mut count) =
            (RowKey::head(self.place, Family(0), ""), self.engine.writer(), 0u64);
        entries(&mut |entry| {
            count += 1;
            writer.push(head.with_part(&count.to_be_bytes()), Cell::Inline(entry))
        })?;
        self.batches.push((merges, writer.finish(&Span { first: self.place, last: self.place }.into())?));
        Ok(())
    }
}

fn weigh(entry: &Entry) -> usize {
    BYTES_AN_ENTRY + entry.0.len()
}

/// Shows `visit` the `keep` greatest entries of some batches.
fn merge(batches: Vec<(u32, Vec<Slice>)>, keep: u64, visit: &mut Visitor) -> Result<()> {
    let (reader, mut pacer) = (&Reader::new(Rows::default(), Mode::Scan), Pacer::default());
    let cursors = batches.into_iter().map(|(_, slices)| RunCursor::new(slices, reader));
    let mut cursors = cursors.collect::<Result<Vec<_>>>()?;
    let current = |cursor: &RunCursor| {
        let entry = cursor.current.as_ref().map(|row| row.value(reader)?.map(Entry).ok_or(Fault::Malformed));
        entry.transpose()
    };
    let mut heap = BinaryHeap::new();
    for (at, cursor) in cursors.iter().enumerate() {
        heap.extend(current(cursor)?.map(|entry| (entry, at)));
    }
    for _ in 0..keep {
        let Some(mut greatest) = heap.peek_mut() else { break };
        pacer.tick();
        visit(&greatest.0.0)?;
        let cursor = &mut cursors[greatest.1];
        cursor.advance(reader)?;
        match current(cursor)? {
            Some(next) => greatest.0 = next,
            None => _ = PeekMut::pop(greatest),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use hence_causal::Stamp;
    use hence_simnet::Random;

    use super::*;
    use crate::MemoryDisk;
    use crate::engine::RealDisk;
    use crate::layout::feed::combine::json_of;
    use crate::layout::feed::put_entry;

    /// Sorts random numbers that are padded to a length. Returns the most memory that this took.
    fn sort(engine: &Engine, (count, length): (usize, usize), keep: usize, max_bytes: usize) -> u64 {
        let mut random = Random::new(1);
        let mut numbers = Vec::from_iter((0..count).map(|_| random.below(count)));
        let (json, mut sorted) =
            (|number: usize| format!("\"{number:0length$}\""), Vec::with_capacity(count));
        let heap = allocation_counter::measure(|| {
            let mut sorter = Sorter::new(engine, Place(7), keep as u64, max_bytes);
            for &number in &numbers {
                let mut bytes = Vec::new();
                put_entry(&mut bytes, Stamp(1), json(number).as_bytes());
                sorter.add(Entry(bytes.into())).unwrap();
            }
            assert_eq!(sorter.kept(), count.min(keep) as u64);
            let number =
                |entry: &[u8]| serde_json::from_slice::<&str>(json_of(entry)).unwrap().parse::<usize>();
            let mut visit = |entry: &[u8]| {
                sorted.push(number(entry).unwrap());
                Ok(())
            };
            sorter.finish(&mut visit).unwrap();
        });
        numbers.sort_unstable_by(|a, b| b.cmp(a));
        assert!(sorted[..] == numbers[..count.min(keep)]);
        heap.bytes_max
    }

    #[test]
    fn any_number_of_batches_give_the_greatest_entries_and_leave_no_file() {
        let disk = MemoryDisk::default();
        let engine = Engine::open(&disk, 1 << 20).unwrap();
        let names = disk.names();
        for (count, keep) in
            [0, 5, 170, 171, 3000, 5600].into_iter().flat_map(|it| [1, 8, 100, 9999].map(|keep| (it, keep)))
        {
            sort(&engine, (count, 20), keep, 1000);
            assert_eq!(disk.names(), names);
        }
    }

    #[test]
    fn the_memory_does_not_depend_on_the_feeds_size() {
        let folder = tempfile::tempdir().unwrap();
        let engine = Engine::open(&RealDisk(folder.path().into()), 1 << 20).unwrap();
        let bytes = sort(&engine, (40_000, 1000), usize::MAX, 2 << 20);
        assert!(bytes < 12 << 20, "40 MB took {bytes} bytes");
    }
}
