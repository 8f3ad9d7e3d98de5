//! The writer of the backup, which is only a client of controllers, ledgers and stores.
//!
//! One runs beside each controller. One of them works, and the others stand by until it has been silent for a random
//! time. Two at once cost only work, as the catalog takes one's commits and stops the other.
//!
//! It needs no state but the backup itself. After any failure it drops its [`Session`], and the next goes on from the
//! catalog. It blocks on the storage, so it needs a thread of its own.

mod catalog;
mod changes;
mod condense;
mod controllers;
mod expiry;
mod images;
mod import;
mod maps;
mod session;
mod tail;
mod tasks;
mod tuning;
mod watcher;

use std::time::Duration;

use hence_wire::backup::Target;
use hence_wire::map::NodeId;
use hence_wire::message::archive::Archive;
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::Scrub;
use crate::failure::Failure;
use crate::storage::OpenStorage;
pub use changes::Changes;
use controllers::{Activity, Controllers};
use session::Session;
pub use tuning::Tuning;
pub use watcher::Watcher;

/// A writer that has stopped, or has heard of another at work, waits from one to three times this long.
const STAND_BY: Duration = Duration::from_millis(400);
/// The others wait for this many of a writer's slowest turns, so that slow storage does not make them take over.
const SLOW_TURNS: u32 = 4;
const MAX_SLOW_TURN: Duration = Duration::from_secs(15);
/// After a write has failed again, it rests for this many times as long as it had worked in vain. So storage that is full
/// does not have the cluster send the same data over and over.
const REST_FACTOR: u32 = 30;
const MAX_REST: Duration = Duration::from_secs(10);
const BACKLOG_AFTER: Duration = Duration::from_secs(6);
/// A take-over throws away the images that are under way, and those may be what slows the writer down. So the others wait this much
/// longer, and as long again as the images have taken.
const IMAGING_GRACE: Duration = Duration::from_secs(1);

/// See the module's header.
pub struct Writer {
    node: NodeId,
    open: OpenStorage,
    tuning: Tuning,
    controllers: Controllers,
    session: Option<Session>,
    scrub: Scrub,
    stands_by_until: Moment,
    /// When this turn was due, and the most that any has lately been late. That is mostly time spent in the storage.
    turn_due: Moment,
    slowest_turn: Duration,
    turn_noted: Moment,
}

impl Writer {
    /// The writer of `node`, whose controller is at `controller`. It shares `changes` with a [`Watcher`].
    pub fn new(
        node: NodeId,
        controller: Address,
        changes: Changes,
        open: OpenStorage,
        tuning: Tuning,
    ) -> Writer {
        Writer {
            node,
            open,
            tuning,
            controllers: Controllers::new(node, controller, changes),
            session: None,
            scrub: Scrub::default(),
            stands_by_until: Moment(0),
            turn_due: Moment::NEVER,
            slowest_turn: Duration::ZERO,
            turn_noted: Moment(0),
        }
    }

    /// Whether it is the one at work.
    pub fn is_writing(&self) -> bool {
        self.session.is_some()
    }

    /// It reports what this finds, if some thread runs it.
    pub fn with_scrub(self, scrub: Scrub) -> Writer {
        Writer { scrub, ..self }
    }

    fn direct_scrub(&mut self) {
        let (mut scrub, target) = (self.scrub.lock(), self.controllers.target());
        let running = target.map(|it| it.id);
        scrub.running = running;
        scrub.damage.take_if(|(id, _)| Some(*id) != running);
        let wanted = target.filter(|_| self.session.is_some() || scrub.damage.is_some());
        scrub.wanted = wanted.map(|it| (it.clone(), self.controllers.map().settings.scrub_rest));
        self.controllers.damage = scrub.damage.clone().map(|(_, what)| what);
    }

    /// Notes that it has been held up `since` then. That is forgotten in a few times as long.
    fn note_turn(&mut self, since: Moment, now: Moment) {
        let forgotten = now.since(std::mem::replace(&mut self.turn_noted, now)) / SLOW_TURNS;
        self.slowest_turn =
            self.slowest_turn.saturating_sub(forgotten).max(now.since(since).min(MAX_SLOW_TURN));
    }

    fn stand_by(&mut self, io: &mut dyn Io) {
        if let Some(session) = self.session.take() {
            session.close(io);
        }
        let spread = Duration::from_micros(io.random() % (2 * STAND_BY).as_micros() as u64);
        self.stands_by_until = self.stands_by_until.max(io.now() + STAND_BY + spread);
    }

    fn fail(&mut self, failure: Failure, io: &mut dyn Io) {
        let wasted = self.session.as_ref().map(|session| io.now().since(session.moved)).unwrap_or_default();
        if let (Failure::Diverged, Some(session)) = (&failure, &self.session) {
            // The next session tries again.
            _ = session.note_fork(self.controllers.date(io));
        }
        self.stand_by(io);
        if matches!(failure, Failure::Unwritable(..)) && self.controllers.failure.is_some() {
            self.stands_by_until = self.stands_by_until + MAX_REST.min(REST_FACTOR * wasted);
        }
        let text = failure.to_string();
        if matches!(failure, Failure::Overtaken) {
            return tracing::info!("{text}");
        }
        if self.controllers.failure.as_ref() != Some(&text) {
            tracing::warn!("the backup is held up: {text}");
        }
        self.controllers.failure = Some(text);
        self.controllers.hurry();
    }

    fn work(&mut self, target: &Target, io: &mut dyn Io) -> Result<Moment, Failure> {
        if self.session.is_none()
            && io.now() >= self.stands_by_until
            && self.controllers.most_answer(io.now())
        {
            let storage = (self.open)(target).map_err(Failure::Unwritable)?;
            self.session = Some(Session::open(storage, target, self.tuning, &self.controllers, io)?);
            self.controllers.hurry();
        }
        let Some(session) = &mut self.session else { return Ok(Moment::NEVER) };
        let due = session.poll(&mut self.controllers, SLOW_TURNS * self.slowest_turn, io)?;
        // It has not timed out, so it is working through a backlog.
        if io.now().since(session.moved) > BACKLOG_AFTER {
            self.controllers.failure = None;
        }
        if let Some(progress) = session.commit(&self.controllers, io)? {
            self.controllers.note_progress(progress);
            self.controllers.hurry();
            // Operators hear of the new window before the old one's files go.
            self.controllers.poll(activity(session, self.slowest_turn, io.now()), io);
            io.flush();
            session.sweep(io);
            return Ok(io.now());
        }
        Ok(due)
    }
}

impl Machine for Writer {
    fn receive(&mut self, from: Peer, mut message: Message, io: &mut dyn Io) {
        if let Message::Invoke(Invoke::Code(id, bundle)) = &mut message {
            *bundle = self.controllers.changes.lock().hear_code(*id, bundle.take());
        }
        let result = match (message, &mut self.session) {
            (Message::Archive(Archive::News(news)), session) => {
                let must_yield = news.busy.is_some_and(|other| other < self.node || session.is_none());
                session.iter_mut().filter(|_| news.is_awaited).for_each(|session| session.hurry(io.now()));
                let has_map = news.map.is_some();
                self.controllers.hear(from, news, io);
                if must_yield
                    || session.as_ref().is_some_and(|it| Some(&it.target) != self.controllers.target())
                {
                    return self.stand_by(io);
                }
                session.iter_mut().filter(|_| has_map).for_each(|session| session.adopt(&self.controllers));
                Ok(())
            }
            (message, Some(session)) => session.receive(message, io),
            (_, None) => Ok(()),
        };
        result.unwrap_or_else(|failure| self.fail(failure, io));
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        if let Some(session) = &mut self.session {
            session.lost(peer, io.now());
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let began = io.now();
        self.note_turn(self.turn_due, began);
        let worked = self.controllers.target().cloned().map_or(Ok(Moment::NEVER), |it| self.work(&it, io));
        let due = worked.unwrap_or_else(|failure| {
            self.fail(failure, io);
            Moment::NEVER
        });
        self.note_turn(began, io.now());
        self.direct_scrub();
        let activity = self
            .session
            .as_ref()
            .map_or(Activity::StandingBy, |it| activity(it, self.slowest_turn, io.now()));
        self.turn_due = due.min(self.controllers.poll(activity, io)).max(io.now());
        self.turn_due
    }
}

/// What a writer with this session reports.
fn activity(session: &Session, slowest_turn: Duration, now: Moment) -> Activity {
    let grace = session.imaging_since().map(|since| MAX_SLOW_TURN.min(IMAGING_GRACE + now.since(since)));
    Activity::Writing(STAND_BY + SLOW_TURNS * slowest_turn + grace.unwrap_or_default())
}
