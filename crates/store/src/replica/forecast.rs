//! How much of the disk the records in memory will take, once they are folded.
//!
//! They count at their weight in memory, until that could make the store pass for full. Overwrites take far less, as a fold
//! writes each key once. So a worker then makes a fold that writes nothing, and counts its bytes. To fold early instead would
//! fill the disk with runs, which cannot be merged while the history needs them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hence_causal::Time;

use crate::engine::{Cell, RowKey};
use crate::fold::fold;
use crate::history::History;
use crate::workers::{Done, Lane, Workers};

/// Fewer new records than weigh this much are not worth a count.
const MIN_UNCOUNTED: u64 = 256 << 10;
/// A row takes less than this, apart from its names and its value.
const BYTES_A_ROW: u64 = 48;

/// It belongs to one history.
#[derive(Default)]
pub struct Forecast(Arc<Mutex<Count>>);

#[derive(Clone, Copy, Default)]
struct Count {
    /// The history's [total](History::total) at the last count, and the bytes of the records that were unfolded then.
    total: u64,
    bytes: u64,
    is_under_way: bool,
}

impl Forecast {
    fn count(&self) -> MutexGuard<'_, Count> {
        self.0.lock().expect("no holder panics")
    }

    /// The bytes of the unfolded records that have been counted, and the weight of the others.
    fn parts(&self, history: &History) -> (u64, u64) {
        let (Count { total, bytes, .. }, newest) = (*self.count(), &history.newest);
        let unfolded = (newest.weight + newest.spread) as u64;
        let uncounted = unfolded.min(history.total() - total);
        (bytes.min(unfolded - uncounted), uncounted)
    }

    pub fn bytes(&self, history: &History) -> u64 {
        let (counted, uncounted) = self.parts(history);
        counted + uncounted
    }

    /// Begins a count if the records that have had none take a third of the room. `room` is what the files leave below full.
    pub fn poll(&self, history: &History, room: u64, workers: &mut Workers) {
        let (counted, uncounted) = self.parts(history);
        let is_needed = uncounted > MIN_UNCOUNTED && counted < room && counted + 3 * uncounted > room;
        if !is_needed || std::mem::replace(&mut self.count().is_under_way, true) {
            return;
        }
        let (newest, total, forecast) = (&history.newest, history.total(), Forecast(self.0.clone()));
        let (rows, backlog) =
            (newest.rows.clone(), history.backlog(newest, newest.whole.clone(), newest.end));
        workers.run_within(Lane::Compare, Duration::ZERO, move || {
            let mut bytes = 0;
            let mut add = |key: RowKey, cell: Cell| {
                let names = key.id.len() + key.part.map_or(0, <[u8]>::len) + key.life.len();
                bytes += BYTES_A_ROW + names as u64 + cell.length();
                Ok(())
            };
            // A fault will be met again by the real fold.
            let has_failed = fold(rows, &[backlog], Time::ZERO, &mut add).is_err();
            let bytes = if has_failed { counted + uncounted } else { bytes };
            *forecast.count() = Count { total, bytes, is_under_way: false };
            Ok(Done::Nothing)
        });
    }
}
