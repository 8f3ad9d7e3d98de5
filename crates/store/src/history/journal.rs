//! Records, packed for as long as a store keeps them in memory.
//!
//! A write is one [`Change`], and one [`Touch`] for each of its ids. Both lie in order in immutable **chunks**, which
//! reads, folds and surveys share. So to take in a record allocates nothing, and to hand a million of them to another
//! thread, or to let go of them, is a step for each chunk.

use std::collections::VecDeque;
use std::ops::{AddAssign, Sub};
use std::sync::Arc;

use hence_causal::{Stamp, Time, assert_rule};
use hence_lattice::{Family, Kind, Op, Origin, Record, Text};

use crate::layout::{self, Delta};

/// A touch's number is its chunk's, and then this many bits for its position there.
const POSITION_BITS: u32 = 10;
/// A chunk is let go only as a whole, so one that holds large values ends at this weight.
const MAX_CHUNK_WEIGHT: usize = 256 << 10;
/// A view holds this many with no allocation.
const MAX_SHORT_REFERENCES: usize = 2;
/// A fold takes twice this to sort a touch, but only one of several generations is folded at a time.
const SORTING_BYTES: usize = 16;

/// The stamp of a record that no ledger has made, and which may come after any other.
pub const UNSTAMPED: Stamp = Stamp(0);

/// How much some records amount to.
#[derive(Clone, Copy, Default)]
pub struct Size {
    /// Roughly the memory that they take.
    pub weight: usize,
    /// What fan-outs add to that once they are folded.
    pub spread: usize,
}

impl AddAssign for Size {
    fn add_assign(&mut self, other: Size) {
        self.weight += other.weight;
        self.spread += other.spread;
    }
}

impl Sub for Size {
    type Output = Size;
    fn sub(self, other: Size) -> Size {
        Size { weight: self.weight - other.weight, spread: self.spread - other.spread }
    }
}

/// A write, without its ids. Each chunk that has some of those has a copy.
#[derive(Clone)]
pub struct Change {
    pub family: Family,
    op: Op,
    origin: SharedIfLong,
    /// The size of all earlier writes.
    before: Size,
}

/// A record may have very many writes, and its view hundreds of references.
#[derive(Clone)]
enum SharedIfLong {
    Short(Origin),
    Shared(Arc<Origin>),
}

impl SharedIfLong {
    /// As much of a record's origin as its writes need. Only sets, versions and dates ask what a writer had seen.
    fn of(Record { origin, writes }: &Record) -> SharedIfLong {
        if !writes.iter().any(|write| {
            matches!(write.family.kind(), Kind::Set | Kind::Versions) || write.op.date().is_some()
        }) {
            SharedIfLong::Short(origin.without_view())
        } else if origin.view.references().len() <= MAX_SHORT_REFERENCES {
            SharedIfLong::Short(origin.clone())
        } else {
            SharedIfLong::Shared(Arc::new(origin.clone()))
        }
    }

    #[inline]
    fn get(&self) -> &Origin {
        match self {
            SharedIfLong::Short(origin) => origin,
            SharedIfLong::Shared(origin) => origin,
        }
    }
}

impl Change {
    #[inline]
    pub fn delta(&self) -> Delta<'_> {
        Delta { op: &self.op, origin: self.origin.get() }
    }

    #[inline]
    pub fn time(&self) -> Time {
        self.origin.get().stamp.time()
    }
}

/// A change's part in one key.
#[derive(Clone)]
pub struct Touch {
    pub id: Text,
    /// The position of its change in the chunk.
    pub change: u16,
    /// Some bits of the key's hash, and how far back the previous touch of its [chain](super::chains) is.
    pub(super) tag: u16,
    pub(super) back: u32,
}

#[derive(Clone)]
pub struct Chunk {
    touches: Arc<[Touch]>,
    changes: Arc<[Change]>,
}

/// Touches in order of stamp. Their numbers rise, with a gap after each chunk that ends early.
#[derive(Default)]
pub struct Journal {
    /// The number of its first touch. The chunk that this lies in may have earlier ones, which do not count.
    first: u64,
    closed: VecDeque<Chunk>,
    /// The chunk that is being filled.
    touches: Vec<Touch>,
    changes: Vec<Change>,
    /// The size of all that it has ever taken in.
    pub total: Size,
    last_stamp: Option<Stamp>,
}

fn position(number: u64) -> usize {
    (number % (1 << POSITION_BITS)) as usize
}

impl Journal {
    /// The number that the next touch will have.
    #[inline]
    pub fn end(&self) -> u64 {
        self.start_of(self.closed.len()) + self.touches.len() as u64
    }

    /// The stamp of the last record that was pushed.
    pub fn last_stamp(&self) -> Option<Stamp> {
        self.last_stamp
    }

    #[inline]
    fn start_of(&self, chunk: usize) -> u64 {
        ((self.first >> POSITION_BITS) + chunk as u64) << POSITION_BITS
    }

    #[inline]
    fn chunk_of(&self, number: u64) -> usize {
        ((number >> POSITION_BITS) - (self.first >> POSITION_BITS)) as usize
    }

    #[inline]
    fn chunk(&self, chunk: usize) -> (&[Touch], &[Change]) {
        self.closed.get(chunk).map_or((&self.touches, &self.changes), |it| (&it.touches, &it.changes))
    }

    /// The touches of each chunk, and the changes that they refer to.
    pub fn chunks(&self) -> impl Iterator<Item = (&[Touch], &[Change])> {
        (0..=self.closed.len()).map(|chunk| {
            let (touches, changes) = self.chunk(chunk);
            (&touches[if chunk == 0 { position(self.first) } else { 0 }..], changes)
        })
    }

    /// A touch that it still has. To find it does not read it.
    #[inline]
    pub fn touch(&self, number: u64) -> &Touch {
        &self.chunk(self.chunk_of(number)).0[position(number)]
    }

    /// A touch that it still has, and its change.
    #[inline]
    pub fn get(&self, number: u64) -> (&Touch, &Change) {
        let (touches, changes) = self.chunk(self.chunk_of(number));
        let touch = &touches[position(number)];
        (touch, &changes[usize::from(touch.change)])
    }

    /// Takes in some records, in order.
    pub fn extend<'a>(&mut self, records: impl IntoIterator<Item = &'a Arc<Record>>) {
        self.extend_with(records, |_, _, _| {});
    }

    /// Takes in some records, and shows `link` the new touches, some at a time, with the number of the first.
    pub(super) fn extend_with<'a>(
        &mut self,
        records: impl IntoIterator<Item = &'a Arc<Record>>,
        mut link: impl FnMut(u64, &mut [Touch], &[Change]),
    ) {
        let mut linked = self.end();
        for record in records {
            let (stamp, origin) = (record.stamp(), SharedIfLong::of(record));
            let mut references = size_of_val(origin.get().view.references());
            if stamp != UNSTAMPED {
                let is_new = self.last_stamp.replace(stamp) < Some(stamp);
                assert_rule!(12, is_new, "a store takes each record once, in order");
            }
            for write in record.writes.iter().filter(|write| layout::counts(write)) {
                let (before, mut is_here) = (self.total, false);
                let weight = size_of::<Change>() + write.op.weight() + std::mem::take(&mut references);
                self.total += Size { weight, spread: write.spread() };
                for id in write.ids.iter().filter(|id| layout::fits(id)) {
                    if !std::mem::replace(&mut is_here, true) {
                        let origin = origin.clone();
                        self.changes.push(Change {
                            family: write.family,
                            op: write.op.clone(),
                            origin,
                            before,
                        });
                    }
                    self.total.weight += size_of::<Touch>() + SORTING_BYTES + id.len();
                    let change = self.changes.len() as u16 - 1;
                    self.touches.push(Touch { id: id.clone(), change, tag: 0, back: 0 });
                    // A large op counts from the next write on, or its fan-out would have a chunk for each id.
                    if self.touches.len() == 1 << POSITION_BITS
                        || before.weight - self.changes[0].before.weight > MAX_CHUNK_WEIGHT
                    {
                        link(linked, &mut self.touches[position(linked)..], &self.changes);
                        self.close();
                        linked = self.end();
                        is_here = false;
                    }
                }
            }
        }
        link(linked, &mut self.touches[position(linked)..], &self.changes);
    }

    /// Adds a copy of another journal's touch, and returns its number. Copies are in no order, and must fit in one chunk.
    pub(super) fn push_copy(&mut self, (touch, change): (&Touch, &Change)) -> u64 {
        assert!(self.touches.len() + 1 < 1 << POSITION_BITS, "copies fit in one chunk");
        self.touches.push(Touch { change: self.changes.len() as u16, ..touch.clone() });
        self.changes.push(change.clone());
        self.end() - 1
    }

    /// The memory that it takes apart from its closed chunks, which others share.
    pub(super) fn own_weight(&self) -> usize {
        self.closed.len() * size_of::<Chunk>()
            + size_of_val(&self.touches[..])
            + size_of_val(&self.changes[..])
    }

    /// Ends the chunk that is being filled and frees its buffers, so that all can be let go if no more comes.
    pub(super) fn seal(&mut self) {
        self.close();
        self.touches = Vec::new();
        self.changes = Vec::new();
    }

    fn close(&mut self) {
        if !self.touches.is_empty() {
            let (touches, changes) = (self.touches.drain(..).collect(), self.changes.drain(..).collect());
            self.closed.push_back(Chunk { touches, changes });
        }
    }

    /// The number of the first touch above `time`, or else its end.
    pub fn first_after(&self, time: Time) -> u64 {
        let chunk =
            self.closed.partition_point(|it| it.changes.last().is_none_or(|last| last.time() <= time));
        let (touches, changes) = self.chunk(chunk);
        let position = touches.partition_point(|touch| changes[usize::from(touch.change)].time() <= time);
        self.first.max(self.start_of(chunk) + position as u64)
    }

    /// The size of the records from the one that begins with this touch.
    pub fn size_from(&self, number: u64) -> Size {
        self.total - if number < self.end() { self.get(number).1.before } else { self.total }
    }

    /// The size of the records that it has.
    pub fn size(&self) -> Size {
        self.size_from(self.first)
    }

    /// A journal of its records in `after < time <= through`.
    pub fn between(&self, after: Time, through: Time) -> Journal {
        let (first, end) = (self.first_after(after), self.first_after(through));
        let (touches, changes) = self.chunk(self.chunk_of(end));
        let touches = touches[..position(end)].to_vec();
        let changes = changes[..touches.last().map_or(0, |last| usize::from(last.change) + 1)].to_vec();
        let closed =
            VecDeque::from_iter(self.closed.range(self.chunk_of(first)..self.chunk_of(end)).cloned());
        let last = changes.last().or_else(|| closed.back()?.changes.last());
        let (last_stamp, total) = (last.map(|it| it.origin.get().stamp), self.total - self.size_from(end));
        Journal { first, closed, touches, changes, total, last_stamp }
    }

    /// Forgets the touches below a number, and returns the chunks that had only those.
    pub(super) fn forget_before(&mut self, number: u64) -> Vec<Chunk> {
        let chunks = self.closed.drain(..self.chunk_of(number)).collect();
        self.first = number;
        chunks
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::View;
    use hence_lattice::Write;
    use hence_simnet::Random;

    use super::*;

    #[test]
    fn any_stretch_has_exactly_its_records_wherever_the_chunks_end() {
        let (mut random, mut journal, mut all) = (Random::new(1), Journal::default(), Vec::new());
        let mut forgotten = 0;
        for time in 1..300 {
            let mut write = |_| {
                let entry = "1".repeat(random.pick(&[1, 1, 1, 200_000])).as_str().into();
                let ids = (0..random.pick(&[1, 1, 2, 512, 1024, 2500])).map(|id| format!("{id}").into());
                Write {
                    family: Family(Kind::Feed as u64),
                    op: Op::Append { entry, keep: 9 },
                    ids: ids.collect(),
                }
            };
            let writes = Vec::from_iter((0..time % 3).map(&mut write));
            all.extend(
                writes.iter().flat_map(|it| it.ids.iter().map(|id| (time, id.clone(), it.op.weight()))),
            );
            let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
            let (record, before) = (Arc::new(Record { origin, writes }), journal.total);
            journal.extend([&record]);
            let size = journal.size_from(journal.first_after(Time(time - 1)));
            assert_eq!(size.weight, (journal.total - before).weight);
            assert_eq!(size.spread, record.writes.iter().map(Write::spread).sum::<usize>());
            if random.one_in(9) {
                journal.seal();
                forgotten = random.within(forgotten..time + 1);
                journal.forget_before(journal.first_after(Time(forgotten)));
            }
            let after = random.within(forgotten..time + 1);
            let through = random.within(after..time + 1);
            let part = journal.between(Time(after), Time(through));
            let found = part.chunks().flat_map(|(touches, changes)| {
                let change = |touch: &Touch| &changes[usize::from(touch.change)];
                touches.iter().map(move |it| (change(it).time().0, it.id.clone(), change(it).op.weight()))
            });
            assert!(found.eq(all.iter().filter(|it| after < it.0 && it.0 <= through).cloned()));
        }
    }
}
