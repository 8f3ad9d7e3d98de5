//! Regroups records by key, leaving out the keys that nobody watches.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashTable;
use hence_causal::{Time, rules};
use hence_lattice::{Change, Family, Key, Kind, Op, Origin, Record, Tag, Text, Write};
use hence_wire::message::watch::{ChangedKey, Changes};
use hence_wire::secret_hash;

/// How many of a fan-out's keys are looked for in memory at once.
const AHEAD: usize = 32;
const RECORDS_AHEAD: usize = 3;
/// Where fan-outs overlap, each key needs its own copy of their ops. Once the copies weigh this much, such a key is
/// told only that it has changed. So the changes are never much larger than the records.
const MAX_COPIED_BYTES: usize = 8 << 20;

/// Knows which keys are watched.
pub trait Interest {
    /// Who watches a key.
    type Audience;

    /// Says that these tags of a family are about to be asked about.
    fn prefetch(&self, family: Family, tags: &[Tag]);

    /// Who watches the key of a write that has this tag, if anyone does.
    fn audience(&mut self, write: &Write, tag: Tag) -> Option<Self::Audience>;

    /// Says that these records are next. Most have only a few keys in a shard, so their trips to memory can overlap
    /// only with those of later ones.
    fn look_ahead(&self, records: &[Arc<Record>]) {
        // The ids must themselves have come from memory first.
        for write in records.get(2 * RECORDS_AHEAD).into_iter().flat_map(|record| &record.writes).take(AHEAD)
        {
            hence_lattice::prefetch(&write.ids[..write.ids.len().min(AHEAD)]);
        }
        let writes = records.get(RECORDS_AHEAD).into_iter().flat_map(|record| &record.writes);
        for (family, id) in writes.flat_map(|write| write.ids.iter().map(|id| (write.family, id))).take(AHEAD)
        {
            self.prefetch(family, &[Tag::of(family, id)]);
        }
    }
}

/// What some records did to watched keys, joined into one change for each key and tick. Caches with several
/// relays can stop their frontier only between changes, and ticks are where all relays agree.
pub struct Regrouper<A> {
    keys: Vec<ChangedKey>,
    /// For each of those.
    audiences: Vec<A>,
    changes: Vec<Change>,
    /// For each change, how many keys share it. It is zero once the change is one key's own.
    sharers: Vec<u32>,
    copied_bytes: usize,
    tick: Duration,
    /// Where each key last is, with its secret hash.
    positions: HashTable<(u64, usize)>,
}

/// A write whose keys are being added.
struct Source<'a> {
    write: &'a Write,
    origin: &'a Origin,
    /// A change that began after this is of the same tick.
    last_tick: Time,
    /// The change that its keys share, once there is one.
    shared: Option<usize>,
}

impl Regrouper<()> {
    /// Adds only some keys of the next record by stamp, and looks at no others. Each comes with its tag, and its place
    /// among the ids of all the record's writes. The places are in order.
    pub fn add_some(&mut self, record: &Record, keys: impl Iterator<Item = (usize, Tag)>) {
        let (mut keys, mut first, last_tick) = (keys.peekable(), 0, self.tick_before(record));
        for write in &record.writes {
            let mut source = Source { write, origin: &record.origin, last_tick, shared: None };
            while let Some((place, tag)) = keys.next_if(|&(place, _)| place < first + write.ids.len()) {
                self.add_key(&mut source, &write.ids[place - first], tag, ());
            }
            first += write.ids.len();
        }
    }
}

impl<A> Regrouper<A> {
    /// No changes yet, and room for about so many keys.
    pub fn new(tick: Duration, keys: usize) -> Self {
        Regrouper {
            keys: Vec::with_capacity(keys),
            audiences: Vec::with_capacity(keys),
            changes: Vec::new(),
            sharers: Vec::new(),
            copied_bytes: 0,
            tick,
            positions: HashTable::with_capacity(keys),
        }
    }

    /// Adds the next record by stamp.
    pub fn add(&mut self, record: &Record, interest: &mut impl Interest<Audience = A>) {
        let (mut tags, last_tick) = ([Tag(0); AHEAD], self.tick_before(record));
        for write in &record.writes {
            let mut source = Source { write, origin: &record.origin, last_tick, shared: None };
            for ids in write.ids.chunks(AHEAD) {
                tags.iter_mut().zip(ids).for_each(|(tag, id)| *tag = Tag::of(write.family, id));
                if ids.len() > 1 {
                    interest.prefetch(write.family, &tags[..ids.len()]);
                }
                for (id, &tag) in ids.iter().zip(&tags) {
                    if let Some(audience) = interest.audience(write, tag) {
                        self.add_key(&mut source, id, tag, audience);
                    }
                }
            }
        }
    }

    fn tick_before(&self, record: &Record) -> Time {
        let (time, tick) = (record.stamp().time().0.saturating_sub(1), self.tick.as_micros().max(1) as u64);
        Time(time - time % tick)
    }

    fn add_key(&mut self, source: &mut Source, id: &Text, tag: Tag, audience: A) {
        let Source { write, origin, last_tick, shared } = *source;
        let (next, hash) = (self.keys.len(), secret_hash(write.family, id));
        match self.positions.find_mut(hash, is_of(&self.keys, hash, write.family, id)) {
            Some(&mut (_, at)) if self.changes[self.keys[at].change].first > last_tick => {
                return self.join(at, write, origin);
            }
            Some((_, at)) => *at = next,
            None => _ = self.positions.insert_unique(hash, (hash, next), |&(hash, _)| hash),
        }
        // A write may name a key twice, and the change that it began with is then that key's own.
        let change = shared.filter(|&change| self.sharers[change] > 0);
        let change = change.unwrap_or_else(|| self.push(Change::new(&write.op, origin)));
        source.shared = Some(change);
        self.sharers[change] += 1;
        self.keys.push(ChangedKey { key: Key { family: write.family, id: id.clone() }, tag, change });
        self.audiences.push(audience);
    }

    fn push(&mut self, change: Change) -> usize {
        self.changes.push(change);
        self.sharers.push(0);
        self.changes.len() - 1
    }

    /// Adds a write to the change of the key at this place, which no other key then has or will have.
    fn join(&mut self, place: usize, write: &Write, origin: &Origin) {
        let change = self.keys[place].change;
        self.sharers[change] = self.sharers[change].saturating_sub(1);
        let (is_shared, is_fan_out) = (self.sharers[change] > 0 && rules::holds(611), write.ids.len() > 1);
        // The ops on a number join into one.
        let grows = !matches!(write.family.kind(), Kind::Counter | Kind::Max);
        let is_too_much = grows && (is_shared || is_fan_out) && self.copied_bytes > MAX_COPIED_BYTES;
        if grows && !is_too_much {
            self.copied_bytes += if is_shared { self.changes[change].weight() } else { 0 };
            self.copied_bytes += if is_fan_out { size_of::<(Op, Origin)>() + write.op.weight() } else { 0 };
        }
        if is_shared {
            let copy = if is_too_much { Change::without_ops } else { Change::clone };
            self.keys[place].change = self.push(copy(&self.changes[change]));
        } else if is_too_much {
            self.changes[change] = self.changes[change].without_ops();
        }
        self.changes[self.keys[place].change].push(&write.op, origin);
    }

    /// The latest change to one key.
    pub fn get(&self, key: &Key) -> Option<&Change> {
        let hash = secret_hash(key.family, &key.id);
        let &(_, at) = self.positions.find(hash, is_of(&self.keys, hash, key.family, &key.id))?;
        Some(&self.changes[self.keys[at].change])
    }

    /// The changes, and for each those who watch its key.
    pub fn finish(self) -> (Changes, Vec<A>) {
        (Changes::new(self.keys, self.changes), self.audiences)
    }
}

/// Tells whether a position is that of this key.
fn is_of(keys: &[ChangedKey], hash: u64, family: Family, id: &str) -> impl Fn(&(u64, usize)) -> bool {
    move |&(other, at)| other == hash && keys[at].key.family == family && keys[at].key.id == id
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Count, Value};
    use hence_wire::message::read::Fill;
    use hence_wire::message::watch::Changed;

    use super::*;
    use crate::{Cache, Limits};

    impl Interest for Tag {
        type Audience = ();

        fn prefetch(&self, _: Family, _: &[Tag]) {}

        fn audience(&mut self, _: &Write, tag: Tag) -> Option<()> {
            (tag == *self).then_some(())
        }
    }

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
        let origin = Origin::new(Stamp::new(Time(1), 0), View::default());
        let record = Record { origin, writes: families.into_iter().zip(["1", "2"]).map(put).collect() };
        let mut changes = Regrouper::new(Duration::from_millis(10), 0);
        changes.add(&record, &mut Tag::of(families[0], "id"));

        let value = |Changed { key, change, .. }| {
            let mut value = Value::empty(Kind::Register);
            change.apply_to(&mut value);
            (key.family, value)
        };
        let found: Vec<_> = changes.finish().0.iter().map(value).collect();
        let holding = |json: &str| Value::Register(Some(json.into()));
        assert_eq!(found, [(families[0], holding("1")), (families[1], holding("2"))]);
    }

    impl Interest for () {
        type Audience = ();

        fn prefetch(&self, _: Family, _: &[Tag]) {}

        fn audience(&mut self, _: &Write, _: Tag) -> Option<()> {
            Some(())
        }
    }

    #[test]
    fn fan_outs_to_the_same_keys_make_a_small_message_and_leave_no_stale_row() {
        let family = Family::new("app", "inbox", Kind::Feed);
        let op = Op::Append { entry: "1".repeat(5000).as_str().into(), keep: 2 };
        let write = Write { family, op, ids: (0..1000).map(|id| id.to_string().into()).collect() };
        let mut changes = Regrouper::new(Duration::from_millis(10), 0);
        for time in 2..30 {
            let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
            changes.add(&Record { origin, writes: vec![write.clone()] }, &mut ());
        }
        let sent = postcard::to_stdvec(&changes.finish().0).unwrap();
        assert!(sent.len() < 10 << 20, "{} bytes", sent.len());

        let mut cache = Cache::new(1);
        cache.limits = Limits { bytes: 16 << 20, unread_changes: 32 };
        let [held, fetched] = ["1", "2"].map(|id| Key { family, id: id.into() });
        let fill =
            Some((Fill { value: Value::empty(Kind::Feed), since: Time(1), through: Time(1) }, Time(1)));
        [&held, &fetched].into_iter().for_each(|key| cache.expect(key));
        cache.fill(&held, fill.clone());
        assert_eq!(cache.keys(), 1);
        cache.advance(Time(30), postcard::from_bytes::<Changes>(&sent).unwrap().iter());
        cache.fill(&fetched, fill);
        assert_eq!(cache.keys(), 0);
    }

    proptest::proptest! {
        /// Each write adds another power of 16, so a sum shows how often each reached the key.
        #[test]
        fn rule_611_each_key_gets_its_own_ops_however_fan_outs_overlap(
            fan_outs in proptest::collection::vec(proptest::collection::vec(0..6usize, 1..6), 1..8),
        ) {
            let (mut changes, mut expected) = (Regrouper::new(Duration::from_micros(4), 0), [0; 6]);
            for (time, ids) in (1..).zip(fan_outs) {
                ids.iter().for_each(|&id| expected[id] += 1 << (4 * time));
                let (op, ids) = (Op::Add(Count(1 << (4 * time))), ids.iter().map(|id| id.to_string().into()).collect());
                let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
                changes.add(&Record { origin, writes: vec![Write { family: Family(2), op, ids }] }, &mut ());
            }
            let sent = postcard::to_stdvec(&changes.finish().0).unwrap();
            let mut found = [0; 6].map(|count| Value::Counter(Count(count)));
            for Changed { key, change, .. } in postcard::from_bytes::<Changes>(&sent).unwrap().iter() {
                change.apply_to(&mut found[key.id.parse::<usize>().unwrap()]);
            }
            assert_eq!(found, expected.map(|count| Value::Counter(Count(count))));
        }
    }
}
