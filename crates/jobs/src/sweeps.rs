//! The jobs that **sweep** an [index](hence_wire::index): their arguments, and when they run. This is part of the disk format.
//!
//! A key may be written or renewed thousands of times for each sweep that it needs. So most sweeps that wait are **shared**: their
//! job's id is a hash of the key and of a rounded time, and all who ask for one put the same field.
//!
//! Invariant: **a record that puts a shared sweep is stamped by that sweep's `settled`**, which is its [fence](Planner::fence). The
//! sweep reads a snapshot that has reached that time, so it sees every such record, and none puts its field again after its step.
//!
//! Invariant: **each date has a sweep at or before the time when its key lapses.** One that comes early schedules the next for the
//! date that it finds. It also sweeps the key, as a life may have ended and another begun since the date that it was for.
//!
//! Invariant: **a new id's first put, which has no sweep, is stamped by a time that the id shows.** A slow ledger may stamp a later put
//! below it. So a sweep that leaves entries of that id before then schedules another.

use hence_causal::Time;
use hence_lattice::{MAX_LATENESS, Op, Text, Write};
use hence_wire::index::SWEEP;
use hence_wire::message::dispatch::Task;
use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid, Version};

use crate::MAX_DATE;
use crate::queue::Field;
use crate::steps::Writer;

/// Two names each, so that a job's arguments stay small.
pub const KEYS_A_SWEEP: usize = 25;
/// The most lines of one key that a sweep takes at once.
pub const PAGE: u32 = 1024;

/// The `settled` of a sweep that is no write's own, and need not wait.
const NOT_A_WRITES: u64 = 1;

/// In milliseconds, as are the next two. A sweep is due this long after its `settled`, so that the frontier has come that far.
const FRONTIER_LAG: u64 = 250;
/// A key that lapses sooner than this has a sweep of its own, as a shared one's fence would be too near.
const LEAST_TO_SHARE: u64 = 20_000;
/// A busy key is swept this often.
const BUSY_PERIOD: u64 = 1000;

/// How long after an id was made its first put may be saved with no sweep.
const FIRST_PUT_WITHIN: u64 = 30_000;
/// An id that is dated further ahead of the clock than this was made by no request.
const MAX_SKEW: u64 = 60_000;

/// If `ctx.uuid()` or `ctx.orderedId()` may have made this id, the time by which a put of it with no sweep is stamped, in milliseconds.
fn first_put_by(id: &str) -> Option<u64> {
    let hex = |digits| u64::from_str_radix(id.get(digits)?, 16).ok();
    let made = match id.as_bytes() {
        bytes if bytes.len() == 36 && bytes[13..15] == *b"-7" => hex(0..8)? << 16 | hex(9..13)?,
        bytes if bytes.len() == 40 => hex(0..14)? / 1000,
        _ => return None,
    };
    Some(made + FIRST_PUT_WITHIN)
}

/// An id, a field or else all, the line to go on after, and the one index to sweep or else all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(
    pub Text,
    pub Option<Text>,
    #[serde(default)] pub Option<Text>,
    #[serde(default)] pub Option<Text>,
);

/// A sweep's arguments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    pub family: Text,
    pub keys: Vec<Key>,
    /// The time that its snapshot must have reached, in milliseconds. It is zero in a write's own sweep.
    #[serde(default)]
    pub settled: u64,
    /// Present if it is to schedule the next sweep of each key that has a date. For a key that lapses before this time that is the last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<u64>,
    /// In place of [`PAGE`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page: Option<u32>,
}

impl Sweep {
    /// Smaller sweeps that do the same, for one that has failed. It is divided by its keys, then by its family's `indexes`, and then
    /// takes fewer lines. `None` if it cannot be smaller.
    pub fn divide(&self, indexes: &[&Text]) -> Option<Vec<Sweep>> {
        let with = |keys: &[Key]| Sweep { keys: keys.to_vec(), ..self.clone() };
        match &self.keys[..] {
            [] => None,
            [Key(id, field, after, None)] if indexes.len() > 1 => {
                let of = |&index: &&Text| Key(id.clone(), field.clone(), after.clone(), Some(index.clone()));
                Some(indexes.iter().map(|index| with(&[of(index)])).collect())
            }
            [_] => {
                let page = Some(self.page.unwrap_or(PAGE) / 4).filter(|&page| page > 0)?;
                Some(vec![Sweep { page: Some(page), ..self.clone() }])
            }
            // A run that breaks a limit is dear, so they are not halved.
            keys => Some(keys.chunks(1).map(with).collect()),
        }
    }
}

/// Makes the writes that schedule one run's sweeps. Each method takes a random id, for a job that is not shared.
pub struct Planner {
    pub writer: Writer,
    /// The latest time that is known to have come, in milliseconds.
    pub now: u64,
    /// Whether every executor knows `follows`, which is so from level 2 on. Until then no sweep comes early.
    pub may_follow: bool,
}

impl Planner {
    /// It is due at once, or as soon as a snapshot can have reached its `settled`.
    pub fn own(&self, job: Uuid, sweep: &Sweep) -> Write {
        let at = (sweep.settled > self.now).then(|| (sweep.settled + FRONTIER_LAG).min(MAX_DATE));
        self.writer.schedule(job, task(sweep), None, at, self.now)
    }

    /// For a key that has more dead lines than one write leaves. The sweeps of all its writes would otherwise remove the same ones.
    pub fn of_busy_key(&self, family: Text, key: Key) -> Write {
        self.shared_from(0, family, key)
    }

    /// For a key that has live lines at `snapshot`, if its first put may yet come above that.
    pub fn of_new_key(&self, family: Text, key: Key, snapshot: Time) -> Option<Write> {
        let unseen = snapshot.as_millis() + 1..self.now + FIRST_PUT_WITHIN + MAX_SKEW;
        let first_put = first_put_by(&key.0).filter(|time| unseen.contains(time))?;
        Some(self.shared_from(first_put, family, key))
    }

    /// The fence of a record that puts this new id with no sweep. `None` if that would be too near, so that it needs one.
    pub fn fence_of_first_put(&self, id: &str) -> Option<Time> {
        first_put_by(id).filter(|&time| time >= self.now + FIRST_PUT_WITHIN / 10).map(Time::from_millis)
    }

    fn shared_from(&self, earliest: u64, family: Text, key: Key) -> Write {
        let settled = (self.now + BUSY_PERIOD).next_multiple_of(BUSY_PERIOD).max(earliest);
        self.shared(&Sweep { family, keys: vec![key], settled, ..Sweep::default() })
    }

    /// For a key that has this date. `last_before` is the `follows` of the sweep that found it, or else zero.
    ///
    /// The time is rounded down by up to a quarter of what is left, so a key has few such jobs however often it is renewed.
    pub fn of_date(&self, job: Uuid, family: Text, id: Text, date: Time, last_before: u64) -> Write {
        let mut sweep = self.of_dates(family, vec![Key(id, None, None, None)], date);
        let lapse = lapse_of(date);
        let left = lapse.saturating_sub(self.now);
        if left < LEAST_TO_SHARE || !self.may_follow {
            return self.own(job, &Sweep { settled: lapse, ..sweep });
        }
        let step = if lapse < last_before { 1 } else { 1 << (left / 4).ilog2() };
        sweep.settled = lapse - lapse % step;
        sweep.follows = Some(sweep.settled + step);
        self.shared(&sweep)
    }

    /// For too many keys with this date for one record to give each a job. It does that, if it may.
    pub fn of_dates(&self, family: Text, keys: Vec<Key>, date: Time) -> Sweep {
        let (settled, follows) =
            if self.may_follow { (NOT_A_WRITES, Some(0)) } else { (lapse_of(date), None) };
        Sweep { family, keys, settled, follows, page: None }
    }

    fn shared(&self, sweep: &Sweep) -> Write {
        let name = crate::to_json(&(&sweep.family, &sweep.keys, sweep.settled, sweep.follows.is_some()));
        let job = Builder::from_custom_bytes(crate::hash(&[name.as_bytes()]).to_le_bytes()).into_uuid();
        self.writer.schedule(job, task(sweep), None, Some(sweep.settled + FRONTIER_LAG), self.now)
    }

    /// The time by which a record with these writes must be stamped, if it puts a shared sweep.
    pub fn fence(&self, writes: &[Write]) -> Option<Time> {
        let settled = |write: &Write| {
            let Op::AssignField(name, Some(job)) = &write.op else { return None };
            let field = Field::parse(name)
                .filter(|it| it.step == 0 && it.job.get_version() == Some(Version::Custom))?;
            let is_sweep = crate::queue::Stored::parse(job)?.task.function == SWEEP;
            is_sweep.then(|| Time::from_millis(field.at - FRONTIER_LAG))
        };
        writes.iter().filter(|write| self.writer.is_of_jobs(write)).filter_map(settled).min()
    }
}

/// When a key with this date can no longer be renewed, in milliseconds, or else the last time that a sweep can wait for.
fn lapse_of(date: Time) -> u64 {
    (date + MAX_LATENESS).0.div_ceil(1000).min(MAX_DATE - FRONTIER_LAG)
}

fn task(sweep: &Sweep) -> Task {
    Task { function: SWEEP.into(), arguments: crate::to_json(sweep), user: None }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::queue::Stored;

    const START: u64 = 1_800_000_000_000;
    const MONTH: u64 = 30 * 86_400_000;

    /// The field, the arguments and the fence of the sweep for a date.
    fn plan(now: u64, date: u64, last_before: u64, may_follow: bool) -> (Field, Sweep, Option<Time>) {
        let planner = Planner { writer: Writer::new("app"), now, may_follow };
        let job = Builder::from_random_bytes(u128::from(now).to_be_bytes()).into_uuid();
        let write = planner.of_date(job, "logins".into(), "ann".into(), Time::from_millis(date), last_before);
        let Op::AssignField(name, Some(stored)) = &write.op else { panic!("{write:?}") };
        let sweep = serde_json::from_str(&Stored::parse(stored).unwrap().task.arguments).unwrap();
        (Field::parse(name).unwrap(), sweep, planner.fence(std::slice::from_ref(&write)))
    }

    #[test]
    fn a_key_has_few_waiting_sweeps_however_often_it_is_renewed() {
        for life in [1, 5000, 3_600_000, MONTH] {
            let times = (0..10_000).map(|part| START + (life + 30_000) * part / 10_000);
            let fields = BTreeSet::from_iter(times.map(|now| plan(now, now + life, 0, true).0));
            assert!(fields.len() <= 9, "{life}: {}", fields.len());
        }
    }

    #[test]
    fn a_date_is_swept_as_its_key_lapses_after_at_most_one_early_sweep_and_each_shared_one_is_fenced() {
        for date in [START - 60_000, START - 15_000, START, START + 12_345, START + MONTH] {
            let (mut now, mut last_before, mut sweeps) = (START, 0, 0);
            while sweeps == 0 || now < date + 30_000 {
                let (field, sweep, fence) = plan(now, date, last_before, true);
                assert!(sweep.settled <= date + 30_000 && sweep.settled <= field.at);
                assert_eq!(fence.is_some(), field.job.get_version() == Some(Version::Custom));
                assert!(
                    fence.is_none_or(|it| it.as_millis() == sweep.settled && sweep.settled >= now + 15_000)
                );
                (now, last_before, sweeps) = (field.at, sweep.follows.unwrap(), sweeps + 1);
            }
            assert!(sweeps <= 2, "{date}: {sweeps}");
        }
    }

    #[test]
    fn no_sweep_comes_early_at_level_1_or_after_the_last_date() {
        let (field, sweep, fence) = plan(START, START + MONTH, 0, false);
        assert_eq!((sweep.settled, sweep.follows, fence), (START + MONTH + 30_000, None, None));
        assert!(field.at >= sweep.settled);
        for may_follow in [false, true] {
            assert!(plan(START, MAX_DATE, u64::MAX, may_follow).0.at <= MAX_DATE);
        }
    }

    #[test]
    fn a_stored_sweep_divides_down_to_one_line_of_one_key_in_one_index() {
        let stored = r#"{"family":"f","keys":[["a",null],["b","x"],["c",null,"line","one"]]}"#;
        let (mut left, mut least) = (vec![serde_json::from_str::<Sweep>(stored).unwrap()], BTreeSet::new());
        while let Some(sweep) = left.pop() {
            match sweep.divide(&[&"one".into(), &"two".into()]) {
                Some(parts) => left.extend(parts),
                None => assert!(least.insert((crate::to_json(&sweep.keys).to_string(), sweep.page))),
            }
        }
        let keys = [r#""a",null,null,"one""#, r#""a",null,null,"two""#, r#""b","x",null,"one""#];
        let keys = keys.into_iter().chain([r#""b","x",null,"two""#, r#""c",null,"line","one""#]);
        assert_eq!(least, keys.map(|key| (format!("[[{key}]]"), Some(1))).collect());
    }
}
