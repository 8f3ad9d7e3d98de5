//! `hence each`: one **walk** over a family's ids, which schedules a job for each.
//!
//! The command asks for a numbered step for each batch of ids. A step is saved at most once, so it can ask again until
//! one is. A job's id names its family and function, so the command can tell when none is left.
//!
//! Invariant: **a walk's [log](Note::log) has a mark for just the ids that it has scheduled**, until it ends. So any command
//! can go on with it, whichever ids have come since. The log is exported with the jobs, and deleted with its family.

use std::collections::BTreeSet;

use hence_lattice::{Family, Key, Kind, Op, Place, Text, Write};
use hence_wire::message::dispatch::Task;
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;

use crate::{Hidden, MAX_JOBS_A_REQUEST};

/// A log is spread over so many keys.
const LOG_KEYS: u64 = 64;

/// How far the latest walk of one function over one family has come. This is part of the disk format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    /// Names the family and the function.
    name: Text,
    /// How many of their walks came before it.
    earlier: u64,
    pub steps: u64,
    /// Whether a command has said that all its jobs have run.
    pub has_ended: bool,
}

impl Note {
    /// That of a first walk, which has not begun.
    pub fn first(family: &str, kind: Kind, function: &str) -> Note {
        let rest = crate::hash(&[crate::to_json(&kind).as_bytes(), function.as_bytes()]);
        Note { name: format!("{}{rest:032x}", prefix_of(family)).into(), ..Note::default() }
    }

    /// That of the next walk.
    pub fn successor(self) -> Note {
        Note { name: self.name, earlier: self.earlier + 1, ..Note::default() }
    }

    /// No manifest has its family, so it is neither exported nor imported.
    pub fn key(&self, app: &str) -> Key {
        Key { family: Family::new(app, Hidden::Jobs.name(), Kind::Register), id: self.name.clone() }
    }

    /// All commands agree on it, so no two can take one step.
    pub fn walk(&self) -> u64 {
        Place::of(&format!("{}/{}", self.name, self.earlier)).0
    }

    /// The first half of its jobs' ids. Walks are counted afresh after an import, so that count has no part in it.
    fn series(&self) -> u64 {
        Note { earlier: 0, ..self.clone() }.walk()
    }

    /// Tells the jobs of this walk from others. Those of its earlier ones have all ended.
    pub fn test_of_jobs(&self) -> impl Fn(Uuid) -> bool + use<> {
        let series = self.series();
        move |job| job.as_u64_pair().0 == series
    }

    pub fn is_after(&self, other: &Note) -> bool {
        (self.earlier, self.steps) > (other.earlier, other.steps)
    }

    /// The ids in the app's jobs that have the marks of these steps. Each field there is an array of [`mark`]s.
    pub fn log(&self, steps: impl Iterator<Item = u64>) -> BTreeSet<Text> {
        steps
            .take(LOG_KEYS as usize)
            .map(|step| format!("{}/{}", self.name, step % LOG_KEYS).into())
            .collect()
    }

    /// What it is after a step for these ids. A step for none ends the walk.
    pub fn after(&self, ids: &[Text]) -> Note {
        Note { steps: self.steps + 1, has_ended: ids.is_empty(), ..self.clone() }
    }
}

/// The ids of the logs of all walks over a family begin with this.
pub fn prefix_of(family: &str) -> String {
    format!("#{:032x}/", crate::hash(&[family.as_bytes()]))
}

/// Stands for an id in a log.
pub fn mark(id: &str) -> Uuid {
    Uuid::from_u128(crate::hash(&[id.as_bytes()]))
}

/// The task of the step after `note`, which schedules `function({ id })` for up to [`MAX_JOBS_A_REQUEST`] ids.
pub fn batch(function: &str, ids: &[Text], note: &Note) -> Task {
    Task { function: function.into(), arguments: crate::to_json(&(ids, note.after(ids))), user: None }
}

fn parse(batch: &Task) -> (Vec<Text>, Note) {
    serde_json::from_str(&batch.arguments).unwrap_or_default()
}

/// What such a step writes, beside its jobs.
pub(crate) fn write_note(app: &str, batch: &Task) -> Vec<Write> {
    let (ids, note) = parse(batch);
    let marks = crate::to_json(&Vec::from_iter(ids.iter().map(|id| mark(id))));
    // Steps are counted afresh after an import, so their numbers cannot name fields.
    let (op, log) = match note.has_ended {
        true => (Op::Clear, note.log(0..)),
        false => (
            Op::AssignField(mark(&marks).to_string().into(), Some(marks)),
            note.log([note.steps].into_iter()),
        ),
    };
    let Key { family, id } = note.key(app);
    vec![
        Write { family, op: Op::Assign(Some(crate::to_json(&note))), ids: [id].into() },
        Write { family: Hidden::Jobs.family(app), op, ids: log.into_iter().collect() },
    ]
}

/// The jobs that such a step makes, with their ids. `random` keeps those apart from other walks'.
pub fn jobs(step: u64, random: u64, batch: &Task) -> impl Iterator<Item = (Uuid, Task)> {
    let (ids, note) = parse(batch);
    let series = note.series();
    (step * MAX_JOBS_A_REQUEST as u64..).zip(ids).map(move |(number, id)| {
        let task = Task {
            function: batch.function.clone(),
            arguments: crate::to_json(&json!({ "id": id })),
            user: None,
        };
        // The lowest bit does not choose a bucket.
        (Uuid::from_u64_pair(series, random << 32 ^ number << 1), task)
    })
}
