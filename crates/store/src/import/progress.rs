use std::collections::BTreeMap;

use hence_wire::import::Position;
use hence_wire::message::import::Positions;
use serde::{Deserialize, Serialize};

use hence_lattice::spans::Spans;

/// How much of one part of an import a store has, in each span. Spans differ because ranges move.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress(BTreeMap<Position, Spans>);

impl Progress {
    /// The spans that have exactly the batches before `position`.
    pub fn at(&self, position: Position) -> Spans {
        if position == Position::default() {
            return self.begun().complement();
        }
        self.0.get(&position).cloned().unwrap_or_default()
    }

    /// The spans that have any batch.
    pub fn begun(&self) -> Spans {
        self.0.values().flat_map(Spans::iter).collect()
    }

    /// Moves those of `spans` that stand at `from` on to `to`, and returns them.
    pub fn advance(&mut self, spans: &Spans, from: Position, to: Position) -> Spans {
        let moved = self.at(from).intersection(spans);
        if let Some(left) = self.0.get_mut(&from) {
            *left = left.difference(&moved);
        }
        let reached = self.0.entry(to).or_default();
        *reached = reached.union(&moved);
        self.0.retain(|_, spans| !spans.is_empty());
        moved
    }

    /// Forgets all but `spans`.
    pub fn restrict(&mut self, spans: &Spans) {
        self.0.values_mut().for_each(|own| *own = own.intersection(spans));
        self.0.retain(|_, spans| !spans.is_empty());
    }

    /// Whether it has the batch with this number in all of `spans`.
    pub fn has_batch(&self, batch: u32, spans: &Spans) -> bool {
        let beyond = self.0.iter().filter(|(position, _)| position.batches > batch);
        let reached: Spans = beyond.flat_map(|(_, spans)| spans.iter()).collect();
        spans.iter().all(|span| reached.covers(span))
    }

    /// The positions that it has reached anywhere.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.0.keys().copied()
    }

    /// The positions at which any of `spans` stands, the earliest first.
    pub fn positions_in(&self, spans: &Spans) -> Vec<Position> {
        let all = std::iter::once(Position::default()).chain(self.positions());
        all.filter(|&position| !self.at(position).intersection(spans).is_empty()).collect()
    }
}

impl From<&Progress> for Positions {
    fn from(progress: &Progress) -> Positions {
        progress.0.iter().map(|(position, spans)| (*position, spans.iter().collect())).collect()
    }
}

impl From<Positions> for Progress {
    fn from(positions: Positions) -> Progress {
        Progress(positions.into_iter().map(|(position, spans)| (position, Spans::from_iter(spans))).collect())
    }
}
