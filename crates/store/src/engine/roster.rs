//! Which ids a table has, kept apart from it.
//!
//! A recent table has few ids, but they are spread over all places. If only the table knew them, its loss would cost
//! every key. So a file beside it has them too, and so does the manifest for the newest small tables.

use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Result;
use super::files::{Folder, roster_name};
use super::pack::{Packed, put_number};

/// The most ids of a lost table that are told apart at a time, as each becomes a span of its own.
pub const MAX_IDS: usize = 2048;

/// The upper half of the place of each id, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roster(Vec<u32>);

impl Roster {
    /// Adds the next row's place.
    pub fn push(&mut self, place: Place) {
        let upper = (place.0 >> 32) as u32;
        if self.0.last() != Some(&upper) {
            self.0.push(upper);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub fn ids(&self) -> usize {
        self.0.len()
    }

    /// The part of `spans` in which its table may have rows. That includes all beyond the first [`MAX_IDS`] ids there,
    /// which is told apart once those have been repaired, and is returned too.
    pub fn places(&self, spans: &Spans) -> (Spans, Spans) {
        let firsts = self.0.iter().map(|&upper| u64::from(upper) << 32);
        let all = firsts.map(|first| Span { first: Place(first), last: Place(first | u64::from(u32::MAX)) });
        let mut own = all.filter(|&span| spans.overlaps(span));
        let told = Spans::from_iter(own.by_ref().take(MAX_IDS));
        let untold = Spans::from_iter(own.next().map(|next| Span { first: next.first, ..Span::ALL }));
        (spans.intersection(&told.union(&untold)), spans.intersection(&untold))
    }

    /// Writes it beside the table with this number, and returns its checksum, which the manifest keeps (rule 146). It is
    /// not synced, as it is only of use if the table is lost.
    pub fn save(&self, folder: &dyn Folder, table: u64) -> Result<u64> {
        let (mut bytes, mut last) = (Vec::new(), 0);
        for &upper in &self.0 {
            put_number(&mut bytes, u64::from(upper - std::mem::replace(&mut last, upper)));
        }
        folder.create(&roster_name(table))?.append(&bytes)?;
        Ok(xxh3_64(&bytes))
    }

    /// `None` unless its file can be read, and has this checksum.
    pub fn load(folder: &dyn Folder, table: u64, checksum: u64) -> Option<Roster> {
        let file = folder.open(&roster_name(table)).ok()??;
        let bytes = file.read(0..file.length()).ok().filter(|bytes| xxh3_64(bytes) == checksum)?;
        let mut gaps = Packed(&bytes);
        let uppers = std::iter::from_fn(|| gaps.number().ok()).scan(0, |upper, gap| {
            *upper += gap as u32;
            Some(*upper)
        });
        Some(Roster(uppers.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Disk, MemoryDisk};

    #[test]
    fn a_saved_roster_covers_every_id_of_its_table_in_a_bounded_number_of_spans() {
        let mut places = Vec::from_iter((0..3 * MAX_IDS).map(|id| Place::of(&id.to_string())));
        places.sort_unstable();
        let (mut roster, (folder, _)) = (Roster::default(), MemoryDisk::default().open().unwrap());
        places.iter().for_each(|&place| roster.push(place));
        let checksum = roster.save(&*folder, 1).unwrap();
        for repaired in [0, MAX_IDS, 2 * MAX_IDS] {
            let rest = Span { first: places[repaired], ..Span::ALL };
            let (unknown, _) = Roster::load(&*folder, 1, checksum).unwrap().places(&rest.into());
            assert!(places[repaired..].iter().all(|&place| unknown.contains(place)));
            assert!(unknown.iter().count() <= MAX_IDS + 1);
        }
        folder.rename(&roster_name(1), &roster_name(2)).unwrap();
        let other = Roster::default().save(&*folder, 3).unwrap();
        assert!(Roster::load(&*folder, 2, other).is_none(), "it passes for another table's");
    }
}
