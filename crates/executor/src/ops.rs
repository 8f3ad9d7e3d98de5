//! The ops that lie above a request's snapshot, for the [overlay](crate::overlay) to fold.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use hence_cache::Name;
use hence_causal::{Stamp, Time, View, rules};
use hence_lattice::{Dating, Life, Op, Origin, Record, Value};

use crate::write_log::{Index, WriteLog};

/// The records that a view names above its snapshot, in stamp order.
#[derive(Default)]
pub struct Referenced {
    records: Vec<(Arc<Record>, Index)>,
    earliest_date: Option<Time>,
    /// The time that the request's own writes, which follow these, will carry.
    pub now: Time,
}

impl Referenced {
    /// Takes the records that `view` names, and those that follow them `unsaved`.
    pub fn new(view: &View, records: Vec<Arc<Record>>, unsaved: &[Arc<Record>]) -> Referenced {
        let stamps = || records.iter().map(|record| record.stamp());
        assert!(
            stamps().eq(view.references().iter().copied()),
            "these are not the records that {view:?} names"
        );
        assert!(
            !rules::holds(12)
                || stamps().all(|stamp| stamp.time() > view.snapshot())
                    && stamps().is_sorted_by(|a, b| a < b),
            "rule 12: a record of {view:?} would count twice"
        );
        let indexed = |record: Arc<Record>| {
            let index = Index::of(&record.writes);
            (record, index)
        };
        let writes = records.iter().chain(unsaved).flat_map(|record| &record.writes);
        let earliest_date = writes.filter_map(|write| write.op.date()).min();
        let records = records.into_iter().chain(unsaved.iter().cloned()).map(indexed).collect();
        Referenced { records, earliest_date, now: Time::ZERO }
    }

    /// That of the request's own writes, which have seen the unsaved records too.
    pub fn own_origin(&self, view: &View) -> Origin {
        let mut view = view.clone();
        view.extend(self.records.iter().skip(view.references().len()).map(|(record, _)| record.stamp()));
        Origin { stamp: Stamp::UNSAVED, view, now: self.now }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn touches(&self, name: Name) -> bool {
        self.ops(name).next().is_some()
    }

    /// Whether one of them gives the key a date that had passed at the snapshot.
    pub fn backdates(&self, name: Name, snapshot: Time) -> bool {
        self.earliest_date.is_some_and(|at| at <= snapshot)
            && self
                .ops(name)
                .any(|(op, _)| matches!(*op, Op::Expire(at) | Op::Date(Dating::Renew(at)) if at <= snapshot))
    }

    /// The life that they leave a key with, which has this one at the snapshot.
    pub fn life_after(&self, name: Name, mut life: Life) -> Life {
        self.ops(name).for_each(|(op, origin)| _ = life.take(op, origin));
        life
    }

    pub fn ops<'a>(&'a self, name: Name<'a>) -> impl Iterator<Item = (&'a Op, &'a Origin)> + Clone {
        self.records.iter().flat_map(move |(record, index)| {
            index.ops(&record.writes, 0..u32::MAX, name).map(|(_, op)| (op, &record.origin))
        })
    }
}

/// Where a write is: in which of the referenced records, unless it is the request's own, and where there.
#[derive(Clone, Copy)]
pub struct Place {
    record: Option<u32>,
    at: u32,
}

impl Place {
    pub fn is_before(self, mark: u32) -> bool {
        self.record.is_some() || self.at < mark
    }
}

/// The ops on one key, in the order in which they are folded.
pub struct Ops<'a> {
    name: Name<'a>,
    referenced: &'a Referenced,
    log: &'a WriteLog,
    pub unsaved: Origin,
    /// How often one of the session's has been looked at, and one of the request's own.
    session_visits: &'a Cell<usize>,
    pub own_visits: Cell<usize>,
}

impl<'a> Ops<'a> {
    pub fn new(
        name: Name<'a>,
        (view, referenced): (&View, &'a Referenced),
        log: &'a WriteLog,
        session_visits: &'a Cell<usize>,
    ) -> Self {
        let unsaved = referenced.own_origin(view);
        Ops { name, referenced, log, unsaved, session_visits, own_visits: Cell::new(0) }
    }

    /// The request's own, between two marks.
    pub fn own(&self, marks: Range<u32>) -> impl Iterator<Item = Place> {
        self.log.ops(marks, self.name).map(|(at, _)| Place { record: None, at })
    }

    /// The session's, and then the request's own up to a mark.
    pub fn all(&self, mark: u32) -> impl Iterator<Item = Place> {
        let referenced = self.referenced.records.iter().zip(0..).flat_map(|((record, index), which)| {
            let ops = index.ops(&record.writes, 0..u32::MAX, self.name);
            ops.map(move |(at, _)| Place { record: Some(which), at })
        });
        referenced.chain(self.own(0..mark))
    }

    /// The life that the session's leave a key with, which has this value at the snapshot.
    pub fn inherited(&self, stored: &Value) -> Life {
        self.referenced.life_after(self.name, stored.life())
    }

    /// The empty value, if any up to a mark is a clear. That at the snapshot is then not needed.
    pub fn cleared(&self, mark: u32) -> Option<Value> {
        let is_cleared = self.all(mark).any(|place| matches!(self.get(place).0, Op::Clear));
        is_cleared.then(|| Value::empty(self.name.1.kind()))
    }

    pub fn get(&self, Place { record, at }: Place) -> (&Op, &Origin) {
        record.map_or(&self.own_visits, |_| self.session_visits).update(|count| count + 1);
        match record.map(|which| &self.referenced.records[which as usize].0) {
            Some(record) => (&record.writes[at as usize].op, &record.origin),
            None => (self.log.op(at), &self.unsaved),
        }
    }
}
