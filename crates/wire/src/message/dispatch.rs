//! Starting jobs: a dispatcher, or an operator's command, asks a gateway to take one step of one job.

use std::sync::Arc;

use hence_causal::{StartId, Time};
use hence_lattice::{Json, Text};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::auth::User;
use crate::map::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dispatch {
    /// Safe to send any number of times, from anywhere.
    Start {
        id: u64,
        order: Box<Order>,
    },
    /// The step is saved, or else may not be.
    Ended {
        id: u64,
        result: Result<Taken, NotSaved>,
    },
    /// A gateway answers only while it could start a step.
    Ping,
    Pong,
}

/// A step that is saved, by this attempt or an earlier one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Taken {
    pub starter: NodeId,
    /// Every snapshot from this time on has its record.
    pub by: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NotSaved {
    /// The gateway has no lease. Another may have.
    NotReady,
    /// The reason is for an operator.
    Refused(String),
}

/// A step, with all that it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub app: Text,
    /// That of the app whose job it is. Another may have its name by now.
    pub namespace: Text,
    pub task: Task,
    pub step: Step,
    /// A store has said that the step had not been taken at this snapshot.
    pub snapshot: Time,
    /// The cluster's latest start, when it did.
    pub start: StartId,
}

/// What a job calls. It is stored as JSON, under these names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub function: Text,
    pub arguments: Json,
    pub user: Option<Arc<User>>,
}

/// What a job's earlier steps have left for the next. It is stored as JSON, under these names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct Progress {
    /// The guard that the step is taken under, whatever its function now declares. This type has 128 bits that JSON keeps.
    pub guard: Option<Uuid>,
    /// How many steps in a row have done nothing but change the guard.
    pub moves: u8,
    /// How many times running the function has thrown.
    pub tries: u32,
    /// Whether the request that scheduled it had read a secret, which its arguments may then hold.
    #[serde(default)]
    pub knows_secret: crate::level::Since<2, bool>,
}

/// JSON has `knows_secret` only if it is true, so every other job is stored as it always was. A message cannot leave a field out.
impl Serialize for Progress {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeStruct;
        let has_flag = self.knows_secret.0 || !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Progress", 3 + usize::from(has_flag))?;
        fields.serialize_field("guard", &self.guard)?;
        fields.serialize_field("moves", &self.moves)?;
        fields.serialize_field("tries", &self.tries)?;
        if has_flag {
            fields.serialize_field("knows_secret", &self.knows_secret)?;
        }
        fields.end()
    }
}

/// One change of a job's or a timer's stored state, which is one record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub action: Action,
    /// How many steps came before it.
    pub number: u64,
    pub progress: Progress,
    /// The node of the dispatcher that asks for it.
    pub starter: NodeId,
    /// Whether that dispatcher has yet to see any job of the app take a step.
    pub may_be_first: bool,
}

/// Dates are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Unless it `is_timed`, `at` is only when it was scheduled, and no clock can delay it.
    Run {
        job: Uuid,
        at: u64,
        is_timed: bool,
    },
    /// Takes the right to send a job's request, for a while.
    Send {
        /// Names one gateway's try, as the order may be given to several. The gateway fills it in.
        claimant: u64,
        job: Uuid,
        at: u64,
        is_timed: bool,
    },
    /// Saves what came of that. The gateway that sent it asks for this step.
    Sent {
        job: Uuid,
        at: u64,
    },
    /// Schedules the task's function for each of the ids that are its arguments.
    Each {
        walk: u64,
    },
    /// These two are for a job that has failed.
    Retry {
        job: Uuid,
    },
    Discard {
        job: Uuid,
    },
    /// `schedule` is a hash of the timer's `every` or `cron`.
    RunTimer {
        at: u64,
        schedule: u32,
    },
    /// Notes the date from which a `cron` counts, and runs nothing.
    SetTimer {
        schedule: u32,
        /// `None` for the date of this step.
        since: Option<u64>,
    },
}

impl Action {
    /// The least that `ctx.now()` may be.
    pub fn earliest(self) -> Time {
        match self {
            Action::Run { at, is_timed: true, .. } | Action::RunTimer { at, .. } => Time::from_millis(at),
            _ => Time::ZERO,
        }
    }

    pub fn runs_function(self) -> bool {
        matches!(self, Action::Run { .. } | Action::RunTimer { .. })
    }

    /// Whether it waits while an operator has paused the app's jobs.
    pub fn can_be_paused(self) -> bool {
        self.runs_function() || matches!(self, Action::Send { .. })
    }
}
