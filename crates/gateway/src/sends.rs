//! Requests to the outside, from the step that claims each to the one that saves its response. `hence_jobs::outgoing` has
//! the design. Nothing here need outlast the gateway: a claim that comes to nothing runs out, and is made again.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use hence_jobs::outgoing::{CLAIM, Exchange, IDEMPOTENCY_KEY, Incoming, TIMEOUT};
use hence_jobs::steps::Saved;
use hence_lattice::Text;
use hence_wire::map::Map;
use hence_wire::message::dispatch::{Action, NotSaved, Order};
use hence_wire::message::invoke::Answer;
use hence_wire::{Moment, Table};

use crate::send_window::SendWindow;
use crate::{Permit, Problem, Ticket};

/// From one app to one origin. More stay in the stores meanwhile.
const MAX_AT_ONCE: usize = 256;
/// No more are claimed while one has waited this long for its [window](SendWindow).
const LONG_WAIT: Duration = Duration::from_secs(2);
/// One that still waits when its claim has only this much left is not sent. It is claimed again, and has used no try.
const TIME_NEEDED: Duration = TIMEOUT.saturating_add(Duration::from_secs(5));
/// After a response could not be saved.
const PAUSE: Duration = Duration::from_millis(250);
/// In this long a trouble is logged once, and an app has at most this many logged.
const LOG_EVERY: Duration = Duration::from_secs(1);
const MAX_LOGGED: usize = 20;

/// A request that may leave while its reply's [permit](Reply::permit) is valid.
pub struct Delivery {
    pub request: http::Request<String>,
    pub reply: Reply,
}

/// The way back for a delivery's response.
pub struct Reply(Ticket, Sender<(Ticket, Fate)>, Permit);

enum Fate {
    Tried(Result<Incoming, String>),
    NotSent,
}

impl Reply {
    /// Takes the response, or why there was none. The gateway sees it in its next turn.
    pub fn send(self, response: Result<Incoming, String>) {
        _ = self.1.send((self.0, Fate::Tried(response)));
    }

    pub fn permit(&self) -> Permit {
        self.2.clone()
    }

    /// Hands back a request of which nothing was sent, as its permit had ended. That costs it no try.
    pub fn hand_back(self) {
        _ = self.1.send((self.0, Fate::NotSent));
    }
}

/// One try at one request.
pub struct Try {
    /// For its next step, or the one under way.
    pub order: Order,
    exchange: Exchange,
    /// By then its claim has run out.
    deadline: Moment,
    /// Its app and its origin.
    destination: (Text, Text),
    is_in_window: bool,
    /// The size of the response that is to be saved, and when that came.
    response: Option<(usize, Moment)>,
}

#[derive(Default)]
struct Destination {
    tries: usize,
    window: SendWindow,
    /// Whether one has waited long for that.
    is_backlogged: bool,
}

pub struct Sends {
    pub deliver: Box<dyn FnMut(Delivery) + Send>,
    /// For what has been delivered under the present map.
    pub permit: Permit,
    replies: Sender<(Ticket, Fate)>,
    responses: Receiver<(Ticket, Fate)>,
    /// Those with a step under way, by its ticket.
    stepping: Table<Ticket, Try>,
    /// Those that wait for a lease, for their window, or for their app's jobs to be resumed.
    claimed: Vec<(Ticket, Try)>,
    /// Those that have left, by their claims' tickets.
    sent: Table<Ticket, Try>,
    /// Those whose responses are to be saved, each from some moment on.
    answered: VecDeque<(Moment, Try)>,
    /// Those of all these.
    destinations: Table<(Text, Text), Destination>,
    /// By app, the troubles that are not logged again before `next_log`.
    logged: Table<Text, Vec<String>>,
    next_log: Moment,
    tries: u64,
}

impl Default for Sends {
    fn default() -> Sends {
        let ((replies, responses), (stepping, sent, answered, destinations, logged)) =
            (channel(), Default::default());
        let deliver = Box::new(|it: Delivery| it.reply.send(Err("this gateway has no way out".into())));
        Sends {
            deliver,
            permit: Permit::default(),
            replies,
            responses,
            stepping,
            sent,
            answered,
            destinations,
            logged,
            next_log: Moment(0),
            tries: 0,
            claimed: Vec::new(),
        }
    }
}

impl Sends {
    /// Makes room for the request that an order is to claim, if it is such an order. It must be [awaited](Sends::await_step).
    pub fn admit(
        &mut self,
        order: &mut Order,
        incarnation: u64,
        now: Moment,
    ) -> Result<Option<Try>, NotSaved> {
        let Action::Send { claimant, .. } = &mut order.step.action else { return Ok(None) };
        let Some(exchange) = Exchange::of(&order.task.function, &order.task.arguments) else {
            return Ok(None);
        };
        self.tries += 1;
        *claimant = incarnation.wrapping_add(self.tries);
        let origin = exchange.request.origin();
        let destination = (order.app.clone(), Text::from(origin));
        let Destination { tries, is_backlogged, .. } =
            self.destinations.entry(destination.clone()).or_default();
        if *tries == MAX_AT_ONCE {
            return Err(NotSaved::Refused(format!("{origin} is slow to answer")));
        } else if *is_backlogged && exchange.then.is_some() {
            return Err(NotSaved::Refused(format!(
                "the responses of {origin} are slow to come, or to be saved"
            )));
        }
        *tries += 1;
        let deadline = now + Duration::from_millis(CLAIM);
        Ok(Some(Try {
            order: order.clone(),
            exchange,
            deadline,
            destination,
            is_in_window: false,
            response: None,
        }))
    }

    /// Takes the ticket of a try's step, or `None` if that could not be started.
    pub fn await_step(&mut self, attempt: Try, ticket: Option<Ticket>, now: Moment) {
        match ticket {
            Some(ticket) => _ = self.stepping.insert(ticket, attempt),
            None if matches!(attempt.order.step.action, Action::Sent { .. }) && now < attempt.deadline => {
                self.answered.push_back((now + PAUSE, attempt))
            }
            None => self.forget(&attempt, now),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.destinations.is_empty()
    }

    fn forget(&mut self, attempt: &Try, now: Moment) {
        let Destination { tries, window, .. } =
            self.destinations.get_mut(&attempt.destination).expect("it was admitted");
        if attempt.is_in_window {
            attempt.response.into_iter().for_each(|(bytes, came)| window.saved(bytes, came, now));
            window.leave();
        }
        *tries -= 1;
        if *tries == 0 {
            self.destinations.remove(&attempt.destination);
        }
    }

    /// Takes the end of any step. A claim's answer comes only once its barrier has been cleared.
    pub fn step_ended(&mut self, ticket: Ticket, result: &Result<Answer, Problem>, map: &Map, now: Moment) {
        let Some(mut attempt) = self.stepping.remove(&ticket) else { return };
        let (saved, claimed) = match result {
            Ok(answer) => (Saved::of(&answer.outcome), answer.barrier),
            // Another has taken the step.
            Err(Problem::KeyReused) => return self.forget(&attempt, now),
            Err(_) => return self.await_step(attempt, None, now),
        };
        let Order { step, snapshot, start, .. } = &mut attempt.order;
        let claim = saved.and_then(|it| it.claimant.zip(it.claimed_until));
        let (job, at) = match (step.action, claim) {
            (Action::Send { job, claimant, .. }, Some((first, at))) if first == claimant => (job, at),
            _ => return self.forget(&attempt, now),
        };
        step.action = Action::Sent { job, at };
        step.number += 1;
        *snapshot = claimed.unwrap_or(*snapshot);
        *start = map.starts.latest();
        self.claimed.push((ticket, attempt));
    }

    /// Takes out what has been claimed, except what is to wait for its window, or for its app's jobs to be resumed.
    pub fn take_claimed(&mut self, map: &Map, now: Moment) -> Vec<(Ticket, Try)> {
        let mut taken = Vec::new();
        self.destinations.values_mut().for_each(|it| it.is_backlogged = false);
        for (ticket, mut attempt) in std::mem::take(&mut self.claimed) {
            let is_paused = map.apps.get(&attempt.order.app).is_some_and(|app| app.jobs_paused);
            let destination = self.destinations.get_mut(&attempt.destination).expect("it was admitted");
            let time_left = attempt.deadline.since(now);
            if is_paused && now < attempt.deadline {
                self.claimed.push((ticket, attempt));
            } else if attempt.exchange.then.is_none() || attempt.is_in_window {
                taken.push((ticket, attempt));
            } else if destination.window.enter() {
                attempt.is_in_window = true;
                taken.push((ticket, attempt));
            } else if time_left < TIME_NEEDED {
                self.forget(&attempt, now);
            } else {
                destination.is_backlogged |= time_left + LONG_WAIT < Duration::from_millis(CLAIM);
                self.claimed.push((ticket, attempt));
            }
        }
        taken
    }

    pub fn put_back(&mut self, ticket: Ticket, attempt: Try) {
        self.claimed.push((ticket, attempt));
    }

    /// The gateway's lease must have been confirmed since the claim, or a pause may have returned that its `map` lacks.
    pub fn send(&mut self, ticket: Ticket, mut attempt: Try, map: &Map, now: Moment) {
        let Order { app, namespace, step, .. } = &attempt.order;
        let app = map.apps.get(app).filter(|it| it.manifest.namespace(app) == namespace.as_str());
        let (Action::Sent { job, .. }, Some(app), true) = (step.action, app, now < attempt.deadline) else {
            return self.forget(&attempt, now);
        };
        if app.jobs_paused {
            return self.claimed.push((ticket, attempt));
        }
        let reply = Reply(ticket, self.replies.clone(), self.permit.clone());
        match attempt.exchange.request.prepare(&app.secrets, &app.origins) {
            Ok(mut request) => {
                request
                    .headers_mut()
                    .entry(IDEMPOTENCY_KEY)
                    .or_insert(job.to_string().try_into().expect("a UUID is plain text"));
                (self.deliver)(Delivery { request, reply });
            }
            Err(why) => {
                attempt.exchange.withheld = Some(format!("the request did not leave, as {why}"));
                reply.send(Err(why));
            }
        }
        self.sent.insert(ticket, attempt);
    }

    fn log(&mut self, app: Text, trouble: String, now: Moment) {
        if now >= self.next_log {
            self.next_log = now + LOG_EVERY;
            self.logged.clear();
        }
        let logged = self.logged.entry(app.clone()).or_default();
        if logged.len() < MAX_LOGGED && !logged.contains(&trouble) {
            tracing::warn!("{app}: {trouble}");
            logged.push(trouble);
        }
    }

    /// A try whose response is to be saved now. It must be [awaited](Sends::await_step).
    pub fn next_answered(&mut self, now: Moment) -> Option<Try> {
        let (ticket, response) = loop {
            match (!self.sent.is_empty()).then(|| self.responses.try_recv().ok()).flatten() {
                Some((ticket, Fate::Tried(response))) => break (ticket, response),
                Some((ticket, Fate::NotSent)) => self.claimed.extend(self.sent.remove_entry(&ticket)),
                None => {
                    return self.answered.pop_front_if(|(due, _)| *due <= now).map(|(_, attempt)| attempt);
                }
            }
        };
        let mut attempt = self.sent.remove(&ticket)?;
        let trouble = match &response {
            Ok(Incoming { status: 200..300, .. }) => None,
            Ok(Incoming { status, .. }) => Some(format!("it answered {status}")),
            Err(why) => Some(why.clone()),
        };
        if let Some(trouble) = trouble {
            let (app, origin) = attempt.destination.clone();
            self.log(app, format!("a request to {origin}: {trouble}"), now);
        }
        let mut response = response.unwrap_or_default();
        if attempt.exchange.then.is_none() {
            response.body.clear();
        }
        attempt.response = Some((response.body.len(), now));
        attempt.order.task.arguments =
            Exchange { response: Some(response), ..attempt.exchange.clone() }.to_json();
        Some(attempt)
    }
}
