//! Turns records into the rows of a new run. A key is written once, however many ops it had.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_causal::{Time, View, rules};
use hence_disk::budget::{self, Pacer};
use hence_lattice::spans::Spans;
use hence_lattice::{Adds, Effect, Family, Json, Kind, Life, Op, Origin, Place, Record, Write};
use smallvec::SmallVec;

use crate::engine::pack::text;
use crate::engine::{Cell, Mode, Reader, Result, RowKey, Rows, Sink, is_same_id};
use crate::history::{Journal, UNSTAMPED};
use crate::layout::{Delta, collection, dates, feed, scalar, versions};
use crate::piles::{self, Brief, Briefs, Entry};

/// Sets, maps and versions are read before they are written. This many go to the disk together.
const KEYS_A_PREFETCH: usize = 64;
/// What so many touches need is fetched from memory together.
const TOUCHES_A_PREFETCH: usize = 256;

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

/// Writes to `sink` the rows that lay the backlogs over `rows`. The backlogs' spans must not overlap.
/// Of the inserts up to `horizon`, a member that is visited keeps one.
pub fn fold(rows: Rows, backlogs: &[Backlog], horizon: Time, sink: &mut Sink) -> Result<Option<Contested>> {
    let ((briefs, piles), dated) = (piles::deal(backlogs), rows.dated_families());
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
    for pile in piles {
        budget::pace();
        folder.fold_pile(&pile.sorted(), &briefs, sink)?;
    }
    let Folder { due, visits, .. } = folder;
    let origin = Origin::new(UNSTAMPED, View::default());
    Ok((!visits.is_empty()).then(|| Contested { due, record: Arc::new(Record { origin, writes: visits }) }))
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
    fn prefetch(&mut self, entries: &[&Entry], briefs: &Briefs) -> Result<usize> {
        let mut heads: Vec<RowKey> = Vec::new();
        let covered = entries.iter().take_while(|entry| {
            if entry.is_read_first() {
                let head = RowKey::head(Place::of(entry.id()), briefs.of(entry).family, entry.id());
                heads.extend(Some(head).filter(|head| heads.last() != Some(head)));
            }
            heads.len() < KEYS_A_PREFETCH
        });
        let covered = covered.count();
        self.reader.prefetch(heads.iter().copied()).map(|()| covered)
    }

    fn fold_pile(&mut self, entries: &[&Entry], briefs: &Briefs, sink: &mut Sink) -> Result<()> {
        let (mut done, mut prefetched, mut touches, mut pacer) = (0usize, 0, Vec::new(), Pacer::default());
        for near in entries.chunk_by(|a, b| a.is_near(b)) {
            pacer.tick();
            if done >= prefetched {
                prefetched = done + self.prefetch(&entries[done..], briefs)?;
            }
            touches.clear();
            for entry in near {
                if done.is_multiple_of(TOUCHES_A_PREFETCH) {
                    briefs.prefetch(&entries[done..entries.len().min(done + TOUCHES_A_PREFETCH)]);
                }
                touches.push((entry.id(), briefs.of(entry)));
                done += 1;
            }
            let is_same_key = |a: &(&str, &Brief), b: &(&str, &Brief)| {
                a.1.family == b.1.family && is_same_id(a.0.as_bytes(), b.0.as_bytes())
            };
            let mut fold_key = |touches: &[(&str, &Brief)]| {
                let (id, brief) = touches[0];
                let head = RowKey::head(Place::of(id), brief.family, id);
                self.fold_key(head, touches.iter().map(|it| it.1), sink).map_err(|it| it.at(head.place))
            };
            if touches[1..].iter().all(|touch| is_same_key(touch, &touches[0])) {
                fold_key(&touches)?;
            } else {
                touches.sort_by(|(a, own), (b, other)| match a == b {
                    true => own.family.cmp(&other.family),
                    false => (Place::of(a), a).cmp(&(Place::of(b), b)),
                });
                touches.chunk_by(is_same_key).try_for_each(fold_key)?;
            }
        }
        Ok(())
    }

    /// Folds the changes of one key, which are in order of stamp.
    fn fold_key<'a>(
        &mut self,
        mut head: RowKey,
        briefs: impl DoubleEndedIterator<Item = &'a Brief<'a>> + Clone,
        sink: &mut Sink,
    ) -> Result<()> {
        let family = head.family;
        let is_cleared =
            || briefs.clone().next().is_some_and(|first| matches!(first.change.delta().op, Op::Clear));
        let may_have_life = self.dated.contains(&family) && !is_cleared();
        let mut life = if may_have_life { self.reader.life(head)? } else { Life::default() };
        // Appends give a key no life, so they need nothing from the journal.
        if life.is_undated() && briefs.clone().all(|brief| brief.as_append().is_some()) {
            return self.feeds.fold(head, briefs.filter_map(Brief::as_append), sink);
        }
        let deltas = briefs.map(|brief| brief.change.delta());
        // A merge may drop an expired key at any moment, so a mere visit must not write rows that rest on its older ones.
        if life.until().is_some() && deltas.clone().all(|delta| delta.origin.stamp == UNSTAMPED) {
            return Ok(());
        }
        let (mut restarts, mut kept) = (false, SmallVec::<[_; 4]>::new());
        for delta in deltas {
            let effect = dates::take(&mut life, delta);
            if effect == Effect::Restarts {
                restarts = true;
                kept.clear();
            }
            kept.extend((effect != Effect::None && delta.op.changes_contents()).then_some(delta));
        }
        let life = dates::pack(life);
        head.resets = restarts && rules::holds(810);
        let head = RowKey { life: &life, ..head };
        let (reader, deltas) =
            (if restarts { &mut self.no_rows } else { &mut self.reader }, kept.iter().copied());
        dates::with_life(head, sink, |sink| {
            match family.kind() {
                // Its new head replaces the old one, though only its date has changed.
                Kind::Register if kept.is_empty() && !restarts => {
                    sink(head, reader.get(head)?.as_deref().map_or(Cell::Tombstone, Cell::Inline))?
                }
                Kind::Register | Kind::Counter | Kind::Max => scalar::fold(head, deltas, sink)?,
                Kind::Feed => self.feeds.fold(head, deltas.filter_map(Delta::as_append), sink)?,
                Kind::Versions => versions::fold(reader, head, deltas, sink)?,
                Kind::Map => {
                    _ = collection::fold::<Json>(reader, head, deltas.collect(), self.horizon, sink)?
                }
                Kind::Set => {
                    let contested =
                        collection::fold::<Adds>(reader, head, deltas.collect(), self.horizon, sink)?;
                    for (member, later) in contested {
                        self.due = self.due.max(later);
                        let ids = [text(head.id)?.into()].into();
                        self.visits.push(Write { family, op: Op::Remove(member), ids });
                    }
                }
            }
            Ok(())
        })
    }
}
