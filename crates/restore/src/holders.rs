//! Which stores have some spans whole on their disks.
//!
//! Heartbeats say that only of entire ranges, and a range may have other damage. So each store is asked to compare
//! nothing in the spans, to which it answers with those that it lacks.
//!
//! The question is never about a time before that of the rebuilt rows (rule 830). An empty store is whole as of time
//! zero until a ledger tells it otherwise, and a controller's frontier is zero until every ledger has closed a time.

use std::collections::BTreeMap;

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::map::{NodeId, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::survey::{Content, MAX_RANGES_A_SURVEY, Purpose, Sample, Survey};
use hence_wire::{Io, Peer};

/// An answer may take this many rounds of questions.
const ROUNDS_AWAITED: u64 = 50;

/// What the replicas have said so far.
#[derive(Default)]
pub struct Holders {
    whole: BTreeMap<NodeId, Spans>,
    /// By the survey's id.
    asked: BTreeMap<u64, Question>,
    round: u64,
}

struct Question {
    store: NodeId,
    peer: Peer,
    spans: Vec<Span>,
    round: u64,
}

impl Holders {
    /// Asks each replica about the part of `spans` that it should have, and is not known to, at `snapshot`.
    pub fn ask(&mut self, spans: &Spans, snapshot: Time, status: &Status, io: &mut dyn Io) {
        self.round += 1;
        self.asked.retain(|_, question| question.round + ROUNDS_AWAITED > self.round);
        let mut unknown = BTreeMap::<NodeId, Vec<Span>>::new();
        for range in &status.map.ranges {
            for &store in &range.replicas {
                unknown
                    .entry(store)
                    .or_default()
                    .extend(spans.within(range.span).filter(|&it| !self.has(store, it)));
            }
        }
        self.asked.values().for_each(|question| _ = unknown.remove(&question.store));
        for (store, mut spans) in unknown.into_iter().filter(|(_, spans)| !spans.is_empty()) {
            let Some(peer) = status.map.address(store, Role::Store).map(Peer::At) else { continue };
            spans.truncate(MAX_RANGES_A_SURVEY);
            let (id, purpose) = (io.random(), Purpose::Compare(Sample::new(0.0, 0)));
            let begin = Survey::Begin { id, spans: spans.clone(), snapshot, purpose };
            io.send(peer, begin.into());
            self.asked.insert(id, Question { store, peer, spans, round: self.round });
        }
    }

    pub fn receive(&mut self, answer: Survey, io: &mut dyn Io) {
        let (Survey::Page { id, .. } | Survey::Refused { id, .. }) = answer else { return };
        let Some(mut question) = self.asked.remove(&id) else { return };
        let Survey::Page { content: Content::Digests { lacking, .. }, last, .. } = answer else { return };
        let spans = (0..).zip(std::mem::take(&mut question.spans));
        let found = spans.filter(|(index, _)| lacking.binary_search(index).is_err()).map(|(_, span)| span);
        let whole = self.whole.entry(question.store).or_default();
        *whole = whole.iter().chain(found).collect();
        if !last {
            // Only the first page says anything, but the store holds its files until the last.
            io.send(question.peer, Survey::Next { id }.into());
            self.asked.insert(id, question);
        }
    }

    pub fn lost(&mut self, peer: Peer) {
        self.asked.retain(|_, question| question.peer != peer);
    }

    /// The part of `spans` that no replica has, or that one lacks which `is_awaited`.
    pub fn unfinished(&self, spans: &Spans, status: &Status, is_awaited: impl Fn(NodeId) -> bool) -> Spans {
        let finished = status.map.ranges.iter().flat_map(|range| {
            spans.within(range.span).filter(|&span| {
                range.replicas.iter().any(|&store| self.has(store, span))
                    && range.replicas.iter().all(|&store| self.has(store, span) || !is_awaited(store))
            })
        });
        spans.difference(&finished.collect())
    }

    fn has(&self, store: NodeId, span: Span) -> bool {
        self.whole.get(&store).is_some_and(|whole| whole.covers(span))
    }
}
