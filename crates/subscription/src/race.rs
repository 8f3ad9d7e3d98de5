//! Finds out whether the relay in use is slower than another would be.
//!
//! A cache cannot tell a late relay from late ledgers, or from its own lateness. So now and then it probes its relay and a
//! rival together, and [compares](Outliers) how soon they answer, and with how fresh a frontier. It does so more often while
//! its own is losing.

use std::ops::Range;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::flow::Outliers;
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Io, Moment, Peer};

/// Pauses are random, so that they keep step with no stutter.
const PAUSE_MS: Range<u64> = 200..600;
/// The pause for a while after the relay in use has lost a race.
const SHORT_PAUSE: Duration = Duration::from_millis(15);
/// It is added to the pause after a race that load has spoilt, since probes are load too.
const LOADED_PAUSE: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Race {
    outliers: Outliers<Address>,
    /// Those that have been probed, the relay in use first.
    entrants: Vec<(Address, Option<Answer>)>,
    began: Moment,
    pause: Duration,
    last_loss: Option<Moment>,
    /// What the relay in use last said.
    is_own_busy: bool,
    /// How many rivals have been passed over, for being silent, busy or slow.
    passed_over: usize,
}

#[derive(Clone, Copy)]
struct Answer {
    came: Moment,
    frontier: Time,
    is_busy: bool,
}

impl Answer {
    /// How far it is behind another, beyond what the time between them explains.
    fn lag_behind(self, other: Answer) -> Duration {
        other.frontier.since(self.frontier).saturating_sub(other.came.since(self.came))
    }
}

impl Race {
    pub fn is_slow(&self, relay: Address, now: Moment) -> bool {
        self.outliers.is_slow(relay, now)
    }

    /// Takes any relay's answer to a probe.
    pub fn reached(&mut self, from: Peer, frontier: Time, is_busy: bool, now: Moment) {
        let entrant = self.entrants.iter_mut().find(|(relay, _)| Peer::At(*relay) == from);
        if let Some((_, answer)) = entrant.filter(|_| frontier > Time::ZERO) {
            answer.get_or_insert(Answer { came: now, frontier, is_busy });
        }
    }

    /// Returns the relay to move to, if the first of `relays`, which is in use, has been found slow. It may have
    /// a `backlog` if this cache is busy, behind which its answer would wait.
    pub fn poll(
        &mut self,
        relays: &[Address],
        tick: Duration,
        backlog: bool,
        io: &mut dyn Io,
    ) -> Option<Address> {
        let now = io.now();
        if self.entrants.first().is_none_or(|(relay, _)| *relay != relays[0]) {
            self.entrants.clear();
            if now >= self.deadline() {
                self.begin(relays, io);
            }
            return None;
        }
        let is_over = now >= self.deadline() || self.entrants.iter().all(|(_, answer)| answer.is_some());
        is_over.then(|| self.finish(tick, backlog, io))?
    }

    /// When it must next be polled.
    pub fn deadline(&self) -> Moment {
        self.began
            + match self.last_loss {
                _ if !self.entrants.is_empty() => TIMEOUT,
                Some(at) if self.began.since(at) < TIMEOUT => SHORT_PAUSE,
                _ => self.pause,
            }
    }

    /// A relay that has been left runs too, so that it is not gone back to while it is still slow.
    fn begin(&mut self, relays: &[Address], io: &mut dyn Io) {
        self.began = io.now();
        self.pause = Duration::from_millis(PAUSE_MS.start + io.random() % (PAUSE_MS.end - PAUSE_MS.start));
        let (slow, rivals): (Vec<Address>, Vec<_>) =
            relays[1..].iter().partition(|it| self.is_slow(**it, self.began));
        let Some(place) = self.passed_over.checked_rem(rivals.len()) else { return };
        for relay in [relays[0], rivals[place]].into_iter().chain(slow) {
            self.entrants.push((relay, None));
            io.send(Peer::At(relay), Watch::Probe.into());
        }
    }

    fn finish(&mut self, tick: Duration, backlog: bool, io: &dyn Io) -> Option<Address> {
        let (entrants, now) = (std::mem::take(&mut self.entrants), io.now());
        self.is_own_busy = entrants[0].1.map_or(self.is_own_busy, |answer| answer.is_busy);
        if self.is_own_busy || entrants.iter().all(|(_, answer)| answer.is_none()) {
            self.pause += LOADED_PAUSE;
        }
        if self.is_own_busy || (backlog && io.is_busy()) {
            return None;
        }
        let (rival, rivals_answer) = entrants[1];
        let took = |answer: Answer| {
            let lag = entrants.iter().filter_map(|(_, other)| Some(answer.lag_behind((*other)?))).max();
            answer.came.since(self.began) + lag.unwrap_or_default()
        };
        let Some(rivals_time) = rivals_answer.filter(|answer| !answer.is_busy).map(took) else {
            self.passed_over += 1;
            return None;
        };
        let own_time = entrants[0].1.map_or(TIMEOUT, took);
        // A probe may come just before a tick's records, or behind them.
        let par = own_time.min(rivals_time) + tick;
        for (relay, answer) in &entrants[1..] {
            answer.iter().for_each(|&answer| _ = self.outliers.compare(*relay, took(answer), par, now));
        }
        self.passed_over += usize::from(rivals_time > 2 * par);
        if own_time > 2 * par {
            self.last_loss = Some(now);
        }
        self.outliers.compare(entrants[0].0, own_time, par, now).then_some(rival)
    }
}
