//! Where one app's next jobs may be, among the keys that this store holds.
//!
//! It keeps no jobs, only a **cursor** for each key. So its size does not depend on how many are waiting.
//!
//! Invariant: each of a key's jobs is at or after its cursor, or is being read, or has been started from here or put off, unless the
//! key is still **unread**.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_jobs::queue::{Bucket, Field};
use hence_lattice::Text;
use hence_wire::map::NodeId;
use hence_wire::{Moment, Table};

use crate::layout::Layout;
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

    fn has_jobs(&self) -> bool {
        matches!(self.class(), Class::Timed | Class::Immediate)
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
    unread: Vec<Bucket>,
    /// Where to go back to, once nothing is due from `put_off_at` or before.
    put_off: Table<Source, Field>,
    put_off_at: u64,
}

impl Share {
    /// The oldest source that is due in each class, after its date.
    fn firsts_due(&self, date: u64) -> impl Iterator<Item = &(u64, Source)> {
        let firsts = self.queues.iter().filter_map(BTreeSet::first);
        firsts.filter(move |(at, source)| *at <= date || source.class() == Class::Immediate)
    }
}

#[derive(Default)]
pub struct Agenda {
    layout: Arc<Layout>,
    /// The share of each.
    timers: Table<Text, usize>,
    /// A source has none if there is nothing more in it.
    cursors: Table<Source, Field>,
    /// Those of the layout come first.
    shares: Vec<Share>,
}

impl Agenda {
    /// Takes on the buckets of a layout, and each timer behind its replicas. It goes on from where the `earlier` agenda was.
    pub fn new(
        layout: Arc<Layout>,
        timers: impl Iterator<Item = (Text, Vec<NodeId>)>,
        earlier: &Agenda,
    ) -> Agenda {
        let mut agenda = Agenda { layout: layout.clone(), ..Agenda::default() };
        let mut was_unread = vec![false; Bucket::INDEXES];
        earlier.shares.iter().flat_map(|share| &share.unread).for_each(|it| was_unread[it.index()] = true);
        for (ahead, buckets) in &layout.shares {
            let is_unread = |&it: &Bucket| was_unread[it.index()] || earlier.layout.share_of(it).is_none();
            let share = agenda.share_behind(ahead, earlier);
            agenda.shares[share].unread = buckets.iter().rev().copied().filter(is_unread).collect();
        }
        for (function, ahead) in timers {
            let share = agenda.share_behind(&ahead, earlier);
            agenda.timers.insert(function.clone(), share);
            // Its period may have changed.
            agenda.rewind(&Source::Timer(function), Field::default());
        }
        let put_off = earlier.shares.iter().flat_map(|share| &share.put_off);
        earlier.cursors.iter().chain(put_off).for_each(|(source, &cursor)| agenda.rewind(source, cursor));
        agenda
    }

    fn share_behind(&mut self, ahead: &[NodeId], earlier: &Agenda) -> usize {
        self.shares.iter().position(|share| share.standby.ahead == ahead).unwrap_or_else(|| {
            // The map may change more often than a stall takes to show.
            let standby = earlier.shares.iter().map(|share| &share.standby).find(|it| it.ahead == ahead);
            self.shares.push(Share {
                standby: standby.map_or_else(|| Standby::behind(ahead), Standby::clone),
                queues: Default::default(),
                unread: Vec::new(),
                put_off: Table::default(),
                put_off_at: 0,
            });
            self.shares.len() - 1
        })
    }

    fn share_of(&self, source: &Source) -> Option<usize> {
        match source {
            Source::Timer(function) => self.timers.get(function).copied(),
            Source::Bucket(bucket) => self.layout.share_of(*bucket),
        }
    }

    /// Has a source read from this field on, at the latest.
    pub fn rewind(&mut self, source: &Source, to: Field) {
        let is_back = |_: &usize| self.cursors.get(source).is_none_or(|&cursor| to < cursor);
        let Some(share) = self.share_of(source).filter(is_back).map(|it| &mut self.shares[it]) else {
            return;
        };
        if let Source::Bucket(bucket) = *source
            && to == Field::default()
        {
            return share.unread.push(bucket);
        }
        let queue = &mut share.queues[source.class() as usize];
        if let Some(before) = self.cursors.insert(source.clone(), to) {
            queue.remove(&(before.at, source.clone()));
        }
        queue.insert((to.at, source.clone()));
    }

    /// Has a job that was not saved read again once all that are due by this `date` have had a turn. It is older than they, and
    /// may be refused every time.
    pub fn put_off(&mut self, source: &Source, field: Field, date: u64) {
        match self.share_of(source).map(|it| &mut self.shares[it]) {
            Some(share) if source.has_jobs() => {
                if share.put_off.is_empty() {
                    share.put_off_at = date;
                }
                share.put_off.entry(source.clone()).and_modify(|it| *it = field.min(*it)).or_insert(field);
            }
            _ => self.rewind(source, field),
        }
    }

    /// `None` if the source is not this store's.
    pub fn standby(&mut self, source: &Source) -> Option<&mut Standby> {
        self.share_of(source).map(|it| &mut self.shares[it].standby)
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
        let has_had_turns = |it: &&mut Share| {
            !it.put_off.is_empty()
                && it.firsts_due(date).all(|(at, source)| !source.has_jobs() || *at > it.put_off_at)
        };
        let again =
            self.shares.iter_mut().filter(has_had_turns).flat_map(|it| std::mem::take(&mut it.put_off));
        Vec::from_iter(again).into_iter().for_each(|(source, field)| self.rewind(&source, field));
        let mut active = Vec::from_iter(&mut self.shares);
        active.retain_mut(|share| {
            let is_due = share.firsts_due(date).next().is_some() || !share.unread.is_empty();
            share.standby.may_act(is_due, down, now)
        });
        let take = || {
            let firsts = active
                .iter()
                .enumerate()
                .flat_map(|(at, share)| share.firsts_due(date).map(move |it| (it, at)));
            let ((_, source), at) = firsts.min_by_key(|&(first, _)| (first.1.has_jobs(), first))?;
            let class = source.class();
            let (_, source) = active[at].queues[class as usize].pop_first()?;
            let cursor = self.cursors.remove(&source);
            Some((source, cursor.expect("only a source with a cursor is queued")))
        };
        let mut taken = Vec::from_iter(std::iter::from_fn(take).take(count));
        active.sort_by_key(|share| share.standby.ahead.len());
        let unread = active.into_iter().flat_map(|share| std::iter::from_fn(|| share.unread.pop()));
        taken.extend(unread.take(UNREAD_A_READ).map(|it| (Source::Bucket(it), Field::default())));
        taken
    }

    /// Time in which nobody may act is no stall.
    pub fn stand_back(&mut self) {
        self.shares.iter_mut().for_each(|share| share.standby.stand_back());
    }

    /// Whether any source has more in it.
    pub fn has_more(&self) -> bool {
        self.shares.iter().any(|share| {
            !share.unread.is_empty()
                || !share.put_off.is_empty()
                || share.queues.iter().any(|it| !it.is_empty())
        })
    }

    /// The next date after this one at which a share will come to have something due.
    pub fn next_date(&self, after: u64) -> Option<u64> {
        let firsts = self.shares.iter().flat_map(|share| &share.queues).filter_map(BTreeSet::first);
        firsts.map(|&(at, _)| at).filter(|&at| at > after).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(agenda: &mut Agenda) -> Vec<(Source, Field)> {
        agenda.take_due(1, 100, &[], Moment(0))
    }

    fn read_all(agenda: &mut Agenda) -> usize {
        std::iter::repeat_with(|| take(agenda).len()).take_while(|&count| count > 0).sum()
    }

    fn of_buckets_below(end: usize, earlier: &Agenda) -> Agenda {
        Agenda::new(Layout::new(|it| (it.index() < end).then(Vec::new)).into(), std::iter::empty(), earlier)
    }

    #[test]
    fn a_job_that_is_always_refused_lets_later_ones_go_first() {
        let mut agenda = of_buckets_below(3, &Agenda::default());
        read_all(&mut agenda);
        for (at, bucket) in (1..=3).zip(Bucket::all()) {
            agenda.rewind(&Source::Bucket(bucket), Field { at, ..Field::default() });
        }
        let dates = [(); 6].map(|()| {
            let (source, field) = take(&mut agenda).remove(0);
            agenda.put_off(&source, field, 100);
            field.at
        });
        assert_eq!(dates, [1, 2, 3, 1, 2, 3]);
        assert_eq!(read_all(&mut of_buckets_below(3, &agenda)), 3);
    }

    #[test]
    fn an_idle_app_keeps_nothing_for_a_bucket_and_reads_only_new_ones() {
        let mut agenda = of_buckets_below(100, &Agenda::default());
        assert_eq!(take(&mut agenda).len(), UNREAD_A_READ);
        let mut agenda = of_buckets_below(150, &agenda);
        assert_eq!(read_all(&mut agenda), 150 - UNREAD_A_READ);
        assert!(agenda.cursors.is_empty() && !agenda.has_more());
    }
}
