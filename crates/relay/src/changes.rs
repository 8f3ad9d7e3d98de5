//! Regroups records by key, leaving out the keys that nobody watches.

use std::sync::Arc;

use hashbrown::HashTable;
use lattice::{Change, Family, Key, Op, Record, Tag};

use crate::watchers::{Audience, Slot, Watchers};

/// How many of a fan-out's keys are looked for in memory at once.
const AHEAD: usize = 32;

/// One joined change for each watched key that some records wrote.
#[derive(Default)]
pub struct Changes {
    changes: Vec<(Change, Audience)>,
    positions: HashTable<(Tag, usize)>,
    /// The one slot whose keys count, in a replay.
    only: Option<Slot>,
}

impl Changes {
    /// Gathers only the changes that one slot watches.
    pub fn only_for(slot: Slot) -> Changes {
        Changes { only: Some(slot), ..Changes::default() }
    }

    /// Adds the next record by stamp. Returns the slots that watch a collection which it adds to.
    pub fn add(&mut self, record: &Record, watchers: &Watchers) -> Audience {
        let (mut told, mut tags) = (Audience::default(), [Tag(0); AHEAD]);
        for write in &record.writes {
            let adds = matches!(write.op, Op::Append { .. } | Op::Insert(_) | Op::AssignField(_, Some(_)));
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
                    if let Some(at) = self.position(tag, write.family, id) {
                        self.changes[at].0.push(&write.op, &record.origin);
                    } else {
                        self.positions.insert_unique(tag.0, (tag, self.changes.len()), |(tag, _)| tag.0);
                        let key = Key { family: write.family, id: id.clone() };
                        self.changes.push((Change::new(key, &write.op, &record.origin), audience));
                    }
                }
            }
        }
        told
    }

    fn position(&self, tag: Tag, family: Family, id: &str) -> Option<usize> {
        let is_same = |&(other, at): &(Tag, usize)| {
            let key = &self.changes[at].0.key;
            other == tag && key.family == family && key.id == id
        };
        self.positions.find(tag.0, is_same).map(|&(_, at)| at)
    }

    /// What has happened to one key.
    pub fn get(&self, key: &Key) -> Option<&Change> {
        self.position(key.tag(), key.family, &key.id).map(|at| &self.changes[at].0)
    }

    /// The changes, each with the slots that watch its key.
    pub fn finish(self) -> Vec<(Arc<Change>, Audience)> {
        self.changes.into_iter().map(|(change, audience)| (Arc::new(change), audience)).collect()
    }
}

#[cfg(test)]
mod tests {
    use causal::{Stamp, Time, View};
    use lattice::{Kind, Origin, Value, Write};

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
        let (mut watchers, mut changes) = (Watchers::new(0), Changes::default());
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
