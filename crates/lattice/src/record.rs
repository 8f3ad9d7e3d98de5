use hence_causal::{Stamp, Time, View};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::feed::Append;
use crate::spans::Spans;
use crate::{Count, Dating, Family, Json, Order, Origin, Span, Text};

/// One change to one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Register: a put, or with `None` a delete.
    Assign(Option<Json>),
    /// Versions: replaces those that the writer saw.
    Revise(Json),
    /// Counter.
    Add(Count),
    /// Max. Always finite.
    Raise(f64),
    /// Set.
    Insert(Text),
    /// Set: cancels the inserts that the writer saw.
    Remove(Text),
    /// Map: a put, or with `None` a delete.
    AssignField(Text, Option<Json>),
    /// Feed: afterwards it holds at most `keep` entries.
    Append {
        entry: Json,
        keep: u64,
    },
    /// Versions: replaces only those in this part of the writer's view, which its client had seen.
    ReviseSeen(Json, Box<View>),
    /// Set: cancels only the inserts in this part of the writer's view, which its client had seen.
    RemoveSeen(Text, Box<View>),
    /// The import with this id takes effect. It names no key, and may change any: see [`Record::is_bulk`].
    Import(Time),
    /// An operator deletes every key in these spans, of every app and family.
    #[serde(rename = "Discard")]
    DeleteSpans(Box<[Span]>),
    /// This and the next two [are retired](Record::retired_spans). They keep their places, so that old logs decode.
    DiscardThrough(Time, Box<[Span]>),
    Salvage(Box<[Salvage]>),
    DiscardAfterImport {
        import: Time,
        through: Time,
        spans: Box<[Span]>,
    },
    /// Any kind: the key is as if no earlier op had come, whether or not the writer saw it.
    Clear,
    /// Any kind: gives the key a date, from which it is empty, or retires it. See [`Life`](crate::Life).
    Expire(Time),
    /// Feed: afterwards it is sorted, and holds at most its `keep` greatest entries.
    AppendRanked {
        entry: Json,
        keep: u64,
    },
    /// Any kind. From level 2 on, an executor saves a date as this, and not as [`Op::Expire`].
    Date(Dating),
}

/// A part of the retired [`Op::Salvage`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Salvage {
    store: u32,
    base: Time,
    discard_through: Option<Time>,
    spans: Box<[Span]>,
}

impl Op {
    pub fn append(entry: Json, keep: u64, order: Order) -> Op {
        match order {
            Order::Appended => Op::Append { entry, keep },
            Order::Ranked => Op::AppendRanked { entry, keep },
        }
    }

    /// What this does, if it is on a feed.
    #[inline]
    pub fn as_append(&self) -> Option<Append<'_>> {
        match *self {
            Op::Append { ref entry, keep } => Some(Append { entry, keep, order: Order::Appended }),
            Op::AppendRanked { ref entry, keep } => Some(Append { entry, keep, order: Order::Ranked }),
            _ => None,
        }
    }

    /// The member or field that this touches, if it is on a set or a map.
    pub fn element(&self) -> Option<&Text> {
        match self {
            Op::Insert(element)
            | Op::Remove(element)
            | Op::RemoveSeen(element, _)
            | Op::AssignField(element, _) => Some(element),
            _ => None,
        }
    }

    /// What the writer's client had seen, if this op is confined to that.
    pub fn seen(&self) -> Option<&View> {
        match self {
            Op::ReviseSeen(_, seen) | Op::RemoveSeen(_, seen) => Some(seen),
            _ => None,
        }
    }

    /// The records whose versions, or inserts of the same member, this op overrules.
    pub fn covered<'a>(&'a self, origin: &'a Origin) -> &'a View {
        self.seen().unwrap_or(&origin.view)
    }

    /// Whether this op overrules a version or insert from `stamp`, which may be its own record's.
    pub fn covers(&self, origin: &Origin, stamp: Stamp) -> bool {
        stamp == origin.stamp || self.covered(origin).contains(stamp)
    }

    /// Whether it may overrule any of `held`, which are oldest first, besides its own record's. This takes logarithmic
    /// time, as one record may have any number of ops that cover nothing of a long list.
    pub fn covers_others<T>(&self, origin: &Origin, held: &[T], stamp: impl Fn(&T) -> Stamp) -> bool {
        let covered = self.covered(origin);
        held.first().is_some_and(|oldest| covered.contains(stamp(oldest)))
            || covered.references().iter().any(|it| held.binary_search_by_key(it, &stamp).is_ok())
    }

    /// Whether this puts something in a feed, a set or a map.
    pub fn adds_to_collection(&self) -> bool {
        matches!(
            self,
            Op::Append { .. } | Op::AppendRanked { .. } | Op::Insert(_) | Op::AssignField(_, Some(_))
        )
    }

    /// Whether it is an op of one kind of value. The others concern only a key's [life](crate::Life).
    pub fn changes_contents(&self) -> bool {
        !matches!(self, Op::Clear | Op::Expire(_) | Op::Date(_))
    }

    /// The time at which it ends one of its key's lives, if it is such an op.
    #[inline]
    pub fn date(&self) -> Option<Time> {
        match *self {
            Op::Expire(at) | Op::Date(Dating::Renew(at) | Dating::Begin(at) | Dating::Ended(at)) => Some(at),
            _ => None,
        }
    }

    /// Whether this only takes data away. Such ops are still saved when storage is full.
    pub fn deletes(&self) -> bool {
        matches!(
            self,
            Op::Assign(None)
                | Op::Remove(_)
                | Op::RemoveSeen(..)
                | Op::AssignField(_, None)
                | Op::Clear
                | Op::Expire(_)
                | Op::Date(_)
        )
    }

    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        let json = match self {
            Op::Assign(Some(json))
            | Op::Revise(json)
            | Op::ReviseSeen(json, _)
            | Op::AssignField(_, Some(json)) => json.len(),
            Op::Append { entry, .. } | Op::AppendRanked { entry, .. } => entry.len(),
            Op::DeleteSpans(spans) | Op::DiscardThrough(_, spans) | Op::DiscardAfterImport { spans, .. } => {
                size_of_val(&**spans)
            }
            Op::Salvage(salvages) => salvages.iter().map(|it| 24 + size_of_val(&*it.spans)).sum(),
            _ => 0,
        };
        let seen = self.seen().map_or(0, |seen| 8 + 8 * seen.references().len());
        8 + json + seen + self.element().map_or(0, Text::len)
    }
}

/// One op on some keys of a family. A fan-out to a million feeds carries its entry once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub family: Family,
    pub op: Op,
    pub ids: SmallVec<[Text; 1]>,
}

impl Write {
    /// The one write of an import's record.
    pub fn import(id: Time) -> Write {
        Write { family: Family(0), op: Op::Import(id), ids: SmallVec::new() }
    }

    /// The one write of a record that deletes all the keys in some spans.
    pub fn delete_spans(spans: Box<[Span]>) -> Write {
        Write { family: Family(0), op: Op::DeleteSpans(spans), ids: SmallVec::new() }
    }

    /// The same, but the keys keep what was written after `through`. A bulk write has no family, so that field holds
    /// the first time that is spared, and logs keep their format.
    pub fn delete_spans_through(spans: Box<[Span]>, through: Time) -> Write {
        Write { family: Family(through.0 + 1), ..Write::delete_spans(spans) }
    }

    /// How much larger than its weight it is once each key has its own copy of the op, as in a store's rows.
    pub fn spread(&self) -> usize {
        self.op.weight() * self.ids.len().saturating_sub(1)
    }

    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        8 + self.op.weight() + self.ids.iter().map(|id| 1 + id.len()).sum::<usize>()
    }
}

/// A request's writes, in order. They are saved, and become visible, all together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub origin: Origin,
    pub writes: Vec<Write>,
}

impl Record {
    pub fn stamp(&self) -> Stamp {
        self.origin.stamp
    }

    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        let chained = self.origin.view.references().len().saturating_sub(hence_causal::MAX_REFERENCES);
        24 + size_of::<Stamp>() * chained + self.writes.iter().map(Write::weight).sum::<usize>()
    }

    /// The id of the import that this record commits, if it is such a record. Stores have its writes already.
    pub fn import(&self) -> Option<Time> {
        match self.writes[..] {
            [Write { op: Op::Import(id), .. }] => Some(id),
            _ => None,
        }
    }

    /// The spans that this record deletes, if it is such a record.
    pub fn deleted_spans(&self) -> Option<Spans> {
        let [Write { op: Op::DeleteSpans(spans), .. }] = &self.writes[..] else { return None };
        Some(well_formed(spans))
    }

    /// A record that deletes spans erases their writes up to this time.
    pub fn deleted_through(&self) -> Time {
        let through = self.writes.first().and_then(|write| write.family.0.checked_sub(1));
        through.map_or(Time::MAX, Time).min(self.stamp().time())
    }

    /// Where an earlier release went on with a part of some lost rows, if it is such a record. Rows from before it
    /// cannot be brought up to date there.
    pub fn retired_spans(&self) -> Option<Spans> {
        let [Write { op, .. }] = &self.writes[..] else { return None };
        match op {
            Op::DiscardThrough(_, spans) | Op::DiscardAfterImport { spans, .. } => Some(well_formed(spans)),
            Op::Salvage(salvages) => Some(well_formed(salvages.iter().flat_map(|it| &it.spans))),
            _ => None,
        }
    }

    /// Whether it changes keys that it does not name, as an import and a deletion of spans do. Every follower of any
    /// span is sent such a record, and to all but stores it is a gap in the changes.
    pub fn is_bulk(&self) -> bool {
        matches!(self.writes[..], [Write { op: Op::Import(_) | Op::DeleteSpans(_), .. }])
            || self.retired_spans().is_some()
    }

    /// The part that touches the wanted keys, if there is any.
    pub fn filtered(&self, mut wanted: impl FnMut(Family, &str) -> bool) -> Option<Record> {
        let mut writes = Vec::new();
        for write in &self.writes {
            let ids: SmallVec<_> = write.ids.iter().filter(|id| wanted(write.family, id)).cloned().collect();
            if !ids.is_empty() {
                writes.push(Write { family: write.family, op: write.op.clone(), ids });
            }
        }
        (!writes.is_empty()).then(|| Record { origin: self.origin.clone(), writes })
    }
}

/// The spans that a record lists. One that is malformed must not stop every replica at once.
fn well_formed<'a>(spans: impl IntoIterator<Item = &'a Span>) -> Spans {
    spans.into_iter().copied().filter(|span| span.first <= span.last).collect()
}
