//! Getting a range from another store.
//!
//! The store already follows the range in the ledgers. It asks a peer for the rows at its own
//! frontier, writes them as they come, and meanwhile keeps the records above that. The next fold
//! applies those, and from that fold on the range is whole.

use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use lattice::{Place, Record, Span};
use wire::map::{Map, NodeId, Role};
use wire::message::survey::{Content, Purpose, Survey};
use wire::{Io, Moment, Peer};

use crate::engine::{Bytes, Row};
use crate::history::weigh;
use crate::layout;

const RETRY: Duration = Duration::from_millis(30);
/// A source that sends no page for this long is given up. It grows with the pages that are at stake.
const SILENCE: Duration = Duration::from_secs(2);
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// Sources may be a little behind, so a snapshot is tried for this long before a newer one is.
const SNAPSHOT_TRIED: Duration = Duration::from_millis(500);
/// After this many refusals every other question goes to any store at all, in case one has a stray copy.
const REFUSALS: u32 = 6;
/// The source that placement chose is asked this many times before any other, as it may be a tick behind.
const PLANNED_TRIES: u32 = 2;

/// All the rows that there are to be in `from..to`.
pub struct Stretch {
    pub from: Bytes,
    pub to: Bytes,
    pub rows: Vec<Row>,
}

pub struct Copy {
    pub span: Span,
    pub snapshot: Time,
    /// Those above the snapshot that touch the span.
    pub records: Vec<Arc<Record>>,
    pub weight: usize,
    begun: Moment,
    /// When to ask a source, or to give up on the one that was asked.
    due: Moment,
    transfer: Option<Transfer>,
    asked: u32,
}

struct Transfer {
    source: Peer,
    id: u64,
    patience: Duration,
    asked: bool,
    ended: bool,
    /// Rows that have not been handed over for writing, their size, and where their stretch begins.
    rows: Vec<Row>,
    bytes: usize,
    from: Option<Bytes>,
    /// The start of a value that is spread over pages.
    partial: Vec<u8>,
}

impl Copy {
    pub fn new(span: Span, frontier: Time, now: Moment) -> Copy {
        Copy {
            span,
            snapshot: frontier,
            records: Vec::new(),
            weight: 0,
            begun: now,
            due: now,
            transfer: None,
            asked: 0,
        }
    }

    pub fn follow(&mut self, records: &[Arc<Record>]) {
        for record in records {
            if record.writes.iter().flat_map(|write| &write.ids).any(|id| self.span.contains(Place::of(id))) {
                self.weight += weigh(record);
                self.records.push(record.clone());
            }
        }
    }

    /// Every row has been handed over for writing.
    pub fn is_complete(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.from.is_none())
    }

    /// It has no source, and is better begun again.
    pub fn is_stale(&self, now: Moment) -> bool {
        self.transfer.is_none() && now.since(self.begun) > SNAPSHOT_TRIED
    }

    /// Returns whether it was a page of this copy.
    pub fn receive(&mut self, from: Peer, message: &Survey, now: Moment) -> bool {
        let (Survey::Page { id, .. } | Survey::Refused { id, .. }) = message else { return false };
        let expected =
            |transfer: &&mut Transfer| transfer.asked && (transfer.source, transfer.id) == (from, *id);
        let Some(transfer) = self.transfer.as_mut().filter(expected) else { return false };
        let Survey::Page {
            content: Content::Rows { format: layout::FORMAT, rows, unfinished }, last, ..
        } = message
        else {
            (self.transfer, self.due) = (None, now + RETRY);
            return false;
        };
        for (index, (key, value)) in rows.iter().enumerate() {
            transfer.partial.extend_from_slice(value);
            if !unfinished || index + 1 < rows.len() {
                let value = std::mem::take(&mut transfer.partial);
                transfer.bytes += key.len() + value.len();
                transfer.rows.push((key[..].into(), value.into()));
            }
        }
        (transfer.asked, transfer.ended) = (false, *last);
        transfer.patience = LONGEST_SILENCE.min(transfer.patience + Duration::from_millis(50));
        true
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        if self.transfer.take_if(|transfer| transfer.source == peer && !transfer.ended).is_some() {
            self.due = now + RETRY;
        }
    }

    /// The next rows to write, once there are `enough` bytes of them or no more will come.
    pub fn take_stretch(&mut self, enough: usize) -> Option<Stretch> {
        let transfer =
            self.transfer.as_mut().filter(|transfer| transfer.ended || transfer.bytes >= enough)?;
        let next = transfer.rows.last().filter(|_| !transfer.ended).map(|(key, _)| layout::successor(key));
        let from = std::mem::replace(&mut transfer.from, next.clone())?;
        transfer.bytes = 0;
        let to = next.unwrap_or_else(|| layout::bounds(self.span).1);
        Some(Stretch { from, to, rows: std::mem::take(&mut transfer.rows) })
    }

    /// Keeps pages coming while it holds less than `enough` bytes.
    pub fn poll(
        &mut self,
        map: &Map,
        own: NodeId,
        shunned: impl Fn(NodeId) -> bool,
        enough: usize,
        io: &mut dyn Io,
    ) -> Moment {
        let now = io.now();
        match &mut self.transfer {
            Some(transfer) if transfer.ended || transfer.bytes >= enough => return Moment::NEVER,
            Some(transfer) if !transfer.asked => {
                io.send(transfer.source, Survey::Next { id: transfer.id }.into());
                (transfer.asked, self.due) = (true, now + transfer.patience);
            }
            _ if now < self.due => {}
            Some(_) => (self.transfer, self.due) = (None, now + RETRY),
            None => self.ask(map, own, shunned, io),
        }
        self.due
    }

    fn ask(&mut self, map: &Map, own: NodeId, shunned: impl Fn(NodeId) -> bool, io: &mut dyn Io) {
        self.asked += 1;
        let range = map.range_of(self.span.first);
        let holders: Vec<NodeId> = if self.asked > REFUSALS && self.asked % 2 == 1 {
            map.with_role(Role::Store).map(|(node, _)| node).collect()
        } else {
            range.iter().flat_map(|range| range.replicas.iter().chain(&range.leaving)).copied().collect()
        };
        // Who is down is only a hint, so those come last and not never.
        let any =
            || holders.into_iter().min_by_key(|&node| io.random() % 100 + 90 * u64::from(shunned(node)));
        let own_move = range.and_then(|range| range.joining.iter().find(|joining| joining.to == own));
        let planned = own_move.map(|joining| joining.source);
        let source = planned.filter(|&node| self.asked <= PLANNED_TRIES && !shunned(node)).or_else(any);
        let Some(address) = source.and_then(|node| map.address(node, Role::Store)) else {
            self.due = io.now() + RETRY;
            return;
        };
        let (source, id) = (Peer::At(address), io.random());
        io.send(
            source,
            Survey::Begin { id, span: self.span, snapshot: self.snapshot, purpose: Purpose::Copy }.into(),
        );
        let from = Some(layout::bounds(self.span).0);
        self.transfer = Some(Transfer {
            source,
            id,
            patience: SILENCE,
            asked: true,
            ended: false,
            rows: Vec::new(),
            bytes: 0,
            from,
            partial: Vec::new(),
        });
        self.due = io.now() + SILENCE;
    }
}
