//! Shares the writing of one run among threads, each of which takes a stretch of places.
//!
//! Places are hashes, so stretches of equal width hold about equally many rows. The job that divides the work
//! still makes one commit, so nothing on the disk depends on how many threads there are.

use std::time::Duration;

use hence_disk::budget;
use hence_lattice::spans::Spans;

use crate::engine::{Engine, Result, RunWriter, Slice};

/// Each thread writes about this many tables in a step. Each step opens all its runs again.
const TABLES_A_STEP: f64 = 4.0;
/// A thread is not started for less than this part of a table.
const MIN_TABLES: f64 = 0.125;

/// How a job's work is shared out.
#[derive(Clone, Copy)]
pub struct Parallelism {
    pub ways: usize,
    /// If not, the shares are written one after another, so that a simulation replays exactly.
    pub has_threads: bool,
}

impl Parallelism {
    /// Divides `spans`, whose rows take about `bytes`, into shares for one step. Large ones are left partly for later.
    pub fn first_step(self, spans: &Spans, bytes: f64, engine: &Engine) -> Vec<Spans> {
        let tables = bytes / engine.sizes.table as f64;
        let steps = (tables / TABLES_A_STEP / self.ways as f64).ceil() as usize;
        let count = (steps * self.ways).min((tables / MIN_TABLES) as usize);
        spans.divide(count.max(1)).take(self.ways).collect()
    }

    /// Divides all of `spans`, whose rows take about `bytes`, into shares.
    pub fn one_step(self, spans: &Spans, bytes: f64, engine: &Engine) -> Vec<Spans> {
        let tables = bytes / engine.sizes.table as f64;
        spans.divide(((tables / MIN_TABLES) as usize).clamp(1, self.ways)).collect()
    }

    /// Has `write` write the rows of each share, and returns all their slices, in order and durable.
    pub fn write(
        self,
        shares: &[Spans],
        engine: &Engine,
        write: impl Fn(&Spans, &mut RunWriter) -> Result<()> + Sync,
    ) -> Result<Vec<Slice>> {
        let slices = self.map(shares, |share| {
            let mut writer = engine.writer();
            write(share, &mut writer)?;
            writer.finish(share)
        });
        Ok(slices?.into_iter().flatten().collect())
    }

    /// Does `work` for each of a few items, and returns the results in their order, or the first error.
    pub fn map<Item: Send, T: Send, E: Send>(
        self,
        items: impl IntoIterator<Item = Item, IntoIter: ExactSizeIterator>,
        work: impl Fn(Item) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let (items, work) = (items.into_iter(), &work);
        if !self.has_threads || items.len() <= 1 {
            return items.map(work).collect();
        }
        // They inherit the name and the low priority of the thread that starts them. Like it, they are
        // charged to the budget for background work, but not delayed by it.
        std::thread::scope(|scope| {
            let start = |item| scope.spawn(move || budget::run(Duration::ZERO, || work(item)));
            let threads = Vec::from_iter(items.map(start));
            threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
        })
    }
}
