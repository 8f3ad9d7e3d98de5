//! Where one app's next jobs may be, among the keys that this store holds.
//!
//! It keeps no jobs, only a **cursor** for each key. So its size does not depend on how many are waiting.
//!
//! Invariant: each of a key's jobs is at or after its cursor, or is being read, or has been started from here, unless the
//! key is still **unread**. An expiry may also lie behind a batch that has been started, or be of a family that is being deleted.

use std::collections::BTreeSet;

use hence_jobs::queue::{Bucket, Field};
use hence_lattice::Text;
use hence_wire::map::NodeId;
use hence_wire::{Moment, Table};

use crate::standby::Standby;

const UNREAD_A_READ: usize = 32;

/// A key that may have something to start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    /// The register of this function. Only the date of its cursor counts.
    Timer(Text),
    Bucket(Bucket),
}

impl Source {
    pub fn id(&self) -> Text {
        match self {
            Source::Timer(function) => function.clone(),
            Source::Bucket(bucket) => bucket.id(),
        }
    }

    pub fn has_expiries(&self) -> bool {
        matches!(self, Source::Bucket(bucket) if bucket.has_expiries())
    }

    fn class(&self) -> Class {
        match self {
            Source::Timer(_) => Class::Timers,
            Source::Bucket(bucket) if bucket.is_timed() => Class::Timed,
            Source::Bucket(_) => Class::Immediate,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Class {
    /// They go before any backlog of jobs.
    Timers,
    Timed,
    Immediate,
}

/// The sources that have the same replicas ahead of this one.
struct Share {
    standby: Standby,
    /// Those that have a cursor, by class, and then by its date.
    queues: [BTreeSet<(u64, Source)>; 3],
    /// The buckets that have yet to be read from their start. Most are empty, so known jobs do not wait for them.
    unread: BTreeSet<Source>,
}

impl Share {
    /// The most urgent of the sources that are due, after what it is ranked by.
    fn first_due(&self, date: u64) -> Option<((bool, u64), &Source)> {
        let firsts = self.queues.iter().filter_map(BTreeSet::first);
        let due = firsts.filter(|(at, source)| *at <= date || source.class() == Class::Immediate);
        due.map(|(at, source)| ((source.class() != Class::Timers, *at), source)).min()
    }
}

struct Entry {
    share: usize,
    /// `None` if there is nothing more in it.
    cursor: Option<Field>,
}

#[derive(Default)]
pub struct Agenda {
    sources: Table<Source, Entry>,
    shares: Vec<Share>,
}

impl Agenda {
    /// Takes on a source, behind those replicas. It goes on from where the `earlier` agenda was, if that had it.
    pub fn add(&mut self, source: Source, ahead: &[NodeId], earlier: &Agenda) {
        let share = self.shares.iter().position(|share| share.standby.ahead == ahead).unwrap_or_else(|| {
            // The map may change more often than a stall takes to show.
            let standby = earlier.shares.iter().map(|share| &share.standby).find(|it| it.ahead == ahead);
            self.shares.push(Share {
                standby: standby.map_or_else(|| Standby::behind(ahead), Standby::clone),
                queues: Default::default(),
                unread: BTreeSet::new(),
            });
            self.shares.len() - 1
        });
        self.sources.insert(source.clone(), Entry { share, cursor: None });
        let known = earlier.sources.get(&source);
        if let Some(cursor) = known.and_then(|entry| entry.cursor) {
            self.rewind(&source, cursor);
        }
        // A timer's period may have changed.
        if source.class() == Class::Timers
            || known.is_none_or(|entry| earlier.shares[entry.share].unread.contains(&source))
        {
            self.rewind(&source, Field::default());
        }
    }

    /// Has a source read from this field on, at the latest.
    pub fn rewind(&mut self, source: &Source, to: Field) {
        let Some(entry) =
            self.sources.get_mut(source).filter(|it| it.cursor.is_none_or(|cursor| to < cursor))
        else {
            return;
        };
        let share = &mut self.shares[entry.share];
        if to == Field::default() && source.class() != Class::Timers {
            share.unread.insert(source.clone());
            return;
        }
        let queue = &mut share.queues[source.class() as usize];
        if let Some(before) = entry.cursor.replace(to) {
            queue.remove(&(before.at, source.clone()));
        }
        queue.insert((to.at, source.clone()));
    }

    /// `None` if the source is not this store's.
    pub fn standby(&mut self, source: &Source) -> Option<&mut Standby> {
        Some(&mut self.shares[self.sources.get(source)?.share].standby)
    }

    /// Takes the cursors of up to `count` sources that are to be read now, the most urgent first, and some unread ones. The caller must
    /// [rewind](Agenda::rewind) each to whatever it then does not start.
    pub fn take_due(
        &mut self,
        count: usize,
        date: u64,
        down: &[NodeId],
        now: Moment,
    ) -> Vec<(Source, Field)> {
        let mut active = Vec::from_iter(&mut self.shares);
        active.retain_mut(|share| {
            share.standby.may_act(share.first_due(date).is_some() || !share.unread.is_empty(), down, now)
        });
        let take = || {
            let firsts =
                active.iter().enumerate().filter_map(|(at, share)| Some((share.first_due(date)?, at)));
            let ((_, source), at) = firsts.min()?;
            let class = source.class();
            let (_, source) = active[at].queues[class as usize].pop_first()?;
            let cursor = self.sources.get_mut(&source).and_then(|entry| entry.cursor.take());
            Some((source, cursor.expect("only a source with a cursor is queued")))
        };
        let mut taken = Vec::from_iter(std::iter::from_fn(take).take(count));
        active.sort_by_key(|share| share.standby.ahead.len());
        let unread = active.into_iter().flat_map(|share| std::iter::from_fn(|| share.unread.pop_first()));
        taken.extend(unread.take(UNREAD_A_READ).map(|source| (source, Field::default())));
        taken
    }

    /// Time in which nobody may act is no stall.
    pub fn stand_back(&mut self) {
        self.shares.iter_mut().for_each(|share| share.standby.stand_back());
    }

    /// Whether any source has more in it.
    pub fn has_more(&self) -> bool {
        self.shares
            .iter()
            .any(|share| !share.unread.is_empty() || share.queues.iter().any(|it| !it.is_empty()))
    }

    /// The next date after this one at which a share will come to have something due.
    pub fn next_date(&self, after: u64) -> Option<u64> {
        let firsts = self.shares.iter().flat_map(|share| &share.queues).filter_map(BTreeSet::first);
        firsts.map(|&(at, _)| at).filter(|&at| at > after).min()
    }
}
