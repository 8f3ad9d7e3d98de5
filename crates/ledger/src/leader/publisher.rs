//! The leader's end of each follower's stream.
//!
//! A stream is only a position in the log. A follower that is slow or far behind costs no memory
//! here: it is served from disk, a message a turn, as it makes room in its window.

use std::collections::{BTreeMap, VecDeque, btree_map};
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
    /// The closed time when every stream was last sent something.
    published: Time,
    /// When to tell followers that this leader is alive, should closing have stalled.
    next_reassurance: Moment,
    /// Some stream may have more to be sent without waiting for the next tick.
    catching_up: bool,
}

struct Stream {
    id: u64,
    spans: Vec<Span>,
    sent: Time,
    /// Each message that the follower has not taken yet: its `through` and its weight.
    untaken: VecDeque<(Time, usize)>,
    untaken_bytes: usize,
}

impl Publisher {
    pub fn follow(&mut self, peer: Peer, id: u64, after: Time, spans: Vec<Span>) {
        self.streams
            .insert(peer, Stream { id, spans, sent: after, untaken: VecDeque::new(), untaken_bytes: 0 });
        self.catching_up = true;
    }

    pub fn taken(&mut self, peer: Peer, id: u64, through: Time) {
        let Some(stream) = self.streams.get_mut(&peer).filter(|stream| stream.id == id) else { return };
        while let Some((_, bytes)) = stream.untaken.pop_front_if(|(sent, _)| *sent <= through) {
            stream.untaken_bytes -= bytes;
        }
        self.catching_up |= stream.sent < self.published;
    }

    pub fn lost(&mut self, peer: Peer) {
        self.streams.remove(&peer);
    }

    pub fn followers(&self) -> usize {
        self.streams.len()
    }

    pub fn poll(&mut self, closed: Time, replica: &mut Replica, cx: &mut Context) -> io::Result<Moment> {
        let now = cx.now();
        let tick = closed > self.published || now >= self.next_reassurance;
        if tick {
            (self.published, self.next_reassurance) = (closed, now + 2 * cx.map.settings.tick);
        }
        if tick || self.catching_up {
            self.catching_up = self.publish(closed, tick, replica, cx)?;
        }
        Ok(if self.catching_up { now } else { self.next_reassurance })
    }

    /// Sends each stream what it has room for; on a tick, even if that is nothing. Returns whether
    /// any could be sent more at once.
    fn publish(
        &mut self,
        closed: Time,
        tick: bool,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<bool> {
        let (ledger, mut more, mut trimmed) = (cx.ledger, false, Vec::new());
        // Most streams are at the same place, and share one read.
        let mut reads = BTreeMap::new();
        for (&peer, stream) in &mut self.streams {
            if cx.io.backlog(peer) > WINDOW_BYTES {
                continue;
            }
            let (after, mut records) = (stream.sent, Vec::new());
            if stream.spans.is_empty() {
                stream.sent = after.max(closed);
            } else if after < closed && stream.untaken_bytes < WINDOW_BYTES {
                let (entries, through) = match reads.entry(after) {
                    btree_map::Entry::Occupied(read) => read.into_mut(),
                    btree_map::Entry::Vacant(read) => {
                        let stretch = Stretch { after, through: closed };
                        read.insert(replica.log.read(stretch, cx.tuning.batch_bytes, cx.files)?)
                    }
                };
                // A gap above the horizon is still being copied, and is worth waiting for.
                if *through == after && after < replica.marks().horizon.trimmed {
                    cx.io.send(peer, Publish::Trimmed { ledger, stream: stream.id }.into());
                    trimmed.push(peer);
                    continue;
                }
                records = stream.take(entries, *through);
                more |= after < *through && *through < closed;
            }
            if tick || stream.sent > after {
                let message =
                    Publish::Records { ledger, stream: stream.id, after, through: stream.sent, records };
                cx.io.send(peer, message.into());
            }
        }
        trimmed.into_iter().for_each(|peer| self.lost(peer));
        Ok(more)
    }

    pub fn resign(self, cx: &mut Context) {
        for (peer, stream) in self.streams {
            cx.io.send(peer, Publish::NotLeader { ledger: cx.ledger, stream: stream.id }.into());
        }
    }
}

impl Stream {
    /// Moves past `entries`, and returns the parts that the follower wants.
    fn take(&mut self, entries: &[Arc<Entry>], through: Time) -> Vec<Arc<Record>> {
        let records: Vec<_> = entries.iter().filter_map(|entry| self.part_of(&entry.record)).collect();
        let bytes = records.iter().map(|record| record.weight()).sum();
        if bytes > 0 {
            self.untaken.push_back((through, bytes));
            self.untaken_bytes += bytes;
        }
        self.sent = through;
        records
    }

    fn part_of(&self, record: &Arc<Record>) -> Option<Arc<Record>> {
        if self.spans == [Span::ALL] {
            return (!record.writes.is_empty()).then(|| record.clone());
        }
        let wanted = |place: Place| {
            let index = self.spans.partition_point(|span| span.last < place);
            self.spans.get(index).is_some_and(|span| span.contains(place))
        };
        record.filtered(|_, id| wanted(Place::of(id))).map(Arc::new)
    }
}
