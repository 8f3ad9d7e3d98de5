//! Sends one part's batches to every store that needs them, through a sliding window.
//!
//! A batch stays in the window until those stores have synced it, so a store that restarts loses nothing
//! that cannot be sent again. A store that needs batches from before the window, because it has been given
//! a new range or has lost its disk, waits for the next **pass** over the input.
//!
//! Only a position shows whether an input is the one that a store has, and a store that lags would take another's
//! batches before they reached the position of the rest. So nothing is sent until the furthest is met (rule 362).
//! A stream that fills the window first is sent **unproven**, and is retracted if it fails before it gets there.
//!
//! Stores can still come to hold different inputs, as when two commands begin at once. **The import's input is the one that has got
//! furthest.** Its command has the stores drop whatever is **astray** from it, and any other command gives up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_wire::import::Position;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::import::{Piece, Stage};
use hence_wire::{Address, Io, Moment, Peer};

use super::batch::Batch;
use super::progress::Progress;

/// Each store is asked this often where it stands, which repairs whatever has been lost on the way.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// A connection that has this much to take is not given more. A store's window may be larger than a connection can
/// queue without being broken, and the whole window would then be sent again and again.
const MAX_BACKLOG: usize = 32 << 20;

/// The input is not the one that the stores have a part of.
pub struct OtherInput;

/// A batch, and the part's position on either side of it.
struct Held {
    from: Position,
    to: Position,
    batch: Batch,
}

/// A piece that has been sent and not synced.
struct InFlight {
    batch: u32,
    spans: Spans,
    bytes: u64,
}

/// A store that is to hold some ranges.
struct Target {
    address: Address,
    spans: Spans,
    /// What it has on its disk. This is `None` until it has answered.
    synced: Option<Progress>,
    /// What it will have taken once all that was sent has arrived.
    sent: Progress,
    /// The first batch that it may not have been sent.
    next: u32,
    /// The first batch that this pass has yet to get onto its disk.
    awaited: u32,
    in_flight: Vec<InFlight>,
    window: u64,
    /// The question that it has yet to answer. Nothing is sent meanwhile.
    asked: Option<u64>,
    next_ask: Moment,
    obstacle: Option<String>,
    /// Where it may have unproven batches.
    unproven: Spans,
    /// Where it has synced batches of another input.
    astray: Spans,
}

/// The hashes of the positions that this pass has reached, in order.
#[derive(Default)]
struct Path(Vec<u64>);

impl Path {
    fn end(&self) -> Position {
        Position { batches: self.0.len() as u32, hash: self.0.last().copied().unwrap_or_default() }
    }

    /// Whether the input has this position. `None` if it has yet to get so far.
    fn has(&self, position: Position) -> Option<bool> {
        let Some(last) = position.batches.checked_sub(1) else { return Some(true) };
        self.0.get(last as usize).map(|&hash| hash == position.hash)
    }
}

/// One part's side of the conversation with all stores.
#[derive(Default)]
pub struct Sender {
    import: Time,
    part: u32,
    targets: BTreeMap<NodeId, Target>,
    window: VecDeque<Held>,
    window_bytes: usize,
    path: Path,
    /// A position that the input must be seen to reach before anything is sent.
    unmet: Option<Position>,
    /// That position, if batches are being sent all the same.
    unproven_until: Option<Position>,
    is_retracting: bool,
}

impl Sender {
    /// A sender that has no stores to send to, until it has a map.
    pub fn new(import: Time, part: u32) -> Sender {
        Sender { import, part, ..Sender::default() }
    }

    /// Sends to the stores that will be the replicas once the moves under way have finished.
    pub fn adopt(&mut self, map: &Map) {
        let mut planned = BTreeMap::<NodeId, Vec<_>>::new();
        for range in &map.ranges {
            for &replica in &range.replicas {
                let successor = range.joining.iter().find(|joining| joining.from == replica);
                planned.entry(successor.map_or(replica, |joining| joining.to)).or_default().push(range.span);
            }
        }
        let mut known = std::mem::take(&mut self.targets);
        for (node, spans) in planned {
            let Some(address) = map.address(node, Role::Store) else { continue };
            let kept = known.remove(&node).filter(|target| target.address == address);
            let mut target = kept.unwrap_or_else(|| Target::new(address));
            target.spans = Spans::from_iter(spans);
            target.next = 0;
            self.targets.insert(node, target);
        }
        self.reconsider();
    }

    /// The first batch that any store lacks, once all of them have said, and none is astray.
    pub fn first_lacking(&self) -> Option<u32> {
        let lowest = |target: &Target| {
            let synced = target.synced.as_ref().filter(|_| target.astray.is_empty())?;
            Some(synced.positions_in(&target.spans).first()?.batches)
        };
        self.targets.values().map(lowest).min()?
    }

    /// If some stores have more than others, sends nothing until the input has reached the furthest position.
    /// Returns whether they do.
    pub fn hold_if_uneven(&mut self) -> bool {
        self.unmet = self.furthest().filter(|furthest| Some(furthest.batches) > self.first_lacking());
        self.unmet.is_some()
    }

    /// The furthest position that any store has, or has been sent.
    fn furthest(&self) -> Option<Position> {
        let known = self.targets.values().flat_map(|target| target.synced.iter().chain([&target.sent]));
        known.flat_map(Progress::positions).max()
    }

    /// Fails if another input has got further than this one.
    pub fn check(&self) -> Result<(), OtherInput> {
        let mut known = self.unmet.into_iter().chain(self.unproven_until).chain(self.furthest());
        if known.any(|position| self.path.has(position) == Some(false)) { Err(OtherInput) } else { Ok(()) }
    }

    /// Whether the furthest position on any store's disk is this input's.
    fn is_ahead(&self) -> bool {
        let synced = self.targets.values().filter_map(|target| target.synced.as_ref());
        synced
            .flat_map(Progress::positions)
            .max()
            .is_some_and(|furthest| self.path.has(furthest) == Some(true))
    }

    /// Sends what it has held back, as there is no room to read on.
    pub fn stop_holding(&mut self) {
        self.unproven_until = self.unmet.take().or(self.unproven_until);
    }

    /// Sends no more batches, and has the stores drop any that are unproven.
    pub fn retract(&mut self) {
        self.is_retracting = true;
        self.window.clear();
        self.window_bytes = 0;
        // An answer to an earlier question may be from before the last piece.
        self.targets.values_mut().for_each(|target| (target.asked, target.next_ask) = (None, Moment(0)));
    }

    /// Whether some store may have unproven batches.
    pub fn has_unproven(&self) -> bool {
        self.targets.values().any(|target| !target.unproven.is_empty())
    }

    /// Goes back to the first batch.
    pub fn begin_pass(&mut self) {
        self.window.clear();
        self.window_bytes = 0;
        self.path.0.clear();
        self.targets.values_mut().for_each(|target| target.next = 0);
        self.reconsider();
    }

    /// How far this pass has read.
    pub fn position(&self) -> Position {
        self.path.end()
    }

    /// The memory that the window takes. It is zero once this pass has nothing more to send.
    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Takes the next batch of the input.
    pub fn push(&mut self, batch: Batch) -> Result<(), OtherInput> {
        let from = self.position();
        let to = batch.end(from);
        self.path.0.push(to.hash);
        self.check()?;
        self.unmet.take_if(|unmet| *unmet == to);
        if self.unproven_until.take_if(|until| *until == to).is_some() {
            self.targets.values_mut().for_each(|target| target.unproven = Spans::default());
        }
        let must_reconsider =
            !batch.is_parsed() || self.any_synced(|other| other.batches == to.batches && other != to);
        if batch.is_parsed() {
            self.window_bytes += batch.weight();
            self.window.push_back(Held { from, to, batch });
        }
        if must_reconsider {
            self.reconsider();
        }
        Ok(())
    }

    /// Takes the end of the input, and returns where that is.
    pub fn end(&self) -> Result<Position, OtherInput> {
        if self.unmet.is_some() { Err(OtherInput) } else { Ok(self.position()) }
    }

    /// Whether every store has synced all the batches before `end`, which are all that there are.
    pub fn is_complete(&self, end: Position) -> Result<bool, OtherInput> {
        if self.any_synced(|other| other > end) {
            return Err(OtherInput);
        }
        Ok(self.first_lacking() == Some(end.batches))
    }

    fn any_synced(&self, test: impl Fn(Position) -> bool) -> bool {
        self.targets.values().filter_map(|target| target.synced.as_ref()).any(|it| it.positions().any(&test))
    }

    /// What keeps a store from taking more, if anything does.
    pub fn obstacle(&self, map: &Map) -> Option<String> {
        self.targets.iter().find_map(|(node, target)| {
            let why =
                if target.synced.is_none() { "it does not answer" } else { target.obstacle.as_ref()? };
            Some(format!("{}: {why}", map.nodes.get(node)?.name))
        })
    }

    /// Takes a store's word on where it stands.
    pub fn receive(&mut self, from: Peer, message: Stage) {
        let first = self.first_held();
        let Stage::Progress { answers, accepted, synced, window, obstacle } = message else { return };
        let Some(target) = self.targets.values_mut().find(|target| Peer::At(target.address) == from) else {
            return;
        };
        if answers.is_some() && answers == target.asked {
            target.asked = None;
            target.sent = accepted.into();
            target.unproven = target.unproven.intersection(&target.sent.begun());
            target.next = 0;
            target.in_flight.retain(|piece| target.sent.has_batch(piece.batch, &piece.spans));
        }
        let synced = target.synced.insert(synced.into());
        target.in_flight.retain(|piece| !synced.has_batch(piece.batch, &piece.spans));
        target.window = window;
        target.obstacle = obstacle;
        target.reconsider(first, &self.path);
    }

    /// Forgets what a store said, since it may come back with less.
    pub fn lost(&mut self, peer: Peer) {
        for target in self.targets.values_mut().filter(|target| Peer::At(target.address) == peer) {
            *target = Target {
                spans: target.spans.clone(),
                next_ask: target.next_ask,
                unproven: target.unproven.clone(),
                ..Target::new(target.address)
            };
        }
    }

    /// Whether no store is known to have, or has been sent, any batch.
    pub fn is_untouched(&self) -> bool {
        self.path.0.is_empty() && !self.any_synced(|_| true)
    }

    /// Sends nothing more, since the stores have all that they need.
    pub fn stop(&mut self) {
        self.targets.clear();
        self.unmet = None;
        self.window.clear();
        self.window_bytes = 0;
    }

    /// Lets go of the batches that the stores have synced.
    pub fn release(&mut self) {
        let awaited = self.targets.values().map(|target| target.awaited).min().unwrap_or(0);
        while let Some(held) = self.window.pop_front_if(|held| held.from.batches < awaited) {
            self.window_bytes -= held.batch.weight();
        }
    }

    /// Sends what the stores have room for.
    pub fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let (import, part, first) = (self.import, self.part, self.first_held());
        let corrects =
            !self.is_retracting && self.targets.values().any(|it| !it.astray.is_empty()) && self.is_ahead();
        for target in self.targets.values_mut() {
            let peer = Peer::At(target.address);
            if io.now() >= target.next_ask {
                let unwanted = if corrects { &target.astray } else { &target.unproven };
                if (corrects || self.is_retracting) && !unwanted.is_empty() {
                    io.send(peer, Stage::Retract { import, part, spans: unwanted.iter().collect() }.into());
                }
                // The question is repeated with the same id, so that a slow answer still counts.
                let id = *target.asked.get_or_insert_with(|| io.random());
                io.send(peer, Stage::Ask { id, import, part }.into());
                target.next_ask = io.now() + ASK_EVERY;
            }
            target.next = target.next.max(first);
            while self.unmet.is_none()
                && target.has_room()
                && io.backlog(peer) < MAX_BACKLOG
                && let Some(Held { from, to, batch }) = self.window.get((target.next - first) as usize)
            {
                let spans = target.sent.advance(&target.spans, *from, *to);
                if self.unproven_until.is_some() {
                    target.unproven = target.unproven.union(&spans);
                }
                if !spans.is_empty() {
                    let lines = batch.piece(&spans).into();
                    let piece =
                        Piece { import, part, from: *from, to: *to, spans: spans.iter().collect(), lines };
                    target.in_flight.push(InFlight {
                        batch: target.next,
                        spans,
                        bytes: piece.lines.len() as u64,
                    });
                    io.send(peer, Stage::Piece(piece).into());
                }
                target.next += 1;
            }
        }
        self.targets.values().map(|target| target.next_ask).min().unwrap_or(Moment::NEVER)
    }

    fn first_held(&self) -> u32 {
        self.window.front().map_or(self.position(), |held| held.from).batches
    }

    fn reconsider(&mut self) {
        let first = self.first_held();
        self.targets.values_mut().for_each(|target| target.reconsider(first, &self.path));
    }
}

impl Target {
    fn new(address: Address) -> Target {
        Target {
            address,
            spans: Spans::default(),
            synced: None,
            sent: Progress::default(),
            next: 0,
            awaited: 0,
            in_flight: Vec::new(),
            window: 0,
            asked: None,
            next_ask: Moment(0),
            obstacle: None,
            unproven: Spans::default(),
            astray: Spans::default(),
        }
    }

    fn has_room(&self) -> bool {
        let in_flight: u64 = self.in_flight.iter().map(|piece| piece.bytes).sum();
        self.synced.is_some() && self.asked.is_none() && in_flight < self.window
    }

    /// Works out what it waits for, given the first batch in the window. Spans that are further behind, or astray,
    /// hold nothing back.
    fn reconsider(&mut self, first: u32, path: &Path) {
        let Some(synced) = &self.synced else { return };
        let others = synced.positions().filter(|&position| path.has(position) == Some(false));
        self.astray = others.fold(Spans::default(), |all, position| all.union(&synced.at(position)));
        let own = synced.positions_in(&self.spans.difference(&self.astray));
        let mut batches = own.into_iter().map(|position| position.batches);
        self.awaited = batches.find(|&batches| batches >= first).unwrap_or(u32::MAX);
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Kind, Span};
    use hence_wire::Message;
    use hence_wire::import::{Import, Phase};
    use hence_wire::map::Declaration;

    use super::*;
    use crate::import::Schema;

    /// A connection that takes nothing. It holds the bytes of the pieces that are queued for it.
    struct Stalled(usize);

    impl Io for Stalled {
        fn now(&self) -> Moment {
            Moment(0)
        }

        fn wall(&self) -> Time {
            Time::ZERO
        }

        fn random(&mut self) -> u64 {
            0
        }

        fn send(&mut self, _to: Peer, message: Message) {
            if let Message::Stage(Stage::Piece(piece)) = message {
                self.0 += piece.lines.len();
            }
        }

        fn flush(&mut self) {}

        fn backlog(&self, _peer: Peer) -> usize {
            self.0
        }

        fn close(&mut self, _peer: Peer) {}

        fn halt(&mut self, reason: String) {
            panic!("{reason}");
        }
    }

    #[test]
    fn a_large_window_does_not_overfill_a_connection() {
        let import = Import {
            id: Time::ZERO,
            app: "test".into(),
            name: "".into(),
            families: [("f".into(), Declaration::of(Kind::Register))].into(),
            ends: vec![None],
            phase: Phase::Staging,
            earlier: Vec::new(),
        };
        let mut sender = Sender::new(import.id, 0);
        let target = Target {
            spans: Span::ALL.into(),
            synced: Some(Progress::default()),
            window: u64::MAX,
            next_ask: Moment::NEVER,
            ..Target::new(Address::from(([127, 0, 0, 1], 1)))
        };
        sender.targets.insert(1, target);
        let line = format!(r#"{{"family":"f","id":"a","value":"{}"}}"#, "x".repeat(4 << 20));
        for _ in 0..12 {
            assert!(
                sender
                    .push(Batch::parse(line.as_bytes(), &Schema::of(&import, &import.app)).unwrap())
                    .is_ok()
            );
        }
        let mut io = Stalled(0);
        sender.poll(&mut io);
        assert_eq!(std::mem::take(&mut io.0) >> 20, 32);
        sender.poll(&mut io);
        assert_eq!(io.0 >> 20, 16);
    }
}
