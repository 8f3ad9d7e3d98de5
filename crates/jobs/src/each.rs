//! `hence each`: one **walk** over a family's ids, which schedules a job for each.
//!
//! The command asks for a numbered step for each batch of ids. A step is saved at most once, so it can ask again until
//! one is. A job's id names its walk, so the command can tell when none is left.
//!
//! Invariant: **a walk has scheduled just the ids up to the last in its [`Note`]**, which each step rewrites. Ids go in
//! one order, so any command can go on from there.

use hence_lattice::{Family, Key, Kind, Op, Place, Text, Write};
use hence_wire::message::dispatch::Task;
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;

use crate::{Hidden, MAX_JOBS_A_REQUEST};

/// How far the latest walk of one function over one family has come. This is part of the disk format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    /// Names the family and the function.
    name: Text,
    /// How many of their walks came before it.
    earlier: u64,
    pub steps: u64,
    pub jobs: usize,
    last: Option<Text>,
    /// Whether a command has said that all its jobs have run.
    pub has_ended: bool,
}

impl Note {
    /// That of a first walk, which has not begun.
    pub fn first(family: &str, function: &str) -> Note {
        Note {
            name: blake3::hash(crate::to_json(&(family, function)).as_bytes()).to_hex().as_str().into(),
            ..Note::default()
        }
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

    pub fn is_after(&self, other: &Note) -> bool {
        (self.earlier, self.steps) > (other.earlier, other.steps)
    }

    pub fn has_passed(&self, id: &str) -> bool {
        self.last.as_ref().is_some_and(|last| order(id) <= order(last))
    }

    /// What it is after a step for these ids, which are in [`order`]. A step for none ends the walk.
    pub fn after(&self, ids: &[Text]) -> Note {
        assert!(
            ids.is_sorted_by_key(|id| order(id)) && ids.iter().all(|id| !self.has_passed(id)),
            "ids are in order"
        );
        Note {
            steps: self.steps + 1,
            jobs: self.jobs + ids.len(),
            last: ids.last().or(self.last.as_ref()).cloned(),
            has_ended: ids.is_empty(),
            ..self.clone()
        }
    }
}

/// The order of a walk, which is that of the stores.
pub fn order(id: &str) -> (Place, &str) {
    (Place::of(id), id)
}

/// The task of the step after `note`, which schedules `function({ id })` for up to [`MAX_JOBS_A_REQUEST`] ids.
pub fn batch(function: &str, ids: &[Text], note: &Note) -> Task {
    Task { function: function.into(), arguments: crate::to_json(&(ids, note.after(ids))), user: None }
}

fn parse(batch: &Task) -> (Vec<Text>, Note) {
    serde_json::from_str(&batch.arguments).unwrap_or_default()
}

/// What such a step writes, beside its jobs.
pub(crate) fn write_note(app: &str, batch: &Task) -> Write {
    let (_, note) = parse(batch);
    let Key { family, id } = note.key(app);
    Write { family, op: Op::Assign(Some(crate::to_json(&note))), ids: [id].into() }
}

/// The jobs that such a step makes, with their ids. Walks are counted afresh after an import, so `random` keeps those apart.
pub fn jobs(walk: u64, step: u64, random: u64, batch: &Task) -> impl Iterator<Item = (Uuid, Task)> {
    let (ids, _) = parse(batch);
    (step * MAX_JOBS_A_REQUEST as u64..).zip(ids).map(move |(number, id)| {
        let task = Task {
            function: batch.function.clone(),
            arguments: crate::to_json(&json!({ "id": id })),
            user: None,
        };
        // The lowest bit does not choose a bucket.
        (Uuid::from_u64_pair(walk, random << 40 | number << 1), task)
    })
}

pub fn is_of_walk(job: Uuid, walk: u64) -> bool {
    job.as_u64_pair().0 == walk
}
