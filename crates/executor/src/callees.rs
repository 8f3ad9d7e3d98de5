//! Which of the executors that this one calls are answering.
//!
//! A callee that owes an answer and is silent gets a ping. If that is overdue, or the connection is lost,
//! the callee is *suspect*: it gets only pings until it speaks. An executor that waits for a core can take
//! hundreds of milliseconds to answer a ping, so the timeout follows the round trips.

use std::time::Duration;

use hence_wire::flow::Hop;
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Moment, Peer, Table, TableSet};

/// A call that returns sooner than this, or than twice the usual time, costs no ping.
const PING_AFTER: Duration = Duration::from_millis(30);
/// However quick the round trips have been, a healthy callee may be in a long step, or briefly without a core.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Callee {
    /// When it last spoke, or began to be waited for.
    silent_since: Moment,
    has_spoken: bool,
    /// When the first ping of this silence was sent.
    pinged: Option<Moment>,
    next_ping: Moment,
    is_lost: bool,
}

impl Callee {
    /// A ping is repeated after each `timeout`, since only sending shows that a connection has been dropped.
    fn ping(&mut self, address: Address, timeout: Duration, io: &mut dyn Io) {
        let now = io.now();
        if now >= self.next_ping {
            self.pinged.get_or_insert(now);
            self.next_ping = now + timeout;
            io.send(Peer::At(address), Invoke::Ping.into());
        }
    }
}

pub struct Callees {
    /// One estimate serves for all, since in a large fleet each callee is called too seldom for its own.
    hop: Hop,
    /// A moving average of how long callees are silent for. A freeze counts as [`MIN_TIMEOUT`].
    usual_silence: Duration,
    /// Those that owe an answer or a pong, and those that were lost.
    known: Table<Address, Callee>,
}

impl Callees {
    pub fn new() -> Callees {
        Callees { hop: Hop::new(MIN_TIMEOUT), usual_silence: Duration::ZERO, known: Table::default() }
    }

    /// Notes that an answer is expected from this executor.
    pub fn expect(&mut self, address: Address, now: Moment) {
        self.known.entry(address).or_insert(Callee { silent_since: now, ..Callee::default() });
    }

    /// Notes that a callee has spoken. One that was frozen says nothing about round trips, so a suspect's
    /// silence is measured only if `is_awaited` says that its calls have not ended elsewhere meanwhile.
    pub fn heard(&mut self, address: Address, now: Moment, is_awaited: impl FnOnce() -> bool) {
        let is_sample = !self.is_suspect(address, now) || is_awaited();
        let Some(callee) = self.known.get_mut(&address) else { return };
        if is_sample {
            let silence = now.since(callee.silent_since).min(MIN_TIMEOUT);
            self.usual_silence = (7 * self.usual_silence + silence) / 8;
            self.hop.measure(now.since(callee.pinged.unwrap_or(callee.silent_since)));
        }
        *callee = Callee { silent_since: now, has_spoken: true, ..Callee::default() };
    }

    /// Notes that the connection has broken while it owed an answer.
    pub fn lost(&mut self, address: Address) {
        if let Some(callee) = self.known.get_mut(&address) {
            callee.is_lost = true;
        }
    }

    /// Returns when its ping became overdue, if it has.
    pub fn overdue_since(&self, address: Address, now: Moment) -> Option<Moment> {
        Some(self.known.get(&address)?.pinged? + self.hop.timeout()).filter(|&due| now >= due)
    }

    fn is_suspect(&self, address: Address, now: Moment) -> bool {
        self.known.get(&address).is_some_and(|it| it.is_lost) || self.overdue_since(address, now).is_some()
    }

    /// Whether it may be sent a call. If not, it is pinged.
    pub fn check_usable(&mut self, address: Address, io: &mut dyn Io) -> bool {
        let is_suspect = self.is_suspect(address, io.now());
        if is_suspect {
            self.ping(address, io);
        }
        !is_suspect
    }

    /// Whether it has spoken at that moment or later.
    pub fn has_spoken_since(&self, address: Address, since: Moment) -> bool {
        self.known.get(&address).is_some_and(|callee| callee.has_spoken && callee.silent_since >= since)
    }

    /// Asks it to speak, unless it has just been asked.
    pub fn ping(&mut self, address: Address, io: &mut dyn Io) {
        self.known.entry(address).or_default().ping(address, self.hop.timeout(), io);
    }

    /// Pings those that owe an answer and are silent, and forgets those of which nothing is expected.
    pub fn watch(&mut self, owing: &TableSet<Address>, io: &mut dyn Io) {
        let (now, timeout) = (io.now(), self.hop.timeout());
        let patience = PING_AFTER.max(2 * self.usual_silence);
        self.known.retain(|address, callee| {
            let owes = owing.contains(address);
            if owes && now.since(callee.silent_since) > patience {
                callee.ping(*address, timeout, io);
            }
            owes || callee.pinged.is_some() || callee.is_lost
        });
    }

    /// Forgets all but those that pass a test.
    pub fn retain(&mut self, test: impl Fn(Address) -> bool) {
        self.known.retain(|&address, _| test(address));
    }
}
