//! The steps of jobs that dispatchers ask for. Each becomes a request like any other, in a lane of its own.

use hence_causal::{Time, View, rules};
use hence_jobs::{steps, timer};
use hence_wire::auth::Caller;
use hence_wire::message::dispatch::{Action, Dispatch, NotSaved, Order, Taken, Task};
use hence_wire::message::invoke::{Answer, Outcome, Request};
use hence_wire::{Io, Peer, Table};

use crate::call::Directory;
use crate::{Problem, Response, Served, Ticket};

/// Who waits for each step, and by what id.
#[derive(Default)]
pub struct Orders {
    waiting: Table<Ticket, (Peer, u64)>,
    serial: u64,
}

impl Orders {
    /// Nobody waits for a step that the gateway asks for itself.
    pub fn add(&mut self, asker: Option<(Peer, u64)>) -> Ticket {
        self.serial += 1;
        let ticket = crate::http::ticket_of_no_worker(self.serial);
        self.waiting.extend(asker.map(|asker| (ticket, asker)));
        ticket
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Tells whoever waits for a step. Returns what a client would have got, for the function's metrics.
    pub fn answer(&mut self, ticket: Ticket, answer: Result<Answer, Problem>, io: &mut dyn Io) -> Response {
        let saved = answer.and_then(|it| Ok((steps::Saved::of(&it.outcome).ok_or(Problem::KeyReused)?, it)));
        let result = match &saved {
            Ok((saved, answer)) => Ok(Taken { starter: saved.starter, by: answer.token.ceiling() }),
            Err(Problem::NoLease) => Err(NotSaved::NotReady),
            Err(problem) => Err(NotSaved::Refused(problem.describe().2.into())),
        };
        if let Some((to, id)) = self.waiting.remove(&ticket) {
            io.send(to, Dispatch::Ended { id, result }.into());
        }
        let (saved, Answer { stats, .. }) = saved?;
        let outcome =
            if saved.threw { Outcome::Threw(String::new()) } else { Outcome::Returned("null".into()) };
        Ok(Served::new(outcome, String::new(), stats))
    }
}

impl Directory {
    /// The request that takes a step. Its function's `access` does not apply, and the executor sees whether it exists.
    pub fn request_for(&self, order: Order, date: Time) -> Result<Request, &'static str> {
        let app =
            self.map.apps.get(&order.app).filter(|it| it.manifest.namespace(&order.app) == order.namespace);
        let app = app.ok_or("there is no such app")?;
        // The job is in this snapshot, and so is all that its scheduler saw and wrote.
        let token = if rules::holds(682) { View::at(order.snapshot) } else { View::default() };
        if app.jobs_paused && order.step.action.can_be_paused() {
            return Err("the app's jobs are paused");
        } else if app.scale.max == 0 {
            return Err("the app may have no executors");
        } else if !self.map.starts.has_view(order.start, &token) {
            return Err("the cluster has restarted");
        }
        let declared = || app.manifest.functions.get(&order.task.function)?.timer.as_ref();
        if let Action::RunTimer { schedule, .. } | Action::SetTimer { schedule, .. } = order.step.action
            && declared().map(timer::schedule) != Some(schedule)
        {
            return Err("a deploy has changed the timer");
        }
        let key = steps::key(&order);
        let Order { app: name, task: Task { function, arguments, user }, step, .. } = order;
        Ok(Request {
            busy_guard: None,
            id: 0,
            secrets: self.secrets_of(&name),
            app: name,
            code: app.code,
            function: if step.action.runs_function() {
                app.present_name(&function).clone()
            } else {
                function
            },
            arguments,
            caller: Caller { user, is_end_user: false },
            token,
            seen: View::default(),
            maybe_seen: Time::ZERO,
            key: Some(key),
            retired: None,
            begins_unguarded: false,
            name: None,
            step: Some(step.into()),
            date,
            session_time: Default::default(),
            roster: 0,
            time_left: self.map.settings.request_limit,
            traced: false,
            live: None,
        })
    }
}
