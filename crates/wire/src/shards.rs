//! How the keys are divided among relays, so that none has to follow every write.
//!
//! A shard has three relays, as a range has three stores. So **a relay takes no more of the writes than the store beside
//! it**, at any rate, and shards need never change under load. Each cache works them out from its own map. Nobody has
//! to agree, because any relay will follow whichever keys its caches ask for.
//!
//! A cache hears from a relay of each shard in every tick, so each further shard costs a packet for every cache. Beyond a
//! dozen, shards therefore get more relays. **Their number goes by the relays alone,** so no cache moves as the fleet grows.

use hence_lattice::{Place, Span, Tag};

use crate::map::{Map, NodeId, Role};

/// A shard should have a relay in each of three zones.
const MIN_RELAYS_A_SHARD: usize = 3;
/// With fewer, a second shard would cost every cache more messages than it saves relays.
const MIN_RELAYS_TO_SHARD: usize = 9;
/// More are made only if the operator asks. See journal/guests.md.
const MAX_SHARDS: usize = 12;

/// One of `count` equal stretches of the places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// The shard that a tag's keys are in.
    #[inline]
    pub fn of(tag: Tag, count: usize) -> Shard {
        Shard { index: ((tag.of_id_alone() * count as u64) >> 32) as usize, count }
    }

    /// Whether a tag's keys are in it.
    #[inline]
    pub fn contains(self, tag: Tag) -> bool {
        Shard::of(tag, self.count) == self
    }

    /// Its places.
    pub fn span(self) -> Span {
        let start = |index: usize| ((index as u64) << 32).div_ceil(self.count as u64) << 32;
        Span { first: Place(start(self.index)), last: Place(start(self.index + 1).wrapping_sub(1)) }
    }
}

impl Map {
    fn serving_relays(&self) -> impl Iterator<Item = NodeId> {
        self.with_role(Role::Relay).map(|(node, _)| node).filter(|node| !self.nodes[node].draining)
    }

    /// How many shards there are. A small cluster has one.
    pub fn shards(&self) -> usize {
        let relays = self.serving_relays().count();
        let wanted = match self.settings.shards {
            0 if relays < MIN_RELAYS_TO_SHARD => 1,
            0 => MAX_SHARDS,
            chosen => chosen.into(),
        };
        wanted.min(relays / MIN_RELAYS_A_SHARD).max(1)
    }

    /// The relays of each shard.
    ///
    /// Each zone's are dealt out evenly, by rendezvous hashing with bounded loads (Mirrokni, Thorup and
    /// Zadimoghaddam, 2016). So one that joins or leaves moves few others to another shard.
    pub fn relays_by_shard(&self) -> Vec<Vec<NodeId>> {
        let count = self.shards();
        let mut relays: Vec<NodeId> = self.serving_relays().collect();
        relays.sort_by_key(|&node| (self.zone(node), node));
        let mut shards = vec![Vec::new(); count];
        for zone in relays.chunk_by(|&a, &b| self.zone(a) == self.zone(b)) {
            let mut dealt = vec![0; count];
            for &node in zone {
                let rank = |&index: &usize| {
                    // What is left over, once every shard has its even share, goes to those with the fewest.
                    let is_over = dealt[index] >= zone.len() / count;
                    let load = is_over.then(|| (dealt[index], shards[index].len()));
                    (load, Place::of(&format!("{node} {index}")))
                };
                let index = (0..count).min_by_key(rank).unwrap_or(0);
                dealt[index] += 1;
                shards[index].push(node);
            }
        }
        shards
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Family;

    use super::*;

    #[test]
    fn shards_cover_every_place_once_and_a_tag_finds_its_own() {
        for count in 1..50 {
            let spans: Vec<Span> = (0..count).map(|index| Shard { index, count }.span()).collect();
            assert_eq!((spans[0].first, spans[count - 1].last), (Span::ALL.first, Span::ALL.last));
            assert!(spans.windows(2).all(|pair| pair[0].last.0 + 1 == pair[1].first.0));
            for id in (0..200).map(|id| id.to_string()) {
                let shard = Shard::of(Tag::of(Family(u64::MAX), &id), count);
                assert!(spans[shard.index].contains(Place::of(&id)));
            }
        }
    }
}
