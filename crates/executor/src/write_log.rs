//! The writes that a call sees, in order: its callers' up to the call, then its own and its callees'.
//!
//! A callee shares them, and does not copy them. Before one begins, its caller's latest writes become an immutable
//! **segment**. As in a log-structured merge tree, a call merges its segments until each is over twice as large as the next.
//! So there are few, and however many calls are made, a write is copied and indexed only a logarithmic number of times.

use std::cell::{OnceCell, RefCell};
use std::ops::{Add, Range};
use std::rc::Rc;

use hence_cache::Name;
use hence_lattice::{MAX_WRITE_BYTES, Op, Text, Write};
use hence_wire::{Address, Moment, Table, secret_hash};
use smallvec::SmallVec;

/// A record carries a fan-out's entry once, but every store must make room for it in each feed.
const MAX_SPREAD_BYTES: usize = 64 << 20;

/// A write to no key. It takes up the place in the log that an ordered id has for its turn.
pub fn place_holder() -> Write {
    Write { family: hence_lattice::Family(0), op: Op::Clear, ids: SmallVec::new() }
}

/// How many of a call's writes lead up to its last ordered id.
pub fn places_taken(writes: &[Write]) -> usize {
    writes.iter().rposition(|write| write.ids.is_empty()).map_or(0, |last| last + 1)
}

/// The size of some writes: in a record, once each key has its own copy, and in memory.
#[derive(Clone, Copy, Default)]
struct Weight {
    carried: usize,
    spread: usize,
    held: usize,
}

impl Weight {
    fn of(writes: &[Write]) -> Weight {
        let weigh = |write: &Write| {
            let (carried, ids) = (write.weight(), write.ids.len());
            let held = carried + size_of::<Write>() + ids * size_of::<Text>();
            Weight { carried, spread: write.op.weight() * ids, held }
        };
        writes.iter().map(weigh).fold(Weight::default(), Weight::add)
    }
}

impl Add for Weight {
    type Output = Weight;

    fn add(self, more: Weight) -> Weight {
        Weight {
            carried: self.carried + more.carried,
            spread: self.spread + more.spread,
            held: self.held + more.held,
        }
    }
}

/// Where in a list of writes each key appears, by its secret hash: the write, and which of its ids.
#[derive(Default)]
pub struct Index {
    places: Table<u64, SmallVec<[(u32, u32); 2]>>,
    indexed: usize,
}

impl Index {
    pub fn of(writes: &[Write]) -> Index {
        let mut index = Index::default();
        index.catch_up(writes);
        index
    }

    fn catch_up(&mut self, writes: &[Write]) {
        for (write, at) in writes[self.indexed..].iter().zip(self.indexed as u32..) {
            for (id, which) in write.ids.iter().zip(0..) {
                self.places.entry(secret_hash(write.family, id)).or_default().push((at, which));
            }
        }
        self.indexed = writes.len();
    }

    /// The ops on a key among `writes[range]`, with their places there.
    pub fn ops<'a>(
        &'a self,
        writes: &'a [Write],
        range: Range<u32>,
        (_, family, id): Name<'a>,
    ) -> impl Iterator<Item = (u32, &'a Op)> + Clone {
        let places = self.places.get(&secret_hash(family, id)).map_or(&[][..], |places| places);
        let first = places.partition_point(|&(at, _)| at < range.start);
        places[first..].iter().take_while(move |&&(at, _)| at < range.end).filter_map(move |&(at, which)| {
            let write = &writes[at as usize];
            (write.family == family && write.ids[which as usize] == id).then_some((at, &write.op))
        })
    }
}

/// The executors that have been [sent](crate::batches) a segment.
#[derive(Default)]
pub struct Receivers {
    pub name: Option<u128>,
    pub known_until: Table<Address, Moment>,
}

pub struct Segment {
    pub writes: Vec<Write>,
    weight: Weight,
    /// Most writes are never read back, so they are indexed only when a read comes.
    index: OnceCell<Index>,
    pub receivers: RefCell<Receivers>,
}

impl Segment {
    pub fn new(writes: Vec<Write>) -> Rc<Segment> {
        Rc::new(Segment {
            weight: Weight::of(&writes),
            writes,
            index: OnceCell::new(),
            receivers: RefCell::default(),
        })
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.weight.held
    }

    fn into_writes(self: Rc<Segment>) -> Vec<Write> {
        Rc::try_unwrap(self).map_or_else(|shared| shared.writes.clone(), |segment| segment.writes)
    }
}

#[derive(Default)]
pub struct WriteLog {
    /// Each with the number of writes before it.
    segments: Vec<(u32, Rc<Segment>)>,
    /// How many of those are its callers'.
    inherited: usize,
    /// The writes since its last callee began.
    latest: Vec<Write>,
    index: Index,
    weight: Weight,
}

impl WriteLog {
    pub fn inheriting(segments: impl IntoIterator<Item = Rc<Segment>>) -> WriteLog {
        let mut log = WriteLog::default();
        for segment in segments {
            log.weight = log.weight + segment.weight;
            log.segments.push((log.mark(), segment));
        }
        log.inherited = log.segments.len();
        log
    }

    /// The log that a callee begins with.
    pub fn share(&mut self) -> WriteLog {
        if !self.latest.is_empty() {
            let (mut kept, mut bytes) = (self.segments.len(), Weight::of(&self.latest).held);
            while kept > self.inherited && self.segments[kept - 1].1.bytes() <= 2 * bytes {
                kept -= 1;
                bytes += self.segments[kept].1.bytes();
            }
            let merged = Segment::new(self.take_after(kept));
            self.segments.push((self.mark(), merged));
        }
        WriteLog::inheriting(self.segments.iter().map(|(_, segment)| segment.clone()))
    }

    /// Takes out all the writes that follow so many segments.
    fn take_after(&mut self, kept: usize) -> Vec<Write> {
        self.index = Index::default();
        let latest = std::mem::take(&mut self.latest);
        if kept == self.segments.len() {
            return latest;
        }
        self.segments.drain(kept..).flat_map(|(_, segment)| segment.into_writes()).chain(latest).collect()
    }

    /// Those that it did not inherit.
    pub fn into_own(mut self) -> Vec<Write> {
        self.take_after(self.inherited)
    }

    pub fn inherited(&self) -> impl Iterator<Item = &Rc<Segment>> {
        self.segments[..self.inherited].iter().map(|(_, segment)| segment)
    }

    fn start_of_latest(&self) -> u32 {
        self.segments.last().map_or(0, |(start, segment)| start + segment.writes.len() as u32)
    }

    /// How many writes there are.
    pub fn mark(&self) -> u32 {
        self.start_of_latest() + self.latest.len() as u32
    }

    /// Adds all of the writes, or none if they would take the total past a limit.
    pub fn extend(
        &mut self,
        writes: impl AsRef<[Write]> + IntoIterator<Item = Write>,
    ) -> Result<(), &'static str> {
        let weight = self.weight + Weight::of(writes.as_ref());
        if weight.carried > MAX_WRITE_BYTES {
            return Err("a request may write at most 8 MiB");
        }
        if weight.spread > MAX_SPREAD_BYTES {
            return Err("a request may write at most 64 MiB, counting an entry once for each of its feeds");
        }
        self.weight = weight;
        self.latest.extend(writes);
        Ok(())
    }

    /// Roughly the memory that it takes. What it inherited counts as its caller's, if that is here.
    pub fn bytes(&self, is_caller_here: bool) -> usize {
        let callers = self.inherited().filter(|_| is_caller_here).map(|segment| segment.bytes());
        self.weight.held - callers.sum::<usize>()
    }

    pub fn op(&self, at: u32) -> &Op {
        &self.write(at).op
    }

    /// The mark that follows the first write to a family from `mark` on.
    pub fn mark_after(&self, mark: u32, family: hence_lattice::Family) -> Option<u32> {
        (mark..self.mark()).find(|&at| self.write(at).family == family).map(|at| at + 1)
    }

    fn write(&self, at: u32) -> &Write {
        if let Some(at) = at.checked_sub(self.start_of_latest()) {
            return &self.latest[at as usize];
        }
        let (start, segment) = &self.segments[self.segments.partition_point(|&(start, _)| start <= at) - 1];
        &segment.writes[(at - start) as usize]
    }

    /// Lets [`WriteLog::ops`] find the latest writes.
    pub fn index(&mut self) {
        self.index.catch_up(&self.latest);
    }

    /// The ops on a key between two marks, with their places.
    pub fn ops<'a>(
        &'a self,
        marks: Range<u32>,
        name: Name<'a>,
    ) -> impl Iterator<Item = (u32, &'a Op)> + Clone {
        let indexed = |(start, segment): &'a (u32, Rc<Segment>)| {
            (*start, &segment.writes, segment.index.get_or_init(|| Index::of(&segment.writes)))
        };
        let parts =
            self.segments.iter().map(indexed).chain([(self.start_of_latest(), &self.latest, &self.index)]);
        parts.flat_map(move |(start, writes, index)| {
            let within = marks.start.saturating_sub(start)..marks.end.saturating_sub(start);
            index.ops(writes, within, name).map(move |(at, op)| (start + at, op))
        })
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Tag};

    use super::*;

    #[test]
    fn keys_that_share_a_tag_are_indexed_apart() {
        let put = |family: u64| Write {
            family: Family(family << 8),
            op: Op::Assign(None),
            ids: ["id".into()].into(),
        };
        let (writes, mut index) = (Vec::from_iter((0..100).map(put)), Index::default());
        assert_eq!(Tag::of(writes[0].family, "id"), Tag::of(writes[99].family, "id"));
        index.catch_up(&writes);
        assert_eq!(index.places.len(), 100);
    }

    #[test]
    fn a_log_that_is_shared_at_random_reads_like_a_list_and_has_few_segments() {
        use rand::{Rng, SeedableRng};
        let random = &mut rand::rngs::StdRng::seed_from_u64(1);
        let mut below = |end: u32| random.next_u32() % end;
        let (mut log, mut list, mut inherited) = (WriteLog::default(), Vec::new(), 0);
        for number in 0..3000 {
            let op = Op::Insert(format!("{number:0$}", 1 << below(10)).into());
            list.push(Write { family: Family(0), op, ids: [below(5).to_string().into()].into() });
            log.extend([list[number].clone()]).unwrap();
            match below(1000) {
                0 => (log, inherited) = (log.share(), list.len()),
                1..700 => drop(log.share()),
                _ => {}
            }
            assert!(log.segments.len() - log.inherited <= 13);

            let (id, marks) = (below(5).to_string(), below(log.mark())..below(log.mark() + 1));
            let is_found = |(at, write): &(u32, &Write)| marks.contains(at) && *write.ids[0] == *id;
            let expected = (0..).zip(&list).filter(is_found).map(|(at, write)| (at, &write.op));
            log.index();
            assert!(log.ops(marks.clone(), (Tag::of(Family(0), &id), Family(0), &id)).eq(expected));
            assert_eq!(*log.op(marks.start), list[marks.start as usize].op);
        }
        assert_eq!(log.into_own(), list[inherited..]);
    }
}
