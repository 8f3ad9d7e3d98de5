//! Indexes: what a manifest and the map say of them, and the families that they are kept in.
//!
//! Of two concurrent puts neither knows which wins, so an index's entries cannot be kept exact. They are kept a superset,
//! and a page drops each entry that its record does not give in the reader's view.
//!
//! Invariant: **in any view in which an index's [mark](mark) is even, it has every entry of every record** (rule 990).
//!
//! - A put adds all its value's entries to add-wins sets, in its own record, even those that are there already.
//! - Only a **sweep** removes an entry, once it has seen a value that does not give it. That cancels just the adds that
//!   it saw, whose puts have lost for good. Each record that adds entries or writes to an indexed family schedules
//!   a sweep, unless it can leave no dead entry.
//! - A key that has expired can be renewed until it has [lapsed](hence_lattice::Life::has_lapsed), so until then builds and sweeps
//!   take it for live. A key that lapses has a sweep at that time.
//! - A ledger takes no such write from code with other indexes than its map has. A **build** waits for every ledger to
//!   have the map, adds the entries of all that was written until then, and makes the mark even.
//! - Whatever will write records without their entries, as an import or other code does, first **closes** the index,
//!   which makes the mark odd. Marks only rise, and each [`Phase`] has a higher one than the last, so a build that has been
//!   overtaken cannot undo that.
//!
//! A **stream of changes** is kept as an index whose lists are its shards, and whose entries are the ids that a reader has yet to get.
//! A put or a build adds an entry, and so does a sweep that finds the record gone. Only a reader removes one, and just the adds that
//! its read had seen. So each change leaves an entry until a read has seen it (rule 1061). A sweep goes by the record's line, so a read
//! passes over a record that has none.
//!
//! A cluster cannot name the records that it has lost, but a receiver can. So after a restore, or a deletion of lost ids, a stream is
//! **rewound**: it serves no reader until the receiver has dropped all versions above the cut, or has listed its ids for the stream to
//! give again. In a restored cluster every new stream begins so, as it may have been read in the history that is lost.

use std::collections::BTreeMap;

use hence_causal::Time;
use hence_lattice::{Family, Key, Kind, Text};
use serde::{Deserialize, Serialize};

use crate::level::Since;
use crate::map::{App, Manifest};

/// The mutations that an app with indexes is given.
pub const SWEEP: &str = "$sweep";
pub const BUILD: &str = "$build";
/// Those with a stream of changes also get this query and this mutation, for its readers.
pub const READ_CHANGES: &str = "$index/read";
pub const FINISH_CHANGES: &str = "$index/done";
/// A max for each index.
pub const MARKS: &str = "$index";

/// How a bundle declares an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// The register or map whose records it lists.
    pub family: Text,
    /// A hash of that family's name and kind, of the index's function, and of what its closures and properties lead to.
    pub definition: u64,
    /// Stands for all that the function can read. A deploy keeps the live one if it finds no difference, and otherwise gives a hash.
    #[serde(default)]
    pub reach: Since<2, u64>,
}

impl Index {
    fn identity(&self) -> u64 {
        self.definition ^ self.reach.0
    }
}

/// What commands may do with an index. Each number is a value for its mark.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// A build may raise the mark to this, which is even.
    Open(u64),
    /// A command is raising it to this, which is odd.
    Closing(u64),
    /// No request can miss that it has.
    Closed(u64),
}

impl Phase {
    pub fn mark(self) -> u64 {
        let (Phase::Open(mark) | Phase::Closing(mark) | Phase::Closed(mark)) = self;
        mark
    }
}

/// Moves some of an app's indexes on, if the app still has them and each is in the phase that the command saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub name: Text,
    pub index: Index,
    pub from: Option<Phase>,
    pub to: Phase,
}

/// Names a stream of changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub app: Text,
    pub name: Text,
}

/// The sets with an index's entries, by their `in`, and those which list each record's, by its id.
pub fn families_of(index: &str) -> [Text; 2] {
    ["entries", "records"].map(|part| format!("{MARKS}/{index}/{part}").into())
}

/// A stream also declares this family, which stays empty. So the map remembers its number of shards, even while no code has it.
pub fn family_of_shards(stream: &str, shards: u64) -> Text {
    format!("{MARKS}/{stream}/shards/{shards}").into()
}

/// The stream and the number in such a family's name.
pub fn shards_in(family: &str) -> Option<(&str, u64)> {
    let (stream, shards) = family.strip_prefix(MARKS)?.strip_prefix('/')?.rsplit_once("/shards/")?;
    Some((stream, shards.parse().ok()?))
}

pub fn is_upkeep(function: &str) -> bool {
    [SWEEP, BUILD].contains(&function)
}

/// Whether indexes keep this name for a family or a function of theirs.
pub fn is_reserved(name: &str) -> bool {
    [SWEEP, BUILD, MARKS].contains(&name) || name.strip_prefix(MARKS).is_some_and(|it| it.starts_with('/'))
}

/// The id of an index's mark. Another definition has another.
pub fn mark_id(name: &str, index: &Index) -> Text {
    format!("{name}/{:016x}", index.identity()).into()
}

pub fn mark(namespace: &str, name: &str, index: &Index) -> Key {
    Key { family: Family::new(namespace, MARKS, Kind::Max), id: mark_id(name, index) }
}

impl App {
    /// The names of all the streams that it has or has had.
    pub fn streams(&self) -> impl Iterator<Item = &str> {
        let families = self.manifest.families.keys().chain(self.retired.families.keys());
        families.filter_map(|family| Some(shards_in(family)?.0))
    }

    /// Refuses a stream's readers, as its receiver may have lost records above this version.
    pub fn rewind_stream(&mut self, name: Text, version: Time) {
        let noted = self.retired.rewound_streams.0.entry(name).or_insert(version);
        *noted = version.min(*noted);
    }

    /// The same for all that it has or has had.
    pub fn rewind_streams(&mut self, version: Time) {
        Vec::from_iter(self.streams().map(Text::from))
            .into_iter()
            .for_each(|it| self.rewind_stream(it, version));
    }
}

impl Manifest {
    /// Stands for all its indexes. It is zero if there are none.
    pub fn index_digest(&self) -> u64 {
        let hash = |(name, index): (&Text, &Index)| {
            xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), index.identity())
        };
        self.indexes.iter().map(hash).fold(0, u64::wrapping_add)
    }

    /// The families that have indexes, with their names.
    pub fn indexed_families(&self, app: &str) -> BTreeMap<Family, Text> {
        let family = |Index { family: name, .. }: &Index| {
            Some((Family::new(self.namespace(app), name, self.families.get(name)?.kind), name.clone()))
        };
        self.indexes.values().filter_map(family).collect()
    }
}
