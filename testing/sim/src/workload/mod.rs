//! The clients. They use gateways as the reference allows, and as awkwardly: each send goes to any
//! gateway and executor, an impatient client sends again while its first attempt still runs, tokens
//! change hands, and old keys are replayed by strangers.

pub mod deploy_users;
mod generate;
pub mod index_users;
mod probe;
pub mod program;
mod restored;
pub mod watchers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hence_causal::{Signer, Stamp, Time};
use hence_gateway::Problem;
use hence_simnet::Random;
use hence_wire::message::invoke::{Bundle, Outcome};

use crate::cluster::Clocks;
use crate::history::{Answer, History, Request, Run, RunId, Send};
use crate::plan::Plan;
pub use generate::Mix;
use program::{Function, Program, Step};

pub const APP: &str = "steps";

/// The app, as deployed for the `version`th time.
pub fn bundle(version: u32, plan: &Plan) -> Bundle {
    let watches = if plan.watches { include_str!("watches.js") } else { "" };
    let jobs = if plan.jobs { include_str!("jobs.js") } else { "" };
    let sends = if plan.sends { include_str!("sends.js") } else { "" };
    let constants = format!("const VERSION = {version}, ORDERS_FEEDS = {};", plan.orders_feeds);
    Bundle::of(format!("{constants}\n{jobs}{sends}{watches}{}", include_str!("app.js")))
}

/// One seed's clients.
#[derive(Clone, Debug)]
pub struct Habits {
    pub sessions: usize,
    /// Between one of a session's requests and the next, which does not wait for its answer.
    pub pause: Range<Duration>,
    /// How long a client waits for an answer before it sends again.
    pub patience: Range<Duration>,
    /// Whether receipts expire during the run. If so a UUIDv7 key may get a 410.
    pub keys_expire: bool,
    /// Any other key is sent only for this long.
    pub receipt_life: Duration,
    pub mix: Mix,
}

/// An HTTP request, but for the HTTP.
#[derive(Debug)]
pub struct Call {
    pub send: usize,
    /// Modulo their number. A request that is sent again goes to the next.
    pub gateway: usize,
    pub function: String,
    pub arguments: String,
    pub session: String,
    pub key: Option<String>,
    pub affinity: Option<String>,
    /// Present if the arguments are a batch of live queries.
    pub wait: Option<&'static str>,
}

/// The outcome and token of a 200 or 422, or else the problem.
pub type Response = Result<(Outcome, String), Problem>;

/// The clients of a series that has an app of its own.
pub trait Users {
    fn act(&mut self, now: Duration) -> Vec<Call>;

    /// Fails if the response breaks a promise.
    fn receive(&mut self, send: usize, response: Response, now: Duration) -> Result<(), String>;
}

/// The most requests that a session has open at once.
const PARALLEL: usize = 3;

#[derive(Clone, Copy)]
enum Action {
    Begin {
        session: usize,
    },
    /// Does nothing if the request has been answered or sent again since.
    Resend {
        send: usize,
    },
}

/// A request that its client is waiting on.
struct Open {
    session: Option<usize>,
    last_send: usize,
    gateway: usize,
}

pub struct Workload {
    /// The simulation keeps this up to date.
    pub clocks: Clocks,
    /// The date of every UUIDv7 key so far.
    dates: BTreeSet<Time>,
    /// The requests that `probe` has made.
    probes: BTreeSet<usize>,
    /// The keys with no date that were saved before the last restore, which keeps no outcome for them.
    restored_keys: BTreeSet<String>,
    habits: Habits,
    signer: Signer,
    random: Random,
    /// Each session's tokens, named by the answers that brought them.
    sessions: Vec<Vec<usize>>,
    token_texts: Vec<String>,
    open: BTreeMap<usize, Open>,
    agenda: BTreeMap<(Duration, usize), Action>,
    planned: usize,
    calls: Vec<Call>,
}

impl Workload {
    pub fn new(habits: Habits, signer: Signer, random: Random) -> Workload {
        Workload {
            sessions: vec![Vec::new(); habits.sessions],
            clocks: Clocks::RIGHT,
            dates: BTreeSet::new(),
            probes: BTreeSet::new(),
            restored_keys: BTreeSet::new(),
            habits,
            signer,
            random,
            token_texts: Vec::new(),
            open: BTreeMap::new(),
            agenda: BTreeMap::new(),
            planned: 0,
            calls: Vec::new(),
        }
    }

    pub fn start(&mut self, now: Duration) {
        (0..self.sessions.len()).for_each(|session| self.plan(now, Action::Begin { session }));
    }

    /// No more requests begin. Those that are open go on until they are answered.
    pub fn stop(&mut self) {
        self.agenda.retain(|_, action| matches!(action, Action::Resend { .. }));
    }

    pub fn is_running(&self) -> bool {
        self.agenda.values().any(|action| matches!(action, Action::Begin { .. }))
    }

    pub fn open_requests(&self) -> Vec<usize> {
        self.open.keys().copied().collect()
    }

    /// A stranger reads everything.
    pub fn audit(&mut self, now: Duration, history: &mut History) {
        let program = self.habits.mix.audit(history.requests.len(), history.marks());
        self.open_request(None, program, None, now, history);
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.agenda.keys().next().map(|(at, _)| *at)
    }

    /// Does what is due, and returns what is to be sent.
    pub fn act(&mut self, now: Duration, history: &mut History) -> Vec<Call> {
        while let Some(due) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now) {
            match due.remove() {
                Action::Begin { session } => self.begin(session, now, history),
                Action::Resend { send } => self.resend(send, now, history),
            }
        }
        std::mem::take(&mut self.calls)
    }

    pub fn receive(&mut self, send: usize, response: Response, now: Duration, history: &mut History) {
        let request = history.sends[send].request;
        let Request { key, first_send, reuses_key, .. } = &history.requests[request];
        let is_dated = key.as_deref().is_some_and(is_dated);
        let made = history.sends[*first_send].at;
        // A key that has a receipt gets it, whatever the wall clocks say.
        let had_receipt = || {
            let sent = history.sends[send].at;
            history.answers.iter().any(|answer| answer.run.request == request && answer.at < sent)
        };
        let is_traded = |&answer: &usize| history.answers[answer].token != history.answers[answer].seen;
        let has_references = |&answer: &usize| !history.answers[answer].seen.references().is_empty();
        let is_too_old = response == Err(Problem::TokenTooOld);
        match response.map_err(|problem| problem.status()) {
            Ok((outcome, token)) => return self.answered(send, outcome, token, now, history),
            Err(429 | 500..) => {
                let backoff = self.random.millis(5..150);
                return self.plan(now + backoff, Action::Resend { send });
            }
            Err(410) if key.as_ref().is_some_and(|key| self.restored_keys.contains(key)) => {}
            Err(409) if *reuses_key => {}
            // Such a token may not be able to tell what a write with `onlySeen` is to overrule.
            Err(400) if is_too_old && history.sends[send].tokens.iter().any(is_traded) && !had_receipt() => {}
            // Nor may one whose references are to inserts that stores have merged.
            Err(400)
                if is_too_old && history.sends[send].tokens.iter().any(has_references) && !had_receipt() =>
            {
                history.too_old.insert(request);
            }
            Err(410) if is_dated && self.habits.keys_expire => {}
            Err(400 | 410)
                if is_dated
                    && self.clocks.excuse_a_refusal(made)
                    && (self.habits.keys_expire || !had_receipt()) => {}
            Err(status) => history.complaints.push(format!("request {request} got a {status} at {now:?}")),
        }
        self.open.remove(&request);
    }

    /// A recent record in a query's snapshot, on a listed ledger, whose loss its token would not show.
    fn unlisted_record(&self, token: &str, program: &Program, history: &History) -> Option<Stamp> {
        // One that reads nothing may be answered before its snapshot has been closed.
        let has_read =
            program.function == Function::Query && matches!(program.steps.first(), Some(Step::Read { .. }));
        let (session, reached) = self.signer.read_all(token.as_bytes()).ok().filter(|_| has_read)?;
        let snapshot = session.seen.snapshot();
        let [from, to] = [snapshot - Duration::from_secs(5), snapshot].map(|time| Stamp::new(time, 0));
        let is_unlisted = |stamp: &Stamp| {
            reached.saved.get(usize::from(stamp.ledger())).is_some_and(|&saved| saved < stamp.time())
        };
        history.records.range(from..to).map(|(&stamp, _)| stamp).find(is_unlisted)
    }

    fn answered(&mut self, send: usize, outcome: Outcome, text: String, at: Duration, history: &mut History) {
        let request = history.sends[send].request;
        let open = self.open.remove(&request);
        let run = RunId::of(&outcome).filter(|run| run.request == request);
        let (Some(run), Ok(hence_causal::Session { view: token, seen, .. }), ..=256) =
            (run, self.signer.read(text.as_bytes()), text.len())
        else {
            return history.complaints.push(format!("request {request} got {outcome:?}, {text:?} at {at:?}"));
        };
        if let Some(stamp) = self.unlisted_record(&text, history.program(run), history) {
            history.complaints.push(format!("request {request}'s token would outlive the loss of {stamp:?}"));
        }
        if history.program(run).function == Function::Query {
            history
                .runs
                .insert(run, Run { view: token.clone(), seen: Default::default(), outcome: outcome.clone() });
        }
        if let Some(session) = open.and_then(|open| open.session) {
            self.sessions[session].retain(|token| !history.sends[send].tokens.contains(token));
            self.sessions[session].push(history.answers.len());
            if self.random.one_in(4) {
                self.follow_up(session, at, history.answers.len());
            }
        }
        history.answers.push(Answer { send, at, run, outcome, token, seen });
        self.token_texts.push(text);
    }

    /// Brings a session's next request forward, while the frontier has yet to pass this answer.
    fn follow_up(&mut self, answered: usize, now: Duration, answer: usize) {
        let session = if self.random.one_in(2) { answered } else { self.random.below(self.sessions.len()) };
        if session != answered {
            self.sessions[session].push(answer);
        }
        let is_next = |action: &Action| matches!(action, Action::Begin { session: of } if *of == session);
        if self.agenda.extract_if(.., |_, action| is_next(action)).next().is_some() {
            self.plan(now, Action::Begin { session });
        }
    }

    fn begin(&mut self, session: usize, now: Duration, history: &mut History) {
        let pause = self.random.span(&self.habits.pause);
        self.plan(now + pause, Action::Begin { session });
        if self.open.values().filter(|open| open.session == Some(session)).count() >= PARALLEL {
            return;
        }
        // A new user knows nothing, so only a barrier holds up its snapshot.
        if self.random.one_in(if session == 0 { 1 } else { 30 }) {
            self.sessions[session].clear();
        }
        if self.random.one_in(15) && !history.answers.is_empty() {
            return self.replay(session, now, history);
        }
        let program = self.habits.mix.program(history.requests.len(), &mut self.random);
        let key = match (program.function, self.random.below(20)) {
            (Function::Query, _) | (_, 0) => None,
            (_, 1..8) => Some(format!("key-{}", program.request)),
            _ => {
                let date = self.clocks.client_date(now);
                self.dates.insert(date);
                Some(uuid_v7(date, program.request))
            }
        };
        self.open_request(Some(session), program, key, now, history);
    }

    /// Uses the key of an answered mutation again, with its own arguments or with others.
    fn replay(&mut self, session: usize, now: Duration, history: &mut History) {
        let answers = history.answers.len();
        let age = self.random.pick(&[answers, answers.min(10)]);
        let RunId { request, nonce } = history.answers[answers - 1 - self.random.below(age)].run;
        let Request { program, key: Some(key), .. } = &history.requests[request] else { return };
        if self.probes.contains(&request) || self.may_count_as_new(request, now, history) {
            return;
        }
        if self.random.one_in(5) && (is_dated(key) || !self.habits.keys_expire) {
            let other = history.requests.len();
            let program = Program { request: other, shift: Some((request, nonce % 3)), ..program.clone() };
            self.open_request(Some(session), program, Some(key.clone()), now, history);
            history.requests[other].reuses_key = true;
        } else {
            self.send(request, Some(session), self.sessions[session].clone(), now, history);
        }
    }

    fn open_request(
        &mut self,
        session: Option<usize>,
        program: Program,
        key: Option<String>,
        now: Duration,
        history: &mut History,
    ) {
        let (request, first_send) = (program.request, history.sends.len());
        let copies = if key.is_some() && self.random.one_in(8) { 2 } else { 1 };
        history.requests.push(Request { program, key, reuses_key: false, first_send });
        let tokens = session.map(|session| self.sessions[session].clone()).unwrap_or_default();
        (0..copies).for_each(|_| self.send(request, session, tokens.clone(), now, history));
    }

    fn resend(&mut self, send: usize, now: Duration, history: &mut History) {
        let request = history.sends[send].request;
        let Some(open) = self.open.get(&request).filter(|open| open.last_send == send) else { return };
        let Request { program, key, .. } = &history.requests[request];
        let is_safe = key.is_some() && !self.may_count_as_new(request, now, history);
        if program.function == Function::Query || is_safe || self.probes.contains(&request) && key.is_some() {
            self.send(request, open.session, history.sends[send].tokens.clone(), now, history);
        } else {
            self.open.remove(&request);
        }
    }

    /// Whether a request's key has no date, and its receipt's life may be over by some node's clock.
    fn may_count_as_new(&self, request: usize, now: Duration, history: &History) -> bool {
        let Request { key, first_send, .. } = &history.requests[request];
        let age = now - history.sends[*first_send].at;
        key.as_deref().is_some_and(|key| !is_dated(key)) && age > self.habits.receipt_life * 7 / 8
    }

    fn send(
        &mut self,
        request: usize,
        session: Option<usize>,
        tokens: Vec<usize>,
        now: Duration,
        history: &mut History,
    ) {
        let send = history.sends.len();
        let Request { program, key, .. } = &history.requests[request];
        let gateway = self.open.get(&request).map_or_else(|| self.random.below(6), |open| open.gateway + 1);
        self.calls.push(Call {
            send,
            gateway,
            function: program.exported_name(),
            arguments: serde_json::to_string(program).expect("programs serialize"),
            session: tokens
                .iter()
                .map(|&answer| self.token_texts[answer].as_str())
                .collect::<Vec<_>>()
                .join(","),
            key: key.clone(),
            affinity: session.filter(|_| !self.random.one_in(3)).map(|session| format!("user-{session}")),
            wait: None,
        });
        history.sends.push(Send { request, at: now, answers_before: history.answers.len(), tokens });
        self.open.insert(request, Open { session, last_send: send, gateway });
        let patience = self.random.span(&self.habits.patience);
        self.plan(now + patience, Action::Resend { send });
    }

    fn plan(&mut self, at: Duration, action: Action) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), action);
    }
}

pub fn is_dated(key: &str) -> bool {
    !key.starts_with("key-")
}

fn uuid_v7(date: Time, serial: usize) -> String {
    let millis = date.as_millis();
    format!("{:08x}-{:04x}-7000-8000-{serial:012x}", millis >> 16, millis & 0xffff)
}
