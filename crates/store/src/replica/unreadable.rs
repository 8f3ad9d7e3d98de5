//! What a disk has truly lost. The simulation holds what an operator gives up against this.

use std::sync::Arc;

use lattice::Span;
use lattice::spans::Spans;

use super::salvage::{Keys, sound_part};
use crate::engine::{Engine, MemoryDisk, Pass, Result};

/// The damage on a store's disk, whether or not the store has found it.
pub struct Unreadable {
    /// The places at which some row cannot be read.
    pub spans: Spans,
    /// The keys there that can be read in full.
    pub sound_keys: Keys,
}

impl Unreadable {
    /// Scrubs a copy of the disk.
    pub fn on(disk: &MemoryDisk) -> Unreadable {
        Self::scrub(&disk.fork()).unwrap_or(Unreadable { spans: Span::ALL.into(), sound_keys: Keys::new() })
    }

    fn scrub(disk: &MemoryDisk) -> Result<Unreadable> {
        let (engine, mut pass) = (Engine::open(disk, 1 << 20)?, Pass::default());
        while pass.step(&engine)? {}
        let (version, mut sound_keys) = (engine.version(), Keys::new());
        let spans = engine.take_damage().iter().fold(version.damaged(), |all, it| all.union(&it.spans));
        let runs = Vec::from_iter(version.runs.iter().cloned().map(Arc::unwrap_or_clone));
        sound_part(&engine, &runs, &spans, &mut sound_keys)?;
        Ok(Unreadable { spans, sound_keys })
    }
}
