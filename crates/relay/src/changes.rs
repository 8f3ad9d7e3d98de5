//! Regroups records by key, leaving out the keys that nobody watches.

use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use hashbrown::HashTable;
use lattice::{Change, Family, Key, Record, Tag};

use crate::watchers::{Audience, Slot, Watchers};

/// How many of a fan-out's keys are looked for in memory at once.
const AHEAD: usize = 32;

/// What some records did to watched keys, joined into one change for each key and tick. Caches with several
/// relays can stop their frontier only between changes, and ticks are where all relays agree.
pub struct Changes {
    changes: Vec<(Change, Audience)>,
    tick: Duration,
    /// Where the latest change to each key is.
    positions: HashTable<(Tag, usize)>,
    /// The one slot whose keys count, in a replay.
    only: Option<Slot>,
}

impl Changes {
    /// Gathers the changes that any slot watches, or `only` one.
    pub fn new(tick: Duration, only: Option<Slot>) -> Changes {
        Changes { changes: Vec::new(), tick, positions: HashTable::new(), only }
    }

    /// Adds the next record by stamp. Returns the slots that watch a collection which it adds to.
    pub fn add(&mut self, record: &Record, watchers: &Watchers) -> Audience {
        let (mut told, mut tags) = (Audience::default(), [Tag(0); AHEAD]);
        let (time, tick) = (record.stamp().time().0.saturating_sub(1), self.tick.as_micros().max(1) as u64);
        let last_tick = Time(time - time % tick);
        for write in &record.writes {
            let adds = write.op.adds_to_collection();
            for ids in write.ids.chunks(AHEAD) {
                tags.iter_mut().zip(ids).for_each(|(tag, id)| *tag = Tag::of(write.family, id));
                if ids.len() > 1 {
                    watchers.prefetch(&tags[..ids.len()]);
                }
                for (id, &tag) in ids.iter().zip(&tags) {
                    let audience = watchers.audience(tag);
                    if audience.is_empty() || self.only.is_some_and(|slot| !audience.contains(slot)) {
                        continue;
                    }
                    if adds {
                        told.include(&audience);
                    }
                    let (next, changes) = (self.changes.len(), &mut self.changes);
                    match self.positions.find_mut(tag.0, is_of(changes, tag, write.family, id)) {
                        Some((_, at)) if changes[*at].0.first > last_tick => {
                            changes[*at].0.push(&write.op, &record.origin);
                            continue;
                        }
                        Some((_, at)) => *at = next,
                        None => _ = self.positions.insert_unique(tag.0, (tag, next), |(tag, _)| tag.0),
                    }
                    let key = Key { family: write.family, id: id.clone() };
                    changes.push((Change::new(key, &write.op, &record.origin), audience));
                }
            }
        }
        told
    }

    /// The latest change to one key.
    pub fn get(&self, key: &Key) -> Option<&Change> {
        let tag = key.tag();
        let &(_, at) = self.positions.find(tag.0, is_of(&self.changes, tag, key.family, &key.id))?;
        Some(&self.changes[at].0)
    }

    /// The changes, each with the slots that watch its key.
    pub fn finish(self) -> Vec<(Arc<Change>, Audience)> {
        self.changes.into_iter().map(|(change, audience)| (Arc::new(change), audience)).collect()
    }
}

/// Tells whether a position is that of a change to this key.
fn is_of(
    changes: &[(Change, Audience)],
    tag: Tag,
    family: Family,
    id: &str,
) -> impl Fn(&(Tag, usize)) -> bool {
    move |&(other, at)| other == tag && changes[at].0.key.family == family && changes[at].0.key.id == id
}

#[cfg(test)]
mod tests {
    use causal::{Stamp, View};
    use lattice::{Kind, Op, Origin, Value, Write};

    use super::*;
    use crate::watchers::OWN;

    /// A tag has only half of its family's bits, so a name can be searched for that collides.
    #[test]
    fn keys_that_share_a_tag_do_not_share_changes() {
        let families = [Family(1 << 8), Family(2 << 8)];
        assert_eq!(Tag::of(families[0], "id"), Tag::of(families[1], "id"));
        let put = |(family, json): (Family, &str)| Write {
            family,
            op: Op::Assign(Some(json.into())),
            ids: ["id".into()].into(),
        };
        let origin = Origin { stamp: Stamp::new(Time(1), 0), view: View::default() };
        let record = Record { origin, writes: families.into_iter().zip(["1", "2"]).map(put).collect() };
        let (mut watchers, mut changes) = (Watchers::new(0), Changes::new(Duration::from_millis(10), None));
        watchers.watch(OWN, Tag::of(families[0], "id"));
        changes.add(&record, &watchers);

        let value = |(change, _): &(Arc<Change>, _)| {
            let mut value = Value::empty(Kind::Register);
            change.apply_to(&mut value);
            (change.key.family, value)
        };
        let found: Vec<_> = changes.finish().iter().map(value).collect();
        let holding = |json: &str| Value::Register(Some(json.into()));
        assert_eq!(found, [(families[0], holding("1")), (families[1], holding("2"))]);
    }
}
