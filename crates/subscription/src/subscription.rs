//! Keeps the cache fed by one relay, and moves to another when that one fails.
//!
//! While no relay feeds it, the cache's frontier stands still, and so its entries stay true. The
//! next relay either replays what was missed or says that it cannot, and only then is the cache
//! emptied. A machine with nothing to do unsubscribes, and costs nothing at all.
//!
//! The first choice of relay is *home*. Those who have left it go back once it keeps up again, or
//! every failure would leave the load a little more uneven.

use std::sync::Arc;
use std::time::Duration;

use cache::Cache;
use causal::Time;
use lattice::{Change, Tag};
use wire::message::watch::{Directory, Row, Watch};
use wire::{Address, Io, Moment, Peer, Settings};

use crate::forgets::Forgets;

const RETRY: Duration = Duration::from_millis(10);
/// A relay has a large cache's tags to take in before it answers.
const SUBSCRIBING: Duration = Duration::from_millis(250);
/// How long requests may keep bringing floors above the frontier before the relay is blamed.
const LAGGING: Duration = Duration::from_millis(500);
/// If the next relay is slow too, the cause is load, and every move adds to it. So all these waits
/// grow with each relay that is given up on, until one has lasted for `SETTLED`.
const MOST_PATIENCE: u32 = 16;
/// A busy relay still says something. One that says nothing at all also keeps back the news of a
/// ledger's next leader, and writes must not wait long for that.
const MOST_PATIENCE_WITH_SILENCE: u32 = 4;
const SETTLED: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Not subscribed, and not to try before then.
    Off(Moment),
    Subscribing,
    On,
}

/// What the relay has said. The cache has had it already.
pub enum Fed {
    Changes(Vec<Arc<Change>>),
    Directory(Arc<Directory>),
    /// The cache has been emptied, and no key that was watched before still is.
    Gap,
}

pub struct Subscription {
    /// The first is the one in use.
    relays: Vec<Address>,
    home: Option<Address>,
    /// When home was last left, or asked how it is.
    probed: Moment,
    home_keeps_up: bool,
    state: State,
    directory: Option<Arc<Directory>>,
    /// Whether the cache has a frontier.
    fed: bool,
    heard: Moment,
    /// When the relay was last asked to show that it can hear.
    challenged: Moment,
    may_be_deaf: bool,
    /// The frontier when it last moved.
    advanced: Time,
    /// Since when jobs have been giving up on the frontier.
    lagging_since: Option<Moment>,
    /// What the waits are multiplied by, and when it last grew.
    patience: u32,
    gave_up: Moment,
    settings: Settings,
    forgets: Forgets,
}

impl Default for Subscription {
    fn default() -> Subscription {
        Subscription {
            home: None,
            probed: Moment(0),
            home_keeps_up: false,
            relays: Vec::new(),
            state: State::Off(Moment(0)),
            directory: None,
            fed: false,
            heard: Moment(0),
            challenged: Moment(0),
            may_be_deaf: false,
            advanced: Time::ZERO,
            lagging_since: None,
            patience: 1,
            gave_up: Moment(0),
            settings: Settings::default(),
            forgets: Forgets::default(),
        }
    }
}

impl Subscription {
    /// Takes a new order of relays, best first. The one in use is left only for home.
    pub fn prefer(&mut self, relays: Vec<Address>) {
        self.home = relays.first().copied();
        self.relays.truncate(1);
        let current = self.relays.first().copied();
        self.relays.extend(relays.into_iter().filter(|&relay| Some(relay) != current));
    }

    /// `None` until the cache has a frontier.
    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref().filter(|_| self.fed)
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    fn is_home(&self) -> bool {
        self.relays.first() == self.home.as_ref()
    }

    /// The relay to send a read to the `attempt`th time.
    pub(crate) fn relay(&self, attempt: usize) -> Option<Peer> {
        self.relays.get(attempt % self.relays.len().max(1)).copied().map(Peer::At)
    }

    /// Someone needs a snapshot that others have had for a while, and this cache has not.
    pub fn note_lag(&mut self, now: Moment) {
        self.lagging_since.get_or_insert(now);
    }

    pub fn receive(&mut self, from: Peer, message: Watch, cache: &mut Cache, now: Moment) -> Option<Fed> {
        if let Watch::Reached(frontier) = message {
            let keeps_up = frontier + self.settings.tick * 2 >= cache.frontier();
            self.home_keeps_up = keeps_up && !self.is_home() && Some(from) == self.home.map(Peer::At);
            self.hear(from, now);
            return None;
        }
        if !self.feeds_from(from) {
            return None;
        }
        if !self.may_be_deaf {
            self.heard = now;
        }
        let fed = match message {
            Watch::Changes { frontier, changes } => {
                cache.advance(frontier, &changes);
                Some(Fed::Changes(changes))
            }
            Watch::Pushed { watched_after, forgets, rows } => {
                for Row { key, fill } in rows.into_iter().map(Arc::unwrap_or_clone) {
                    // Rule 42: a `Forget` that crossed this row on the wire has ended its watch.
                    let is_watched = !causal::rules::holds(42) || !self.forgets.may_have(key.tag(), forgets);
                    cache.expect(&key);
                    cache.fill(&key, is_watched.then_some((fill, watched_after)));
                }
                None
            }
            Watch::Subscribed { after, replayed } => {
                assert!(
                    !causal::rules::holds(11) || !replayed || after <= cache.frontier(),
                    "rule 11: a replay from {after:?} leaves a gap after {:?}",
                    cache.frontier()
                );
                (self.state, self.fed, self.lagging_since) = (State::On, true, None);
                (!replayed).then(|| cache.reset(after)).map(|()| Fed::Gap)
            }
            Watch::Directory(directory) => {
                self.learn(directory.clone());
                Some(Fed::Directory(directory))
            }
            Watch::NotReady => {
                self.move_on(now + RETRY);
                None
            }
            _ => None,
        };
        if cache.frontier() != self.advanced {
            (self.advanced, self.lagging_since) = (cache.frontier(), None);
            if now.since(self.gave_up) > SETTLED {
                self.patience = 1;
            }
        }
        fed
    }

    /// A relay whose network has failed one way ticks on, and answers nothing. So when a read is
    /// overdue, ticks do not count until the relay has answered something.
    pub(crate) fn challenge(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let is_due = self.state == State::On
            && !self.may_be_deaf
            && now.since(self.challenged) >= self.longest_silence();
        if let Some(relay) = self.relay(0).filter(|_| is_due) {
            (self.challenged, self.may_be_deaf, self.heard) = (now, true, now);
            io.send(relay, Watch::Probe.into());
        }
    }

    pub(crate) fn hear(&mut self, from: Peer, now: Moment) {
        if self.state == State::On && self.feeds_from(from) {
            (self.heard, self.may_be_deaf) = (now, false);
        }
    }

    fn learn(&mut self, directory: Arc<Directory>) {
        let (current, home) = (self.relays[0], self.home);
        self.relays
            .retain(|&relay| relay == current || Some(relay) == home || directory.relays.contains(&relay));
        let new: Vec<_> = directory.relays.iter().filter(|relay| !self.relays.contains(relay)).collect();
        self.relays.extend(new);
        self.settings = directory.settings.clone();
        self.directory = Some(directory);
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        if Some(peer) == self.relay(0) {
            match self.state {
                State::On => self.move_on(now),
                State::Subscribing => self.move_on(now + RETRY),
                State::Off(_) => {}
            }
        }
    }

    fn move_on(&mut self, when: Moment) {
        self.relays.rotate_left(1);
        (self.state, self.probed, self.home_keeps_up) = (State::Off(when), when, false);
    }

    /// Returns whether it is to leave the relay in use for home.
    fn look_home(&mut self, io: &mut dyn Io) -> bool {
        let Some(home) = self.home.filter(|_| self.state == State::On && !self.is_home()) else {
            return false;
        };
        let (now, keeps_up) = (io.now(), self.home_keeps_up);
        if keeps_up {
            self.relays.retain(|&relay| relay != home);
            self.relays.insert(0, home);
            (self.state, self.probed, self.home_keeps_up) = (State::Off(now), now, false);
        } else if now.since(self.probed) >= self.longest_wait() * self.patience {
            self.probed = now;
            io.send(Peer::At(home), Watch::Probe.into());
        }
        keeps_up
    }

    /// It stays subscribed only while `busy`. Returns a relay whose connection it has closed.
    pub fn poll(&mut self, busy: bool, cache: &mut Cache, io: &mut dyn Io) -> Option<Peer> {
        let (now, relay) = (io.now(), self.relay(0)?);
        if self.fed && !busy {
            cache.reset(Time::ZERO);
            (self.state, self.fed) = (State::Off(now), false);
        } else if self.look_home(io) {
            // The connection is closed below, and the next turn subscribes.
        } else if now < self.deadline() && !(busy && matches!(self.state, State::Off(when) if when <= now)) {
            return None;
        } else if let State::Off(_) = self.state {
            let (after, tags) = (self.fed.then(|| cache.frontier()), cache.tags().collect());
            io.send(relay, Watch::Subscribe { after, tags }.into());
            (self.state, self.heard, self.lagging_since) = (State::Subscribing, now, None);
            self.may_be_deaf = false;
            self.forgets = Forgets::default();
            return None;
        } else {
            (self.patience, self.gave_up) = ((4 * self.patience).min(MOST_PATIENCE), now);
            self.move_on(now);
        }
        io.close(relay);
        Some(relay)
    }

    /// When it will subscribe, or give up on the relay.
    pub fn deadline(&self) -> Moment {
        match self.state {
            State::Off(when) if self.fed => when,
            State::Off(_) => Moment::NEVER,
            State::Subscribing => self.heard + self.patiently(SUBSCRIBING.max(self.longest_silence())),
            State::On => {
                let silence = self.longest_silence();
                let silent = self.heard + self.patiently(silence).min(silence * MOST_PATIENCE_WITH_SILENCE);
                let lag = self.patiently(LAGGING);
                silent.min(self.lagging_since.map_or(Moment::NEVER, |since| since + lag))
            }
        }
    }

    fn patiently(&self, wait: Duration) -> Duration {
        (wait * self.patience).min(self.longest_wait().max(wait))
    }

    /// However slow everything is, a request must have time left to try elsewhere.
    pub fn longest_wait(&self) -> Duration {
        self.settings.request_limit / 8
    }

    fn longest_silence(&self) -> Duration {
        (self.settings.suspect_after / 2).max(self.settings.tick * 6)
    }

    /// Whether `peer` is the relay in use, and there is no sign that it has stopped.
    pub(crate) fn is_alive(&self, peer: Peer, now: Moment) -> bool {
        self.feeds_from(peer) && now.since(self.heard) < self.patiently(self.settings.tick * 3)
    }

    /// Tells the relay of keys that are not needed at this moment. A later read watches them again.
    pub fn forget(&mut self, tags: Vec<Tag>, io: &mut dyn Io) {
        if let Some(relay) = self.relay(0).filter(|_| !tags.is_empty()) {
            self.forgets.note(&tags);
            io.send(relay, Watch::Forget(tags).into());
        }
    }

    /// Whether a read sent to `peer` now subscribes to its keys.
    pub(crate) fn feeds_from(&self, peer: Peer) -> bool {
        !matches!(self.state, State::Off(_)) && Some(peer) == self.relay(0)
    }
}
