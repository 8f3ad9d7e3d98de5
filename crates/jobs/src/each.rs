//! `hence each`: one **walk** over a family's ids, which schedules a job for each.
//!
//! The command asks for a numbered step for each batch of ids. A step is saved at most once, so it can ask again until
//! one is. A job's id names its walk, so the command can tell when none is left.

use hence_lattice::Text;
use hence_wire::message::dispatch::Task;
use serde_json::json;
use uuid::Uuid;

use crate::MAX_JOBS_A_REQUEST;

/// The task of a step that schedules `function({ id })` for up to [`MAX_JOBS_A_REQUEST`] ids.
pub fn batch(function: &str, ids: &[Text]) -> Task {
    Task { function: function.into(), arguments: crate::to_json(&ids), user: None }
}

/// The jobs that such a step makes, with their ids.
pub fn jobs(walk: u64, step: u64, batch: &Task) -> impl Iterator<Item = (Uuid, Task)> {
    let ids: Vec<Text> = serde_json::from_str(&batch.arguments).unwrap_or_default();
    (step * MAX_JOBS_A_REQUEST as u64..).zip(ids).map(move |(number, id)| {
        let task = Task {
            function: batch.function.clone(),
            arguments: crate::to_json(&json!({ "id": id })),
            user: None,
        };
        // The lowest bit does not choose a bucket.
        (Uuid::from_u64_pair(walk, number << 1), task)
    })
}

pub fn is_of_walk(job: Uuid, walk: u64) -> bool {
    job.as_u64_pair().0 == walk
}
