//! Changes on their way from a relay to its caches.
//!
//! A relay makes one batch of a tick's changes, and each cache's message only picks keys from that. All the keys of a
//! fan-out share one change, and a change is encoded once however many caches get it.

use std::sync::{Arc, OnceLock};

use hence_lattice::{Change, Family, Key, Tag, Text};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;
use smallvec::SmallVec;

/// Some keys, each with a change. Those of one key are in order of time.
#[derive(Clone, Default)]
pub struct Changes {
    batch: Arc<Batch>,
    /// Places among the batch's keys.
    picked: Vec<u32>,
}

#[derive(Default)]
struct Batch {
    keys: Vec<ChangedKey>,
    changes: Vec<Change>,
    /// The changes end to end, and their bounds.
    encoded: OnceLock<(Vec<u8>, Vec<usize>)>,
}

/// A key of a batch.
pub struct ChangedKey {
    pub key: Key,
    pub tag: Tag,
    /// The place of its change.
    pub change: usize,
}

/// One key's change, borrowed.
#[derive(Clone, Copy, Debug)]
pub struct Changed<'a> {
    pub key: &'a Key,
    pub tag: Tag,
    pub change: &'a Change,
}

impl Changes {
    /// A whole batch.
    pub fn new(keys: Vec<ChangedKey>, changes: Vec<Change>) -> Changes {
        let picked = (0..keys.len() as u32).collect();
        Changes { batch: Arc::new(Batch { keys, changes, encoded: OnceLock::new() }), picked }
    }

    /// The keys at these places of the whole batch.
    pub fn pick(&self, picked: Vec<u32>) -> Changes {
        Changes { batch: self.batch.clone(), picked }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Changed<'_>> {
        self.picked.iter().map(|&place| self.batch.get(place))
    }

    pub fn len(&self) -> usize {
        self.picked.len()
    }

    pub fn is_empty(&self) -> bool {
        self.picked.is_empty()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(Changed) -> bool) {
        self.picked.retain(|&place| keep(self.batch.get(place)));
    }
}

impl Batch {
    #[inline]
    fn get(&self, place: u32) -> Changed<'_> {
        let ChangedKey { key, tag, change } = &self.keys[place as usize];
        Changed { key, tag: *tag, change: &self.changes[*change] }
    }

    fn encode(&self) -> (Vec<u8>, Vec<usize>) {
        let (mut bytes, mut bounds) = (Vec::new(), vec![0]);
        for change in &self.changes {
            postcard::to_io(change, &mut bytes).expect("a Vec takes every write");
            bounds.push(bytes.len());
        }
        (bytes, bounds)
    }
}

impl FromIterator<(Key, Change)> for Changes {
    fn from_iter<I: IntoIterator<Item = (Key, Change)>>(changes: I) -> Changes {
        let entry = |(place, (key, change)): (_, (Key, _))| {
            (ChangedKey { tag: key.tag(), key, change: place }, change)
        };
        let (keys, changes) = changes.into_iter().enumerate().map(entry).unzip();
        Changes::new(keys, changes)
    }
}

impl std::fmt::Debug for Changes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

/// An encoded change, and the neighbouring keys that share it. Their family is given unless it is that of the group before.
type Group<'a> = (&'a Bytes, Option<Family>, SmallVec<[&'a str; 4]>);

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (bytes, bounds) = self.batch.encoded.get_or_init(|| self.batch.encode());
        let at = |place: &u32| &self.batch.keys[*place as usize];
        let shared = |place: &u32| (at(place).change, at(place).key.family);
        let groups = || self.picked.chunk_by(|a, b| shared(a) == shared(b));
        let mut sequence = serializer.serialize_seq(Some(groups().count()))?;
        let mut last_family = None;
        for group in groups() {
            let (change, family) = shared(&group[0]);
            let change = Bytes::new(&bytes[bounds[change]..bounds[change + 1]]);
            let ids = group.iter().map(|place| at(place).key.id.as_str()).collect();
            sequence.serialize_element::<Group>(&(
                change,
                Some(family).filter(|&it| last_family.replace(it) != Some(it)),
                ids,
            ))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Changes, D::Error> {
        deserializer.deserialize_seq(Groups)
    }
}

struct Groups;

impl<'de> Visitor<'de> for Groups {
    type Value = Changes;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("changes, each with its keys")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut groups: A) -> Result<Changes, A::Error> {
        // The length may be a lie.
        let room = groups.size_hint().unwrap_or(0).min(1024);
        let (mut keys, mut changes) = (Vec::with_capacity(2 * room), Vec::with_capacity(room));
        let mut last_family = None;
        while let Some((change, family, ids)) = groups.next_element::<Group>()? {
            last_family = family.or(last_family);
            let family = last_family.ok_or_else(|| A::Error::custom("a change has no family"))?;
            keys.extend(ids.iter().map(|&id| ChangedKey {
                key: Key { family, id: Text::from(id) },
                tag: Tag::of(family, id),
                change: changes.len(),
            }));
            changes.push(postcard::from_bytes(change).map_err(A::Error::custom)?);
        }
        Ok(Changes::new(keys, changes))
    }
}
