//! The dates that a run gives, and the form in which they are saved.
//!
//! Invariant: **a request's writes to a key take effect in their order, or it throws.** A record's date covers all its writes,
//! so one that followed a date which has passed would never be seen.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Dating, Family, Life, MAX_LATENESS, Op, Tag, Text, Write};
use hence_wire::dates_read::{ALWAYS, DatesRead};
use hence_wire::level::{self, Level};
use hence_wire::message::invoke::Outcome;

use crate::call::JobId;
use crate::old_tokens;
use crate::run::Run;
use crate::work::Work;

/// What a run does to a key that it leaves with a date.
#[derive(Default)]
pub struct Dated {
    pub at: Time,
    /// Which write gives that date.
    place: usize,
    pub is_cleared: bool,
    /// Whether it has any other write than a clear or a date.
    pub is_changed: bool,
    /// Whether such a write leaves nothing of the old value, and may owe it nothing.
    pub is_overwritten: bool,
}

impl Dated {
    /// Stands for a key that is given no date.
    pub fn never() -> Dated {
        Dated { at: Life::RETIRED, ..Dated::default() }
    }
}

/// The keys that a write is on.
pub fn names(write: &Write) -> impl Iterator<Item = (Family, &str)> {
    write.ids.iter().map(|id| (write.family, id.as_str()))
}

/// The date that a write gives, unless it retires its key.
pub fn date_of(write: &Write) -> Option<Time> {
    write.op.date().filter(|&at| at != Life::RETIRED)
}

/// The keys that these writes leave with a date.
pub fn dated_keys(writes: &[Write]) -> BTreeMap<(Family, &str), Dated> {
    let mut keys = BTreeMap::new();
    for (place, write) in writes.iter().enumerate() {
        if let Some(at) = date_of(write) {
            keys.extend(names(write).map(|name| (name, Dated { at, place, ..Dated::default() })));
        }
    }
    if keys.is_empty() {
        return keys;
    }
    for (place, write) in writes.iter().enumerate() {
        for name in names(write) {
            let Some(key) = keys.get_mut(&name) else { continue };
            match write.op {
                Op::Clear if place > key.place => _ = keys.remove(&name),
                Op::Clear => *key = Dated { is_cleared: true, is_changed: false, ..*key },
                Op::Assign(_) => (key.is_changed, key.is_overwritten) = (true, true),
                ref op => key.is_changed |= op.changes_contents(),
            }
        }
    }
    keys
}

/// The keys that these writes change, of those that may have had dates when they were read. A memo lends its keys each other's.
pub fn rewritten_keys<'a>(writes: &'a [Write], read: &DatesRead) -> BTreeSet<(Family, &'a str)> {
    let writes = if read.is_empty() { &[] } else { writes };
    let is_dated = |&(family, id): &(Family, &str)| read.of([Tag::of(family, id)].into_iter()) != ALWAYS;
    writes.iter().filter(|write| write.op.date().is_none()).flat_map(names).filter(is_dated).collect()
}

/// The family of a key that is given something after a date that has passed, with no clear between.
fn written_after_past_date(writes: &[Write], now: Time) -> Option<Family> {
    let mut emptied = BTreeSet::new();
    for write in writes {
        match date_of(write) {
            Some(at) if at <= now => emptied.extend(names(write)),
            _ if emptied.is_empty() => {}
            None if write.op == Op::Clear => names(write).for_each(|name| _ = emptied.remove(&name)),
            None if write.op.deletes() => {}
            _ if names(write).any(|name| emptied.contains(&name)) => return Some(write.family),
            _ => {}
        }
    }
    None
}

impl Work {
    /// Fails such a request. Its past date cannot stand for a clear: a token that was given its date first, and
    /// had just expired, would then be kept for ever.
    pub(crate) fn refuse_writes_after_past_dates(
        &self,
        id: JobId,
        outcome: Outcome,
        writes: &mut Vec<Write>,
    ) -> Outcome {
        let Some(job) = self.jobs.get(&id).filter(|job| job.is_request()) else { return outcome };
        let Some(family) = written_after_past_date(writes, job.scope.now) else { return outcome };
        writes.retain(old_tokens::is_undecided);
        let writer = self.job_writer(id);
        let mut declared = job.run.manifest.iter().flat_map(|manifest| &manifest.families);
        let name = declared.find(|(name, it)| Family::new(writer.app(), name, it.kind) == family);
        Outcome::Threw(format!(
            "a key of {:?} was given a date that has passed, and was then written or dated again. A date covers \
             all of its request's writes: give it last, or begin the key anew with a plain clear or in the next request",
            name.map_or("", |(name, _)| name.as_str())
        ))
    }
}

/// Gives the writes of a run at `now` the form in which they are saved. Any that this adds come before those of its upkeep.
pub fn prepare(writes: &mut Vec<Write>, run: &Run, now: Time, snapshot: Time) {
    if level::reached() >= Some(Level(2)) && run.lives.is_some() {
        say_which_life(writes, run, now);
        keep_ends_through_clears(writes, run, now, snapshot);
    }
    hence_lattice::put_dates_first(writes);
}

/// Only writes that owe nothing to a key's value may begin its next life if they come late.
fn say_which_life(writes: &mut [Write], run: &Run, now: Time) {
    let Some(lives) = &run.lives else { return };
    let keys = dated_keys(writes);
    let datings = Vec::from_iter(writes.iter().map(|write| {
        let (own, name) = (date_of(write)?, names(write).next()?);
        Some(match keys.get(&name).filter(|key| key.at.min(own) > now) {
            Some(key) if key.is_changed && !lives.has_read(name, now) => Dating::Begin(key.at),
            // Only a key's last date counts, and an earlier one must not be judged otherwise.
            key => Dating::Renew(key.map_or(own, |key| key.at)),
        })
    }));
    for (write, dating) in writes.iter_mut().zip(datings) {
        if let Some(dating) = dating {
            write.op = Op::Date(dating);
        }
    }
}

/// A clear forgets when its key's last life ended, and would let that life's late writes in. So it is followed by that time,
/// if the run knows it.
fn keep_ends_through_clears(writes: &mut Vec<Write>, run: &Run, now: Time, snapshot: Time) {
    let end_of = |family, id: &Text| {
        let life = run.lives.as_ref().and_then(|lives| lives.of((family, id))).unwrap_or_default();
        let ended = life.until().filter(|&until| until <= now).unwrap_or(life.ended());
        (ended <= now && ended + MAX_LATENESS > snapshot && ended > Time::ZERO).then_some(ended)
    };
    let own = if run.terms.upkeep.is_empty() { writes.len() } else { run.terms.upkeep.start };
    for (place, write) in std::mem::take(writes).into_iter().enumerate() {
        let end = match (&write.op, &write.ids[..]) {
            (Op::Clear, [id]) if place < own => end_of(write.family, id),
            _ => None,
        };
        let end = end.map(|end| Write { op: Op::Date(Dating::Ended(end)), ..write.clone() });
        writes.extend([write].into_iter().chain(end));
    }
}
