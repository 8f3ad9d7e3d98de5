//! Takes dead values off the disk by erasing them where they lie, so that one does not cost the rewriting of its whole file of blobs.
//!
//! Merges say which values they have dropped. Once a sweep has ended, those of a file are erased if:
//!
//! 1. **They add up.** The bytes that merges have dropped, and those that tables refer to, are exactly the file. So no
//!    value is erased that a row needs, and no dead one is missed. That is known only while no table is cut, and no rows are
//!    set aside or staged.
//! 2. **The tables that had them are gone,** which an export may put off for long.
//!
//! All this is only in memory. A file that does not add up, as after a restart, is emptied by rewriting it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::engine::{Engine, Replaced, Result, Version};

/// It remembers so many dead values at most. The files of any others are rewritten.
const MAX_UNERASED: usize = 1 << 20;
/// Each is synced.
const FILES_A_STEP: usize = 64;

/// The number of a file of blobs, and the offset and length of a value there.
pub type Value = (u64, u64, u64);

/// What a store knows of the dead values in its files of blobs.
#[derive(Default)]
pub struct Eraser {
    /// The files that may have some which no merge has told of. It is `None` until the first step.
    unknown: Option<BTreeSet<u64>>,
    /// The bytes that have died in each of the others, erased or not.
    dead_bytes: BTreeMap<u64, u64>,
    unerased: BTreeSet<Value>,
    /// The files that have added up, each with the values that were to be erased then.
    ready: BTreeMap<u64, Vec<Value>>,
    /// The tables that may refer to those.
    replaced: Replaced,
}

fn all_in(file: u64) -> RangeInclusive<Value> {
    (file, 0, 0)..=(file, u64::MAX, u64::MAX)
}

impl Eraser {
    /// Notes values that a committed merge has dropped.
    pub fn note(&mut self, dropped: impl IntoIterator<Item = Value>) {
        for value @ (file, _, length) in dropped {
            if self.knows(file) && self.unerased.len() < MAX_UNERASED && self.unerased.insert(value) {
                *self.dead_bytes.entry(file).or_default() += length;
            }
        }
    }

    /// Whether a file is likely to add up when the sweep ends.
    pub fn knows(&self, file: u64) -> bool {
        self.unknown.as_ref().is_some_and(|unknown| !unknown.contains(&file))
    }

    /// Whether a file's dead values are about to be erased, so that it need not be rewritten.
    pub fn has_taken(&self, file: u64) -> bool {
        self.ready.contains_key(&file)
    }

    /// Erases the dead values of some files that are to be emptied, and returns whether it has. It leaves a file of which
    /// more than the part `garbage` is dead, as that is rewritten for the room.
    pub fn step(&mut self, engine: &Engine, version: &Version, garbage: f64) -> Result<bool> {
        let (usage, listed) = (version.blob_usage(), &version.purge.blob_files);
        let with_dead_values =
            usage.iter().filter(|(_, (length, used))| used < length).map(|(&file, _)| file);
        let unknown = self.unknown.get_or_insert_with(|| with_dead_values.collect());
        unknown.retain(|file| usage.contains_key(file));
        for (file, _) in
            self.dead_bytes.extract_if(.., |file, _| !usage.contains_key(file) || unknown.contains(file))
        {
            self.unerased.extract_if(all_in(file), |_| true).for_each(drop);
        }
        // The next sweep may list a file again, for values that have died since it added up.
        self.ready.retain(|file, _| version.purge.sweep.is_none() && listed.contains(file));
        if self.ready.is_empty() && version.purge.sweep.is_none() && !listed.is_empty() {
            let adds_up = |&(file, used): &(u64, u64)| {
                let (length, _) = usage[&file];
                listed.contains(&file)
                    && self.dead_bytes.get(&file).is_some_and(|dead| dead + used == length)
                    && used as f64 >= (1.0 - garbage) * length as f64
            };
            let files = version.exact_blob_usage().into_iter().flatten().filter(adds_up);
            self.ready =
                files.map(|(file, _)| (file, self.unerased.range(all_in(file)).copied().collect())).collect();
            self.replaced = engine.replaced();
        }
        if !self.replaced.are_gone() || self.ready.is_empty() {
            return Ok(false);
        }

        let mut erased = BTreeSet::new();
        for (file, values) in std::iter::from_fn(|| self.ready.pop_first()).take(FILES_A_STEP) {
            let extents = Vec::from_iter(values.iter().map(|&(_, offset, length)| offset..offset + length));
            if extents.is_empty() || engine.erase(file, &extents) {
                values.iter().for_each(|value| _ = self.unerased.remove(value));
                erased.insert(file);
            } else {
                unknown.insert(file);
            }
            hence_disk::budget::pace();
        }
        engine.commit(|version| version.purge.blob_files.retain(|file| !erased.contains(file)))?;
        Ok(true)
    }
}
