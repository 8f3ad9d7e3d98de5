//! What a job's first write and each of its steps add to a record.

use hence_causal::{Time, rules};
use hence_lattice::{Family, Op, Text, Write};
use hence_wire::failure::Failure;
use hence_wire::map::NodeId;
use hence_wire::message::dispatch::{Action, Order, Progress, Step, Task};
use hence_wire::message::invoke::{IdempotencyKey, Outcome};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::outgoing::{self, Exchange, Sequel};
use crate::queue::{Bucket, Field, LastFailure, Stored};
use crate::{Hidden, imports, timer};

/// A job that has thrown this often has failed. A timer waits for its next period.
pub const MAX_TRIES: u32 = 10;
/// The pause after a first throw, in milliseconds. It doubles with each.
const FIRST_PAUSE: u64 = 1000;

/// The idempotency key of every attempt at a step. This is part of the disk format.
pub fn key(order: &Order) -> IdempotencyKey {
    let Order { namespace, task, step, snapshot, .. } = order;
    let job = match step.action {
        Action::Run { job, .. } | Action::Retry { job } | Action::Discard { job } => job,
        Action::Sent { job, .. } if !rules::holds(815) => Uuid::from_u128(!job.as_u128()),
        Action::Send { job, .. } | Action::Sent { job, .. } => job,
        Action::Each { walk } => Uuid::from_u64_pair(walk, u64::MAX),
        Action::RunTimer { .. } | Action::SetTimer { .. } => Uuid::nil(),
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"step").update(job.as_bytes()).update(&step.number.to_le_bytes());
    hasher.update(namespace.as_bytes()).update(&[0]).update(task.function.as_bytes());
    if !rules::holds(680) {
        hasher.update(&step.starter.to_le_bytes());
    }
    IdempotencyKey::Gateway {
        nonce: u128::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]),
        floor: if rules::holds(681) { *snapshot } else { Time::MAX },
    }
}

/// What a step's receipt keeps, in place of its function's result.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// From this a dispatcher learns that another was first.
    pub starter: NodeId,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub threw: bool,
    /// It only found its job's guard, under which the next step runs the function.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub moved: bool,
    /// The date to which a step that claims a request has moved its field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimed_until: Option<u64>,
    /// Only this one may send it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimant: Option<u64>,
}

impl Saved {
    pub fn new(step: &Step, failure: Option<Failure>, now: u64) -> Saved {
        let claimant = if let Action::Send { claimant, .. } = step.action { Some(claimant) } else { None };
        Saved {
            starter: step.starter,
            threw: matches!(failure, Some(Failure::Error { .. })),
            moved: matches!(failure, Some(Failure::Moved(_))),
            claimed_until: claimant.map(|_| now + outgoing::CLAIM),
            claimant,
        }
    }

    /// Whether a step with this `outcome`, or with none, was a try of its job, and did not only prepare one.
    pub fn is_a_try(step: &Step, outcome: Option<&Outcome>) -> bool {
        (step.action.runs_function() || matches!(step.action, Action::Sent { .. }))
            && !outcome.and_then(Saved::of).is_some_and(|saved| saved.moved)
    }

    pub fn outcome(&self) -> Outcome {
        Outcome::Returned(crate::to_json(self))
    }

    pub fn of(outcome: &Outcome) -> Option<Saved> {
        if let Outcome::Returned(json) = outcome { serde_json::from_str(json).ok() } else { None }
    }
}

/// Makes the writes to one app's hidden families.
#[derive(Clone)]
pub struct Writer {
    app: Text,
    jobs: Family,
    failed: Family,
    timers: Family,
    mark: Write,
}

/// What follows a run whose writes did not count.
#[derive(Clone, Copy)]
struct Next {
    progress: Progress,
    /// In milliseconds. `None` if it has had all its tries.
    pause: Option<u64>,
}

impl Next {
    fn after(failure: Failure, progress: Progress) -> Next {
        if let Failure::Moved(guard) = failure {
            let guard = Some(Uuid::from_u128(guard));
            return Next {
                progress: Progress { guard, moves: progress.moves.saturating_add(1), ..progress },
                pause: Some(0),
            };
        }
        let tries = progress.tries.saturating_add(1);
        let pause = (tries < MAX_TRIES).then(|| FIRST_PAUSE << progress.tries);
        Next { progress: Progress { tries, moves: 0, ..progress }, pause }
    }
}

impl Writer {
    pub fn new(app: &str) -> Writer {
        let [jobs, failed, timers] = Hidden::ALL.map(|hidden| hidden.family(app));
        Writer { app: app.into(), jobs, failed, timers, mark: imports::write_mark(app) }
    }

    pub fn app(&self) -> &str {
        &self.app
    }

    /// The write that makes a job. With no date `at` it is due at once.
    pub fn schedule(&self, job: Uuid, task: Task, guard: Option<u128>, at: Option<u64>, now: u64) -> Write {
        self.schedule_from(
            job,
            task,
            Progress { guard: guard.map(Uuid::from_u128), ..Progress::default() },
            at,
            now,
        )
    }

    /// The same, for a job that takes over more than a guard.
    pub fn schedule_from(
        &self,
        job: Uuid,
        task: Task,
        progress: Progress,
        at: Option<u64>,
        now: u64,
    ) -> Write {
        let field = Field { at: at.map_or(now, |at| at.max(now)), job, step: 0 };
        self.enqueue(field, at.is_some(), task, progress)
    }

    /// How many jobs a function's writes make.
    pub fn count_scheduled(&self, writes: &[Write]) -> usize {
        writes.iter().filter(|write| self.is_of_jobs(write)).count()
    }

    pub(crate) fn is_of_jobs(&self, write: &Write) -> bool {
        write.family == self.jobs
    }

    fn enqueue(&self, field: Field, is_timed: bool, task: Task, progress: Progress) -> Write {
        Bucket::of(field.job, is_timed).write(
            self.jobs,
            field,
            Some(crate::to_json(&Stored { task, progress, failure: None })),
        )
    }

    fn write_failed(&self, job: Uuid, stored: Option<&Stored>) -> Write {
        Bucket::of(job, false).write(self.failed, job, stored.map(crate::to_json))
    }

    /// What a step writes, given how its function failed, if it did. It always replaces the state that it came from.
    pub fn conclude(&self, step: &Step, task: Task, failure: Option<Failure>, now: u64) -> Vec<Write> {
        let next = failure.map(|failure| Next::after(failure, step.progress));
        let next_field = |job, pause| Field { at: now + pause, job, step: step.number + 1 };
        let mark = step.may_be_first.then(|| self.mark.clone());
        let replace = |job, at, is_timed, successor: Option<Write>| {
            let removal =
                Bucket::of(job, is_timed).write(self.jobs, Field { at, job, step: step.number }, None);
            Vec::from_iter([removal].into_iter().chain(successor).chain(mark.clone()))
        };
        let put_off = |job, is_timed: bool, task, next: Option<Next>| {
            next.zip(failure).map(|(Next { progress, pause }, failure)| match pause {
                Some(pause) => self.enqueue(next_field(job, pause), is_timed || pause > 0, task, progress),
                None => {
                    let (message, data) = failure.parts();
                    let failure = Some(LastFailure {
                        steps: step.number + 1,
                        at: now,
                        message: message.into(),
                        data: data.map(Into::into),
                    });
                    self.write_failed(job, Some(&Stored { task, progress, failure }))
                }
            })
        };
        match step.action {
            Action::Run { job, at, is_timed } => {
                replace(job, at, is_timed, put_off(job, is_timed, task, next))
            }
            Action::Send { job, at, is_timed, .. } => {
                let claim = self.enqueue(next_field(job, outgoing::CLAIM), true, task, step.progress);
                replace(job, at, is_timed, Some(claim))
            }
            Action::Sent { job, at } => {
                let Sequel { again, then, least_pause } = Exchange::sequel(task, step.number);
                let next = next.map(|next| Next {
                    pause: next.pause.zip(least_pause).map(|(own, asked)| own.max(asked)),
                    ..next
                });
                let successor = match then {
                    Some(then) if next.is_none_or(|next| next.pause.is_none()) => {
                        let progress =
                            Progress { knows_secret: step.progress.knows_secret, ..Progress::default() };
                        Some(self.enqueue(next_field(job, 0), false, then, progress))
                    }
                    _ => put_off(job, true, again, next),
                };
                replace(job, at, true, successor)
            }
            // Its executor schedules the jobs, as a function would.
            Action::Each { .. } => crate::each::write_note(&self.app, &task),
            Action::Retry { job } => {
                let progress = Progress { tries: 0, ..step.progress };
                vec![self.write_failed(job, None), self.enqueue(next_field(job, 0), false, task, progress)]
            }
            Action::Discard { job } => vec![self.write_failed(job, None)],
            Action::RunTimer { schedule, .. } | Action::SetTimer { schedule, .. } => {
                let (progress, retry_at) = match next {
                    Some(Next { progress, pause: Some(pause) }) => (progress, Some(now + pause)),
                    _ => (Progress { guard: step.progress.guard, ..Progress::default() }, None),
                };
                let state = timer::State {
                    steps: step.number + 1,
                    last: if let Action::SetTimer { since: Some(since), .. } = step.action {
                        since
                    } else {
                        now
                    },
                    retry_at,
                    progress,
                    schedule: Some(schedule),
                };
                let op = Op::Assign(Some(crate::to_json(&state)));
                vec![Write { family: self.timers, op, ids: [task.function].into() }]
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn field_of(write: &Write) -> (&str, Option<Stored>) {
        let Op::AssignField(name, value) = &write.op else { panic!("{write:?}") };
        (name, value.as_deref().map(|json| Stored::parse(json).unwrap()))
    }

    #[test]
    fn a_job_that_throws_waits_twice_as_long_each_time_and_then_fails_until_it_is_retried() {
        let (writer, job) = (Writer::new("app"), Uuid::from_u128(7));
        let task = || Task { function: "f".into(), arguments: "{}".into(), user: None };
        let (mut put, mut dates) = (writer.schedule(job, task(), None, None, 0), Vec::new());
        while put.family == writer.jobs {
            let (name, stored) = field_of(&put);
            let Field { at, step: number, .. } = Field::parse(name).unwrap();
            let action = Action::Run { job, at, is_timed: Bucket::with_id(&put.ids[0]).unwrap().is_timed() };
            let step =
                Step { action, number, progress: stored.unwrap().progress, starter: 1, may_be_first: false };
            let mut writes =
                writer.conclude(&step, task(), Some(Failure::Error { message: "no", data: None }), at);
            assert_eq!((field_of(&writes[0]), &writes[0].ids), ((name, None), &put.ids));
            dates.push(at / 1000);
            put = writes.remove(1);
        }
        assert_eq!(dates, [0, 1, 3, 7, 15, 31, 63, 127, 255, 511]);
        let failed = field_of(&put).1.unwrap();
        assert_eq!((put.family, failed.failure.unwrap().message), (writer.failed, "no".into()));

        let retry = Step {
            action: Action::Retry { job },
            number: 10,
            progress: failed.progress,
            starter: 0,
            may_be_first: false,
        };
        let writes = writer.conclude(&retry, task(), None, 0);
        assert_eq!((field_of(&writes[0]), &writes[0].ids), ((field_of(&put).0, None), &put.ids));
        assert_eq!(field_of(&writes[1]).1.unwrap().progress, Progress::default());
    }
}
