//! Tells cache servers of the writes to keys that their machines' live queries have read.
//!
//! It is apart from the caches' watches, which end whenever a cache drops a key. A machine is told of a write once,
//! however many queries wait there, and nothing at all in a tick with no such write.
//!
//! The table is bounded. A machine whose tags do not fit gives up its place there, and is told of every write instead, until it
//! waits for none. That costs it 16 bytes a write, and the relay no memory.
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
/// What one machine's tag takes in both tables, when they are half full.
const BYTES_A_TAG: usize = 96;

#[derive(Default)]
struct Subscriber {
    tags: SecretSet<Tag>,
    /// How many tags it has, if it is told of every write.
    unlisted: Option<usize>,
    unsent: Vec<(Tag, Time)>,
}

/// Subscribers go by the numbers of their connections, which are never used again.
pub struct Wakes {
    /// The most bytes that the tables may take.
    pub limit: usize,
    /// How many tags of any subscriber are in them.
    listed: usize,
    subscribers: BTreeMap<u64, Subscriber>,
    by_tag: SecretTable<Tag, SmallVec<[u64; 2]>>,
    departed: Vec<(u64, hash_set::IntoIter<Tag>)>,
}

impl Wakes {
    pub fn new(limit: usize) -> Wakes {
        let (subscribers, by_tag, departed) = Default::default();
        Wakes { limit, listed: 0, subscribers, by_tag, departed }
    }

    /// Takes a message from a peer that has a subscription.
    pub fn receive(&mut self, from: Peer, message: Wake, recent: &Recent, io: &mut dyn Io) {
        let Peer::Caller(number) = from else { return };
        let subscriber = self.subscribers.entry(number).or_default();
        match message {
            Wake::Add { id, tags } => {
                if subscriber.unlisted.is_none() && (self.listed + tags.len()) * BYTES_A_TAG > self.limit {
                    subscriber.unlisted = Some(subscriber.tags.len());
                    self.departed.push((number, std::mem::take(&mut subscriber.tags).into_iter()));
                }
                if let Some(count) = &mut subscriber.unlisted {
                    *count += tags.len();
                } else {
                    for &tag in tags.iter().filter(|&&tag| subscriber.tags.insert(tag)) {
                        self.by_tag.entry(tag).or_default().push(number);
                        self.listed += 1;
                    }
                }
                let (after, mut writes) = recent.written(&tags, Time::ZERO, recent.frontier());
                // The run that read these keys began some ticks ago.
                writes.retain(|_| rules::holds(791));
                let writes = writes.into_iter().map(|(tag, stamp)| (tag, stamp.time())).collect();
                io.send(from, Wake::Added { id, after, writes: latest(writes) }.into());
            }
            Wake::Remove(mut tags) => {
                subscriber.unlisted.iter_mut().for_each(|count| *count = count.saturating_sub(tags.len()));
                // The sweep of its old tags must not take new ones with it.
                let is_swept = || self.departed.iter().all(|&(other, _)| other != number);
                subscriber.unlisted.take_if(|count| *count == 0 && is_swept());
                tags.retain(|tag| subscriber.tags.remove(tag));
                tags.into_iter().for_each(|tag| self.remove(number, tag));
            }
            Wake::Added { .. } | Wake::Written(_) => {}
        }
    }

    fn remove(&mut self, subscriber: u64, tag: Tag) {
        self.listed -= 1;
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
        for subscriber in self.subscribers.values_mut().filter(|it| it.unlisted.is_some()) {
            subscriber.unsent.extend(written.iter().map(|&(tag, stamp)| (tag, stamp.time())));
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

#[cfg(test)]
mod tests {
    use hence_wire::Message;

    use super::*;
    use hence_simnet::Outbox;

    /// The tags that each of two subscribers is told of, when these are written.
    fn told(wakes: &mut Wakes, tags: &[u64]) -> [Vec<u64>; 2] {
        let (mut io, mut told) = (Outbox::default(), [Vec::new(), Vec::new()]);
        wakes.publish(
            &Vec::from_iter(tags.iter().map(|&tag| (Tag(tag), Stamp::new(Time(1), 0)))),
            |_| true,
            &mut io,
        );
        for sent in io.sent {
            let (Peer::Caller(number), Message::Wake(Wake::Written(writes))) = sent else {
                panic!("{sent:?}")
            };
            told[number as usize] = writes.into_iter().map(|(tag, _)| tag.0).rev().collect();
        }
        told
    }

    #[test]
    fn a_machine_whose_tags_do_not_fit_is_told_of_every_write_until_it_waits_for_none() {
        let (mut wakes, recent) = (Wakes::new(100 * BYTES_A_TAG), Recent::new(Time::ZERO));
        let tell = |wakes: &mut Wakes, number, message| {
            wakes.receive(Peer::Caller(number), message, &recent, &mut Outbox::default());
            assert!(wakes.by_tag.len() <= 100);
        };
        let tags = |range: std::ops::Range<u64>| Vec::from_iter(range.map(Tag));
        tell(&mut wakes, 0, Wake::Add { id: 0, tags: tags(0..10) });
        for first in (0..10_000).step_by(50) {
            tell(&mut wakes, 1, Wake::Add { id: first, tags: tags(first..first + 50) });
        }
        assert_eq!(told(&mut wakes, &[5, 9999, 20_000]), [vec![5], vec![5, 9999, 20_000]]);
        assert_eq!(wakes.by_tag.len(), 10);
        tell(&mut wakes, 1, Wake::Remove(tags(0..9999)));
        assert_eq!(told(&mut wakes, &[9999]), [vec![], vec![9999]]);
        tell(&mut wakes, 1, Wake::Remove(tags(9999..10_000)));
        tell(&mut wakes, 1, Wake::Add { id: 1, tags: tags(20..30) });
        assert_eq!(told(&mut wakes, &[5, 25, 9999]), [vec![5], vec![25]]);
    }
}
