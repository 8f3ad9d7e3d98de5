//! Which of a key's edits are left once its clears and dates have had their say.
//!
//! Races with a date have more than one right outcome, so this does not say which is right. It asks the lattice, about the
//! ops as they were saved. [`values`](super::values) then shows that every read agrees, and [`lives`](super::lives) that
//! the outcomes keep the promises.

use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_lattice::{Effect, Life, Op, Origin};

use super::model::{Edit, Model};
use crate::workload::program::Change;

#[derive(Default)]
pub struct Survivors {
    life: Life,
    /// The places of the edits that the key holds, even if it has expired.
    pub held: Vec<usize>,
    taken: usize,
}

/// The places of the edits that a reader finds at `now`.
pub fn found(model: &Model, edits: &[&Edit], now: Time) -> Vec<usize> {
    if edits.iter().all(|edit| edit.date().is_none()) {
        let last_clear = edits.iter().rposition(|edit| *edit.change == Change::Clear);
        return Vec::from_iter(last_clear.map_or(0, |place| place + 1)..edits.len());
    }
    let mut survivors = Survivors::default();
    edits.chunk_by(|a, b| a.record == b.record).for_each(|record| survivors.take(model, record));
    if survivors.life.is_over(end_of_millisecond(now)) { Vec::new() } else { survivors.held }
}

/// A run tells only the millisecond of its time. That time is later than any in the records that it has seen.
fn end_of_millisecond(time: Time) -> Time {
    Time::from_millis(time.as_millis() + 1) - Duration::from_micros(1)
}

impl Survivors {
    /// From when readers find the key empty.
    pub fn until(&self) -> Option<Time> {
        self.life.until()
    }

    /// Takes the edits of the next record, or the reader's own.
    pub fn take(&mut self, model: &Model, edits: &[&Edit]) {
        let (origin, ops) = saved_ops(model, edits).unwrap_or_else(|| unsaved_ops(model, edits));
        let mut places =
            (self.taken..).zip(edits).filter(|(_, edit)| edit.is_write()).map(|(place, _)| place);
        for op in ops {
            let effect = self.life.take(&op, &origin);
            if effect == Effect::Restarts {
                self.held.clear();
            }
            let place = op.changes_contents().then(|| places.next()).flatten();
            self.held.extend(place.filter(|_| effect != Effect::None));
        }
        self.taken += edits.len();
    }
}

fn saved_ops(model: &Model, edits: &[&Edit]) -> Option<(Origin, Vec<Op>)> {
    let (record, family, id) = (model.stamped(edits[0].record?)?, edits[0].family.stored(), edits[0].id);
    let writes = record.writes.iter().filter(|write| write.family == family);
    let ops = writes.flat_map(|write| write.ids.iter().filter(|it| *it == id).map(|_| write.op.clone()));
    Some((record.origin.clone(), ops.collect()))
}

/// Those of a run that is reading, or of an import.
fn unsaved_ops(model: &Model, edits: &[&Edit]) -> (Origin, Vec<Op>) {
    let (view, now) = (model.history.runs[&edits[0].run].view.clone(), end_of_millisecond(edits[0].now));
    let op = |edit: &&Edit| match edit.date() {
        Some(at) => Op::Expire(if at == edit.now { now } else { at }),
        None if edit.is_write() => Op::Assign(None),
        None => Op::Clear,
    };
    let stamp = edits[0].record.map_or(Stamp::UNSAVED, |record| model.saved[record].stamp);
    (Origin { stamp, view, now }, edits.iter().map(op).collect())
}
