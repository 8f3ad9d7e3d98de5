//! What a disk has truly lost. The simulation holds what an operator gives up against this.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_lattice::Span;
use hence_lattice::spans::Spans;

use super::salvage::{Keys, sound_keys};
use crate::engine::{Engine, MemoryDisk, Pass, Result};

/// The damage on a store's disk, whether or not the store has found it.
#[derive(Default)]
pub struct Unreadable {
    /// The places at which some row cannot be read. A table that does not open, or a piece of an index that is lost,
    /// counts with its whole span.
    pub spans: Spans,
    /// The keys that can be read in full, at the others of those places.
    pub sound_keys: Keys,
}

impl Unreadable {
    /// Scrubs a copy of the disk.
    pub fn on(disk: &MemoryDisk) -> Unreadable {
        Self::scrub(&disk.fork()).unwrap_or(Unreadable { spans: Span::ALL.into(), ..Unreadable::default() })
    }

    fn scrub(disk: &MemoryDisk) -> Result<Unreadable> {
        let (engine, mut pass) = (Engine::open(disk, 1 << 20)?, Pass::default());
        while pass.step(&engine)? {}
        let (version, damage) = (engine.version(), engine.take_damage());
        let mut files = Vec::from_iter(damage.iter().filter_map(|it| it.unindexed.clone()));
        for kept in &version.set_aside {
            files.extend(engine.reopen(kept, &BTreeSet::new())?.1.files);
        }
        let unlisted = version.damaged().union(&files.iter().map(|file| file.span).collect());
        let spans = damage.iter().fold(unlisted.clone(), |all, it| all.union(&it.spans));
        let runs = Vec::from_iter(version.runs.iter().cloned().map(Arc::unwrap_or_clone));
        let sound_keys = sound_keys(&runs, &spans.difference(&unlisted))?;
        Ok(Unreadable { spans, sound_keys })
    }
}
