//! Frees the room that staged rows take after they have been dropped.
//!
//! A staged table has rows from all of a store's ranges. So when a range moves away, no file goes with it until
//! the rest of that file has been rewritten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_disk::budget::Pacer;
use hence_lattice::spans::Spans;

use crate::engine::{Engine, Mode, Reader, Result, Rows, RunCursor, Slice, Staging};

/// A file is worth rewriting if less than this share of it is in use.
const MIN_USED_SHARE: f64 = 0.99;

/// The rewriting of what is in use of one table.
pub struct Rewrite {
    run: u64,
    slices: Vec<Slice>,
    /// The files of blobs that are partly unused.
    sparse_blobs: BTreeSet<u64>,
}

impl Rewrite {
    /// Chooses a table that is partly unused, or whose blobs are in such a file.
    pub fn choose(staging: &Staging) -> Option<Rewrite> {
        let mut blobs = BTreeMap::new();
        for slice in staging.all_runs().flat_map(|run| &run.slices) {
            for (number, share) in slice.blob_shares() {
                *blobs.entry(number).or_insert(0.0) += share;
            }
        }
        let sparse_blobs: BTreeSet<u64> = blobs
            .into_iter()
            .filter(|(_, share)| *share < MIN_USED_SHARE)
            .map(|(number, _)| number)
            .collect();
        let is_sparse = |slices: &&[Slice]| {
            slices.iter().map(|slice| slice.share).sum::<f64>() < MIN_USED_SHARE
                || slices[0].blob_shares().any(|(number, _)| sparse_blobs.contains(&number))
        };
        staging.all_runs().find_map(|run| {
            let mut tables = BTreeMap::<u64, Vec<Slice>>::new();
            run.slices
                .iter()
                .for_each(|it| tables.entry(it.table.file.number()).or_default().push(it.clone()));
            let slices = tables.values().map(Vec::as_slice).find(is_sparse)?.to_vec();
            Some(Rewrite { run: run.id, slices, sparse_blobs: sparse_blobs.clone() })
        })
    }

    /// Writes the new table, and returns the edit that puts it in the old one's place.
    pub fn write(self, engine: &Engine) -> Result<impl FnOnce(&mut Staging) + use<>> {
        let spans: Spans = self.slices.iter().map(|slice| slice.span).collect();
        let (reader, mut writer) = (Reader::new(Rows::default(), Mode::Scan), engine.writer());
        writer.relocated = self.sparse_blobs;
        let (mut cursor, mut pacer) = (RunCursor::new(self.slices, &reader)?, Pacer::default());
        while let Some(row) = &cursor.current {
            writer.push(row.key(), row.cell()?)?;
            cursor.advance(&reader)?;
            pacer.tick();
        }
        let slices = writer.finish(&spans)?;
        Ok(move |staging: &mut Staging| {
            let runs = staging.runs.iter_mut().chain([&mut staging.prepared]);
            if let Some(run) = runs.into_iter().find(|run| run.id == self.run) {
                Arc::make_mut(run).replace(&spans, slices);
            }
            staging.runs.retain(|run| !run.slices.is_empty());
        })
    }
}
