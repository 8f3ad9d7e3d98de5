//! Looks up the present dates of the keys to which a run gives new ones, or that it has read and changed, once its function has returned.
//!
//! A renewal must be [saved before](crate::fence) the date that it replaces, whether or not the function has read the key.
//! The lookup is a read at the run's snapshot, so a key that is not cached costs a trip to a store.

use hence_cache::Reader;
use hence_causal::{Time, View};
use hence_lattice::{Family, Key, Kind, Life, Selector, Tag, Write};
use hence_wire::SecretTable;
use hence_wire::message::invoke::Outcome;
use hence_wire::message::read::Want;

use crate::call::{CallId, JobId};
use crate::dating::{self, Dated};
use crate::fetches::{Fetches, Wants};
use crate::work::Work;

/// One run's.
#[derive(Default)]
pub struct Lives {
    found: SecretTable<Key, Found>,
    /// The keys that its function has read, in order.
    read: Vec<Tag>,
    /// Whether a key had more versions than one read can hold. Such a key must still take a date.
    has_oversized: bool,
}

/// A key as it is in a view, before the run's own writes.
pub struct Found {
    pub life: Life,
    pub is_empty: bool,
}

#[must_use]
pub enum Lookup {
    Done(Outcome, Vec<Write>),
    /// For a read, after which the run's [result](Work::take_result) is to be looked at again.
    Waits,
    /// The request must run again on this view.
    Needs(View),
}

fn key_of((family, id): (Family, &str)) -> Key {
    Key { family, id: id.into() }
}

/// The least of a key that can be read. Every part comes with the key's life.
fn least(kind: Kind) -> Selector {
    match kind {
        Kind::Set | Kind::Map => Selector::Element("".into()),
        Kind::Feed => Selector::Size,
        Kind::Register | Kind::Versions | Kind::Counter | Kind::Max => Selector::Whole,
    }
}

/// Enough of a key's value to have its life, if that is cached at the snapshot or has been fetched. Otherwise it is wanted.
fn find(
    key: &Key,
    snapshot: Time,
    cache: &mut Reader,
    fetches: &Fetches,
    wants: &mut Wants,
) -> Option<Found> {
    let (name, selector) = ((key.tag(), key.family, key.id.as_str()), least(key.family.kind()));
    let cached = cache.value(name, snapshot, Some(std::slice::from_ref(&selector)));
    let value = cached.as_ref().or(fetches.fetched.get(name).map(|(value, _)| value));
    if value.is_none() {
        wants.add(CallId::default(), Want { key: key.clone(), selector });
    }
    value.map(|value| Found { life: value.life(), is_empty: value.is_known_empty() })
}

impl Lives {
    /// `None` if it has not been looked up.
    pub fn of(&self, name: (Family, &str)) -> Option<Life> {
        self.found.get(&key_of(name)).map(|found| found.life)
    }

    /// Whether the run may have taken something from a key's value.
    pub fn has_read(&self, name: (Family, &str), now: Time) -> bool {
        let is_empty = |found: &Found| found.is_empty || found.life.is_over(now);
        self.read.binary_search(&Tag::of(name.0, name.1)).is_ok()
            && !self.found.get(&key_of(name)).is_some_and(is_empty)
    }
}

impl Work {
    /// Finds the lives that a request's writes depend on, or asks for those that are not at hand.
    pub(crate) fn look_up_lives(&mut self, id: JobId, outcome: Outcome, writes: Vec<Write>) -> Lookup {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_request()) else {
            return Lookup::Done(outcome, writes);
        };
        let mut keys = dating::dated_keys(&writes);
        for name in dating::rewritten_keys(&writes, &job.run.reads.dates) {
            keys.entry(name).or_insert_with(Dated::never).is_overwritten = false;
        }
        if keys.is_empty() {
            return Lookup::Done(outcome, writes);
        }
        let (run, view) = (&mut job.run, &job.scope.view);
        let read = || run.reads.clone().into_tags().expect("a mutation notes every key");
        let lives = run.lives.get_or_insert_with(|| Box::new(Lives { read: read(), ..Lives::default() }));
        let seen = run.referenced.own_origin(view).view;
        let mut wants = Wants::default();
        for (&(family, id), &Dated { at, is_cleared, is_overwritten, .. }) in &keys {
            let (name, key) = ((Tag::of(family, id), family, id), key_of((family, id)));
            let is_referenced = run.referenced.touches(name);
            // A put that owes nothing to the old value does the same in either life, unless it outlasts its own date.
            let is_plain_put = is_overwritten
                && !lives.has_read((family, id), job.scope.now)
                && !is_referenced
                && !is_cleared
                && !job.restarts.has_been_late();
            let is_oversized = lives.has_oversized && family.kind() == Kind::Versions;
            if is_plain_put || is_oversized || lives.found.contains_key(&key) {
                continue;
            }
            let Some(found) = find(&key, view.snapshot(), &mut self.cache, &run.fetches, &mut wants) else {
                continue;
            };
            let life = run.referenced.life_after(name, found.life);
            if !is_cleared && life.date_beyond(&seen) > Some(at) {
                return Lookup::Needs(View::at(view.ceiling()));
            }
            lives.found.insert(key, Found { life, is_empty: found.is_empty && !is_referenced });
        }
        if wants.is_empty() {
            return Lookup::Done(outcome, writes);
        }
        run.result = Some(Box::new((outcome, writes)));
        (run.fetches.wants, run.fetches.missing) = (wants, Vec::new());
        self.missed.push(id);
        Lookup::Waits
    }

    /// The snapshot at which a run that has ended looks at what has become of its keys. It stays until those have been found.
    pub(crate) fn later_snapshot(&self, id: JobId, least: Time) -> Time {
        self.jobs.get(&id).and_then(|job| job.run.fetches.later).unwrap_or(self.cache.frontier().max(least))
    }

    /// These keys at that snapshot. `None` if some must be read first, which this begins.
    pub(crate) fn later_lives(&mut self, id: JobId, keys: &[Key], snapshot: Time) -> Option<Vec<Found>> {
        let fetches = &mut self.jobs.get_mut(&id)?.run.fetches;
        if fetches.later.is_none() {
            let asked = keys.iter().map(Key::tag).collect();
            *fetches = Fetches { later: Some(snapshot), asked, ..Fetches::default() };
        }
        let mut wants = Wants::default();
        let found = keys.iter().filter_map(|key| find(key, snapshot, &mut self.cache, fetches, &mut wants));
        let lives = Vec::from_iter(found);
        if lives.len() == keys.len() {
            *fetches = Fetches::default();
            return Some(lives);
        }
        fetches.wants = wants;
        self.missed.push(id);
        None
    }

    /// What a run's function has returned and written, if that has waited, and no read is under way.
    pub(crate) fn take_result(&mut self, id: JobId, was_too_large: bool) -> Option<(Outcome, Vec<Write>)> {
        let run = &mut self.jobs.get_mut(&id)?.run;
        run.lives.iter_mut().for_each(|lives| lives.has_oversized |= was_too_large);
        run.result.take_if(|_| run.fetches.read.is_none()).map(|result| *result)
    }
}
