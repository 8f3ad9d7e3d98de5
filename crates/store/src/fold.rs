//! Turns records into the rows of a new run. A key is written once, however many ops it had.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View, assert_rule};
use hence_disk::budget::{self, Pacer};
use hence_lattice::spans::Spans;
use hence_lattice::{Adds, Json, Kind, Op, Origin, Place, Record, Text, Write};

use crate::engine::{Mode, Reader, Result, RowKey, Rows, Sink};
use crate::layout::{self, Delta, collection, feed, scalar, versions};

/// Sets, maps and versions are read before they are written. This many go to the disk together.
const KEYS_A_PREFETCH: usize = 64;
/// How far ahead ids are fetched from memory, where they lie all over the records.
const TOUCHES_AHEAD: usize = 12;
/// To sort this many takes about half a millisecond.
const TOUCHES_A_SORT: usize = 32 << 10;

/// The records, in order, that the rows in some spans lack. Their other writes are passed over.
pub struct Backlog {
    pub spans: Spans,
    pub records: Vec<Arc<Record>>,
}

/// Set members that concurrent inserts have left with several stamps. Once `due` is older than any
/// remove can be, one stamp will do, and folding `record` sees to that.
pub struct Contested {
    pub due: Time,
    /// Removes that saw nothing. They change no answer, but make a fold visit the members.
    pub record: Arc<Record>,
}

/// No real record has this stamp.
const VISIT: Stamp = Stamp(0);

/// A write, and the spans in which it counts.
struct Entry<'a> {
    write: &'a Write,
    origin: &'a Origin,
    spans: &'a Spans,
}

/// A write's part in one key.
#[derive(Clone, Copy)]
struct Touch<'a> {
    place: Place,
    /// Entries are in order of family, and then of stamp.
    entry: usize,
    id: &'a Text,
}

/// Writes to `sink` the rows that lay the backlogs over `rows`. The backlogs' spans must not overlap.
/// Of the inserts up to `horizon`, a member that is visited keeps one.
pub fn fold(rows: Rows, backlogs: &[Backlog], horizon: Time, sink: &mut Sink) -> Result<Option<Contested>> {
    let mut entries = Vec::new();
    for Backlog { spans, records } in backlogs {
        let stamps = records.iter().map(|record| record.stamp()).filter(|&stamp| stamp != VISIT);
        assert_rule!(12, stamps.is_sorted_by(|a, b| a < b), "a fold takes each record once, in order");
        for record in records {
            entries.extend(record.writes.iter().map(|write| Entry { write, origin: &record.origin, spans }));
        }
    }
    entries.sort_by_key(|entry| entry.write.family);

    let (mut touches, mut pacer) = (Vec::new(), Pacer::default());
    for (index, entry) in entries.iter().enumerate() {
        pacer.tick();
        let all = layout::changed_ids(entry.write).map(|id| Touch { place: Place::of(id), entry: index, id });
        touches.extend(all.filter(|touch| entry.spans.contains(touch.place)));
    }
    sort(&mut touches);

    let reader = Reader::new(rows, Mode::Waiting);
    let (feeds, due, visits) = Default::default();
    let mut folder = Folder { entries: &entries, reader, horizon, feeds, due, visits };
    let (mut done, mut prefetched) = (0, 0);
    for here in touches.chunk_by(|a, b| a.place == b.place) {
        pacer.tick();
        if done >= prefetched {
            prefetched = done + folder.prefetch(&touches[done..])?;
        }
        touches
            .iter()
            .skip(done + TOUCHES_AHEAD)
            .take(here.len())
            .for_each(|touch| hence_lattice::prefetch(touch.id));
        done += here.len();
        folder.fold_place(here, sink).map_err(|fault| fault.at(here[0].place))?;
    }
    let Folder { due, visits, .. } = folder;
    let origin = Origin { stamp: VISIT, view: View::default() };
    Ok((!visits.is_empty()).then(|| Contested { due, record: Arc::new(Record { origin, writes: visits }) }))
}

/// Sorts by place and then by entry, a part at a time so that the background budget can pause it.
fn sort(touches: &mut [Touch]) {
    let order = |touch: &Touch| u128::from(touch.place.0) << 64 | touch.entry as u128;
    budget::pace();
    if touches.len() <= TOUCHES_A_SORT {
        return touches.sort_unstable_by_key(order);
    }
    let (lower, _, higher) = touches.select_nth_unstable_by_key(touches.len() / 2, order);
    sort(lower);
    sort(higher);
}

struct Folder<'a> {
    entries: &'a [Entry<'a>],
    reader: Reader,
    horizon: Time,
    feeds: feed::Folder,
    due: Time,
    visits: Vec<Write>,
}

impl Folder<'_> {
    /// Fetches the heads that the first few touches need, and returns how many touches that covers.
    fn prefetch(&mut self, touches: &[Touch]) -> Result<usize> {
        let mut heads: Vec<RowKey> = Vec::new();
        let covered = touches.iter().take_while(|touch| {
            let family = self.entries[touch.entry].write.family;
            if matches!(family.kind(), Kind::Set | Kind::Map | Kind::Versions) {
                let head = RowKey::head(touch.place, family, touch.id);
                heads.extend(Some(head).filter(|head| heads.last() != Some(head)));
            }
            heads.len() < KEYS_A_PREFETCH
        });
        let covered = covered.count();
        self.reader.prefetch(heads.iter().copied()).map(|()| covered)
    }

    fn fold_place(&mut self, touches: &[Touch], sink: &mut Sink) -> Result<()> {
        if touches[1..].iter().all(|touch| touch.id == touches[0].id) {
            return self.fold_id(touches, sink);
        }
        let mut sorted = touches.to_vec();
        sorted.sort_by_key(|touch| touch.id);
        sorted.chunk_by(|a, b| a.id == b.id).try_for_each(|touches| self.fold_id(touches, sink))
    }

    fn fold_id(&mut self, touches: &[Touch], sink: &mut Sink) -> Result<()> {
        let entries = self.entries;
        let family = |touch: &Touch| entries[touch.entry].write.family;
        for touches in touches.chunk_by(|a, b| family(a) == family(b)) {
            let (Touch { place, id, .. }, family) = (touches[0], family(&touches[0]));
            let head = RowKey::head(place, family, id);
            let deltas = touches.iter().map(|touch| &entries[touch.entry]);
            let deltas = deltas.map(|entry| Delta { op: &entry.write.op, origin: entry.origin });
            match family.kind() {
                Kind::Register | Kind::Counter | Kind::Max => scalar::fold(head, deltas, sink)?,
                Kind::Feed => self.feeds.fold(head, deltas, sink)?,
                Kind::Versions => versions::fold(&self.reader, head, deltas, sink)?,
                Kind::Map => {
                    _ = collection::fold::<Json>(
                        &mut self.reader,
                        head,
                        deltas.collect(),
                        self.horizon,
                        sink,
                    )?
                }
                Kind::Set => {
                    let contested = collection::fold::<Adds>(
                        &mut self.reader,
                        head,
                        deltas.collect(),
                        self.horizon,
                        sink,
                    )?;
                    for (member, later) in contested {
                        self.due = self.due.max(later);
                        self.visits.push(Write { family, op: Op::Remove(member), ids: [id.clone()].into() });
                    }
                }
            }
        }
        Ok(())
    }
}
