//! The leader's end of each follower's stream.
//!
//! A stream is only a position in the log. A follower that is slow or far behind costs no memory
//! here: it is served from disk as it makes room in its window. Streams queue for their turns, and
//! only so much is done between commits, however many followers want however much.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use causal::Time;
use lattice::{Place, Record, Span};
use wire::message::publish::{Publish, WINDOW_BYTES};
use wire::message::replicate::{Entry, Stretch};
use wire::{Moment, Peer};

use crate::context::Context;
use crate::replica::Replica;

#[derive(Default)]
pub struct Publisher {
    streams: BTreeMap<Peer, Stream>,
    /// The streams that are owed a message, each once.
    queue: VecDeque<Peer>,
    /// Kept while any stream waits, or a large one would be read and decoded again for each of them.
    reading: Reading,
    closed: Time,
    /// When to tell followers that this leader is alive, should closing have stalled.
    next_reassurance: Moment,
}

#[derive(Default)]
struct Stream {
    id: u64,
    spans: Vec<Span>,
    sent: Time,
    queued: bool,
    /// Each message that the follower has not taken yet: its `through` and its weight.
    untaken: VecDeque<(Time, usize)>,
    untaken_bytes: usize,
}

/// What was last read from the log. Most streams are at the same place, and share it.
#[derive(Default)]
struct Reading {
    stretch: Stretch,
    entries: Vec<Arc<Entry>>,
    bytes: usize,
}

impl Publisher {
    pub fn follow(&mut self, peer: Peer, id: u64, after: Time, spans: Vec<Span>) {
        let stream = self.streams.entry(peer).or_default();
        *stream = Stream { id, spans, sent: after, queued: stream.queued, ..Stream::default() };
        stream.enqueue(peer, &mut self.queue);
    }

    pub fn taken(&mut self, peer: Peer, id: u64, through: Time) {
        let Some(stream) = self.streams.get_mut(&peer).filter(|stream| stream.id == id) else { return };
        while let Some((_, bytes)) = stream.untaken.pop_front_if(|(sent, _)| *sent <= through) {
            stream.untaken_bytes -= bytes;
        }
        if stream.sent < self.closed {
            stream.enqueue(peer, &mut self.queue);
        }
    }

    pub fn lost(&mut self, peer: Peer) {
        self.streams.remove(&peer);
    }

    pub fn followers(&self) -> usize {
        self.streams.len()
    }

    pub fn poll(&mut self, closed: Time, replica: &mut Replica, cx: &mut Context) -> io::Result<Moment> {
        let (now, ledger) = (cx.now(), cx.ledger);
        if closed > self.closed || now >= self.next_reassurance {
            (self.closed, self.next_reassurance) = (closed, now + 2 * cx.map.settings.tick);
            self.streams.iter_mut().for_each(|(&peer, stream)| stream.enqueue(peer, &mut self.queue));
        }

        let (mut reading, mut work) = (std::mem::take(&mut self.reading), 0);
        while work < cx.tuning.batch_bytes
            && let Some(peer) = self.queue.pop_front()
        {
            let Some(stream) = self.streams.get_mut(&peer) else { continue };
            stream.queued = false;
            if cx.io.backlog(peer) > WINDOW_BYTES {
                continue;
            }
            let (after, mut records) = (stream.sent, Vec::new());
            if stream.spans.is_empty() {
                stream.sent = after.max(closed);
            } else if after < closed && stream.untaken_bytes < WINDOW_BYTES {
                if reading.stretch.is_empty() || reading.stretch.after != after {
                    reading = Reading::of(Stretch { after, through: closed }, replica, cx)?;
                }
                // A gap above the horizon is still being copied, and is worth waiting for.
                if reading.stretch.is_empty() && after < replica.marks().horizon.trimmed {
                    cx.io.send(peer, Publish::Trimmed { ledger, stream: stream.id }.into());
                    self.lost(peer);
                    continue;
                }
                (records, work) = (stream.take(&reading), work + reading.bytes);
                if after < stream.sent && stream.sent < closed {
                    stream.enqueue(peer, &mut self.queue);
                }
            }
            let message =
                Publish::Records { ledger, stream: stream.id, after, through: stream.sent, records };
            cx.io.send(peer, message.into());
        }
        if self.queue.is_empty() {
            return Ok(self.next_reassurance);
        }
        self.reading = reading;
        Ok(now)
    }

    pub fn resign(self, cx: &mut Context) {
        for (peer, stream) in self.streams {
            cx.io.send(peer, Publish::NotLeader { ledger: cx.ledger, stream: stream.id }.into());
        }
    }
}

impl Reading {
    fn of(wanted: Stretch, replica: &mut Replica, cx: &mut Context) -> io::Result<Reading> {
        let (entries, through) = replica.log.read(wanted, cx.tuning.batch_bytes, cx.files)?;
        let bytes = entries.iter().map(|entry| entry.weight()).sum();
        Ok(Reading { stretch: Stretch { through, ..wanted }, entries, bytes })
    }
}

impl Stream {
    fn enqueue(&mut self, peer: Peer, queue: &mut VecDeque<Peer>) {
        if !std::mem::replace(&mut self.queued, true) {
            queue.push_back(peer);
        }
    }

    /// Moves past what was read, and returns the parts that the follower wants.
    fn take(&mut self, reading: &Reading) -> Vec<Arc<Record>> {
        let records: Vec<_> =
            reading.entries.iter().filter_map(|entry| self.part_of(&entry.record)).collect();
        self.sent = reading.stretch.through;
        let bytes = records.iter().map(|record| record.weight()).sum();
        if bytes > 0 {
            self.untaken.push_back((self.sent, bytes));
            self.untaken_bytes += bytes;
        }
        records
    }

    fn part_of(&self, record: &Arc<Record>) -> Option<Arc<Record>> {
        let wanted = |id: &str| {
            let place = Place::of(id);
            let index = self.spans.partition_point(|span| span.last < place);
            self.spans.get(index).is_some_and(|span| span.contains(place))
        };
        // Most records touch one id, and are wanted whole or not at all: those need no copy.
        if self.spans == [Span::ALL] || record.writes.iter().flat_map(|write| &write.ids).all(|id| wanted(id))
        {
            return (!record.writes.is_empty()).then(|| record.clone());
        }
        record.filtered(|_, id| wanted(id)).map(Arc::new)
    }
}
