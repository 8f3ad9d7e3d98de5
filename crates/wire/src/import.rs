//! What the map says of an import: a write that is too large for a ledger.
//!
//! Its data goes straight to the stores, and only a record that names it goes through a ledger. Every
//! snapshot from that record's time on holds all of it, and no earlier snapshot holds any.
//!
//! ```text
//! Staging ──► Committing ──► Committed ──► Done
//!    └──► Aborted
//! ```

use std::collections::BTreeMap;

use hence_causal::Time;
use hence_lattice::Text;
use serde::{Deserialize, Serialize};

use crate::map::Declaration;

/// The most commands that can share one import.
pub const MAX_PARTS: u32 = 1024;
/// How many imports before the latest the map remembers.
pub const MAX_EARLIER: usize = 32;

/// The cluster's latest import. There is one at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Import {
    /// A frontier from when it began. It is in a later millisecond than the id of any earlier import.
    pub id: Time,
    pub app: Text,
    /// The name by which its parts find each other. It may be empty if there is only one.
    pub name: Text,
    /// The app's families as they were when it began, so that every copy of a line means the same.
    pub families: BTreeMap<Text, Declaration>,
    /// Where each part ends, once its command has read all of it.
    pub ends: Vec<Option<Position>>,
    pub phase: Phase,
    /// The imports before it, the oldest first. Their commands may have yet to learn how they ended (rule 360).
    #[serde(default)]
    pub earlier: Vec<EarlierImport>,
}

/// What the map keeps of an import once the next has begun.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierImport {
    pub id: Time,
    /// It is empty if that is not known, or the app is gone.
    #[serde(default)]
    pub app: Text,
    #[serde(default)]
    pub name: Text,
    /// `Done` or `Aborted`.
    pub phase: Phase,
    /// Where its input ended, if it had one part. One with more has a name, which stands for its input.
    pub end: Option<Position>,
}

impl Import {
    /// The `earlier` of the import that follows this one.
    pub fn history(&self) -> Vec<EarlierImport> {
        let end = if let [end] = self.ends[..] { end } else { None };
        let kept = &self.earlier[self.earlier.len().saturating_sub(MAX_EARLIER - 1)..];
        let (app, name) = (self.app.clone(), self.name.clone());
        [kept, &[EarlierImport { id: self.id, app, name, phase: self.phase, end }]].concat()
    }

    /// A time by which the imports that are no longer remembered had taken effect. It is zero if there can be none.
    pub fn forgotten_by(&self) -> Time {
        if self.earlier.len() < MAX_EARLIER {
            return Time::ZERO;
        }
        // An id may be from before the last import's record, as a command's edit may come late.
        let mut phases = self.earlier.iter().map(|it| it.phase).chain([self.phase]);
        phases.find_map(Phase::done).unwrap_or(self.id)
    }

    /// A time by which it and all earlier imports had taken effect, if they ever did. It must be over.
    pub fn all_done_by(&self) -> Time {
        let mut phases = self.earlier.iter().map(|it| it.phase).chain([self.phase]).rev();
        phases.find_map(Phase::done).unwrap_or(self.id)
    }

    /// The earlier imports into `app` that took effect, the newest first.
    pub fn done_before<'a>(&'a self, app: &'a str) -> impl Iterator<Item = &'a EarlierImport> {
        self.earlier.iter().rev().filter(move |it| it.app == app && matches!(it.phase, Phase::Done(_)))
    }

    /// Lets every import into `app` be made again, as their keys are being deleted. None of them is under way.
    pub fn forget(&mut self, app: &str) {
        let apps = self.earlier.iter_mut().map(|it| &mut it.app).chain([&mut self.app]);
        apps.filter(|it| *it == app).for_each(|it| *it = Text::default());
    }

    /// How far the import `id` has come and where its `part` ends, if it is this one or one that is remembered.
    pub fn state_of(&self, id: Time, part: u32) -> Option<(Phase, Option<Position>)> {
        if id == self.id {
            return Some((self.phase, self.ends.get(part as usize).copied().flatten()));
        }
        self.earlier.iter().find(|earlier| earlier.id == id).map(|earlier| (earlier.phase, earlier.end))
    }

    /// Whether nothing more is to be done for it, so that another may begin.
    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Done(_) | Phase::Aborted)
    }

    /// Whether the next import may have this id. Stores tell imports' rows apart by the millisecond.
    pub fn precedes(&self, id: Time) -> bool {
        self.id.as_millis() < id.as_millis()
    }
}

/// How far an import has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Stores take its batches, and once every part has ended they prepare its rows.
    Staging,
    /// Every replica has prepared it, and controllers append its record. Only the loss of all its rows aborts it now.
    Committing,
    /// Its record is saved, at this time or earlier.
    Committed(Time),
    /// Every replica is synced past that time.
    Done(Time),
    /// It will never have a record, and stores delete what they staged.
    Aborted,
}

impl Phase {
    /// The time of its record, if it is done.
    pub fn done(self) -> Option<Time> {
        if let Phase::Done(time) = self { Some(time) } else { None }
    }
}

/// A place in one part's input, between two batches of lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// How many batches come before it.
    pub batches: u32,
    /// A hash of the text of them all, which tells a resumed input from another one.
    pub hash: u64,
}

/// What an import's commands do to the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImportEdit {
    /// Does nothing if the same import is under way, or is done and has a name.
    /// Nor does it undo an abort that its sender had not seen: `follows` is the import that was over by the sender's map.
    Begin { id: Time, app: Text, name: Text, parts: u32, follows: Option<Time> },
    /// Says that a part has no more lines.
    End { id: Time, part: u32, end: Position },
    /// It is refused once the import is committing.
    Abort { id: Time },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgotten_imports_took_effect_before_the_first_that_is_remembered_to_have() {
        let after = |count: u64, is_done: fn(u64) -> bool| {
            let next = |last: Option<Import>, number| {
                let (app, name, families, ends) = Default::default();
                let phase = if is_done(number) { Phase::Done(Time(10 * number + 5)) } else { Phase::Aborted };
                let earlier = last.as_ref().map(Import::history).unwrap_or_default();
                Some(Import { id: Time(10 * number), app, name, families, ends, phase, earlier })
            };
            (1..=count).fold(None, next).unwrap().forgotten_by()
        };
        assert_eq!(after(32, |_| true), Time::ZERO);
        assert_eq!(after(34, |_| true), Time(25));
        assert_eq!(after(34, |number| number != 2), Time(35));
        assert_eq!(after(34, |number| number == 1), Time(340));
    }
}
