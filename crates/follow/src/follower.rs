//! Merges every ledger's stream into one, in stamp order, behind a frontier.
//!
//! Streams arrive in any order and may be restarted at any point. The frontier is the lowest time
//! that all ledgers have closed, so what lies below it is complete and will never change.
//!
//! A ledger that has moved keys to new ones serves only those who follow them too, and their records are above all that it
//! served before. So a follower whose map is old stands still, and misses nothing.
//!
//! A follower whose leader does not answer takes a **detour**: it opens a second stream from a backup, and
//! uses that until the first works again.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Reached, Time};
use hence_lattice::{Deltas, Record, Span};
use hence_wire::level::Since;
use hence_wire::map::{Map, Role};
use hence_wire::message::publish::{Closure, LastSaved, Publish, WINDOW_BYTES};
use hence_wire::{Address, Io, Moment, Peer};

const RETRY: Duration = Duration::from_millis(25);
const SILENCE: Duration = Duration::from_secs(1);
/// How long a leader has to answer before a detour is tried.
const DETOUR_AFTER: Duration = Duration::from_millis(500);
const ACKNOWLEDGE: Duration = Duration::from_millis(200);
/// That stretches with the ledgers, though not so far that a detour would time out.
const LEDGERS_AN_ACKNOWLEDGEMENT: u32 = 24;
const MAX_ACKNOWLEDGEMENT: Duration = Duration::from_millis(600);

/// Every wanted record in `after < time <= frontier`, in the order to fold them.
#[derive(Debug)]
pub struct Advance {
    pub after: Time,
    pub frontier: Time,
    pub records: Vec<Arc<Record>>,
}

impl Advance {
    /// Whether one of the records may have changed keys that it does not name (rule 62).
    pub fn has_bulk_record(&self) -> bool {
        self.records.iter().any(|record| record.is_bulk())
    }
}

#[derive(Default)]
struct Stream {
    direct: Option<Way>,
    detour: Option<Way>,
    /// When to try a detour, or the next one. `None` while the leader answers.
    detour_due: Option<Moment>,
    detours_tried: usize,
    /// `None` until the first answer, for a follower that starts from now.
    closed: Option<Time>,
    saved: Time,
    /// The last word that took the stream forward. Where it began may be a time that nobody has closed.
    heard: Closure,
    /// When to ask, or ask again.
    due: Moment,
    /// The latest epoch of any map so far.
    epoch: Option<u64>,
}

/// One way to a ledger's records.
#[derive(Clone, Copy)]
struct Way {
    member: Address,
    epoch: u64,
    id: u64,
    /// How far it has come.
    at: Option<Time>,
}

impl Stream {
    /// Gives up the direct way, or else the detour.
    fn close(&mut self, is_direct: bool, now: Moment) {
        if is_direct {
            (self.direct, self.due) = (None, now + RETRY);
        } else {
            self.detour = None;
        }
    }

    /// Opens a detour through each backup in turn, for as long as nothing comes either way.
    fn seek_detour(
        &mut self,
        (ledger, ledgers): (LedgerId, LedgerId),
        spans: &[Span],
        map: &Map,
        io: &mut dyn Io,
    ) {
        if self.detour_due.is_none_or(|due| io.now() < due) || !hence_causal::rules::holds(190) {
            return;
        }
        self.detour_due = Some(io.now() + SILENCE);
        self.detours_tried += 1;
        let epoch = &map.ledgers[usize::from(ledger)];
        let backup = epoch.members.get(1 + self.detours_tried % 2);
        let Some(member) = backup.and_then(|backup| map.address(backup.node, Role::Ledger)) else { return };
        let (epoch, id, after) = (epoch.number, io.random(), self.closed);
        let (spans, heard) = (spans.into(), Since(self.heard));
        io.send(
            Peer::At(member),
            Publish::Detour { ledger, ledgers, epoch, stream: id, after, spans, heard }.into(),
        );
        self.detour = Some(Way { member, epoch, id, at: after });
    }
}

pub struct Follower {
    spans: Vec<Span>,
    streams: Vec<Stream>,
    /// What has been handed out so far; for a follower that starts from now, the latest start.
    taken: Time,
    from_now: bool,
    is_replay: bool,
    waiting: Deltas,
    unacknowledged_bytes: usize,
    next_acknowledgement: Moment,
    trimmed: bool,
    /// What a store has [said](Follower::report_lag).
    lag: Option<Duration>,
}

impl Follower {
    /// Follows `spans` (sorted; none for the frontier alone) from `after`, or else from now. To
    /// change either, make a new one: its streams replace the old one's.
    pub fn new(after: Option<Time>, spans: Vec<Span>) -> Follower {
        let taken = after.unwrap_or_default();
        Follower {
            spans,
            streams: Vec::new(),
            taken,
            from_now: after.is_none(),
            is_replay: false,
            waiting: Deltas::above(taken),
            unacknowledged_bytes: 0,
            next_acknowledgement: Moment(0),
            trimmed: false,
            lag: None,
        }
    }

    /// Follows `spans` from `after`, beside the machine's other follower. It must be [stopped](Follower::stop).
    pub fn replay(after: Time, spans: Vec<Span>) -> Follower {
        Follower { is_replay: true, ..Follower::new(Some(after), spans) }
    }

    /// Ends the streams of a replay.
    pub fn stop(self, io: &mut dyn Io) {
        for (ledger, stream) in (0..).zip(self.streams) {
            if let Some(Way { member: leader, id: stream, .. }) = stream.direct {
                let end = Publish::Replay {
                    ledger,
                    ledgers: LedgerId::MAX,
                    epoch: u64::MAX,
                    stream,
                    after: self.taken,
                    spans: Vec::new(),
                };
                io.send(Peer::At(leader), end.into());
            }
        }
    }

    /// A ledger no longer has the next records, or has gone on without the last. This follower will never advance past the gap.
    pub fn trimmed(&self) -> bool {
        self.trimmed
    }

    /// The ledger that holds the frontier back.
    pub fn slowest(&self) -> Option<LedgerId> {
        (0..).zip(&self.streams).min_by_key(|(_, stream)| stream.closed).map(|(ledger, _)| ledger)
    }

    /// The highest time that any ledger has closed.
    pub fn highest_closed(&self) -> Time {
        self.streams.iter().filter_map(|stream| stream.closed).max().unwrap_or_default()
    }

    /// It covers every record up to the frontier, whatever its keys.
    pub fn saved(&self) -> LastSaved {
        LastSaved(self.streams.iter().map(|stream| stream.saved).collect())
    }

    /// The time that each ledger has been heard to close, or zero.
    pub fn closed(&self) -> Vec<Time> {
        self.streams.iter().map(|stream| stream.closed.unwrap_or_default()).collect()
    }

    /// How far the ledgers have come, for tokens. It covers every record that has been handed out.
    pub fn reached(&self) -> Reached {
        let saved = std::array::from_fn(|ledger| self.streams.get(ledger).map_or(Time::ZERO, |it| it.saved));
        Reached { frontier: self.complete().unwrap_or_default().max(self.taken), saved }
    }

    /// How far the complete records reach beyond those that have been handed out.
    pub fn backlog(&self) -> Duration {
        self.complete().unwrap_or_default().since(self.taken)
    }

    fn complete(&self) -> Option<Time> {
        self.streams.iter().map(|stream| stream.closed).min()?
    }

    /// Has the leaders told how far behind this follower is, so that writes can wait for it.
    pub fn report_lag(&mut self, lag: Duration) {
        self.lag = Some(lag);
    }

    pub fn receive(&mut self, message: Publish, io: &mut dyn Io) {
        let (ledger, id) = message.stream();
        let Some(stream) = self.streams.get_mut(usize::from(ledger)) else { return };
        let is_direct = stream.direct.is_some_and(|way| way.id == id);
        let way = if is_direct { &mut stream.direct } else { &mut stream.detour };
        let Some(way) = way.as_mut().filter(|way| way.id == id) else { return };
        match message {
            Publish::Records { after, through, saved, records, .. }
                if stream.closed.is_none_or(|at| after <= at) =>
            {
                assert!(
                    !hence_causal::rules::holds(10)
                        || records.iter().all(|record| record.stamp().time() <= through),
                    "rule 10: ledger {ledger} published a record above the time that it had closed"
                );
                if stream.closed.is_none() {
                    self.taken = self.taken.max(after);
                    self.waiting.take_through(self.taken);
                }
                if through > after.max(stream.heard.through) {
                    stream.heard = Closure { through, saved };
                }
                stream.closed = stream.closed.max(Some(through));
                stream.saved = stream.saved.max(saved);
                way.at = Some(through);
                records.iter().for_each(|record| self.waiting.merge(record.clone()));
            }
            // The other way may have gone past what this one lacks.
            Publish::Trimmed { .. } if way.at != stream.closed => return stream.close(is_direct, io.now()),
            Publish::Trimmed { .. } => self.trimmed = true,
            _ => {
                stream.detour_due.take_if(|_| is_direct);
                return stream.close(is_direct, io.now());
            }
        }
        if is_direct {
            stream.due = io.now() + SILENCE;
            stream.detour = None;
        }
        stream.detour_due = (!is_direct).then(|| io.now() + SILENCE);
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        for stream in &mut self.streams {
            for (is_direct, way) in [(true, stream.direct), (false, stream.detour)] {
                if way.is_some_and(|way| Peer::At(way.member) == peer) {
                    stream.close(is_direct, io.now());
                }
            }
        }
    }

    /// What has become complete since the last call. A caller that is behind may put this off:
    /// the ledgers then stop sending.
    pub fn advance(&mut self) -> Option<Advance> {
        self.advance_to(Time::MAX)
    }

    /// Does as [`Follower::advance`] does, but goes no further than the time of the next record.
    pub fn step(&mut self) -> Option<Advance> {
        self.advance_to(self.waiting.first_time().unwrap_or(Time::MAX))
    }

    fn advance_to(&mut self, limit: Time) -> Option<Advance> {
        let frontier = self.complete()?.min(limit);
        if frontier <= self.taken {
            return None;
        }
        // A ledger that is added must be followed from here.
        self.from_now = false;
        let records = self.waiting.take_through(frontier);
        assert!(
            !hence_causal::rules::holds(12)
                || records.first().is_none_or(|first| first.stamp().time() > self.taken)
                    && records.is_sorted_by(|a, b| a.stamp() < b.stamp()),
            "rule 12: a record would be handed out twice, or out of order"
        );
        self.unacknowledged_bytes += records.iter().map(|record| record.weight()).sum::<usize>();
        Some(Advance { after: std::mem::replace(&mut self.taken, frontier), frontier, records })
    }

    /// Keeps a stream open to each leader in `map`. Call it after `advance`.
    pub fn poll(&mut self, map: &Map, io: &mut dyn Io) -> Moment {
        let now = io.now();
        let start = (!self.from_now).then_some(self.taken);
        // If the map has gone back to fewer ledgers, the others may have gone on past records that it has yet to get.
        let listed = map.followed_ledgers();
        let ledgers = listed.max(self.streams.len() as LedgerId);
        self.trimmed |= listed < ledgers && self.spans.is_empty();
        self.streams.resize_with(ledgers.into(), || Stream { closed: start, ..Stream::default() });
        let acknowledge = now >= self.next_acknowledgement || self.unacknowledged_bytes > WINDOW_BYTES / 4;
        if acknowledge {
            let stretch = (self.streams.len() as u32).div_ceil(LEDGERS_AN_ACKNOWLEDGEMENT);
            self.next_acknowledgement = now + (ACKNOWLEDGE * stretch).clamp(ACKNOWLEDGE, MAX_ACKNOWLEDGEMENT);
            self.unacknowledged_bytes = 0;
        }
        let clock = self.highest_closed();

        let mut next = self.next_acknowledgement;
        for ((ledger, stream), epoch) in (0..).zip(&mut self.streams).zip(&map.ledgers) {
            // It may hold records that no other follower will get.
            let position = stream.epoch.zip(stream.closed).filter(|_| !self.spans.is_empty());
            if position.is_some_and(|(number, closed)| {
                epoch.has_left_out(number, closed) || epoch.has_cut(number, stream.saved)
            }) {
                self.trimmed = true;
                continue;
            }
            stream.epoch = stream.epoch.max(Some(epoch.number));
            stream.detour.take_if(|way| way.epoch != epoch.number);
            let is_due = now >= stream.due || stream.direct.is_some_and(|way| way.epoch != epoch.number);
            let in_use = [stream.direct.filter(|_| !is_due), stream.detour];
            for way in in_use.into_iter().flatten().filter(|_| acknowledge) {
                let taken =
                    Publish::Taken { ledger, stream: way.id, through: self.taken, clock, lag: self.lag };
                io.send(Peer::At(way.member), taken.into());
            }
            if is_due {
                let Some(leader) = map.leader(ledger) else { continue };
                let id = io.random();
                let spans = self.spans.clone();
                let follow = match stream.closed {
                    Some(after) if self.is_replay => {
                        Publish::Replay { ledger, ledgers, epoch: epoch.number, stream: id, after, spans }
                    }
                    after => {
                        Publish::Follow { ledger, ledgers, epoch: epoch.number, stream: id, after, spans }
                    }
                };
                io.send(Peer::At(leader), follow.into());
                stream.direct = Some(Way { member: leader, epoch: epoch.number, id, at: stream.closed });
                stream.due = now + SILENCE;
                stream.detour_due.get_or_insert(now + DETOUR_AFTER);
            }
            stream.seek_detour((ledger, ledgers), &self.spans, map, io);
            next = next.min(stream.due);
        }
        next
    }
}
