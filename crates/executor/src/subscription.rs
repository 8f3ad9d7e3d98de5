//! Keeps the cache fed by one relay, and moves to another when that one fails.
//!
//! While no relay feeds it, the cache's frontier stands still, and so its entries stay true. The
//! next relay either replays what was missed or says that it cannot, and only then is the cache
//! emptied. An executor with nothing to do unsubscribes, and costs nothing at all.

use std::sync::Arc;
use std::time::Duration;

use cache::{Cache, Limits};
use causal::Time;
use wire::message::watch::{Directory, Watch};
use wire::{Address, Io, Moment, Peer, Settings};

use crate::host::Decoded;

const RETRY: Duration = Duration::from_millis(10);
/// A relay has a large cache's tags to take in before it answers.
const SUBSCRIBING: Duration = Duration::from_millis(250);
/// An idle executor stays subscribed for this long, and for longer the more it has to lose.
const LINGER: Duration = Duration::from_secs(2);
const LINGER_A_MEGABYTE: Duration = Duration::from_secs(2);
const LONGEST_LINGER: Duration = Duration::from_secs(60);
/// How long requests may keep bringing floors above the frontier before the relay is blamed.
const LAGGING: Duration = Duration::from_millis(500);
/// If the next relay is slow too, the cause is load, and every move adds to it. So all these waits
/// grow with each relay that is given up on, until one has lasted for `SETTLED`.
const MOST_PATIENCE: u32 = 16;
const SETTLED: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Not subscribed, and not to try before then.
    Off(Moment),
    Subscribing,
    On,
}

pub struct Subscription {
    /// The first is the one in use.
    relays: Vec<Address>,
    state: State,
    directory: Option<Arc<Directory>>,
    /// Whether the cache has a frontier.
    fed: bool,
    heard: Moment,
    /// The frontier, and when it got there.
    advanced: (Time, Moment),
    last_busy: Moment,
    /// Since when jobs have been giving up on the frontier.
    lagging_since: Option<Moment>,
    /// What the waits are multiplied by, and when it last grew.
    patience: u32,
    gave_up: Moment,
    settings: Settings,
}

impl Subscription {
    pub fn new(relays: Vec<Address>) -> Subscription {
        Subscription {
            relays,
            state: State::Off(Moment(0)),
            directory: None,
            fed: false,
            heard: Moment(0),
            advanced: (Time::ZERO, Moment(0)),
            last_busy: Moment(0),
            lagging_since: None,
            patience: 1,
            gave_up: Moment(0),
            settings: Settings::default(),
        }
    }

    /// `None` until the cache has a frontier.
    pub fn directory(&self) -> Option<&Directory> {
        self.directory.as_deref().filter(|_| self.fed)
    }

    /// The relay to send a read to the `attempt`th time.
    pub fn relay(&self, attempt: usize) -> Option<Peer> {
        self.relays.get(attempt % self.relays.len().max(1)).copied().map(Peer::At)
    }

    /// Cluster time, near enough.
    pub fn clock(&self, now: Moment) -> Time {
        self.advanced.0 + now.since(self.advanced.1)
    }

    /// Whether a job that has waited `since` then for a higher frontier should go on waiting.
    pub fn worth_waiting(&mut self, since: Moment, now: Moment) -> bool {
        let patient = self.lagging_since.is_none() && now.since(since) < self.settings.tick * 2;
        if !patient {
            self.lagging_since.get_or_insert(now);
        }
        patient
    }

    pub fn receive(&mut self, from: Peer, message: Watch, cache: &mut Cache<Decoded>, io: &mut dyn Io) {
        if Some(from) != self.relay(0) || matches!(self.state, State::Off(_)) {
            return;
        }
        self.heard = io.now();
        match message {
            Watch::Changes { frontier, changes } => cache.advance(frontier, &changes),
            Watch::Subscribed { after } => {
                if !self.fed || after != cache.frontier() {
                    cache.reset(after);
                }
                (self.state, self.fed, self.lagging_since) = (State::On, true, None);
            }
            Watch::Directory(directory) => self.learn(directory, cache),
            Watch::NotReady => self.move_on(self.heard + RETRY),
            _ => {}
        }
        if cache.frontier() != self.advanced.0 {
            (self.advanced, self.lagging_since) = ((cache.frontier(), self.heard), None);
            if self.heard.since(self.gave_up) > SETTLED {
                self.patience = 1;
            }
        }
    }

    fn learn(&mut self, directory: Arc<Directory>, cache: &mut Cache<Decoded>) {
        let current = self.relays[0];
        self.relays.retain(|relay| *relay == current || directory.relays.contains(relay));
        let new: Vec<_> = directory.relays.iter().filter(|relay| !self.relays.contains(relay)).collect();
        self.relays.extend(new);
        self.settings = directory.settings.clone();
        cache.limits = Limits {
            bytes: self.settings.cache_bytes as usize,
            unread_changes: self.settings.push_limit,
            probation: false,
        };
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
        self.state = State::Off(when);
    }

    /// Returns a relay whose connection it has closed.
    pub fn poll(&mut self, busy: bool, cache: &mut Cache<Decoded>, io: &mut dyn Io) -> Option<Peer> {
        let (now, relay) = (io.now(), self.relay(0)?);
        if busy {
            self.last_busy = now;
        }
        let linger = (LINGER + LINGER_A_MEGABYTE * (cache.bytes() >> 20) as u32).min(LONGEST_LINGER);
        if self.fed && now.since(self.last_busy) > linger {
            cache.reset(Time::ZERO);
            (self.state, self.fed) = (State::Off(now), false);
        } else if now < self.deadline() && !(busy && matches!(self.state, State::Off(when) if when <= now)) {
            return None;
        } else if let State::Off(_) = self.state {
            let (after, tags) = (self.fed.then(|| cache.frontier()), cache.tags().collect());
            io.send(relay, Watch::Subscribe { after, tags }.into());
            (self.state, self.heard, self.lagging_since) = (State::Subscribing, now, None);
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
                let silent = self.heard + self.patiently(self.longest_silence());
                silent.min(self.lagging_since.map_or(Moment::NEVER, |since| since + self.patiently(LAGGING)))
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
    pub fn is_alive(&self, peer: Peer, now: Moment) -> bool {
        self.feeds_from(peer) && now.since(self.heard) < self.patiently(self.settings.tick * 3)
    }

    /// Tells the relay which keys the cache has dropped. This must not be put off past a later read
    /// of one of them.
    pub fn forget(&self, cache: &mut Cache<Decoded>, io: &mut dyn Io) {
        let tags = cache.take_dropped();
        if let Some(relay) = self.relay(0).filter(|_| !tags.is_empty()) {
            io.send(relay, Watch::Forget(tags).into());
        }
    }

    /// Whether a read sent to `peer` now subscribes to its keys.
    pub fn feeds_from(&self, peer: Peer) -> bool {
        !matches!(self.state, State::Off(_)) && Some(peer) == self.relay(0)
    }
}
