//! One run of one function, within a job.

use std::collections::VecDeque;

use hence_lattice::{Json, Text, Write};
pub use hence_runtime::CallId;
use hence_wire::message::invoke::Outcome;

use crate::overlay::{Folds, OwnWrites};
use crate::reruns::{Rerun, Reruns};

pub type JobId = u64;

/// One run of one function.
pub struct Call {
    pub job: JobId,
    pub caller: Option<CallId>,
    /// The id by which its caller waits for it: that of its first run.
    pub known_as: CallId,
    pub callees: Vec<CallId>,
    pub function: Text,
    pub arguments: Json,
    pub affinity: Option<Text>,
    pub depth: u32,
    pub may_write: bool,
    pub writes: OwnWrites,
    /// As [`crate::call_count`] counts them.
    pub calls_made: u32,
    pub descendants: u32,
    /// Whether it declares the request's guard, or has had a call beneath it that does.
    pub is_guarded: bool,
    /// How far its caller's writes had come when it began.
    pub callers_mark: u32,
    /// Its callees that wait for their [turns](crate::turns).
    pub queued: VecDeque<CallId>,
    pub reruns: Reruns,
    pub placement: Placement,
    /// Whether it is on another executor, or in the slow lane.
    pub is_elsewhere: bool,
    pub has_used_memos: bool,
    /// The callees that have ended, oldest first. Their writes become its own as it sees each return (rule 355).
    pub unsettled: VecDeque<Ended>,
}

/// What a callee has left for its caller.
pub struct Ended {
    pub callee: CallId,
    pub outcome: Outcome,
    pub callers_mark: u32,
    pub writes: Vec<Write>,
    pub folds: Folds,
}

/// Where a call and all the calls beneath it run.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Placement {
    #[default]
    ByAffinity,
    /// On this executor. Those that compute for long still go to its slow lane.
    Here,
    SlowLane,
}

impl Call {
    /// A job's first call, as a query.
    pub fn new(job: JobId, function: Text, arguments: Json) -> Call {
        Call {
            job,
            caller: None,
            known_as: 0,
            callees: Vec::new(),
            function,
            arguments,
            affinity: None,
            depth: 0,
            may_write: false,
            writes: OwnWrites::default(),
            calls_made: 0,
            descendants: 0,
            is_guarded: false,
            callers_mark: 0,
            queued: VecDeque::new(),
            unsettled: VecDeque::new(),
            reruns: Reruns::default(),
            placement: Placement::default(),
            is_elsewhere: false,
            has_used_memos: false,
        }
    }

    /// Refuses the request of a call that may be out of CPU time only for its folds. Another run would have the same to do.
    pub(crate) fn refuse_if_burdened(&mut self, cpu: f64) -> bool {
        let is_burdened = cpu > 1.0 && self.writes.is_burdened();
        if is_burdened {
            self.reruns.next = Rerun::Exhausted;
        }
        is_burdened
    }
}
