//! Tells an import that has been made before. An interrupted command's import commits by itself, so whoever runs it again
//! may not know that it has.
//!
//! The map has only the latest imports. Before a command begins one, it writes those that may soon drop out among their
//! apps' keys, where they stay for as long as the app does.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use hence_causal::Time;
use hence_jobs::imports::past_import;
use hence_lattice::{Family, Key, Kind, Op, Selector, Text, Value, Write};
use hence_wire::import::{EarlierImport, MAX_EARLIER, Position};
use hence_wire::map::Map;
use hence_wire::message::admin::Status;
use hence_wire::message::read::Want;

use super::lost::append;
use super::scans::status_after_all_writes;
use super::state::look_up;
use crate::cluster::{Cluster, app_named};

pub const REPEAT: &str = "these lines have been imported before. To replace their keys once more, which undoes every write \
    to those since, give --again and no --name";

/// Only the operator can say whether the import is to be made again.
#[derive(Debug, thiserror::Error)]
#[error("nothing was imported, as {0}{REPEAT}")]
pub struct Refusal(String);

/// What an import is known by.
#[derive(Clone, Copy, PartialEq)]
enum Sign<'a> {
    /// Every import has this one.
    Any,
    /// Of an import in one part, with its name and without.
    Lines(Position, &'a str),
    Name(&'a str),
    NameOfParts(&'a str),
}

impl Sign<'_> {
    fn all_of(EarlierImport { name, end, .. }: &EarlierImport) -> Vec<Sign<'_>> {
        let mut signs = vec![Sign::Any, Sign::Name(name)];
        match *end {
            Some(end) => signs.extend([Sign::Lines(end, ""), Sign::Lines(end, name)]),
            None => signs.push(Sign::NameOfParts(name)),
        }
        signs
    }

    /// This is part of the disk format.
    fn key(self, namespace: &str) -> Key {
        let id = match self {
            Sign::Any => "any".into(),
            Sign::Lines(Position { batches, hash }, name) => format!("lines/{batches}/{hash:016x}/{name}"),
            Sign::Name(name) => format!("name/{name}"),
            Sign::NameOfParts(name) => format!("parts/{name}"),
        };
        past_import(namespace, &id)
    }
}

/// The earlier imports that the map has and that took effect, with their times.
fn done_in(map: &Map) -> impl Iterator<Item = (&EarlierImport, Time)> {
    let earlier = map.import.iter().flat_map(|import| &import.earlier).filter(|it| !it.app.is_empty());
    earlier.filter_map(|it| Some((it, it.phase.done()?)))
}

fn may_forget(map: &Map) -> bool {
    map.import.as_ref().is_some_and(|import| import.earlier.len() >= MAX_EARLIER / 2)
}

fn raise(Key { family, id }: Key, time: Time) -> Write {
    Write { family, op: Op::Raise(time.as_millis() as f64), ids: [id].into() }
}

/// Comes before an import begins.
pub fn keep_earlier(cluster: &Cluster, Status { map, frontier, .. }: &Status) -> Result<()> {
    let writes = Vec::from_iter(done_in(map).flat_map(|(import, time)| {
        Sign::all_of(import).into_iter().map(move |sign| raise(sign.key(map.namespace(&import.app)), time))
    }));
    if may_forget(map) && !writes.is_empty() {
        append(cluster, 0, writes, *frontier)?;
    }
    Ok(())
}

/// One command's import. Its name may be empty, and a new one is the caller's word that it is another import.
pub struct Repeats<'a> {
    pub cluster: &'a Cluster,
    pub app: &'a str,
    pub name: &'a str,
}

impl Repeats<'_> {
    /// Lines tell a repeat only if both imports have one part. Otherwise a name that has been used is refused.
    pub fn check_name(&self, map: &Map, parts: u32) -> Result<()> {
        let Repeats { app, name, .. } = *self;
        let sign = if parts > 1 { Sign::Name(name) } else { Sign::NameOfParts(name) };
        ensure!(
            name.is_empty() || self.last_with(map, [sign])? == [None],
            "an import into {app} named {name} is done already; to make another, give it another name"
        );
        Ok(())
    }

    /// Whether the lines that have this `end` are imported already. They name these `families`, if that is known.
    pub fn is_done(&self, map: &Map, end: Position, families: Option<&BTreeSet<Family>>) -> Result<bool> {
        let [Some(time), latest] = self.last_with(map, [Sign::Lines(end, self.name), Sign::Any])? else {
            return Ok(false);
        };
        let deleted =
            map.deletions.since(map.namespace(self.app), time).flat_map(|it| it.families()).collect();
        if families.is_some_and(|families| families.is_subset(&deleted)) {
            return Ok(false);
        }
        self.check_intact(map, time, families)?;
        // After other lines, the caller may well mean to go back to these.
        ensure!(latest == Some(time) || !self.name.is_empty(), Refusal(String::new()));
        Ok(true)
    }

    /// Fails if some of what was imported at `time` may have been deleted.
    pub fn check_intact(&self, map: &Map, time: Time, families: Option<&BTreeSet<Family>>) -> Result<()> {
        let (namespace, app) = (map.namespace(self.app), app_named(map, self.app)?);
        let deleted = map.deletions.since(namespace, time).filter_map(|it| it.family.as_ref());
        let lost =
            app.retired.imports_before_loss.iter().filter(|(_, by)| time <= **by).map(|(name, _)| name);
        let is_named = |name: &&Text| {
            families.is_none_or(|all| {
                Kind::ALL.iter().any(|&kind| all.contains(&Family::new(namespace, name, kind)))
            })
        };
        let what = match deleted.chain(lost).find(is_named) {
            Some(family) => format!("the family {family} has been deleted or changed"),
            None if time < map.deletions.forgotten => "a family may have been deleted".into(),
            None if time <= map.deletions.of_lost_ids => "lost ids have been deleted".into(),
            None if map.deletions.untracked_imports.is_none_or(|last| time <= last) => {
                "an earlier release may have deleted some of their keys".into()
            }
            None => return Ok(()),
        };
        bail!(Refusal(format!("{what}, but ")))
    }

    /// For each sign, when the last earlier import into the app that had it took effect, to the millisecond.
    fn last_with<const N: usize>(&self, map: &Map, signs: [Sign; N]) -> Result<[Option<Time>; N]> {
        let recent = signs.map(|sign| {
            let same = done_in(map).filter(|(it, _)| it.app == self.app && Sign::all_of(it).contains(&sign));
            same.map(|(_, time)| Time::from_millis(time.as_millis())).max()
        });
        if !may_forget(map) {
            return Ok(recent);
        }
        let stored = self.stored(signs.map(|it| it.key(map.namespace(self.app))))?;
        Ok(std::array::from_fn(|index| recent[index].max(stored[index])))
    }

    fn stored<const N: usize>(&self, keys: [Key; N]) -> Result<[Option<Time>; N]> {
        let wants = keys.map(|key| Want { key, selector: Selector::Whole });
        let values = look_up(self.cluster, &status_after_all_writes(self.cluster)?, wants.into())?;
        Ok(std::array::from_fn(|index| match values[index] {
            Value::Max(Some(millis)) => Some(Time::from_millis(millis as u64)),
            _ => None,
        }))
    }
}
