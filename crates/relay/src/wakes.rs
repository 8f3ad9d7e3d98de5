//! Tells cache servers of the writes to keys that their machines' live queries have read.
//!
//! It is apart from the caches' watches, which end whenever a cache drops a key. A machine is told of a write once,
//! however many queries wait there, and nothing at all in a tick with no such write.
//!
//! Invariant: for as long as a subscription lasts, it is told of every write to a tag that it has added, after the
//! time that the answer named. A gap in the relay's records ends all subscriptions.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, hash_set};

use hence_causal::{Stamp, Time, rules};
use hence_lattice::Tag;
use hence_wire::message::wake::Wake;
use hence_wire::{Io, Peer, SecretSet, SecretTable};
use smallvec::SmallVec;

use crate::recent::Recent;

/// So many of a departed cache server's tags are removed in each tick.
const SWEEP: usize = 8192;

#[derive(Default)]
struct Subscriber {
    tags: SecretSet<Tag>,
    unsent: Vec<(Tag, Time)>,
}

/// Subscribers go by the numbers of their connections, which are never used again.
#[derive(Default)]
pub struct Wakes {
    subscribers: BTreeMap<u64, Subscriber>,
    by_tag: SecretTable<Tag, SmallVec<[u64; 2]>>,
    departed: Vec<(u64, hash_set::IntoIter<Tag>)>,
}

impl Wakes {
    /// Takes a message from a peer that has a subscription.
    pub fn receive(&mut self, from: Peer, message: Wake, recent: &Recent, io: &mut dyn Io) {
        let Peer::Caller(number) = from else { return };
        let subscriber = self.subscribers.entry(number).or_default();
        match message {
            Wake::Add { id, tags } => {
                for &tag in tags.iter().filter(|&&tag| subscriber.tags.insert(tag)) {
                    self.by_tag.entry(tag).or_default().push(number);
                }
                let (after, mut writes) = recent.written(&tags, Time::ZERO, recent.frontier());
                // The run that read these keys began some ticks ago.
                writes.retain(|_| rules::holds(791));
                let writes = writes.into_iter().map(|(tag, stamp)| (tag, stamp.time())).collect();
                io.send(from, Wake::Added { id, after, writes: latest(writes) }.into());
            }
            Wake::Remove(mut tags) => {
                tags.retain(|tag| subscriber.tags.remove(tag));
                tags.into_iter().for_each(|tag| self.remove(number, tag));
            }
            Wake::Added { .. } | Wake::Written(_) => {}
        }
    }

    fn remove(&mut self, subscriber: u64, tag: Tag) {
        if let Entry::Occupied(mut entry) = self.by_tag.entry(tag) {
            entry.get_mut().retain(|other| *other != subscriber);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    /// Takes every key that a tick's records write, and tells those who are still subscribed.
    pub fn publish(
        &mut self,
        written: &[(Tag, Stamp)],
        is_subscribed: impl Fn(Peer) -> bool,
        io: &mut dyn Io,
    ) {
        let departed = self.subscribers.extract_if(.., |&number, _| !is_subscribed(Peer::Caller(number)));
        self.departed.extend(departed.map(|(number, subscriber)| (number, subscriber.tags.into_iter())));
        if let Some((number, mut tags)) = self.departed.pop() {
            tags.by_ref().take(SWEEP).for_each(|tag| self.remove(number, tag));
            self.departed.extend((tags.len() > 0).then_some((number, tags)));
        }
        if self.subscribers.is_empty() {
            return;
        }
        for &(tag, stamp) in written {
            for number in self.by_tag.get(&tag).into_iter().flatten() {
                if let Some(subscriber) = self.subscribers.get_mut(number) {
                    subscriber.unsent.push((tag, stamp.time()));
                }
            }
        }
        for (&number, subscriber) in self.subscribers.iter_mut().filter(|(_, it)| !it.unsent.is_empty()) {
            io.send(
                Peer::Caller(number),
                Wake::Written(latest(std::mem::take(&mut subscriber.unsent))).into(),
            );
        }
    }
}

/// Keeps each tag's last write.
fn latest(mut writes: Vec<(Tag, Time)>) -> Vec<(Tag, Time)> {
    writes.sort_unstable_by(|a, b| b.cmp(a));
    writes.dedup_by_key(|(tag, _)| *tag);
    writes
}
