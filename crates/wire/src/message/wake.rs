//! How a live query that waits at a gateway learns that something it read has changed.
//!
//! The gateway gives the query's read set to a cache server ([`Wait`]), which has its relays report writes to those
//! keys ([`Wake`]). Only tags and times travel, so this does not depend on what is cached.

use hence_causal::Time;
use hence_lattice::{Tag, Text};
use serde::{Deserialize, Serialize};

use crate::dates_read::DatesRead;
use crate::map::Map;

/// Between a gateway and a cache server. A connection's waits end with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wait {
    /// Opens a connection, with the cluster's [`gateway_secret`].
    Open(u128),
    /// Asks for `Woken` once any of these keys is written above `snapshot`. It replaces an earlier wait with this id.
    Begin {
        id: u64,
        app: Text,
        snapshot: Time,
        tags: Vec<Tag>,
    },
    End(u64),
    /// A key has been written at `time`. Unless that `is_certain`, one may have been by then, and another `Woken` may follow.
    Woken {
        id: u64,
        time: Time,
        is_certain: bool,
    },
    /// Asks for `Fed`, which a server does not send while a relay leaves its requests unanswered.
    Probe,
    /// The cache's frontier.
    Fed(Time),
}

/// Between a cache server and a relay, on a connection that has a [subscription](super::watch::Watch::Subscribe).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wake {
    /// The tags are all in the subscription's span.
    Add {
        id: u64,
        tags: Vec<Tag>,
    },
    /// Every write to those tags `after` this time is among these, or will come in a `Written`.
    Added {
        id: u64,
        after: Time,
        writes: Vec<(Tag, Time)>,
    },
    Written(Vec<(Tag, Time)>),
    Remove(Vec<Tag>),
}

/// Tells gateways from executors, which have no map, and must not learn when other apps' keys are written.
pub fn gateway_secret(map: &Map) -> u128 {
    let key = blake3::derive_key("hence waits", &map.secret);
    u128::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}

/// The keys that a run has read. A live query's stops growing soon after it has too many.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// Only a live query or a mutation notes these.
    tags: Vec<Tag>,
    pub dates: DatesRead,
    /// Whether it keeps any number of keys, as a mutation's must.
    #[serde(skip)]
    pub is_unlimited: bool,
    /// Whether it has asked for a page of an index that is not built.
    pub has_unbuilt_index: crate::level::Since<2, bool>,
}

impl ReadSet {
    /// The most keys that one live query may read.
    pub const MAX_KEYS: usize = 10_000;

    /// Adds a key, which it may have already.
    pub fn add(&mut self, tag: Tag) {
        let most = if self.is_unlimited { self.tags.capacity() } else { 0 };
        if self.tags.len() >= most.max(2 * ReadSet::MAX_KEYS) {
            self.compact();
            self.tags.reserve(self.tags.len());
        }
        self.tags.push(tag);
    }

    /// Adds a callee's keys.
    pub fn include(&mut self, other: ReadSet) {
        other.tags.into_iter().for_each(|tag| self.add(tag));
        self.dates.include(other.dates);
        self.has_unbuilt_index.0 |= other.has_unbuilt_index.0;
    }

    fn compact(&mut self) {
        self.tags.sort_unstable();
        self.tags.dedup();
        if !self.is_unlimited {
            self.tags.truncate(ReadSet::MAX_KEYS + 1);
        }
    }

    /// Each tag once, in order. `None` if there are too many.
    pub fn into_tags(mut self) -> Option<Vec<Tag>> {
        self.compact();
        Some(self.tags).filter(|tags| self.is_unlimited || tags.len() <= ReadSet::MAX_KEYS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mutation_notes_every_key() {
        let (mut reads, count) =
            (ReadSet { is_unlimited: true, ..ReadSet::default() }, 5 * ReadSet::MAX_KEYS);
        (0..3 * count)
            .for_each(|key| reads.add(Tag::of(hence_lattice::Family(1), &(key % count).to_string())));
        assert_eq!(reads.into_tags().map(|tags| tags.len()), Some(count));
    }

    #[test]
    fn only_different_keys_count_towards_the_limit() {
        let read = |keys: usize| {
            let mut reads = ReadSet::default();
            (0..7 * keys).for_each(|read| reads.add(Tag((read % keys) as u64)));
            reads.into_tags().map(|tags| tags.len())
        };
        assert_eq!([1, 10_000, 10_001, 50_000].map(read), [Some(1), Some(10_000), None, None]);
    }
}
