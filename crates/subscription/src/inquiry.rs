//! Finds out whether another relay would do better, when the one in use seems to have failed.
//!
//! A cache cannot tell a dead relay from a slow one, from a stalled ledger, or from a gap in its own network. If all relays
//! are slow, every move makes them slower. So **a relay that has not hung up is left only for one that has answered a
//! probe meanwhile**. The longer that answer took, the longer the relay in use has to match it.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Io, Moment, Peer};

/// The relay in use has this many times as long as a rival took.
const MARGIN: u32 = 3;
/// Probes are work too, so for this long after a busy relay's answer, a trouble must last longer to be looked into.
const BUSY_PAUSE: Duration = Duration::from_secs(1);
/// An answer that has not come by then is given up on.
const OWED: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Answer {
    pub came: Moment,
    took: Duration,
    pub frontier: Time,
    pub is_busy: bool,
}

impl Answer {
    /// Until when the relay in use may yet prove to be as good, if it has `least` time in any case.
    pub fn matched_by(self, least: Duration) -> Moment {
        self.came + least.max(self.took * MARGIN)
    }
}

struct Probe {
    relay: Address,
    sent: Moment,
    answer: Option<Answer>,
}

#[derive(Default)]
pub struct Inquiry {
    probes: Vec<Probe>,
    /// When the last of them were sent, while it is under way.
    pub asked: Option<Moment>,
    /// The last answer of a relay that was busy.
    last_busy: Option<Answer>,
}

impl Inquiry {
    /// Probes some relays. One that owes an answer is not asked again, so probes never pile up before a slow relay.
    pub fn ask(&mut self, relays: impl Iterator<Item = Address>, io: &mut dyn Io) {
        let now = *self.asked.insert(io.now());
        self.probes.retain(|probe| probe.answer.is_some() || now.since(probe.sent) < OWED);
        for relay in relays {
            if self.probes.iter().all(|probe| probe.relay != relay || probe.answer.is_some()) {
                self.probes.push(Probe { relay, sent: io.now(), answer: None });
                io.send(Peer::At(relay), Watch::Probe.into());
            }
        }
    }

    /// Takes any relay's answer to a probe.
    pub fn reached(&mut self, from: Peer, frontier: Time, is_busy: bool, now: Moment) {
        let is_due = |probe: &&mut Probe| Peer::At(probe.relay) == from && probe.answer.is_none();
        if let Some(probe) = self.probes.iter_mut().find(is_due) {
            probe.answer = Some(Answer { came: now, took: now.since(probe.sent), frontier, is_busy });
            if is_busy {
                self.last_busy = probe.answer;
            }
        }
    }

    /// When it may ask about a trouble that is `due` for that, and began `since`. Busy relays are not asked about one that
    /// has lasted for less than `least`, or than their answers take.
    pub fn next(&self, due: Moment, since: Moment, least: Duration) -> Moment {
        let Some(busy) = self.last_busy else { return due };
        due.max((since + least.max(busy.took * MARGIN)).min(busy.matched_by(BUSY_PAUSE) + BUSY_PAUSE))
    }

    /// Whether any relay has said that it is busy, in the last few seconds before `time` or since.
    pub fn has_met_load(&self, time: Moment) -> bool {
        self.last_busy.is_some_and(|busy| time.since(busy.came) < OWED)
    }

    /// Whether one of these has given an answer that counts, or may soon.
    pub fn has_asked_any(&self, relays: &[Address], now: Moment) -> bool {
        let is_pending = |probe: &&Probe| probe.answer.is_some() || now.since(probe.sent) < BUSY_PAUSE;
        self.probes.iter().filter(is_pending).any(|probe| relays.contains(&probe.relay))
    }

    /// A probe whose connection has ended will not be answered.
    pub fn lost(&mut self, peer: Peer) {
        self.probes.retain(|probe| Peer::At(probe.relay) != peer);
    }

    /// Drops the answers that are no longer of interest, so that it stays small however long it lasts.
    pub fn retain(&mut self, matters: impl Fn(Answer) -> bool) {
        let mut kept = Vec::new();
        self.probes.retain(|&Probe { relay, answer, .. }| {
            let Some(answer) = answer else { return true };
            let is_new = matters(answer) && !kept.contains(&(relay, answer.is_busy));
            kept.extend(is_new.then_some((relay, answer.is_busy)));
            is_new
        });
    }

    pub fn answers(&self) -> impl Iterator<Item = (Address, Answer)> + Clone {
        self.probes.iter().filter_map(|probe| Some((probe.relay, probe.answer?)))
    }

    /// The trouble is over, or the relay has been left.
    pub fn end(&mut self) {
        self.probes.retain(|probe| probe.answer.is_none());
        self.asked = None;
    }
}
