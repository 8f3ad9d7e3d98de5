//! Turns records into the rows of a new run. A key is written once, however many ops it had.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_causal::{Time, View, rules};
use hence_disk::budget::{self, Pacer};
use hence_lattice::spans::Spans;
use hence_lattice::{Adds, Effect, Family, Json, Kind, Life, Op, Origin, Place, Record, Write};
use smallvec::SmallVec;

use crate::engine::pack::text;
use crate::engine::{Cell, Mode, Reader, Result, RowKey, Rows, Sink};
use crate::history::{Change, Journal, Touch, UNSTAMPED};
use crate::layout::{collection, dates, feed, scalar, versions};

/// Sets, maps and versions are read before they are written. This many go to the disk together.
const KEYS_A_PREFETCH: usize = 64;
/// How far ahead ops and long ids are fetched from memory, where they lie all over the journal.
const TOUCHES_AHEAD: usize = 12;
/// To sort this many takes about half a millisecond.
const TOUCHES_A_SORT: usize = 32 << 10;
/// Touches are first dealt out by at most this many top bits of their places. More piles would not stay in the
/// processor's caches.
const MAX_PILE_BITS: u32 = 10;

/// The records, in order, that the rows in some spans lack. Their other writes are passed over.
pub struct Backlog {
    pub spans: Spans,
    pub journal: Journal,
}

impl Backlog {
    pub fn new(spans: Spans, records: &[Arc<Record>]) -> Backlog {
        let mut journal = Journal::default();
        journal.extend(records);
        Backlog { spans, journal }
    }
}

/// Set members that concurrent inserts have left with several stamps. Once `due` is older than any
/// remove can be, one stamp will do, and folding `record` sees to that.
pub struct Contested {
    pub due: Time,
    /// Removes that saw nothing. They change no answer, but make a fold visit the members.
    pub record: Arc<Record>,
}

/// A touch's place, and where to find it. They sort by place, and then in the order of their journal.
#[derive(Clone, Copy, Default)]
struct Entry {
    order: u128,
    /// A copy of the id, and then its length, if it fits. To go back to the touch would be a trip to another page of memory.
    id: [u8; SHORT_ID + 1],
}

const SHORT_ID: usize = 15;

/// The chunks of all the backlogs.
type Chunks<'a> = [(&'a [Touch], &'a [Change])];

impl Entry {
    #[inline]
    fn new(place: Place, (chunk, position): (usize, usize), touch: &Touch, is_read_first: bool) -> Entry {
        let within = (position as u64) << 16 | u64::from(touch.change) << 1 | u64::from(is_read_first);
        let mut id = [u8::MAX; SHORT_ID + 1];
        if let length @ ..=SHORT_ID = touch.id.len() {
            id[..length].copy_from_slice(touch.id.as_bytes());
            id[SHORT_ID] = length as u8;
        }
        Entry { order: u128::from(place.0) << 64 | u128::from((chunk as u64) << 32 | within), id }
    }

    #[inline]
    fn place(&self) -> Place {
        Place((self.order >> 64) as u64)
    }

    /// Whether its key's rows are read before they are written.
    fn is_read_first(&self) -> bool {
        self.order & 1 == 1
    }

    /// It reads neither.
    #[inline]
    fn find<'a>(&self, chunks: &Chunks<'a>) -> (&'a Touch, &'a Change) {
        let (touches, changes) = chunks[(self.order as u64 >> 32) as usize];
        (&touches[(self.order as u32 >> 16) as usize], &changes[usize::from(self.order as u16 >> 1)])
    }

    #[inline]
    fn short_id(&self) -> Option<&[u8]> {
        self.id.get(..usize::from(self.id[SHORT_ID]))
    }

    /// Starts loading from memory what [`Entry::get`] returns.
    #[inline]
    fn prefetch(&self, chunks: &Chunks) {
        let (touch, change) = self.find(chunks);
        if self.short_id().is_none() {
            hence_lattice::prefetch(touch);
        }
        hence_lattice::prefetch(change);
    }

    /// Its id and its change.
    #[inline]
    fn get<'a>(&'a self, chunks: &Chunks<'a>) -> (&'a [u8], &'a Change) {
        let (touch, change) = self.find(chunks);
        (self.short_id().unwrap_or_else(|| touch.id.as_bytes()), change)
    }
}

/// Writes to `sink` the rows that lay the backlogs over `rows`. The backlogs' spans must not overlap.
/// Of the inserts up to `horizon`, a member that is visited keeps one.
pub fn fold(rows: Rows, backlogs: &[Backlog], horizon: Time, sink: &mut Sink) -> Result<Option<Contested>> {
    let chunks = &Vec::from_iter(backlogs.iter().flat_map(|backlog| backlog.journal.chunks()));
    let (entries, dated) = (sorted_entries(backlogs), rows.dated_families());
    let reader = Reader::new(rows, Mode::Waiting);
    let (feeds, due, visits) = Default::default();
    let mut folder = Folder {
        reader,
        no_rows: Reader::new(Rows::default(), Mode::Waiting),
        dated,
        horizon,
        feeds,
        due,
        visits,
    };
    let (mut done, mut prefetched, mut touches, mut pacer) = (0, 0, Vec::new(), Pacer::default());
    for here in entries.chunk_by(|a, b| a.place() == b.place()) {
        pacer.tick();
        if done >= prefetched {
            prefetched = done + folder.prefetch(&entries[done..], chunks)?;
        }
        touches.clear();
        for entry in here {
            entries.get(done + TOUCHES_AHEAD).inspect(|entry| entry.prefetch(chunks));
            touches.push(entry.get(chunks));
            done += 1;
        }
        let place = here[0].place();
        folder.fold_place(place, &mut touches, sink).map_err(|fault| fault.at(place))?;
    }
    let Folder { due, visits, .. } = folder;
    let origin = Origin::new(UNSTAMPED, View::default());
    Ok((!visits.is_empty()).then(|| Contested { due, record: Arc::new(Record { origin, writes: visits }) }))
}

/// Shows `visit` an entry for each touch that counts.
fn for_each_entry(backlogs: &[Backlog], mut visit: impl FnMut(Entry)) {
    let chunks = backlogs.iter().flat_map(|it| it.journal.chunks().map(|chunk| (chunk, &it.spans)));
    for (chunk, ((touches, changes), spans)) in chunks.enumerate() {
        budget::pace();
        for (position, touch) in touches.iter().enumerate() {
            let (place, kind) = (Place::of(&touch.id), changes[usize::from(touch.change)].family.kind());
            if spans.contains(place) {
                let is_read_first = matches!(kind, Kind::Set | Kind::Map | Kind::Versions);
                visit(Entry::new(place, (chunk, position), touch, is_read_first));
            }
        }
    }
}

/// Places are hashes, so one pass deals the entries into piles that are each quick to sort.
fn sorted_entries(backlogs: &[Backlog]) -> Vec<Entry> {
    let touches: usize =
        backlogs.iter().flat_map(|it| it.journal.chunks()).map(|(touches, _)| touches.len()).sum();
    let bits = (touches / 64).max(2).ilog2().min(MAX_PILE_BITS);
    let pile = |entry: &Entry| (entry.place().0 >> (u64::BITS - bits)) as usize;
    let (mut next, mut total) = (vec![0; 1 << bits], 0);
    for_each_entry(backlogs, |entry| next[pile(&entry)] += 1);
    next.iter_mut().for_each(|next| total += std::mem::replace(next, total));
    let mut entries = vec![Entry::default(); total];
    for_each_entry(backlogs, |entry| {
        entries[next[pile(&entry)]] = entry;
        next[pile(&entry)] += 1;
    });
    let mut start = 0;
    next.into_iter().for_each(|end| sort(&mut entries[std::mem::replace(&mut start, end)..end]));
    entries
}

/// Sorts a part at a time, so that the background budget can pause it.
fn sort(entries: &mut [Entry]) {
    budget::pace();
    if entries.len() <= TOUCHES_A_SORT {
        return entries.sort_unstable_by_key(|entry| entry.order);
    }
    let (lower, _, higher) = entries.select_nth_unstable_by_key(entries.len() / 2, |entry| entry.order);
    sort(lower);
    sort(higher);
}

struct Folder {
    reader: Reader,
    /// For keys that have been cleared.
    no_rows: Reader,
    /// The families in which the rows may give a key a life.
    dated: BTreeSet<Family>,
    horizon: Time,
    feeds: feed::Folder,
    due: Time,
    visits: Vec<Write>,
}

impl Folder {
    /// Fetches the heads that the first few entries need, and returns how many entries that covers.
    fn prefetch(&mut self, entries: &[Entry], chunks: &Chunks) -> Result<usize> {
        let mut heads: Vec<RowKey> = Vec::new();
        let covered = entries.iter().take_while(|entry| {
            if entry.is_read_first() {
                let (id, change) = entry.get(chunks);
                let head = RowKey::new(entry.place(), id, change.family);
                heads.extend(Some(head).filter(|head| heads.last() != Some(head)));
            }
            heads.len() < KEYS_A_PREFETCH
        });
        let covered = covered.count();
        self.reader.prefetch(heads.iter().copied()).map(|()| covered)
    }

    /// Folds the ids and changes of one place, which are in order of stamp.
    fn fold_place(&mut self, place: Place, touches: &mut [(&[u8], &Change)], sink: &mut Sink) -> Result<()> {
        touches.sort_by_key(|&(id, change)| (id, change.family));
        for touches in touches.chunk_by(|a, b| a.1.family == b.1.family && a.0 == b.0) {
            let (id, &Change { family, .. }) = touches[0];
            let mut head = RowKey::new(place, id, family);
            let mut life =
                if self.dated.contains(&family) { self.reader.life(head)? } else { Life::default() };
            let (mut restarts, mut kept) = (false, SmallVec::<[_; 4]>::new());
            // A merge may drop an expired key at any moment, so a mere visit must not write rows that rest on its older ones.
            if life.until().is_some() && touches.iter().all(|(_, it)| it.delta().origin.stamp == UNSTAMPED) {
                continue;
            }
            for delta in touches.iter().map(|(_, change)| change.delta()) {
                let effect = dates::take(&mut life, delta);
                if effect == Effect::Restarts {
                    restarts = true;
                    kept.clear();
                }
                kept.extend((effect != Effect::None && delta.op.changes_contents()).then_some(delta));
            }
            let life = dates::pack(life);
            (head.resets, head.life) = (restarts && rules::holds(810), &life);
            let (reader, deltas) =
                (if restarts { &mut self.no_rows } else { &mut self.reader }, kept.iter().copied());
            dates::with_life(head, sink, |sink| {
                match family.kind() {
                    // Its new head replaces the old one, though only its date has changed.
                    Kind::Register if kept.is_empty() && !restarts => {
                        sink(head, reader.get(head)?.as_deref().map_or(Cell::Tombstone, Cell::Inline))?
                    }
                    Kind::Register | Kind::Counter | Kind::Max => scalar::fold(head, deltas, sink)?,
                    Kind::Feed => self.feeds.fold(head, deltas, sink)?,
                    Kind::Versions => versions::fold(reader, head, deltas, sink)?,
                    Kind::Map => {
                        _ = collection::fold::<Json>(reader, head, deltas.collect(), self.horizon, sink)?
                    }
                    Kind::Set => {
                        let contested =
                            collection::fold::<Adds>(reader, head, deltas.collect(), self.horizon, sink)?;
                        for (member, later) in contested {
                            self.due = self.due.max(later);
                            self.visits.push(Write {
                                family,
                                op: Op::Remove(member),
                                ids: [text(id)?.into()].into(),
                            });
                        }
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
