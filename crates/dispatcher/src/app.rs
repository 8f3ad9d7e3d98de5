//! Reads one app's due jobs and timers from the store, and starts them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{StartId, Time};
use hence_jobs::outgoing::Exchange;
use hence_jobs::queue::{Bucket, Field, Stored};
use hence_jobs::{Hidden, timer};
use hence_lattice::{Elements, Family, Json, Key, Op, Selector, Text, Value, Write};
use hence_wire::flow::Flow;
use hence_wire::map::{self, Map, NodeId, Role, Timer};
use hence_wire::message::dispatch::{Action, NotSaved, Order, Progress, Step, Taken, Task};
use hence_wire::message::read::{Fill, Query, Read, Unable, Want};
use hence_wire::{Io, Moment, Peer};

use crate::agenda::{Agenda, Source};
use crate::gateways::Gateways;
use crate::layout::Layout;
use crate::lost_states::LostStates;
use crate::window::{StepId, Window};

/// How many sources one read asks for, and how many fields of each. The last only shows where to go on.
const SOURCES_A_READ: usize = 128;
const PAGE: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// After a read that the store could not answer, or that found jobs which had to be passed over.
const READ_PAUSE: Duration = Duration::from_millis(50);
/// While anything is pending. It times stalls and pauses, and notices a date that has jumped.
pub const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// A step is prompt if it takes less than this part of the limit on a request.
const PROMPT: u32 = 6;
const LOG_EVERY: Duration = Duration::from_secs(10);

/// What an app needs of the dispatcher, for one event.
pub struct Context<'a> {
    pub map: &'a Map,
    pub node: NodeId,
    /// The store has shown every change up to this time.
    pub frontier: Time,
    /// In milliseconds since 1970.
    pub date: u64,
    /// The stores that cannot be relied on to start all their jobs.
    pub down: &'a [NodeId],
    pub gateways: &'a mut Gateways<Started>,
    pub io: &'a mut dyn Io,
}

/// A step that a gateway has yet to answer for.
pub struct Started {
    pub app: Text,
    step: StepId,
    function: Text,
    sent: Moment,
}

/// The read that the store has yet to answer.
struct Reading {
    id: u64,
    deadline: Moment,
    snapshot: Time,
    start: StartId,
    cursors: Vec<(Source, Field)>,
    /// The steps whose records have come since. The answer will still show them as due.
    taken: Vec<StepId>,
}

/// A step that a store has shown to be next.
struct Found {
    id: StepId,
    action: Action,
    progress: Progress,
    task: Task,
}

pub struct App {
    name: Text,
    pub namespace: Text,
    pub jobs: Family,
    pub timer_states: Family,
    timers: BTreeMap<Text, Timer>,
    crons: map::Crons,
    is_paused: bool,
    /// Whether a step of one of its jobs is known to be saved.
    has_run_job: bool,
    agenda: Agenda,
    lost_states: LostStates,
    window: Window,
    reading: Option<Reading>,
    next_read: Moment,
    next_log: Moment,
    /// When it next needs a turn.
    pub due: Moment,
}

impl App {
    pub fn new(name: &Text, namespace: &str) -> App {
        App {
            name: name.clone(),
            namespace: namespace.into(),
            jobs: Hidden::Jobs.family(namespace),
            timer_states: Hidden::Timers.family(namespace),
            timers: BTreeMap::new(),
            crons: map::Crons::default(),
            is_paused: false,
            has_run_job: false,
            agenda: Agenda::default(),
            lost_states: LostStates::default(),
            window: Window::default(),
            reading: None,
            next_read: Moment(0),
            next_log: Moment(0),
            due: Moment(0),
        }
    }

    /// Takes on the sources that are this store's. `ahead` gives the replicas before it for their ids, and `None` for others.
    pub fn follow(
        &mut self,
        app: &map::App,
        layout: &Arc<Layout>,
        ahead: impl Fn(&str) -> Option<Vec<NodeId>>,
    ) {
        let functions = app.manifest.functions.iter();
        self.timers = functions.filter_map(|(name, it)| Some((name.clone(), it.timer.clone()?))).collect();
        self.crons = app.crons.clone();
        self.is_paused = app.jobs_paused || app.scale.max == 0;
        if self.is_paused {
            self.agenda.stand_back();
        }
        self.abandon_read();
        let layout = if Hidden::Jobs.is_used_by(app) { layout.clone() } else { Arc::default() };
        let timers = self.timers.keys().filter_map(|function| Some((function.clone(), ahead(function)?)));
        self.agenda = Agenda::new(layout, timers, &self.agenda);
    }

    /// Some changes were not shown, so every source is to be read from its start once it is [followed](App::follow) again.
    pub fn forget_cursors(&mut self) {
        self.reading = None;
        self.agenda = Agenda::default();
        self.lost_states = LostStates::default();
    }

    /// Takes a write to one of its two families, which the store now has.
    pub fn note(&mut self, write: &Write) -> Option<()> {
        let id = write.ids.first()?;
        self.due = Moment(0);
        match &write.op {
            Op::AssignField(name, job) => {
                let (source, field) = (Source::Bucket(Bucket::with_id(id)?), Field::parse(name)?);
                match job {
                    Some(_) => self.agenda.rewind(&source, field),
                    None => self.note_taken((source, field)),
                }
            }
            Op::Assign(Some(state)) => {
                let (source, steps) = (Source::Timer(id.clone()), timer::State::parse(state)?.steps);
                self.agenda.rewind(&source, Field::default());
                self.lost_states.note_state(id);
                self.note_taken((source, Field { step: steps.checked_sub(1)?, ..Field::default() }));
            }
            _ => {}
        }
        Some(())
    }

    fn note_taken(&mut self, step: StepId) {
        if let Some(standby) = self.agenda.standby(&step.0).filter(|_| !self.window.holds(&step)) {
            standby.stand_back();
        }
        self.window.forget(&step);
        if let Some(reading) = &mut self.reading
            && reading.cursors.iter().any(|(source, _)| *source == step.0)
        {
            reading.taken.push(step);
        }
    }

    /// Takes a gateway's answer, or `None` if there will be none.
    pub fn ended(&mut self, started: Started, result: Option<Result<Taken, NotSaved>>, cx: &mut Context) {
        if let (Some(Ok(taken)), (Source::Timer(function), field)) = (&result, &started.step) {
            self.lost_states.note_saved(function, field.step, taken.by);
        }
        let result = result.map(|result| result.map(|taken| taken.starter));
        let (now, target) = (cx.io.now(), cx.map.settings.request_limit / PROMPT);
        let is_saved = matches!(result, Some(Ok(_)));
        self.window.end(&started.step, &started.function, is_saved, started.sent, target, now);
        self.has_run_job |= is_saved && matches!(started.step.0, Source::Bucket(_));
        self.due = now;
        let (name, may_log) = (&self.name, now >= self.next_log);
        match (result, self.agenda.standby(&started.step.0)) {
            (Some(Ok(starter)), Some(standby)) if starter != cx.node => return standby.stand_back(),
            (Some(Ok(_)), Some(standby)) => {
                if !standby.stand_in() || !may_log {
                    return;
                }
                tracing::info!("starting jobs of {name} in place of nodes {:?}", standby.ahead);
            }
            (Some(Err(NotSaved::Refused(why))), _) if may_log => {
                tracing::warn!("a job of {name} could not be run, and will be started again: {why}");
            }
            _ => return,
        }
        self.next_log = now + LOG_EVERY;
    }

    /// Asks the store for what is due, if there is room to start it.
    pub fn poll(&mut self, cx: &mut Context) {
        let now = cx.io.now();
        // A store drops a read that its disk fails.
        if self.reading.as_ref().is_some_and(|reading| now > reading.deadline) {
            self.abandon_read();
        }
        self.window.sweep(now, |(source, field)| self.agenda.put_off(source, *field, cx.date));
        if !self.is_paused && self.reading.is_none() && now >= self.next_read && cx.gateways.is_any_usable() {
            self.read(cx);
        }
        let has_more = self.agenda.has_more();
        let is_idle = self.window.is_empty() && self.reading.is_none() && (self.is_paused || !has_more);
        let next_job =
            self.agenda.next_date(cx.date).map_or(SWEEP_EVERY, |at| Duration::from_millis(at - cx.date));
        self.due = if is_idle { Moment::NEVER } else { now + next_job.min(SWEEP_EVERY) };
    }

    fn read(&mut self, cx: &mut Context) {
        let Some(store) = cx.map.address(cx.node, Role::Store) else { return };
        let count = self.window.room().min(SOURCES_A_READ);
        let cursors = self.agenda.take_due(count, cx.date, cx.down, cx.io.now());
        if cursors.is_empty() {
            return;
        }
        let want = |(source, cursor): &(Source, Field)| match source {
            Source::Timer(id) => {
                Want { key: Key { family: self.timer_states, id: id.clone() }, selector: Selector::Whole }
            }
            Source::Bucket(bucket) => {
                let selector = Selector::Page { after: Some(cursor.just_before()), limit: PAGE as u32 };
                Want { key: bucket.key(self.jobs), selector }
            }
        };
        let (id, snapshot, flow) = (cx.io.random(), cx.frontier, Flow::of(&self.name, Hidden::Jobs.name()));
        let query = Query { flow, ..Query::new(snapshot, Vec::from_iter(cursors.iter().map(want))) };
        cx.io.send(Peer::At(store), Read::Get { id, query, time_left: READ_TIMEOUT }.into());
        self.reading = Some(Reading {
            id,
            deadline: cx.io.now() + READ_TIMEOUT,
            snapshot,
            start: cx.map.starts.latest(),
            cursors,
            taken: Vec::new(),
        });
    }

    /// No answer to the read under way is to be used.
    pub fn abandon_read(&mut self) {
        for (source, cursor) in self.reading.take().into_iter().flat_map(|reading| reading.cursors) {
            self.agenda.rewind(&source, cursor);
        }
        self.due = Moment(0);
    }

    pub fn awaits(&self, read: u64) -> bool {
        self.reading.as_ref().is_some_and(|reading| reading.id == read)
    }

    /// Takes the answer that it [awaits](App::awaits).
    pub fn got(&mut self, results: &[Result<Fill, Unable>], cx: &mut Context) {
        let Some(reading) = self.reading.take() else { return };
        for (place, (source, cursor)) in reading.cursors.iter().enumerate() {
            let rest =
                match results.get(place).and_then(|result| result.as_ref().ok()).map(|fill| &fill.value) {
                    Some(Value::Map(fields)) => self.start_jobs(source, *cursor, fields, &reading, cx),
                    Some(Value::Register(state)) => self.start_timer(source, state.as_deref(), &reading, cx),
                    _ => Some(*cursor),
                };
            rest.into_iter().for_each(|rest| self.agenda.rewind(source, rest));
        }
        if !results.iter().any(Result::is_ok) {
            self.next_read = cx.io.now() + READ_PAUSE;
        }
        self.due = Moment(0);
    }

    /// Starts what it can of a page, and returns where the rest of the bucket begins.
    fn start_jobs(
        &mut self,
        source: &Source,
        cursor: Field,
        fields: &Elements<Json>,
        reading: &Reading,
        cx: &mut Context,
    ) -> Option<Field> {
        let is_timed = matches!(source, Source::Bucket(bucket) if bucket.is_timed());
        for (place, (name, json)) in fields.page(Some(&cursor.just_before()), PAGE as u32).enumerate() {
            let Some(field) = Field::parse(name).filter(|field| place == 0 || *field > cursor) else {
                continue;
            };
            if place + 1 == PAGE || !self.may_start(source, field.at, is_timed, cx) {
                return Some(field);
            }
            let Some(Stored { task, progress, .. }) = Stored::parse(json) else { continue };
            let Field { job, at, .. } = field;
            if self.window.is_filled_by(&task.function) {
                self.agenda.put_off(source, field, cx.date);
                self.next_read = cx.io.now() + READ_PAUSE;
                continue;
            }
            let action = match Exchange::of(&task.function, &task.arguments) {
                Some(_) => Action::Send { claimant: 0, job, at, is_timed },
                None => Action::Run { job, at, is_timed },
            };
            self.start(Found { id: (source.clone(), field), action, progress, task }, reading, cx);
        }
        None
    }

    /// Starts a timer's next step, or returns when to look again.
    fn start_timer(
        &mut self,
        source: &Source,
        state: Option<&str>,
        reading: &Reading,
        cx: &mut Context,
    ) -> Option<Field> {
        let (function, state) = (source.id(), state.and_then(timer::State::parse).unwrap_or_default());
        let timer = self.timers.get(&function)?;
        let schedule = timer::schedule(timer);
        let is_set_anew = !self.crons.are_unbroken || state.is_new_to(timer);
        let deployed = self.crons.since.get(&function).copied().filter(|_| is_set_anew);
        let (action, at) = state.next_as_of(timer, deployed, cx.date);
        if !self.may_start(source, at, true, cx) {
            return Some(Field { at, ..Field::default() });
        }
        // Other dispatchers may not know of the loss, so the step that leaps runs nothing.
        let (step, action) = match self.lost_states.way_on(&function, state.steps, reading.snapshot) {
            Some(step) => (step, Action::SetTimer { schedule, since: None }),
            None => (state.steps, action),
        };
        let id = (source.clone(), Field { step, ..Field::default() });
        let task = Task { function, arguments: "{}".into(), user: None };
        self.start(Found { id, action, progress: state.progress, task }, reading, cx);
        None
    }

    fn may_start(&mut self, source: &Source, at: u64, is_timed: bool, cx: &Context) -> bool {
        let Some(standby) = self.agenda.standby(source).filter(|_| !is_timed || at <= cx.date) else {
            return false;
        };
        // What seemed to have stalled was done long ago, and this is new.
        if Duration::from_millis(cx.date.abs_diff(at)) < standby.timeout(cx.down) / 2 {
            standby.stand_back();
            return false;
        }
        self.window.room() > 0 && cx.gateways.is_any_usable()
    }

    fn start(&mut self, Found { id, action, progress, task }: Found, reading: &Reading, cx: &mut Context) {
        if self.window.holds(&id) || reading.taken.contains(&id) {
            return;
        }
        let step =
            Step { action, number: id.1.step, progress, starter: cx.node, may_be_first: !self.has_run_job };
        let order = Order {
            app: self.name.clone(),
            namespace: self.namespace.clone(),
            task,
            step,
            snapshot: reading.snapshot,
            start: reading.start,
        };
        let function = order.task.function.clone();
        self.window.start(id.clone(), &function);
        cx.gateways.send(
            order,
            Started { app: self.name.clone(), step: id, function, sent: cx.io.now() },
            cx.io,
        );
    }
}
