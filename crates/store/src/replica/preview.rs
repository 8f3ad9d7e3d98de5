//! Answering reads past an import's record while the disk is full.
//!
//! The import's rows lie over a fold of the records before it, so the store's history stands until that fits. Meanwhile
//! it makes the same fold in memory, and follows the ledgers on top of that. This serves reads and nothing else: it is
//! never reported as durable, copied or folded. It goes when the real fold has been committed (rule 145).

use hence_causal::Time;
use hence_follow::Follower;
use hence_lattice::spans::Spans;

use super::write::BulkRecord;
use crate::engine::{Engine, Result, Rows, Slice};
use crate::fold::{Backlog, fold};
use crate::history::{Chains, Generation, History};

/// The runs that an import adds to the rows.
#[derive(Clone)]
pub struct Overlay {
    id: Time,
    pub time: Time,
    whole: Spans,
    /// Oldest first.
    runs: [Vec<Slice>; 2],
}

impl Overlay {
    /// Folds `backlog` in memory, for the import with this id and these rows, whose record is at `time`.
    pub fn new(
        engine: &Engine,
        backlog: Backlog,
        (id, imported): (Time, Vec<Slice>),
        time: Time,
    ) -> Result<Overlay> {
        let (whole, mut writer) = (backlog.spans.clone(), engine.scratch_writer());
        fold(engine.version().rows(), &[backlog], Time::ZERO, &mut |key, cell| writer.push(key, cell))?;
        Ok(Overlay { id, time, runs: [writer.finish(&whole)?, imported], whole })
    }

    fn on(&self, rows: &Rows) -> Rows {
        rows.under(&self.runs, (self.id, self.time))
    }
}

/// The snapshots from an import's record on.
pub struct Preview {
    overlay: Overlay,
    pub history: History,
    /// Whether it has come to another bulk record.
    has_ended: bool,
}

impl Preview {
    /// Begins at the import's record, which is just above the end of `below`.
    pub fn new(overlay: Overlay, below: &Generation, chains: Chains) -> Preview {
        let history = History::new(overlay.on(&below.rows), overlay.time, overlay.whole.clone());
        Preview { overlay, history: history.with_chains(chains), has_ended: false }
    }

    /// Takes in what has become complete, up to so much weight. It holds on to no table and no span that `below` has let go.
    pub fn advance(&mut self, below: &Generation, follower: &mut Follower, max_weight: usize) {
        self.history.newest.rows = self.overlay.on(&below.rows);
        self.history.restrict(&below.whole);
        while !self.has_ended
            && self.history.weight() < max_weight
            && let Some(mut advance) = follower.step()
        {
            self.has_ended = BulkRecord::stop_before(&mut advance).is_some();
            assert_eq!(
                self.history.frontier(),
                advance.after,
                "rule 9: an advance begins where the last one ended"
            );
            self.history.extend(&advance.records, advance.frontier);
        }
    }
}
