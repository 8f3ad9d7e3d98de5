//! What every read ought to return, worked out from the reference's table and nothing else.
//!
//! A value is defined by the whole list of edits in view, with no folding, windows or caching. It shares no code with
//! `lattice`, but for the [`survivors`] of a key with dates.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Place, Record, Text};
use hence_wire::Table;
use serde_json::{Value, json};

use super::records::Records;
use super::survivors;
use crate::history::{History, RunId};
use crate::workload::program::{Change, FEED_KEEPS, Family, Function, Part, Step};

/// Stands for a read that may be anything: a refused run's, of a key to which it has written with `onlySeen`.
pub const UNDECIDED: &str = "(undecided)";

pub struct Model<'a> {
    pub history: &'a History,
    /// In stamp order.
    pub saved: Vec<Saved>,
    pub record_of: BTreeMap<RunId, usize>,
    edits: Table<(Family, &'a str), Vec<Edit<'a>>>,
}

pub struct Saved {
    pub stamp: Stamp,
    pub run: RunId,
    /// The records that its run saw: its true dependencies.
    pub saw: Records,
    pub barrier: bool,
    /// The keys that its run read, and had not cleared by then.
    pub read: Vec<(Family, Text)>,
}

/// What a read goes by: the records in its view, and its request's time.
#[derive(Clone, Copy)]
pub struct Sight<'m> {
    pub seen: &'m Records,
    pub now: Time,
}

#[derive(Clone, Copy)]
pub struct Edit<'a> {
    pub family: Family,
    pub id: &'a str,
    pub change: &'a Change,
    tag: u32,
    pub run: RunId,
    /// `None` for a write of the run that is reading.
    pub record: Option<usize>,
    /// Its request's `ctx.now()`.
    pub now: Time,
}

/// A run, done again.
struct Replay<'a, 'm> {
    run: RunId,
    /// `None` if only the writes are wanted.
    reading: Option<(&'m Model<'a>, Sight<'m>)>,
    now: Time,
    writes: Vec<Edit<'a>>,
    read: Vec<(Family, Text)>,
    barrier: bool,
}

impl<'a> Model<'a> {
    pub fn new(history: &'a History) -> Result<Model<'a>, String> {
        let mut model =
            Model { history, saved: Vec::new(), record_of: BTreeMap::new(), edits: Table::default() };
        for (record, (&stamp, &run)) in history.records.iter().enumerate() {
            let program = history.program(run);
            let barrier = program.function == Function::Barrier;
            let mut replay = Replay {
                run,
                reading: None,
                now: history.time_of(run).unwrap_or(stamp.time()),
                writes: Vec::new(),
                read: Vec::new(),
                barrier,
            };
            replay.steps(&program.steps).ok_or(format!("{run:?} threw, yet its writes are at {stamp:?}"))?;
            for edit in replay.writes {
                let edits = model.edits.entry((edit.family, edit.id)).or_default();
                edits.push(Edit { record: Some(record), ..edit });
            }
            model.saved.push(Saved {
                stamp,
                run,
                saw: Records::default(),
                barrier: replay.barrier,
                read: replay.read,
            });
            model.record_of.insert(run, record);
        }
        for record in 0..model.saved.len() {
            model.saved[record].saw = model.seen_by(model.saved[record].run)?;
        }
        Ok(model)
    }

    /// Values are worked out only as they are after the last deletion of spans.
    pub fn is_judged(&self, snapshot: Time) -> bool {
        self.history.deletions.keys().all(|&time| time <= snapshot)
    }

    /// Whether no operator has deleted a record's writes to an id.
    fn is_kept(&self, record: usize, id: &str) -> bool {
        let last = self.history.deletions.values().rfind(|(spans, _)| spans.contains(Place::of(id)));
        last.is_none_or(|&(_, through)| through < self.saved[record].stamp.time())
    }

    /// Each key's saved edits, in order.
    pub fn edits_by_key(&self) -> impl Iterator<Item = Vec<&Edit<'a>>> {
        let is_kept = |edit: &&Edit| edit.record.is_some_and(|record| self.is_kept(record, edit.id));
        self.edits.values().map(move |edits| edits.iter().filter(is_kept).collect())
    }

    pub fn edits_of<'m>(&'m self, family: Family, id: &'m str) -> &'m [Edit<'m>] {
        self.edits.get(&(family, id)).map_or(&[], Vec::as_slice)
    }

    /// A record as its leader stamped it. An import has none.
    pub fn stamped(&self, record: usize) -> Option<&Record> {
        let Saved { stamp, run, .. } = self.saved[record];
        self.history.contents.get(&(stamp, run)).map(|record| &**record)
    }

    pub fn in_view(&self, view: &View) -> Records {
        let mut records = Records::first(self.below(view));
        self.referenced(view).for_each(|record| records.insert(record));
        records
    }

    /// How many records lie at or below the view's snapshot.
    pub fn below(&self, view: &View) -> usize {
        self.saved.partition_point(|saved| saved.stamp.time() <= view.snapshot())
    }

    pub fn referenced(&self, view: &View) -> impl Iterator<Item = usize> {
        let place = |stamp| self.saved.binary_search_by_key(stamp, |saved| saved.stamp).ok();
        view.references().iter().filter_map(place)
    }

    pub fn seen_by(&self, run: RunId) -> Result<Records, String> {
        let known = self.history.runs.get(&run).ok_or_else(|| format!("{run:?} never reached a ledger"))?;
        Ok(self.in_view(&known.view))
    }

    pub fn describe(&self, record: usize) -> String {
        format!("record {:?} of request {}", self.saved[record].stamp, self.saved[record].run.request)
    }

    /// What a run should report having read. `None` if it should throw.
    pub fn reads_of(&self, run: RunId, sight: Sight) -> Option<Value> {
        let now = self.history.time_of(run).unwrap_or_default();
        let mut replay = Replay {
            run,
            reading: Some((self, sight)),
            now,
            writes: Vec::new(),
            read: Vec::new(),
            barrier: false,
        };
        replay.steps(&self.history.program(run).steps)
    }

    /// The same for a live query, which never throws.
    pub fn reads_of_watch(&self, steps: &'a [Step], sight: Sight) -> Value {
        let run = RunId { request: 0, nonce: 0 };
        Replay {
            run,
            reading: Some((self, sight)),
            now: sight.now,
            writes: Vec::new(),
            read: Vec::new(),
            barrier: false,
        }
        .steps(steps)
        .unwrap_or_default()
    }

    pub fn stored(&self, family: Family, id: &str, sight: Sight) -> Value {
        self.read(family, id, &family.everything(), sight, &[])
    }

    fn read(
        &self,
        family: Family,
        id: &str,
        part: &Part,
        Sight { seen, now }: Sight,
        own: &[Edit<'a>],
    ) -> Value {
        let saved = self.edits.get(&(family, id)).into_iter().flatten();
        let edits: Vec<&Edit> = saved
            .filter(|edit| {
                edit.record.is_some_and(|record| seen.contains(record) && self.is_kept(record, id))
            })
            .chain(own.iter().filter(|edit| (edit.family, edit.id) == (family, id)))
            .collect();
        let edits =
            &Vec::from_iter(survivors::found(self, &edits, now).into_iter().map(|index| edits[index]))[..];
        if edits.iter().any(|edit| edit.is_only_seen() && edit.record.is_none() && self.was_refused(edit.run))
        {
            return json!(UNDECIDED);
        }
        let amounts = edits.iter().filter_map(|edit| edit.amount());
        match (family, part) {
            (Family::Marks | Family::Register, _) => json!(edits.last().and_then(|edit| edit.value())),
            (Family::Counter, _) => json!(amounts.sum::<i64>()),
            (Family::Max, _) => json!(amounts.max()),
            (Family::Versions, _) => {
                let unseen = |&at: &usize| !edits[at + 1..].iter().any(|later| self.saw(later, edits[at]));
                (0..edits.len()).filter(unseen).map(|at| edits[at].value()).collect()
            }
            (Family::Feed, Part::Newest { limit }) => {
                let mut entries = Vec::from_iter(edits.iter().rev().map(|edit| edit.value()));
                if self.history.orders_feeds {
                    entries.sort_by(|a, b| b.cmp(a));
                }
                entries.into_iter().take(FEED_KEEPS.min(*limit as usize)).collect()
            }
            (Family::Feed, _) => json!(edits.len().min(FEED_KEEPS)),
            (Family::Set | Family::Map, _) => {
                let elements = self.elements(edits);
                let page = |after: &'_ Option<Text>, limit: &u32, reverse: &bool| {
                    let (mut all, after) = (Vec::from_iter(&elements), after.as_deref());
                    all.retain(|(name, _)| {
                        after.is_none_or(|after| **name != after && (**name < after) == *reverse)
                    });
                    if *reverse {
                        all.reverse();
                    }
                    all.truncate(*limit as usize);
                    all
                };
                match part {
                    Part::Has { name } => json!(elements.contains_key(name.as_str())),
                    Part::Field { name } => json!(elements.get(name.as_str())),
                    Part::Members { after, limit, reverse } => {
                        page(after, limit, reverse).iter().map(|(name, _)| **name).collect()
                    }
                    Part::Entries { after, limit, reverse } => json!(page(after, limit, reverse)),
                    _ => json!(elements.len()),
                }
            }
        }
    }

    /// Whether a run was undecided, and no client got its outcome.
    fn was_refused(&self, run: RunId) -> bool {
        self.history.runs[&run].seen.is_undecided
            && self.history.answers.iter().all(|answer| answer.run != run)
    }

    /// Each feed is read until an entry is lower than `limit` of the feeds' newest.
    fn merge(&self, ids: &[Text], limit: u32, sight: Sight, own: &[Edit<'a>]) -> Value {
        let feeds = ids.iter().map(|id| self.read(Family::Feed, id, &Part::Newest { limit }, sight, own));
        let feeds: Vec<Vec<String>> =
            feeds.map(|feed| serde_json::from_value(feed).expect("it has strings")).collect();
        let newest: BTreeSet<_> = feeds.iter().filter_map(|feed| feed.first()).collect();
        let counts = |entry: &&String| newest.iter().filter(|other| *other > entry).count() < limit as usize;
        let all: BTreeSet<_> = feeds.iter().flat_map(|feed| feed.iter().take_while(counts)).collect();
        all.into_iter().rev().take(limit as usize).cloned().collect()
    }

    /// A field has its last put. A member is there while some insert has been seen by no remove
    /// and no later insert.
    fn elements(&self, edits: &[&Edit<'a>]) -> BTreeMap<&'a str, Option<String>> {
        let mut standing = BTreeMap::<&str, Vec<&Edit>>::new();
        for &edit in edits {
            match edit.change {
                Change::Insert { name } => {
                    let adds = standing.entry(name).or_default();
                    adds.retain(|add| !self.saw(edit, add));
                    adds.push(edit);
                }
                Change::PutField { name } => standing.entry(name).or_default().push(edit),
                Change::Remove { name } | Change::RemoveSeen { name } => {
                    standing.entry(name).or_default().retain(|add| !self.saw(edit, add))
                }
                Change::DeleteField { name } => standing.entry(name).or_default().clear(),
                _ => {}
            }
        }
        standing.into_iter().filter_map(|(name, edits)| Some((name, edits.last()?.value()))).collect()
    }

    fn saw(&self, later: &Edit, earlier: &Edit) -> bool {
        match (later.record, earlier.record) {
            (_, Some(record)) if later.is_only_seen() && later.record != Some(record) => {
                self.history.runs[&later.run].seen.token.contains(self.saved[record].stamp)
            }
            (Some(later), Some(earlier)) => later == earlier || self.saved[later].saw.contains(earlier),
            _ => true,
        }
    }
}

impl Edit<'_> {
    /// The date that it gives.
    pub fn date(&self) -> Option<Time> {
        let Change::Expire { period, ahead } = *self.change else { return None };
        Some(Time::from_millis((self.now.as_millis() / period + ahead) * period))
    }

    /// Whether it is neither a clear nor a date.
    pub fn is_write(&self) -> bool {
        !matches!(self.change, Change::Clear | Change::Expire { .. })
    }

    fn is_only_seen(&self) -> bool {
        matches!(self.change, Change::PutSeen | Change::RemoveSeen { .. })
    }

    fn value(&self) -> Option<String> {
        let RunId { request, nonce } = self.run;
        matches!(self.change, Change::Put | Change::PutSeen | Change::PutField { .. } | Change::Append)
            .then(|| format!("{request}.{nonce}.{}{}", self.tag, "-".repeat(self.tag as usize % 100_000)))
    }

    fn amount(&self) -> Option<i64> {
        let (Change::Add { amount } | Change::Raise { amount }) = self.change else { return None };
        Some(amount + (self.run.nonce % 1000) as i64)
    }
}

impl<'a> Replay<'a, '_> {
    /// Mirrors `perform` in `app.js`. `None` is a throw.
    fn steps(&mut self, steps: &'a [Step]) -> Option<Value> {
        let mut reads = Vec::new();
        for step in steps {
            match step {
                Step::Read { family, ids, part } | Step::Memo { family, ids, part, .. } => {
                    let cleared =
                        self.writes.iter().filter(|it| it.family == *family && *it.change == Change::Clear);
                    let read = ids.iter().filter(|&id| cleared.clone().all(|it| it.id != id));
                    self.read.extend(read.map(|id| (*family, id.clone())));
                    reads.extend(self.reading.map(|(model, sight)| {
                        ids.iter().map(|id| model.read(*family, id, part, sight, &self.writes)).collect()
                    }))
                }
                Step::Merge { ids, limit } => {
                    reads.extend(
                        self.reading.map(|(model, sight)| model.merge(ids, *limit, sight, &self.writes)),
                    );
                }
                &Step::Write { family, ref ids, ref change, tag } => {
                    let Replay { run, now, .. } = *self;
                    self.writes.extend(ids.iter().map(|id| Edit {
                        family,
                        id,
                        change,
                        tag,
                        run,
                        record: None,
                        now,
                    }));
                }
                Step::Calls { calls } => {
                    reads.push(calls.iter().map(|call| self.call(call.callee, &call.steps)).collect());
                }
                Step::Toss { even, odd } => {
                    reads.push(self.steps(if self.run.nonce.is_multiple_of(2) { even } else { odd })?);
                }
                Step::Detach { steps } => reads.push(self.steps(steps)?),
                Step::Throw => return None,
            }
        }
        Some(Value::Array(reads))
    }

    fn call(&mut self, callee: Function, steps: &'a [Step]) -> Value {
        let (written, barrier) = (self.writes.len(), self.barrier);
        self.barrier |= callee == Function::Barrier;
        self.steps(steps).unwrap_or_else(|| {
            self.writes.truncate(written);
            self.barrier = barrier;
            json!("threw")
        })
    }
}
